package dev.waypost.geo.zone;

import java.util.List;
import java.util.Objects;

/// Where one generation of a catalog begins. It answers every view from this version and time on as
/// the generation before it would, though by other handles. A view of an earlier time, or a backlog
/// from before it, meets what was in force here. No view may be of an earlier version.
///
/// @param generation how many compactions have led to it
/// @param forgottenMillis zones that were deleted by this time leave no trace. Of those deleted
///   since, the deletion stays for its number: a backlog can raise alerts under a zone for as long
///   as its shapes are kept, so alerts name it for much longer
/// @param traced whether it keeps [Traces] of what was dropped, which release 0.4.0 cannot read
/// @param erased handles in the generation before. Each is an erased operator's last revision, up
///   to which that operator's revisions become [Stubs]
public record Horizon(
    int generation,
    long version,
    long timeMillis,
    long forgottenMillis,
    boolean traced,
    List<Integer> erased) {
  /// Of a catalog that has all its history.
  public static final Horizon NONE = new Horizon(0, 0, Long.MIN_VALUE, Long.MIN_VALUE);

  /// Release 0.4.0 sends no `erased`.
  public Horizon {
    erased = Objects.requireNonNullElse(erased, List.of());
  }

  public Horizon(int generation, long version, long timeMillis, long forgottenMillis) {
    this(generation, version, timeMillis, forgottenMillis, false, List.of());
  }

  public Horizon withTraces() {
    return new Horizon(generation, version, timeMillis, forgottenMillis, true, erased);
  }

  /// A next generation that differs from this only by [Stubs].
  public Horizon erasing(List<Integer> lastRevisions) {
    return new Horizon(generation + 1, version, timeMillis, forgottenMillis, true, lastRevisions);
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
        && version >= Math.max(erased.isEmpty() ? 1 : 0, earlier.version)
        && timeMillis >= earlier.timeMillis;
  }
}
