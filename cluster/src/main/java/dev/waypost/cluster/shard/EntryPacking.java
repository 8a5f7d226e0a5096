package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.pack.RowPacker;
import dev.waypost.model.pack.RowUnpacker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Packs the rows of the entries that a replica logs, and unpacks those that it applies. The batch
/// of an entry of its own is kept until the entry comes back, so an owner decodes its rows once and
/// only followers unpack.
public final class EntryPacking {
  /// More than an owner has in flight.
  private static final int MOST_REMEMBERED = 8;

  /// The bytes to log, and how many they would be with plain rows.
  public record Packed(byte[] bytes, int plainBytes) {}

  /// A logged entry, whose rows are lent until it is closed.
  record Opened(Entry entry, PositionBatch rows, int plainBytes) implements AutoCloseable {
    @Override
    public void close() {
      BatchPool.SHARED.giveBack(rows);
    }
  }

  private record Made(byte[] packed, PositionBatch rows) {}

  private final Queue<Made> remembered = new ArrayDeque<>();
  private final RowUnpacker unpacker = new RowUnpacker();
  private byte[] scratch = new byte[0];

  /// For one owner's thread.
  public final class Packer {
    private final RowPacker packer = new RowPacker();
    private final ByteWriter out = new ByteWriter();

    /// The rows of an entry, which the caller may read until it passes them to [#pack].
    public PositionBatch gather(List<byte[]> batches) {
      PositionBatch rows = BatchPool.SHARED.take();
      batches.forEach(batch -> rows.append(batch, 0, batch.length));
      return rows;
    }

    /// The rows stay plain while a member may run release 0.3.0, and if packing gains nothing.
    public Packed pack(Entry entry, PositionBatch rows) {
      out.clear();
      entry.writeTo(out);
      int plainBytes = out.size() + rows.rowBytes();
      if (entry.rules().isBeforeV4() || !packer.pack(rows, out)) {
        out.raw(rows.array(), rows.end() - rows.rowBytes(), rows.rowBytes());
        BatchPool.SHARED.giveBack(rows);
        return new Packed(out.toByteArray(), plainBytes);
      }
      byte[] packed = out.toByteArray();
      Entry.markPacked(packed);
      remember(new Made(packed, rows));
      return new Packed(packed, plainBytes);
    }
  }

  Packer newPacker() {
    return new Packer();
  }

  /// For the thread that applies, which closes it before its next call.
  Opened read(ByteBuffer logged) {
    Made own = recall(logged);
    ByteReader in = own == null ? copy(logged) : new ByteReader(own.packed());
    Entry entry = Entry.readHead(in);
    int headBytes = in.position();
    PositionBatch rows = own == null ? BatchPool.SHARED.take() : own.rows();
    if (!Entry.isPacked(logged)) {
      rows.decode(in.array(), in.position(), in.remaining());
    } else if (own == null) {
      unpacker.unpack(in, rows);
    }
    return new Opened(entry, rows, headBytes + rows.rowBytes());
  }

  private ByteReader copy(ByteBuffer logged) {
    int length = logged.remaining();
    // Without spare bytes at the end, the unpacker would make a copy that has them.
    if (scratch.length < length + 2 * Long.BYTES) {
      scratch = new byte[length + length / 4 + 2 * Long.BYTES];
    }
    logged.get(logged.position(), scratch, 0, length);
    return new ByteReader(scratch, 0, length);
  }

  private synchronized void remember(Made made) {
    if (remembered.size() == MOST_REMEMBERED) {
      BatchPool.SHARED.giveBack(remembered.remove().rows());
    }
    remembered.add(made);
  }

  /// Entries come back in order, so those before this one were lost, and are forgotten too.
  private synchronized @Nullable Made recall(ByteBuffer logged) {
    while (!remembered.isEmpty() && Entry.isPacked(logged)) {
      Made made = remembered.remove();
      if (ByteBuffer.wrap(made.packed()).equals(logged)) {
        return made;
      }
      BatchPool.SHARED.giveBack(made.rows());
    }
    return null;
  }
}
