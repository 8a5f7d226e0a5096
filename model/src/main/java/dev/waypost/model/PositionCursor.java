package dev.waypost.model;

import static dev.waypost.model.Position.ABSENT;

import org.jspecify.annotations.Nullable;

/// Walks the rows that [PositionWriter] wrote, without allocating. The getters describe the row
/// that [#next] last reached, in the units of [Position].
public final class PositionCursor {
  private final ByteReader in = new ByteReader();
  private int offset;
  private int keyLength;
  private int flags;
  private int latE7;
  private int lonE7;
  private long seq;
  private long timeMillis;
  private int accuracyDm;
  private int speedDmps;
  private long epoch;
  private long floor;
  private long receivedAtMillis;
  private long logged;
  private long catalogVersion;
  private Rules rules = Rules.V3;
  private Hindrance hindrance = Hindrance.NONE;

  public static PositionCursor over(byte[] rows) {
    return new PositionCursor().wrap(rows, 0, rows.length);
  }

  public PositionCursor wrap(byte[] rows, int from, int length) {
    in.wrap(rows, from, length);
    return this;
  }

  /// Moves to the next row, if there is one. Throws [MalformedException] if it is cut short.
  public boolean next() {
    if (!in.hasMore()) {
      return false;
    }
    offset = in.position();
    byte[] bytes = in.array();
    keyLength = in.remaining() < DeviceKey.HEADER_BYTES ? 0 : DeviceKey.length(bytes, offset);
    int fixed = in.skip(keyLength + 1 + 2 * Integer.BYTES) + keyLength;
    int has = bytes[fixed] & 0xff;
    flags = has;
    latE7 = LittleEndian.getInt(bytes, fixed + 1);
    lonE7 = LittleEndian.getInt(bytes, fixed + 1 + Integer.BYTES);
    seq = (has & PositionRow.SEQ) != 0 ? in.varint() : ABSENT;
    timeMillis = (has & PositionRow.TIME) != 0 ? in.signed() : ABSENT;
    accuracyDm = in.countIf(has / PositionRow.ACCURACY & 1);
    speedDmps = in.countIf(has / PositionRow.SPEED & 1);
    epoch = (has & PositionRow.EPOCH) != 0 ? in.varint() : ABSENT;
    floor = (has & PositionRow.FLOOR) != 0 ? in.varint() : ABSENT;
    receivedAtMillis = (has & PositionRow.RECEIVED_AT) != 0 ? in.signed() : ABSENT;
    if ((has & PositionRow.LOGGED_AT) != 0) {
      readLogged();
    }
    return true;
  }

  /// Where the row at `offset` ends, among valid rows that end at `limit`. It decodes only a row of
  /// the archive.
  public static int endOfRow(byte[] rows, int offset, int limit) {
    int flagsAt = offset + DeviceKey.length(rows, offset);
    int tail = flagsAt + 1 + 2 * Integer.BYTES;
    if ((rows[flagsAt] & PositionRow.LOGGED_AT) != 0) {
      return offset + decodedLength(rows, offset, limit);
    }
    int varints = Integer.bitCount(rows[flagsAt]);
    if (tail + 2 * Long.BYTES <= limit) {
      int length =
          Varints.lengthOfFirst(
              varints,
              LittleEndian.getLong(rows, tail),
              LittleEndian.getLong(rows, tail + Long.BYTES));
      if (length <= 2 * Long.BYTES) {
        return tail + length;
      }
    }
    while (varints > 0) {
      varints -= ~rows[tail++] >>> 31;
    }
    return tail;
  }

  private static int decodedLength(byte[] rows, int offset, int limit) {
    PositionCursor row = new PositionCursor().wrap(rows, offset, limit - offset);
    row.next();
    return row.length();
  }

  private void readLogged() {
    logged = in.signed();
    catalogVersion = in.varint();
    boolean more = hasMore();
    rules = more ? Rules.of(in.varint()) : Rules.V3;
    hindrance = more ? Hindrance.of(in.varint(), in.varint()) : Hindrance.NONE;
  }

  private boolean hasMore() {
    return (logged & ClusterEvent.MORE) == ClusterEvent.MORE;
  }

  private boolean isLogged() {
    return (flags & PositionRow.LOGGED_AT) != 0;
  }

  /// Makes the row that starts at `rowOffset` the current one.
  public void moveTo(int rowOffset) {
    in.position(rowOffset);
    next();
  }

  /// Throws [MalformedException] unless [PositionWriter] would have accepted this row. Rows from
  /// outside pass through this before they are logged.
  public void validate() {
    byte[] bytes = in.array();
    if (!Ids.isPlainAscii(
        bytes, offset + DeviceKey.HEADER_BYTES, keyLength - DeviceKey.HEADER_BYTES)) {
      Ids.check(
          "operator",
          bytes,
          offset + DeviceKey.HEADER_BYTES,
          DeviceKey.operatorLength(bytes, offset));
      Ids.check(
          "device",
          bytes,
          DeviceKey.deviceOffset(bytes, offset),
          DeviceKey.deviceLength(bytes, offset));
    }
    if (flags > PositionRow.ALL_FLAGS) {
      throw new MalformedException("a position has unknown flags");
    }
    if (accuracyDm == 0) {
      throw new MalformedException("an unknown accuracy is left out, not sent as 0");
    }
    PositionRow.check(epoch, seq, timeMillis, latE7, lonE7, floor, receivedAtMillis);
  }

  public byte[] array() {
    return in.array();
  }

  /// Where the row, and so its [DeviceKey], starts in [#array].
  public int offset() {
    return offset;
  }

  public int length() {
    return in.position() - offset;
  }

  public int keyLength() {
    return keyLength;
  }

  int flags() {
    return flags;
  }

  public long keyHash() {
    return DeviceKey.hash(in.array(), offset);
  }

  public int slot() {
    return DeviceKey.slot(keyHash());
  }

  public String operator() {
    return DeviceKey.operator(in.array(), offset);
  }

  public String device() {
    return DeviceKey.device(in.array(), offset);
  }

  public long epoch() {
    return epoch;
  }

  public long seq() {
    return seq;
  }

  public long timeMillis() {
    return timeMillis;
  }

  public int latE7() {
    return latE7;
  }

  public int lonE7() {
    return lonE7;
  }

  public int accuracyDm() {
    return accuracyDm;
  }

  /// It may be a [GuessedSpeed].
  public int speedDmps() {
    return speedDmps;
  }

  public long floor() {
    return floor;
  }

  public long receivedAtMillis() {
    return receivedAtMillis;
  }

  /// When a cluster logged the row, which orders it among zone edits.
  public long loggedAtMillis() {
    return isLogged() ? logged >> ClusterEvent.BITS : ABSENT;
  }

  /// The version of the zone catalog by which a cluster judged the row, or 0.
  public long catalogVersion() {
    return markedVersion() & ~PositionRow.IMPORTED;
  }

  /// Whether the row was saved as history, and never shown to the engine.
  public boolean isImported() {
    return (markedVersion() & PositionRow.IMPORTED) != 0;
  }

  /// Those two in one number, as [PositionWriter#markLogged] takes them.
  public long markedVersion() {
    return isLogged() ? catalogVersion : 0;
  }

  public ClusterEvent event() {
    return isLogged() && !hasMore() ? ClusterEvent.of(logged) : ClusterEvent.NONE;
  }

  /// Those by which a cluster judged a position. Null if it has no [#loggedAtMillis].
  public @Nullable Rules rules() {
    return isLogged() ? rules : null;
  }

  public Hindrance hindrance() {
    return isLogged() ? hindrance : Hindrance.NONE;
  }

  public Position toPosition() {
    return toPosition(GuessedSpeed.unmark(speedDmps));
  }

  /// The same with the mark of a [GuessedSpeed], for a position that is yet to be judged.
  public Position toMarkedPosition() {
    return toPosition(speedDmps);
  }

  private Position toPosition(int speed) {
    return new Position(
        operator(),
        device(),
        epoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm,
        speed,
        floor,
        receivedAtMillis);
  }
}
