import com.github.luben.zstd.Zstd;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import java.lang.management.ManagementFactory;

/// Bytes and CPU per position for three layouts of the archive, on one file of positions.
///
///     java -Xmx4g -cp cli/target/waypost.jar journal/experiments/ArchiveLayouts.java positions.csv
record Entry(long stamp, byte[] rows) {}

interface Layout {
  long bytes(List<Entry> entries) throws IOException;
}

void main(String[] arguments) throws IOException {
  List<Entry> entries = new ArrayList<>();
  long rows = 0;
  try (var reader = PositionReader.open(Files.newInputStream(Path.of(arguments[0])), PositionOptions.withDefaultOperator("default"), _ -> {})) {
    var one = new PositionWriter();
    var batch = new PositionWriter();
    long stamp = 0;
    // As on a cluster: rows come without received_at, in entries that are stamped on arrival.
    for (; reader.next(one); one.clear(), rows++) {
      PositionCursor row = one.cursor();
      row.next();
      long arrival = 1000 * Math.max(row.receivedAtMillis(), row.receivedAtMillis() > 0 ? 0 : row.timeMillis());
      if (arrival > stamp + 50_000) {
        entries.add(new Entry(stamp + 1, batch.toByteArray()));
        batch.clear();
        stamp = arrival;
      }
      batch.add(row.toPosition().withReceivedAt(Long.MIN_VALUE));
    }
    entries.add(new Entry(stamp + 1, batch.toByteArray()));
  }
  IO.println("%d rows of %.1f bytes".formatted(rows, entries.stream().mapToLong(e -> e.rows().length).sum() / (double) rows));
  for (int round = 0; round < 4; round++) {
    measure("tracks", this::tracks, entries, rows);
    measure("zstd", this::zstd, entries, rows);
    measure("sorted+zstd", this::sorted, entries, rows);
  }
}

void measure(String name, Layout layout, List<Entry> entries, long rows) throws IOException {
  long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  long bytes = layout.bytes(entries);
  long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
  IO.println("%-12s %5.2f bytes %4d ns".formatted(name, bytes / (double) rows, nanos / rows));
}

/// The product's, files and all.
long tracks(List<Entry> entries) throws IOException {
  Path folder = Files.createTempDirectory("archive");
  var history = ShardHistory.open(new SegmentFolder(folder), SlotRange.ALL, Manifest.empty(SlotRange.ALL), Runnable::run);
  var batch = new dev.waypost.model.PositionBatch();
  entries.forEach(entry -> history.append(entry.stamp(), batch.decode(entry.rows(), 0, entry.rows().length), new byte[0], 0));
  long bytes = history.checkpoint().join().segments().stream().mapToLong(history::sizeBytes).sum();
  dev.waypost.model.DurableFiles.deleteTree(folder);
  return bytes;
}

/// Rows as they come, compressed a megabyte at a time. It has no index.
long zstd(List<Entry> entries) {
  var block = new ByteWriter();
  long bytes = 0;
  for (Entry entry : entries) {
    if (block.raw(entry.rows()).size() > 1 << 20) {
      bytes += drain(block);
    }
  }
  return bytes + drain(block);
}

/// Rows kept as they come, then sorted by device, as varint differences in columns, compressed.
long sorted(List<Entry> entries) {
  var all = new ByteWriter();
  entries.forEach(entry -> all.raw(entry.rows()));
  var row = new PositionCursor().wrap(all.array(), 0, all.size());
  LongStream.Builder order = LongStream.builder();
  while (row.next()) {
    order.add(row.keyHash() << 30 | row.offset());
  }
  ByteWriter[] columns = Stream.generate(ByteWriter::new).limit(7).toArray(ByteWriter[]::new);
  long[] last = new long[6];
  long[] step = new long[6];
  long device = -1;
  long bytes = 0;
  for (long place : order.build().sorted().toArray()) {
    row.moveTo((int) (place & ((1 << 30) - 1)));
    boolean first = place >> 30 != device;
    if (first) {
      device = place >> 30;
      bytes += columns[2].size() > 64 << 10 ? Arrays.stream(columns).mapToLong(this::drain).sum() : 0;
      columns[6].raw(all.array(), row.offset(), row.keyLength());
    }
    long[] values = {row.seq(), row.timeMillis(), row.latE7(), row.lonE7(), row.accuracyDm(), row.speedDmps()};
    for (int i = 0; i < values.length; i++) {
      columns[i].signed(values[i] - last[i] - (first ? 0 : step[i]));
      step[i] = first || i > 3 ? 0 : values[i] - last[i];
      last[i] = values[i];
    }
  }
  return bytes + Arrays.stream(columns).mapToLong(this::drain).sum();
}

long drain(ByteWriter block) {
  long bytes = Zstd.compress(block.toByteArray(), 1).length;
  block.clear();
  return bytes;
}
