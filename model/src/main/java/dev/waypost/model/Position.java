package dev.waypost.model;

/// One position as its sender gave it. Bulk paths use [PositionWriter] and [PositionCursor]
/// instead.
///
/// `epoch`, `seq`, `timeMillis`, `floor` and `receivedAtMillis` are [#ABSENT] when not given.
/// Accuracy is in decimetres and speed in decimetres a second, or [#UNKNOWN].
public record Position(
    String operator,
    String device,
    long epoch,
    long seq,
    long timeMillis,
    int latE7,
    int lonE7,
    int accuracyDm,
    int speedDmps,
    long floor,
    long receivedAtMillis) {
  public static final long ABSENT = Long.MIN_VALUE;
  public static final int UNKNOWN = -1;

  /// The accuracy, 100 km, that marks a position which its sender calls invalid. It is saved and
  /// fills its place in the sequence, but decides nothing, for strict operators too.
  public static final int NO_FIX_DM = 1_000_000;

  /// A position with only the usual fields. Latitude and longitude are in degrees.
  public static Position of(
      String operator, String device, long seq, long timeMillis, double lat, double lon) {
    return new Position(
        operator,
        device,
        ABSENT,
        seq,
        timeMillis,
        Degrees.toE7(lat),
        Degrees.toE7(lon),
        UNKNOWN,
        UNKNOWN,
        ABSENT,
        ABSENT);
  }

  public Position withAccuracy(double meters) {
    return new Position(
        operator,
        device,
        epoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm(meters),
        speedDmps,
        floor,
        receivedAtMillis);
  }

  public Position withSpeed(double metersPerSecond) {
    return new Position(
        operator,
        device,
        epoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm,
        speedDmps(metersPerSecond),
        floor,
        receivedAtMillis);
  }

  public Position withEpoch(long newEpoch) {
    return new Position(
        operator,
        device,
        newEpoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm,
        speedDmps,
        floor,
        receivedAtMillis);
  }

  public Position withFloor(long newFloor) {
    return new Position(
        operator,
        device,
        epoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm,
        speedDmps,
        newFloor,
        receivedAtMillis);
  }

  public Position withReceivedAt(long millis) {
    return new Position(
        operator,
        device,
        epoch,
        seq,
        timeMillis,
        latE7,
        lonE7,
        accuracyDm,
        speedDmps,
        floor,
        millis);
  }

  /// False for what a receiver sends while it does not know where it is, and perhaps not when.
  public static boolean hasFix(int latE7, int lonE7, int accuracyDm) {
    return accuracyDm != NO_FIX_DM && (latE7 != 0 || lonE7 != 0);
  }

  /// Converts a reported accuracy. Zero or less means unknown.
  public static int accuracyDm(double meters) {
    return meters > 0 ? (int) Math.max(1, Math.rint(meters * 10)) : UNKNOWN;
  }

  /// Converts a reported speed. Less than zero means unknown.
  public static int speedDmps(double metersPerSecond) {
    return metersPerSecond >= 0 ? (int) Math.rint(metersPerSecond * 10) : UNKNOWN;
  }
}
