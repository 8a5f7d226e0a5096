package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/// Walks the alerts of one group in stored order, without allocating. Indexes and filters use it to
/// pass over most alerts before any id is hashed.
public final class AlertItems {
  private static final List<Alert.Type> TYPES = List.of(Alert.Type.values());

  private final ByteReader in = new ByteReader();
  private int groupOffset;
  private long epoch;
  private long seq;
  private long decidedSeq;
  private long timeMillis;
  private int latE7;
  private int lonE7;
  private int noiseMeters;
  private int countsOffset;
  private int stays;
  private int count;
  private int passed;

  private int offset;
  private int head;
  private int zoneOffset;
  private int zoneLength;
  private int revision;
  private int openingRevision;
  private long openingEpoch;
  private long openingSeq;
  private long enteredAtMillis;
  private long lastInsideAtMillis;
  private long unobservedMillis;

  /// Starts before the first alert of the group that begins at `from`.
  public AlertItems wrap(byte[] bytes, int from, int length) {
    groupOffset = from;
    DeviceKey.skip(in.wrap(bytes, from, length));
    in.skip(Integer.BYTES);
    epoch = in.varint();
    seq = in.varint();
    decidedSeq = seq + in.signed();
    timeMillis = in.signed();
    latE7 = in.i32();
    lonE7 = in.i32();
    noiseMeters = in.u8();
    countsOffset = in.position();
    stays = in.count();
    count = stays + in.count();
    passed = 0;
    return this;
  }

  /// Moves to the next alert, if there is one.
  public boolean next() {
    if (passed == count) {
      return false;
    }
    passed++;
    offset = in.position();
    head = in.u8();
    zoneLength = in.count();
    zoneOffset = in.skip(zoneLength);
    revision = in.count();
    boolean opens = type() == Alert.Type.ENTER;
    openingRevision = opens ? revision : (int) (revision - in.signed());
    openingEpoch = opens ? epoch : epoch - in.signed();
    openingSeq = opens ? seq : seq - in.signed();
    enteredAtMillis = opens ? timeMillis : timeMillis - in.signed();
    lastInsideAtMillis = opens ? timeMillis : timeMillis - in.signed();
    unobservedMillis = opens ? 0 : in.varint();
    return true;
  }

  /// Moves to the next exit or linger, if there is one. They come before the enters.
  public boolean nextStay() {
    return passed < stays && next();
  }

  /// The number of alerts in the group.
  int count() {
    return count;
  }

  /// Where the group's counts start in the wrapped array.
  int countsOffset() {
    return countsOffset;
  }

  /// Where the current item starts in the wrapped array.
  int offset() {
    return offset;
  }

  /// Where the next item starts in the wrapped array.
  int end() {
    return in.position();
  }

  public Alert.Type type() {
    return TYPES.get(head & 3);
  }

  /// Where the zone's id starts in the wrapped array.
  public int zoneOffset() {
    return zoneOffset;
  }

  public int zoneLength() {
    return zoneLength;
  }

  public String zone() {
    return new String(in.array(), zoneOffset, zoneLength, UTF_8);
  }

  public int flags() {
    return head >>> 2;
  }

  public long decidedSeq() {
    return decidedSeq;
  }

  public long timeMillis() {
    return timeMillis;
  }

  public long enteredAtMillis() {
    return enteredAtMillis;
  }

  /// See [Alert#rank].
  int rank() {
    return Alert.rank(type(), flags());
  }

  public Alert toAlert() {
    String operator = DeviceKey.operator(in.array(), groupOffset);
    String device = DeviceKey.device(in.array(), groupOffset);
    String zone = zone();
    return new Alert(
        type(),
        operator,
        device,
        zone,
        revision,
        AlertIds.episode(operator, device, zone, openingRevision, openingEpoch, openingSeq),
        epoch,
        seq,
        decidedSeq,
        timeMillis,
        latE7,
        lonE7,
        head >>> 2,
        enteredAtMillis,
        lastInsideAtMillis,
        unobservedMillis,
        type() == Alert.Type.EXIT ? noiseMeters : 0);
  }
}
