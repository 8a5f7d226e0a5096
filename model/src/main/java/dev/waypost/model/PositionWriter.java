package dev.waypost.model;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Position.UNKNOWN;

/// Encodes position rows for [PositionCursor]. A row that breaks a limit throws
/// [MalformedException] and writes nothing. For one thread at a time.
public final class PositionWriter {
  private final ByteWriter out;
  private int rows;
  private int lastFlagsAt;

  public PositionWriter() {
    this(1024);
  }

  public PositionWriter(int capacityBytes) {
    out = new ByteWriter(capacityBytes);
  }

  public PositionWriter add(Position p) {
    add(
        DeviceKey.of(p.operator(), p.device()),
        0,
        p.epoch(),
        p.seq(),
        p.timeMillis(),
        p.latE7(),
        p.lonE7(),
        p.accuracyDm(),
        p.speedDmps(),
        p.floor(),
        p.receivedAtMillis());
    return this;
  }

  /// Adds a row for the [DeviceKey] at `keyOffset`. The fields are those of [Position].
  public void add(
      byte[] key,
      int keyOffset,
      long epoch,
      long seq,
      long timeMillis,
      int latE7,
      int lonE7,
      int accuracyDm,
      int speedDmps,
      long floor,
      long receivedAtMillis) {
    PositionRow.check(epoch, seq, timeMillis, latE7, lonE7, floor, receivedAtMillis);
    int flags =
        (seq != ABSENT ? PositionRow.SEQ : 0)
            | (timeMillis != ABSENT ? PositionRow.TIME : 0)
            | (accuracyDm > 0 ? PositionRow.ACCURACY : 0)
            | (speedDmps >= 0 ? PositionRow.SPEED : 0)
            | (epoch != ABSENT ? PositionRow.EPOCH : 0)
            | (floor != ABSENT ? PositionRow.FLOOR : 0)
            | (receivedAtMillis != ABSENT ? PositionRow.RECEIVED_AT : 0);
    lastFlagsAt = out.raw(key, keyOffset, DeviceKey.length(key, keyOffset)).size();
    out.u8(flags).i32(latE7).i32(lonE7);
    if (seq != ABSENT) {
      out.varint(seq);
    }
    if (timeMillis != ABSENT) {
      out.signed(timeMillis);
    }
    if (accuracyDm > 0) {
      out.varint(accuracyDm);
    }
    if (speedDmps >= 0) {
      out.varint(speedDmps);
    }
    if (epoch != ABSENT) {
      out.varint(epoch);
    }
    if (floor != ABSENT) {
      out.varint(floor);
    }
    if (receivedAtMillis != ABSENT) {
      out.signed(receivedAtMillis);
    }
    rows++;
  }

  /// Gives the last row its [PositionCursor#loggedAtMillis], catalog version and event.
  public void markLogged(long millis, long catalogVersion, ClusterEvent event) {
    out.array()[lastFlagsAt] |= (byte) PositionRow.LOGGED_AT;
    out.signed(millis << ClusterEvent.BITS | event.ordinal()).varint(catalogVersion);
  }

  /// The same for a position, with its [PositionCursor#rules] and hindrance.
  public void markLogged(long millis, long catalogVersion, Rules rules, Hindrance hindrance) {
    out.array()[lastFlagsAt] |= (byte) PositionRow.LOGGED_AT;
    out.signed(millis << ClusterEvent.BITS | ClusterEvent.MORE).varint(catalogVersion);
    out.varint(rules.number()).varint(hindrance.stoodMillis()).varint(hindrance.terms());
  }

  /// Copies the cursor's current row, which is one that was sent, as history imported at `millis`.
  public void addImported(PositionCursor row, long millis, long catalogVersion) {
    add(row);
    markLogged(millis, catalogVersion | PositionRow.IMPORTED, Rules.V4, Hindrance.NONE);
  }

  /// Adds a row that says when the device with this [DeviceKey] was retired.
  public void addRetirement(byte[] key, long millis, long catalogVersion) {
    addPlaceless(key, millis, ABSENT, millis);
    markLogged(millis, catalogVersion, ClusterEvent.RETIRED);
  }

  /// Adds a row that says when a device was reclassified.
  public void addReclassification(Reclassification event, long millis, long catalogVersion) {
    addPlaceless(event.key(), event.untilMillis(), event.silentMillis(), event.editMillis());
    markLogged(millis, catalogVersion, ClusterEvent.RECLASSIFIED);
  }

  private void addPlaceless(byte[] key, long timeMillis, long floor, long receivedAtMillis) {
    add(key, 0, ABSENT, ABSENT, timeMillis, 0, 0, UNKNOWN, UNKNOWN, floor, receivedAtMillis);
  }

  /// Copies the cursor's current row.
  public void add(PositionCursor row) {
    lastFlagsAt = out.size() + row.keyLength();
    out.raw(row.array(), row.offset(), row.length());
    rows++;
  }

  public int rows() {
    return rows;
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

  /// A cursor over the rows so far, valid until the next write.
  public PositionCursor cursor() {
    return new PositionCursor().wrap(out.array(), 0, out.size());
  }

  public void clear() {
    out.clear();
    rows = 0;
  }
}
