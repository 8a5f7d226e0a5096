package dev.waypost.geo.zone;

/// Where one generation of a catalog begins. It answers every view from this version and time on as
/// the generation before it would, though by other handles. A view of an earlier time, or a backlog
/// from before it, meets what was in force here. No view may be of an earlier version.
///
/// @param generation how many compactions have led to it
/// @param forgottenMillis zones that were deleted by this time leave no trace. Of those deleted
///   since, the deletion stays for its number: a backlog can raise alerts under a zone for as long
///   as its shapes are kept, so alerts name it for much longer
/// @param traced whether it keeps [Traces] of what was dropped, which release 0.4.0 cannot read
public record Horizon(
    int generation, long version, long timeMillis, long forgottenMillis, boolean traced) {
  /// Of a catalog that has all its history.
  public static final Horizon NONE = new Horizon(0, 0, Long.MIN_VALUE, Long.MIN_VALUE);

  public Horizon(int generation, long version, long timeMillis, long forgottenMillis) {
    this(generation, version, timeMillis, forgottenMillis, false);
  }

  public Horizon withTraces() {
    return new Horizon(generation, version, timeMillis, forgottenMillis, true);
  }

  /// The earliest view.
  public ZoneView view() {
    return ZoneView.at(version, timeMillis);
  }

  /// Whether a view is from before this in any way.
  public boolean isAfter(ZoneView view) {
    return !view.covers(version, timeMillis);
  }

  /// Whether this may be the next generation after another.
  public boolean follows(Horizon earlier) {
    return generation == earlier.generation + 1
        && version >= Math.max(1, earlier.version)
        && timeMillis >= earlier.timeMillis;
  }
}
