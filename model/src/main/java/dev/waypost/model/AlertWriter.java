package dev.waypost.model;

/// Encodes alerts for [AlertCursor]. The alerts of one device at one position share a group, which
/// stands alone, so groups can be copied, filtered and regrouped as bytes.
///
/// ```
/// group: device key | i32 length of the rest | varint epoch | varint seq | zigzag decided seq - seq
///        | zigzag time ms | i32 lat | i32 lon | items
/// item:  u8 type + 4 * flags | varint length, zone id | varint revision | then, unless an enter:
///        zigzag revision - opening revision | zigzag epoch - opening epoch | zigzag seq - opening seq
///        | zigzag time - entered at | zigzag time - last inside at | varint unobserved ms
/// ```
///
/// Items may be written in any order. The reader sorts them, so that no replica has to.
public final class AlertWriter {
  private final ByteWriter out = new ByteWriter(4096);
  private int groupOffset;
  private int lengthOffset;
  private int alertsBeforeGroup;
  private int alerts;
  private long epoch;
  private long seq;
  private long timeMillis;

  /// Opens a group for the [DeviceKey] at `keyOffset`. [#endGroup] closes it.
  public void beginGroup(
      byte[] key,
      int keyOffset,
      long epoch,
      long seq,
      long decidedSeq,
      long timeMillis,
      int latE7,
      int lonE7) {
    this.epoch = epoch;
    this.seq = seq;
    this.timeMillis = timeMillis;
    groupOffset = out.size();
    alertsBeforeGroup = alerts;
    lengthOffset = out.raw(key, keyOffset, DeviceKey.length(key, keyOffset)).size();
    out.i32(0)
        .varint(epoch)
        .varint(seq)
        .signed(decidedSeq - seq)
        .signed(timeMillis)
        .i32(latE7)
        .i32(lonE7);
  }

  /// Adds an enter, whose episode this group's position opens.
  public void enter(byte[] zone, int zoneOffset, int zoneLength, int revision, int flags) {
    item(Alert.Type.ENTER, zone, zoneOffset, zoneLength, revision, flags);
  }

  /// Adds an exit or a linger of the episode that the given revision and position opened.
  public void stay(
      Alert.Type type,
      byte[] zone,
      int zoneOffset,
      int zoneLength,
      int revision,
      int flags,
      int openingRevision,
      long openingEpoch,
      long openingSeq,
      long enteredAtMillis,
      long lastInsideAtMillis,
      long unobservedMillis) {
    item(type, zone, zoneOffset, zoneLength, revision, flags);
    out.signed((long) revision - openingRevision)
        .signed(epoch - openingEpoch)
        .signed(seq - openingSeq)
        .signed(timeMillis - enteredAtMillis)
        .signed(timeMillis - lastInsideAtMillis)
        .varint(unobservedMillis);
  }

  private void item(
      Alert.Type type, byte[] zone, int zoneOffset, int zoneLength, int revision, int flags) {
    out.u8(type.ordinal() | flags << 2).blob(zone, zoneOffset, zoneLength).varint(revision);
    alerts++;
  }

  /// Closes the group. One with no items leaves no trace.
  public void endGroup() {
    if (alerts == alertsBeforeGroup) {
      out.truncate(groupOffset);
    } else {
      out.patchI32(lengthOffset, out.size() - lengthOffset - Integer.BYTES);
    }
  }

  public int alerts() {
    return alerts;
  }

  public int size() {
    return out.size();
  }

  /// The buffer itself, valid up to [#size] and until the next write.
  public byte[] array() {
    return out.array();
  }

  public byte[] toByteArray() {
    return out.toByteArray();
  }

  /// A cursor over the groups so far, valid until the next write.
  public AlertCursor cursor() {
    return new AlertCursor().wrap(out.array(), 0, out.size());
  }

  public void clear() {
    out.clear();
    alerts = 0;
  }
}
