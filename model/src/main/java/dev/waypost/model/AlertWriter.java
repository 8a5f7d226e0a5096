package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/// Encodes alerts for [AlertCursor]. The alerts of one device at one position share a group, which
/// stands alone, so groups can be copied, filtered and regrouped as bytes.
///
/// ```
/// group: device key | i32 length of the rest | varint epoch | varint seq | zigzag decided seq - seq
///        | zigzag time ms | i32 lat | i32 lon | u8 noise in metres
///        | varint exits and lingers | varint enters | that many items of each, in that order
///        | doubts, if the length leaves room
/// item:  u8 4 * id length + 2 * has rest + has kind | varint id length, if that said 63 | zone id
///        | kind | unless an enter: zigzag seq - opening seq | zigzag time - entered at | rest
/// kind:  u8 type + 4 * flags | varint revision
/// rest:  zigzag revision - opening revision | zigzag epoch - opening epoch
///        | zigzag time - last inside at | varint unobserved ms
/// doubts: u8 the time is doubtful
///        | where an exit or linger has other doubtful ms than the last, or than 0: varint its
///          index, varint those
///        | if it names revisions that the catalog has dropped: varint the number of items
///          | varint those revisions | for each: text zone id, varint revision, bytes its state
/// ```
///
/// Type 3 is a [Notice]. It is alone in its group, is counted as an enter, and ends with its
/// episode as text and the notice.
///
/// An item leaves out a kind or a rest that is the same as that of the item before. The first item
/// has both, and so has the first enter a kind.
///
/// A group with no items is an attachment: its other fields are 0, and bytes of another format
/// follow. It keeps its place among the device's alerts, and readers of alerts see nothing in it.
///
/// Alerts may be added in any order. The reader sorts them, so that no replica has to. Counting
/// them decodes no item, and a search for visits stops before the enters.
public final class AlertWriter {
  static final int HAS_KIND = 1;
  static final int HAS_REST = 2;
  static final int LONG_ID = 63;
  static final int NOTICE = 3;

  /// What the fields after a group's length take when all are 0.
  static final int EMPTY_GROUP_BYTES = 15;

  /// The enters of the open group, or its other alerts.
  private static final class Items {
    final ByteWriter bytes = new ByteWriter();
    int count;

    /// The last item's revision and its byte of type and flags.
    long kind;

    void clear() {
      bytes.clear();
      count = 0;
      kind = -1;
    }

    void begin(
        Alert.Type type,
        byte[] zone,
        int zoneOffset,
        int zoneLength,
        int revision,
        int flags,
        int hasRest) {
      int head = Math.min(type.ordinal(), NOTICE) | flags << 2;
      long newKind = (long) revision << Byte.SIZE | head;
      bytes.u8(Math.min(zoneLength, LONG_ID) << 2 | hasRest | (newKind == kind ? 0 : HAS_KIND));
      if (zoneLength >= LONG_ID) {
        bytes.varint(zoneLength);
      }
      bytes.raw(zone, zoneOffset, zoneLength);
      if (newKind != kind) {
        bytes.u8(head).varint(revision);
        kind = newKind;
      }
      count++;
    }
  }

  private final ByteWriter out = new ByteWriter(4096);
  private final Items stays = new Items();
  private final Items enters = new Items();
  private final ByteWriter doubts = new ByteWriter();
  private long doubtfulMillis;
  private boolean doubtfulTime;
  private Map<Notice.OpenZone, byte[]> droppedZones = Map.of();
  private int noiseMeters;
  private int groupOffset;
  private int lengthOffset;
  private int alerts;
  private long epoch;
  private long seq;
  private long timeMillis;

  // The last rest that was written.
  private long revisionsSince;
  private long epochsSince;
  private long outsideMillis;
  private long unobservedMillis;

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
    stays.clear();
    enters.clear();
    doubts.clear();
    doubtfulMillis = 0;
    doubtfulTime = false;
    droppedZones = Map.of();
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
    enters.begin(Alert.Type.ENTER, zone, zoneOffset, zoneLength, revision, flags, 0);
  }

  /// Adds the only alert of its group.
  public void notice(String zone, int revision, String episode, int flags, Notice notice) {
    byte[] id = zone.getBytes(UTF_8);
    enters.begin(notice.type(), id, 0, id.length, revision, flags, 0);
    notice.writeTo(enters.bytes.text(episode));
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
    boolean sameRest =
        stays.count > 0
            && revisionsSince == (long) revision - openingRevision
            && epochsSince == epoch - openingEpoch
            && outsideMillis == timeMillis - lastInsideAtMillis
            && this.unobservedMillis == unobservedMillis;
    stays.begin(type, zone, zoneOffset, zoneLength, revision, flags, sameRest ? 0 : HAS_REST);
    stays.bytes.signed(seq - openingSeq).signed(timeMillis - enteredAtMillis);
    if (!sameRest) {
      revisionsSince = (long) revision - openingRevision;
      epochsSince = epoch - openingEpoch;
      outsideMillis = timeMillis - lastInsideAtMillis;
      this.unobservedMillis = unobservedMillis;
      stays
          .bytes
          .signed(revisionsSince)
          .signed(epochsSince)
          .signed(outsideMillis)
          .varint(unobservedMillis);
    }
  }

  /// Sets [Alert#doubtfulMillis] for the exit or linger that was added last, and those after it.
  public void setDoubtful(long millis) {
    if (millis != doubtfulMillis) {
      doubts.varint(stays.count - 1).varint(millis);
      doubtfulMillis = millis;
    }
  }

  /// Gives the open group's alerts [Alert#DOUBTFUL_TIME].
  public void doubtTime() {
    doubtfulTime = true;
  }

  /// Gives the open group its [ZoneTrace#dropped].
  public void setDroppedZones(Map<Notice.OpenZone, byte[]> zones) {
    droppedZones = zones;
  }

  /// Adds to the open group's [ZoneTrace#dropped], if there is room.
  public void addDroppedZone(Notice.OpenZone zone, byte[] state) {
    int bytes = droppedZones.values().stream().mapToInt(each -> each.length).sum();
    if (bytes + state.length <= ZoneTrace.MOST_DROPPED_BYTES) {
      droppedZones = new LinkedHashMap<>(droppedZones);
      droppedZones.put(zone, state);
    }
  }

  /// Closes the group. One with no items leaves no trace.
  public void endGroup() {
    if (stays.count + enters.count == 0) {
      out.truncate(groupOffset);
    } else {
      out.u8(noiseMeters).varint(stays.count).varint(enters.count);
      out.raw(stays.bytes.array(), 0, stays.bytes.size());
      out.raw(enters.bytes.array(), 0, enters.bytes.size());
      if (doubtfulTime || doubts.size() > 0 || !droppedZones.isEmpty()) {
        out.bool(doubtfulTime).raw(doubts.array(), 0, doubts.size());
      }
      if (!droppedZones.isEmpty()) {
        ZoneTrace.writeDropped(droppedZones, out.varint((long) stays.count + enters.count));
      }
      alerts += stays.count + enters.count;
      out.patchI32(lengthOffset, out.size() - lengthOffset - Integer.BYTES);
    }
  }

  /// Writes an attachment for the device with this [DeviceKey].
  public static void attach(byte[] key, ByteWriter body, ByteWriter out) {
    out.raw(key).i32(EMPTY_GROUP_BYTES + body.size());
    out.raw(new byte[EMPTY_GROUP_BYTES]).raw(body.array(), 0, body.size());
  }

  /// Gives each of the groups from an offset on the [ZoneTrace#dropped] that its alerts call for.
  public void setDroppedZonesFrom(
      int offset, Function<List<Alert>, Map<Notice.OpenZone, byte[]>> zonesOf) {
    byte[] groups = Arrays.copyOfRange(out.array(), offset, out.size());
    out.truncate(offset);
    for (AlertCursor group = AlertCursor.over(groups); group.next(); ) {
      Map<Notice.OpenZone, byte[]> zones = zonesOf.apply(group.tracedAlerts());
      if (zones.isEmpty()) {
        out.raw(groups, group.offset(), group.length());
        continue;
      }
      alerts -= group.count();
      AlertItems item = group.items();
      item.beginCopy(this);
      while (item.next()) {
        item.copyTo(this);
      }
      setDroppedZones(zones);
      endGroup();
    }
  }

  /// Adds whole groups that hold `count` alerts.
  public void append(byte[] groups, int count) {
    out.raw(groups);
    alerts += count;
  }

  /// Adds all the groups of another, which has none open.
  public void append(AlertWriter other) {
    out.raw(other.array(), 0, other.size());
    alerts += other.alerts;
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
