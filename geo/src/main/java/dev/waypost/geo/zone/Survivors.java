package dev.waypost.geo.zone;

import static dev.waypost.geo.zone.Revisions.NONE;

import java.util.HashMap;
import java.util.Map;

/// The revisions that the next generation of a catalog keeps, and their handles there, which are in
/// the same order. Safe for any thread.
///
/// It drops those that a later one has replaced at its [Horizon], and deletions that are in force
/// there and old enough to be forgotten. Later edits cannot change that, so every node comes to the
/// same result whenever it asks, and all revisions that are made meanwhile survive.
public final class Survivors {
  private final Revisions revisions;
  private final Horizon horizon;
  private final ZoneView earliest;

  /// The first handle that was made after the horizon.
  private final int end;

  /// A bit for each handle before that, and for each word how many were set before it.
  private final long[] kept;

  private final int[] keptBefore;
  private final int dropped;

  /// By operator, the last revision that becomes one of the [Stubs].
  private final Map<String, Integer> erasedThrough = new HashMap<>();

  /// Reads a row for each revision up to the horizon, whose version the catalog must have.
  public Survivors(Revisions revisions, Horizon horizon) {
    this.revisions = revisions;
    this.horizon = horizon;
    earliest = horizon.view();
    end = revisions.endOf(horizon.version());
    kept = new long[Math.ceilDiv(end, Long.SIZE)];
    for (int revision = 0; revision < end; revision++) {
      if (revisions.zone(revision) == revision) {
        for (int r = first(revision); r != NONE && r < end; r = revisions.next(r)) {
          kept[r / Long.SIZE] |= 1L << r;
        }
      }
    }
    keptBefore = new int[kept.length];
    int count = 0;
    for (int i = 0; i < kept.length; i++) {
      keptBefore[i] = count;
      count += Long.bitCount(kept[i]);
    }
    dropped = end - count;
    horizon.erased().forEach(last -> erasedThrough.put(revisions.operator(last), last));
  }

  /// The earliest time of a horizon that drops a revision, or `Long.MAX_VALUE` if none does so far.
  public static long droppedFromMillis(Revisions revisions, int revision) {
    long millis = Long.MAX_VALUE;
    for (int later = revisions.next(revision);
        later != NONE && revisions.editMillis(later) < millis;
        later = revisions.next(later)) {
      millis =
          Math.min(millis, Math.max(revisions.editMillis(later), revisions.effectiveMillis(later)));
    }
    return millis;
  }

  public Horizon horizon() {
    return horizon;
  }

  public int dropped() {
    return dropped;
  }

  /// Whether only a stub is left of a revision that is kept.
  public boolean erases(int revision) {
    return !erasedThrough.isEmpty()
        && revision <= erasedThrough.getOrDefault(revisions.operator(revision), NONE);
  }

  /// Also true of [Revisions#NONE].
  public boolean keeps(int revision) {
    return revision == NONE
        || revision >= end
        || (kept[revision / Long.SIZE] & 1L << revision) != 0;
  }

  /// A revision's new handle, or [Revisions#NONE] if it is dropped or was that already.
  public int revision(int old) {
    if (old == NONE || !keeps(old)) {
      return NONE;
    }
    if (old >= end) {
      return old - dropped;
    }
    int word = old / Long.SIZE;
    return keptBefore[word] + Long.bitCount(kept[word] & ~(-1L << old));
  }

  /// A zone's new handle, or [Revisions#NONE] if nothing of it is kept so far. Zones may come in
  /// another order than before. Release 0.4.0 left handles of earlier generations with retired
  /// devices, and those may name no revision.
  public int zone(int old) {
    int first = (old >= 0 && old < revisions.count()) ? first(old) : NONE;
    while (first != NONE && erases(first) && revisions.next(first) != NONE) {
      first = revisions.next(first);
    }
    return revision(first != NONE && erases(first) ? first(old) : first);
  }

  /// The first revision of a zone that is kept. So are all after it.
  private int first(int zone) {
    int governing = revisions.governing(zone, earliest);
    if (governing == NONE) {
      return zone;
    }
    boolean forgotten =
        revisions.deleted(governing)
            && revisions.editMillis(governing) <= horizon.forgottenMillis()
            && revisions.effectiveMillis(governing) <= horizon.forgottenMillis();
    return forgotten ? revisions.next(governing) : governing;
  }
}
