package dev.waypost.geo.zone;

import static dev.waypost.geo.zone.Revisions.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/// One zone at one moment: the revision in force, and those that will take over from it.
///
/// @param inForce may be a deletion, or [Revisions#NONE] if the first revision is still to come
/// @param pending by date, without those that a later revision overrides
public record Timetable(int inForce, int[] pending) {
  public static Timetable of(Revisions revisions, int zone, long version, long timeMillis) {
    IntArrayList pending = new IntArrayList();
    long untilMillis = Long.MAX_VALUE;
    int revision = revisions.governing(zone, ZoneView.saved(version));
    for (; revision != NONE; revision = revisions.previous(revision)) {
      long fromMillis = revisions.effectiveMillis(revision);
      if (fromMillis <= timeMillis) {
        break;
      }
      if (fromMillis < untilMillis) {
        untilMillis = fromMillis;
        pending.add(revision);
      }
    }
    return new Timetable(revision, IntArrays.reverse(pending.toIntArray()));
  }

  /// The pending revision with this date, or [Revisions#NONE].
  public int pendingAt(Revisions revisions, long millis) {
    int low = 0;
    for (int high = pending.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (revisions.effectiveMillis(pending[middle]) < millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < pending.length && revisions.effectiveMillis(pending[low]) == millis
        ? pending[low]
        : NONE;
  }

  /// The revision that a reader is shown: the one in force, or else the first shape to come. It is
  /// [Revisions#NONE] for a zone that is gone.
  public int shown(Revisions revisions) {
    if (inForce != NONE && !revisions.deleted(inForce)) {
      return inForce;
    }
    return Arrays.stream(pending).filter(r -> !revisions.deleted(r)).findFirst().orElse(NONE);
  }
}
