package dev.waypost.server.source;

import static dev.waypost.server.kafka.KafkaFields.get;
import static dev.waypost.server.kafka.KafkaFields.set;

import dev.waypost.server.message.MessageReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.AbstractFetch;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.clients.consumer.internals.CompletedFetch;
import org.apache.kafka.clients.consumer.internals.FetchBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/// Bounds what one record may unpack to. Kafka's consumer allocates whatever size a record claims,
/// up to 2 GiB for 60 kB on the wire, and has no setting or hook against that. So this sets private
/// fields of it, to put its own reader round each batch that is fetched.
final class KafkaUnpacking {
  /// Leaves room for a key and headers beside the largest message.
  private static final int MAX_RECORD_BYTES = 2 * MessageReader.MAX_MESSAGE_BYTES;

  /// We read none, and two bytes of header are fifty on the heap.
  private static final int MAX_KEPT_HEADERS = 100;

  private KafkaUnpacking() {}

  /// From now on a larger record comes with a value that is just too large for [MessageFormat].
  static void bound(KafkaConsumer<?, ?> consumer) {
    Object delegate = get(KafkaConsumer.class, "delegate", consumer);
    Object buffer =
        delegate instanceof ClassicKafkaConsumer
            ? get(AbstractFetch.class, "fetchBuffer", get(delegate.getClass(), "fetcher", delegate))
            : get(delegate.getClass(), "fetchBuffer", delegate);
    set(FetchBuffer.class, "completedFetches", buffer, new Fetches());
  }

  @SuppressWarnings("serial")
  private static final class Fetches extends ConcurrentLinkedQueue<CompletedFetch> {
    @Override
    public boolean addAll(Collection<? extends CompletedFetch> fetches) {
      for (CompletedFetch fetch : fetches) {
        var batches = (Iterator<?>) get(CompletedFetch.class, "batches", fetch);
        if (!(batches instanceof Batches)) { // Those of a paused partition are put back.
          set(CompletedFetch.class, "batches", fetch, new Batches(batches));
        }
      }
      return super.addAll(fetches);
    }
  }

  private record Batches(Iterator<?> fetched) implements Iterator<Object> {
    @Override
    public boolean hasNext() {
      return fetched.hasNext();
    }

    @Override
    public Object next() {
      Object next = fetched.next();
      if (!(next instanceof DefaultRecordBatch batch)) {
        return next;
      }
      return Proxy.newProxyInstance(
          RecordBatch.class.getClassLoader(),
          new Class<?>[] {RecordBatch.class},
          (_, method, arguments) -> {
            try {
              return method.getName().equals("streamingIterator")
                  ? new Records(batch, (BufferSupplier) arguments[0])
                  : method.invoke(batch, arguments);
            } catch (InvocationTargetException e) {
              throw e.getTargetException();
            }
          });
    }
  }

  private static final class Records implements CloseableIterator<Record> {
    private final DefaultRecordBatch batch;
    private final InputStream in;
    private int left;

    Records(DefaultRecordBatch batch, BufferSupplier buffers) {
      this.batch = batch;
      in = new BufferedInputStream(batch.recordInputStream(buffers), 1024);
      left = batch.countOrNull();
    }

    @Override
    public boolean hasNext() {
      return left > 0;
    }

    @Override
    public Record next() {
      left--;
      long offset = batch.baseOffset();
      long time = batch.baseTimestamp();
      int sequence = batch.baseSequence();
      try {
        in.mark(Long.BYTES);
        int bytes = ByteUtils.readVarint(in);
        in.reset();
        if (bytes > MAX_RECORD_BYTES) {
          return standIn(
              DefaultRecord.readPartiallyFrom(in, offset, time, sequence, null, bytes),
              new SimpleRecord(new byte[MessageReader.MAX_MESSAGE_BYTES + 1]));
        }
        Record record = DefaultRecord.readFrom(in, offset, time, sequence, null, bytes);
        return record.headers().length <= MAX_KEPT_HEADERS
            ? record
            : standIn(
                record, new SimpleRecord(RecordBatch.NO_TIMESTAMP, record.key(), record.value()));
      } catch (IOException e) {
        throw new KafkaException("cannot unpack the batch at offset " + offset, e);
      }
    }

    private static Record standIn(Record record, SimpleRecord content) {
      return MemoryRecords.withRecords(record.offset(), Compression.NONE, content)
          .records()
          .iterator()
          .next();
    }

    @Override
    public void close() {
      try {
        in.close();
      } catch (IOException e) {
        throw new KafkaException(e);
      }
    }
  }
}
