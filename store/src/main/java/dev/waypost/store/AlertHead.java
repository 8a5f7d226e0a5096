package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The newest alerts, in the layout of [AlertRecords]. Adding one only copies it. Nothing in it
/// changes once written, so a reader holds the lock only while it notes how far things go.
final class AlertHead implements Head {
  private final long afterStamp;
  private final SegmentSizes sizes;
  private final ByteWriter body = new ByteWriter();
  private final IntArrayList offsets = new IntArrayList(0);
  private final RecordMarks marks = new RecordMarks();
  private final AlertCursor cursor = new AlertCursor();
  private final int expectedBytes;
  private boolean isIndexed;
  private long lastStamp;

  AlertHead(long afterStamp, SegmentSizes sizes) {
    this(afterStamp, sizes, null);
  }

  /// It expects to grow about as large as the `previous` one.
  AlertHead(long afterStamp, SegmentSizes sizes, @Nullable AlertHead previous) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
    expectedBytes = previous == null ? 0 : previous.records().size();
  }

  /// Has its segment get [AlertIndex]es, which release 0.5.0 cannot read.
  synchronized void setIndexed() {
    isIndexed = true;
  }

  /// Adds an entry's groups.
  synchronized void append(long stamp, byte[] groups, int offset, int length) {
    cursor.wrap(groups, offset, length);
    for (int number = 1; cursor.next(); number++) {
      add(stamp, number, groups, cursor.offset(), cursor.length());
    }
  }

  synchronized void amend(long stamp, Amendment amendment) {
    var bytes = new ByteWriter();
    amendment.writeTo(bytes);
    add(stamp, 0, bytes.array(), 0, bytes.size());
  }

  /// Adds the records of those operators that `wanted` accepts, with devices among `slots`.
  synchronized void copy(AlertRecords source, Predicate<String> wanted, SlotRange slots)
      throws IOException {
    isIndexed |= source.isIndexed();
    source.forEach(
        AlertPlace.START,
        record -> {
          byte[] bytes = record.bytes();
          Amendment amendment =
              record.group() == 0 ? Amendment.readFrom(new ByteReader(bytes)) : null;
          byte[] key =
              amendment == null ? bytes : DeviceKey.of(amendment.operator(), amendment.device());
          String operator = DeviceKey.operator(key, 0);
          if (wanted.test(operator) && slots.contains(DeviceKey.slot(DeviceKey.hash(key, 0)))) {
            add(record.stamp(), record.group(), bytes, 0, bytes.length);
          }
          return true;
        });
  }

  /// Writes a segment with the records of the devices among `slots`.
  static void copy(AlertRecords source, SlotRange slots, PageWriter out) throws IOException {
    var own = new AlertHead(source.afterStamp(), SegmentSizes.DEFAULT);
    own.copy(source, _ -> true, slots);
    own.capture().writeTo(out);
  }

  private void add(long stamp, int group, byte[] bytes, int offset, int length) {
    makeRoom(length + AlertRecords.MAX_HEADER_BYTES);
    offsets.add(body.size());
    lastStamp = stamp;
    AlertRecords.write(body, stamp - afterStamp, group, bytes, offset, length);
  }

  /// Grows at once to a little over what is expected. Doubling would copy it all twice.
  private void makeRoom(int more) {
    if (more > body.array().length - body.size()) {
      body.reserve(Math.max(more, expectedBytes / 4 * 5 - body.size()));
    }
  }

  @Override
  public synchronized boolean isEmpty() {
    return offsets.isEmpty();
  }

  @Override
  public synchronized boolean isFull() {
    return body.size() >= sizes.alertBytes();
  }

  @Override
  public void load(PageReader segment) throws IOException {
    copy(new AlertSegment(segment, afterStamp), _ -> true, SlotRange.ALL);
  }

  @Override
  public synchronized Image capture() {
    byte[] bytes = body.array();
    int size = body.size();
    boolean indexed = isIndexed;
    return out -> new AlertSegmentWriter(bytes, size, indexed, out).write();
  }

  /// That of the last record, or 0.
  synchronized long lastStamp() {
    return lastStamp;
  }

  /// The records so far.
  synchronized HeadRecords records() {
    return new HeadRecords(
        afterStamp, isIndexed, new ByteReader(body.array(), 0, body.size()), offsets, marks);
  }
}
