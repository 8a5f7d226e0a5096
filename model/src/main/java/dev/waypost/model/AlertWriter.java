package dev.waypost.model;

/// Encodes alerts for [AlertCursor]. The alerts of one device at one position share a group, which
/// stands alone, so groups can be copied, filtered and regrouped as bytes.
///
/// ```
/// group: device key | i32 length of the rest | varint epoch | varint seq | zigzag decided seq - seq
///        | zigzag time ms | i32 lat | i32 lon | u8 noise in metres
///        | varint exits and lingers | varint enters | that many items of each, in that order
/// item:  u8 type + 4 * flags | varint length, zone id | varint revision | then, unless an enter:
///        zigzag revision - opening revision | zigzag epoch - opening epoch | zigzag seq - opening seq
///        | zigzag time - entered at | zigzag time - last inside at | varint unobserved ms
/// ```
///
/// Alerts may be added in any order. The reader sorts them, so that no replica has to. Counting
/// them decodes no item, and a search for visits stops before the enters.
public final class AlertWriter {
  private final ByteWriter out = new ByteWriter(4096);
  private final ByteWriter stayItems = new ByteWriter();
  private final ByteWriter enterItems = new ByteWriter();
  private int stays;
  private int enters;
  private int noiseMeters;
  private int groupOffset;
  private int lengthOffset;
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
    stayItems.clear();
    enterItems.clear();
    stays = 0;
    enters = 0;
    noiseMeters = 0;
    lengthOffset = out.raw(key, keyOffset, DeviceKey.length(key, keyOffset)).size();
    out.i32(0)
        .varint(epoch)
        .varint(seq)
        .signed(decidedSeq - seq)
        .signed(timeMillis)
        .i32(latE7)
        .i32(lonE7);
  }

  /// Gives the open group's exits their [Alert#noiseMeters].
  public void setNoise(float meters) {
    noiseMeters = Math.min(Math.round(meters), 255);
  }

  /// Adds an enter, whose episode this group's position opens.
  public void enter(byte[] zone, int zoneOffset, int zoneLength, int revision, int flags) {
    item(enterItems, Alert.Type.ENTER, zone, zoneOffset, zoneLength, revision, flags);
    enters++;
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
    item(stayItems, type, zone, zoneOffset, zoneLength, revision, flags);
    stays++;
    stayItems
        .signed((long) revision - openingRevision)
        .signed(epoch - openingEpoch)
        .signed(seq - openingSeq)
        .signed(timeMillis - enteredAtMillis)
        .signed(timeMillis - lastInsideAtMillis)
        .varint(unobservedMillis);
  }

  private void item(
      ByteWriter items,
      Alert.Type type,
      byte[] zone,
      int zoneOffset,
      int zoneLength,
      int revision,
      int flags) {
    items.u8(type.ordinal() | flags << 2).blob(zone, zoneOffset, zoneLength).varint(revision);
    alerts++;
  }

  /// Closes the group. One with no items leaves no trace.
  public void endGroup() {
    if (stays + enters == 0) {
      out.truncate(groupOffset);
    } else {
      out.u8(noiseMeters).varint(stays).varint(enters);
      out.raw(stayItems.array(), 0, stayItems.size()).raw(enterItems.array(), 0, enterItems.size());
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
