package dev.waypost.store;

import dev.waypost.model.AlertItems;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.HashCommon;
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

  private static final long SALT = new SecureRandom().nextLong();

  private final LongArrayList marks = new LongArrayList(0);
  private final AlertItems items = new AlertItems();
  private boolean hasAmendments;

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
      hasAmendments |= !isGroup;
    }
    return marks.elements();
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
