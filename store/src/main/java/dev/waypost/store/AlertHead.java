package dev.waypost.store;

import dev.waypost.model.AlertCursor;
import dev.waypost.model.Amendment;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The newest alerts, in the layout of [AlertRecords]. Nothing in it changes once written, so a
/// reader holds the lock only while it notes how far things go.
final class AlertHead implements Head {
  private static final int RECORDS_PER_SAMPLE = 64;

  /// One of the lists of [AlertRecords].
  private static final class Listing {
    final IntArrayList offsets = new IntArrayList();

    /// In an operator's own list: a hash of each record's device.
    final IntArrayList devices = new IntArrayList(0);

    long weight;
    long lastStamp;
  }

  private final long afterStamp;
  private final SegmentSizes sizes;
  private final ByteWriter body = new ByteWriter();
  private final Map<String, Listing> lists = new HashMap<>();

  /// The operators' lists, in order of their last alerts.
  private final SequencedMap<String, Listing> byLastAlert = new LinkedHashMap<>();

  private final AlertCursor cursor = new AlertCursor();
  private final AlertCursor added = new AlertCursor();
  private int records;

  AlertHead(long afterStamp, SegmentSizes sizes) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
  }

  /// Adds an entry's groups, and tells `alerted` the operator of each.
  synchronized void append(
      long stamp, byte[] groups, int offset, int length, Consumer<String> alerted) {
    cursor.wrap(groups, offset, length);
    for (int number = 1; cursor.next(); number++) {
      String operator = cursor.operator();
      add(operator, stamp, number, groups, cursor.offset(), cursor.length());
      alerted.accept(operator);
    }
  }

  synchronized void amend(long stamp, Amendment amendment) {
    var bytes = new ByteWriter();
    amendment.writeTo(bytes);
    add(AlertRecords.amendmentsOf(amendment.operator()), stamp, 0, bytes.array(), 0, bytes.size());
  }

  /// Adds the records of those operators that `wanted` accepts, with devices among `slots`.
  synchronized void copy(AlertRecords source, Predicate<String> wanted, SlotRange slots)
      throws IOException {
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
            String list = amendment == null ? operator : AlertRecords.amendmentsOf(operator);
            add(list, record.stamp(), record.group(), bytes, 0, bytes.length);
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

  private void add(String name, long stamp, int group, byte[] bytes, int offset, int length) {
    int start = body.size();
    makeRoom(length + AlertRecords.MAX_HEADER_BYTES);
    AlertRecords.write(body, stamp - afterStamp, group, bytes, offset, length);
    Listing list = listing(name);
    list.offsets.add(start);
    if (group > 0) {
      list.devices.add((int) DeviceKey.tableHash(bytes, offset));
    }
    if (group > 0 && list.lastStamp != stamp) {
      list.lastStamp = stamp;
      byLastAlert.putLast(name, list);
    }
    if (group > 0 && added.wrap(bytes, offset, length).next() && added.isAttachment()) {
      listing(AlertRecords.correctionsOf(name)).offsets.add(start);
    }
    list.weight += body.size() - start;
    if (records++ % RECORDS_PER_SAMPLE == 0) {
      listing(AlertRecords.SAMPLE).offsets.add(start);
    }
  }

  /// Grows in a few long strides, to a little over a full head. Doubling would copy it all twice.
  private void makeRoom(int more) {
    int capacity = body.array().length;
    if (more > capacity - body.size() && capacity < sizes.alertBytes()) {
      long stride = 8L * (body.size() + more);
      body.reserve(
          (int)
              (stride < sizes.alertBytes() / 2
                  ? stride
                  : sizes.alertBytes() / 8 * 9L - body.size()));
    }
  }

  private Listing listing(String name) {
    return lists.computeIfAbsent(name, _ -> new Listing());
  }

  @Override
  public synchronized boolean isEmpty() {
    return records == 0;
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
    Map<String, AlertSegment.Listed> all = new TreeMap<>();
    lists.forEach(
        (name, list) -> all.put(name, new AlertSegment.Listed(offsets(name, size), list.weight)));
    return out -> AlertSegment.write(bytes, size, all, out);
  }

  /// The operators with alerts after a stamp.
  synchronized Set<String> alertedAfter(long stamp) {
    Set<String> operators = new HashSet<>();
    for (Map.Entry<String, Listing> list : byLastAlert.reversed().entrySet()) {
      if (list.getValue().lastStamp <= stamp) {
        break;
      }
      operators.add(list.getKey());
    }
    return operators;
  }

  /// The records so far.
  synchronized AlertRecords records() {
    return new Frozen(this, body.array(), body.size());
  }

  /// The start of a list, up to its last offset below `size`. It shares the list's array.
  private synchronized IntList offsets(String name, int size) {
    Listing list = lists.get(name);
    if (list == null) {
      return IntList.of();
    }
    int count = list.offsets.size();
    while (count > 0 && list.offsets.getInt(count - 1) >= size) {
      count--;
    }
    return IntArrayList.wrap(list.offsets.elements(), count);
  }

  /// In step with [#offsets]. It shares the list's array.
  private synchronized int[] devices(String operator) {
    Listing list = lists.get(operator);
    return list == null ? new int[0] : list.devices.elements();
  }

  private synchronized Set<String> names() {
    return Set.copyOf(lists.keySet());
  }

  private synchronized long weight(String name) {
    Listing list = lists.get(name);
    return list == null ? 0 : list.weight;
  }

  private record Frozen(AlertHead head, byte[] bytes, int size) implements AlertRecords {
    @Override
    public long afterStamp() {
      return head.afterStamp;
    }

    @Override
    public byte[] read(int offset, int length) {
      return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    @Override
    public IntList list(String name, @Nullable Selection selection) {
      IntList all = head.offsets(name, size);
      if (selection == null || selection.device() == null || !name.equals(selection.operator())) {
        return all;
      }
      byte[] key = DeviceKey.of(name, selection.device());
      var own = new IntArrayList();
      var in = new ByteReader(bytes, 0, size);
      int[] devices = head.devices(name);
      int wanted = (int) DeviceKey.tableHash(key, 0);
      for (int i = 0, count = all.size(); i < count; i++) {
        if (devices[i] != wanted) {
          continue;
        }
        in.position(all.getInt(i));
        in.varint();
        in.varint();
        int length = Math.min(in.count(), key.length);
        if (Arrays.equals(bytes, in.position(), in.position() + length, key, 0, key.length)) {
          own.add(all.getInt(i));
        }
      }
      return own;
    }

    @Override
    public Set<String> names() {
      return head.names();
    }

    @Override
    public long weight(String name) {
      return head.weight(name);
    }
  }
}
