package dev.waypost.engine.state;

import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The revisions that name one device, with their bounds, less those that are over for it. It is a
/// cache that follows from the catalog, so replicas need not share it. Its revisions never change.
final class JobList {
  static final JobList EMPTY = new JobList(new JobBoxes[0], 0, 0, Long.MIN_VALUE);

  private static final int OBJECT_BYTES = 72;

  /// A list is worth making again once this part of it may be over.
  private static final int WASTED_PART = 32;

  /// It has what was made up to this version.
  final long version;

  /// Each is over twice as long as the next, so that few revisions are copied to add one.
  private final JobBoxes[] parts;

  /// What it leaves out is over for every view that covers these.
  private final long overVersion;

  private final long overMillis;

  /// How often one of its revisions has proved to be over, or an edit may have ended one.
  private int wasted;

  private JobList(JobBoxes[] parts, long version, long overVersion, long overMillis) {
    this.parts = parts;
    this.version = version;
    this.overVersion = overVersion;
    this.overMillis = overMillis;
  }

  int size() {
    int size = 0;
    for (JobBoxes part : parts) {
      size += part.size();
    }
    return size;
  }

  long heapBytes() {
    return OBJECT_BYTES + Arrays.stream(parts).mapToLong(JobBoxes::heapBytes).sum();
  }

  /// Fills `found` with the revisions whose bounds meet a box, in order.
  void meeting(int westE7, int southE7, int eastE7, int northE7, IntList found) {
    found.clear();
    for (JobBoxes part : parts) {
      part.addMeeting(westE7, southE7, eastE7, northE7, found);
    }
    if (found.size() > 1) {
      found.sort();
    }
  }

  /// Notes that so many more revisions are or may be over, and returns whether [#from] is due.
  boolean isStaleAfter(int over) {
    wasted += over;
    return wasted > size() / WASTED_PART;
  }

  /// Whether it has every revision that may govern this view or a later one.
  boolean serves(ZoneView view) {
    return view.covers(overVersion, overMillis);
  }

  /// With the revisions that have been made since, up to a version.
  JobList with(int[] newer, long newVersion, Revisions revisions) {
    var longer =
        new JobList(
            newer.length == 0 ? parts : partsWith(newer, revisions),
            newVersion,
            overVersion,
            overMillis);
    longer.wasted = wasted;
    return longer;
  }

  private JobBoxes[] partsWith(int[] newer, Revisions revisions) {
    int[] last = newer;
    int kept = parts.length;
    for (; kept > 0 && parts[kept - 1].size() <= 2L * last.length; kept--) {
      last = IntStream.concat(parts[kept - 1].revisions(), Arrays.stream(last)).toArray();
    }
    JobBoxes[] all = Arrays.copyOf(parts, kept + 1);
    all[kept] = JobBoxes.of(last, revisions);
    return all;
  }

  /// Without the revisions that are over for a view and all later ones.
  JobList from(ZoneView view, Revisions revisions) {
    IntList kept = new IntList();
    long lastVersion = overVersion;
    long lastMillis = overMillis;
    for (int revision : Arrays.stream(parts).flatMapToInt(JobBoxes::revisions).toArray()) {
      int successor = successor(revision, view, revisions);
      if (successor == Revisions.NONE) {
        kept.add(revision);
      } else {
        lastVersion = Math.max(lastVersion, revisions.version(successor));
        lastMillis = Math.max(lastMillis, revisions.effectiveMillis(successor));
      }
    }
    return kept.size() == size()
        ? new JobList(parts, version, overVersion, overMillis)
        : new JobList(EMPTY.parts, 0, lastVersion, lastMillis)
            .with(kept.toArray(), version, revisions);
  }

  /// The first later revision of its zone that a view covers, or [Revisions#NONE]. One that is yet
  /// to begin has none, or each state of a long schedule would be compared with all the later ones.
  static int successor(int revision, ZoneView view, Revisions revisions) {
    if (revisions.next(revision) == Revisions.NONE
        || revisions.effectiveMillis(revision) > view.timeMillis()) {
      return Revisions.NONE;
    }
    for (int later = revisions.next(revision);
        later != Revisions.NONE && revisions.version(later) <= view.undatedVersion();
        later = revisions.next(later)) {
      if (revisions.effectiveMillis(later) <= view.timeMillis()) {
        return later;
      }
    }
    return Revisions.NONE;
  }
}
