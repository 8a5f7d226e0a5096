package dev.waypost.store;

import dev.waypost.model.AlertItems;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.security.SecureRandom;

/// A word for each record of an [AlertHead], by which a reader passes over most at a nanosecond
/// each. Readers work them out, so a replica that is not read never does. Any thread may call.
///
/// ```
/// mark = 30 bits of a hash of the operator | CORRECTION | NOTICE | 32 bits of one of the device
/// ```
final class RecordMarks {
  static final long NOTICE = 1L << Integer.SIZE;
  static final long CORRECTION = NOTICE << 1;
  static final long OPERATOR = -(CORRECTION << 1);

  private static final int LONGEST_USUAL_CHAIN = 8;
  private static final long SALT = new SecureRandom().nextLong();

  private final LongArrayList marks = new LongArrayList(0);

  /// For each record, the number of the last before it with the same bits of an operator, or -1.
  private final IntArrayList earlierOfOperator = new IntArrayList(0);

  private final Int2IntMap lastOfOperator = new Int2IntOpenHashMap(0);
  private final AlertItems items = new AlertItems();
  private boolean hasAmendments;

  /// Records are chained by their devices' hashes, the newest first. A link is a number plus one.
  private final IntArrayList earlier = new IntArrayList(0);

  private int[] newest = new int[1];

  RecordMarks() {
    lastOfOperator.defaultReturnValue(-1);
  }

  static long operatorOf(long operatorCode) {
    return HashCommon.mix(operatorCode ^ SALT) & OPERATOR;
  }

  static int deviceOf(byte[] bytes, int keyOffset) {
    return (int) DeviceKey.tableHash(bytes, keyOffset);
  }

  /// Those of at least the first `count` records, which start at `offsets`.
  synchronized long[] of(byte[] records, int[] offsets, int count) {
    var in = new ByteReader(records);
    for (int i = marks.size(); i < count; i++) {
      in.position(offsets[i]);
      in.varint();
      boolean isGroup = in.count() > 0;
      int length = in.count();
      marks.add(isGroup ? markOf(records, in.position(), length) : 0);
      earlierOfOperator.add(lastOfOperator.put(keyOf(marks.getLong(i)), i));
      hasAmendments |= !isGroup;
    }
    return marks.elements();
  }

  /// In order, the numbers of those records whose marks have a device's hash.
  synchronized IntList ofDevice(int device, byte[] records, int[] offsets, int count) {
    chain(of(records, offsets, count));
    var found = new IntArrayList();
    for (int link = newest[device & (newest.length - 1)];
        link > 0;
        link = earlier.getInt(link - 1)) {
      if (link <= count && (int) marks.getLong(link - 1) == device) {
        found.add(link - 1);
      }
    }
    IntArrays.reverse(found.elements(), 0, found.size());
    return found;
  }

  private void chain(long[] all) {
    if (marks.size() > LONGEST_USUAL_CHAIN * newest.length) {
      newest = new int[Integer.highestOneBit(marks.size())];
      earlier.clear();
    }
    for (int i = earlier.size(); i < marks.size(); i++) {
      int chain = (int) all[i] & (newest.length - 1);
      earlier.add(newest[chain]);
      newest[chain] = i + 1;
    }
  }

  /// The numbers from `first` up to `count` of the records that may be an operator's, last first.
  /// It takes time only for those, since a sink that is behind has few among very many.
  IntList mayBeOf(long operatorCode, int first, byte[] records, int[] offsets, int count) {
    int last;
    int[] links;
    synchronized (this) {
      var _ = of(records, offsets, count);
      last = lastOfOperator.get(keyOf(operatorOf(operatorCode)));
      links = earlierOfOperator.elements();
    }
    var found = new IntArrayList();
    for (int i = last; i >= first; i = links[i]) {
      if (i < count) {
        found.add(i);
      }
    }
    return found;
  }

  private static int keyOf(long mark) {
    return (int) ((mark & OPERATOR) >>> Integer.SIZE);
  }

  /// False if none of those records is one.
  synchronized boolean hasAmendments(byte[] records, int[] offsets, int count) {
    var _ = of(records, offsets, count);
    return hasAmendments;
  }

  private long markOf(byte[] records, int offset, int length) {
    items.wrap(records, offset, length);
    boolean isNotice = items.count() == 1 && items.next() && items.type().isNotice();
    return operatorOf(DeviceKey.operatorCode(records, offset))
        | (items.count() == 0 ? CORRECTION : 0)
        | (isNotice ? NOTICE : 0)
        | Integer.toUnsignedLong(deviceOf(records, offset));
  }
}
