package dev.waypost.catalog;

import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Timetable;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneView;
import java.util.OptionalInt;

/// The revision that an edit expects its zone to be at.
public final class Precondition {
  /// The zone must not exist.
  public static final int ABSENT = 0;

  /// The zone must exist, at any revision.
  public static final int ANY = Integer.MAX_VALUE;

  private Precondition() {}

  /// Empty if the edit may go on. Otherwise the zone's latest revision, or 0 if it is gone.
  ///
  /// Besides the latest revision, the one that readers are shown will do, unless the edit is dated
  /// later than that: it could then replace a pending revision that its author never saw.
  public static OptionalInt failure(
      Revisions revisions, long version, long timeMillis, Zone edit, int expected) {
    int zone = revisions.find(edit.operator(), edit.id());
    int shown =
        zone == NONE ? NONE : Timetable.of(revisions, zone, version, timeMillis).shown(revisions);
    if (shown == NONE) {
      return expected == ABSENT ? OptionalInt.empty() : OptionalInt.of(ABSENT);
    }
    int latest = revisions.number(revisions.governing(zone, ZoneView.saved(version)));
    Long date = edit.effectiveAtMillis();
    boolean later = date != null && date > Math.max(timeMillis, revisions.effectiveMillis(shown));
    boolean met =
        expected == ANY || expected == latest || (expected == revisions.number(shown) && !later);
    return met ? OptionalInt.empty() : OptionalInt.of(latest);
  }
}
