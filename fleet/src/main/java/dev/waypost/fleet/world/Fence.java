package dev.waypost.fleet.world;

import java.util.List;

/// A simulated zone with its whole history.
///
/// @param lingerSeconds 0 if it has no linger
/// @param revisions oldest first; the first one is in force from before the run
public record Fence(String zone, Kind kind, int lingerSeconds, List<Revision> revisions) {
  public static final long ALWAYS = Long.MIN_VALUE;

  /// What a zone stands for.
  public enum Kind {
    SITE,
    CIRCLE,
    CORRIDOR,
    /// 20 m by 8 m: narrower than the error.
    DOCK,
    /// A [Depot]'s yard, or one of its bays.
    DEPOT,
    /// Most of a town.
    TOWN,
    /// The one zone of the redraw, which covers half of the largest operator's towns.
    SERVICE_AREA
  }

  /// A shape, and when it was drawn.
  public record Revision(long fromMillis, Outline outline) {}

  /// The index of the revision in force at a time.
  public int revisionAt(long timeMillis) {
    int index = revisions.size() - 1;
    while (revisions.get(index).fromMillis() > timeMillis) {
      index--;
    }
    return index;
  }
}
