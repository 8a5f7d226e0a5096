package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/// As much of a gathered track as fits in memory, in the order in which it was taken, and with the
/// undated zone edits that each position is to meet.
final class TrackPart {
  private final Selection period;
  private final ZoneCatalog catalog;
  private final List<SavedRow> arrived = new ArrayList<>();
  private final Int2LongOpenHashMap metByNumber = new Int2LongOpenHashMap();
  private final LongArrayList retiredAfterMillis = new LongArrayList();
  private final BitSet imported = new BitSet();
  private int number;
  private boolean keepsTime;
  private long metVersion;
  private long latestMillis = Long.MIN_VALUE;
  private long leastLaterVersion = Long.MAX_VALUE;

  final SavedTrack track;

  TrackPart(GatheredTracks.Track whole, Selection period, ZoneCatalog catalog) {
    this.period = period;
    this.catalog = catalog;
    whole.forEach(this::take);
    track = SavedTrack.of(new Window(period, 0, true, withoutImportedCopies()), Long.MIN_VALUE);
  }

  /// Cuts a track's period into parts of about `rows` positions.
  static List<Selection> periodsOf(GatheredTracks.Track whole, int rows) {
    Selection period = whole.period();
    var times = new LongArrayList();
    whole.forEach(
        row -> {
          if (row.timeMillis() > period.fromMillis() && row.timeMillis() < period.toMillis()) {
            times.add(row.timeMillis());
          }
        });
    Arrays.sort(times.elements(), 0, times.size());
    List<Selection> parts = new ArrayList<>();
    long from = period.fromMillis();
    for (int i = rows; i < times.size(); i += rows) {
      parts.add(period.between(from, times.getLong(i)));
      from = times.getLong(i);
    }
    parts.add(period.between(from, period.toMillis()));
    return parts;
  }

  private void take(PositionCursor cursor) {
    SavedRow row = SavedRow.at(cursor, number++, catalog);
    if (!row.isPosition()) {
      if (row.event() == ClusterEvent.RETIRED && period.overlaps(latestMillis, latestMillis)) {
        retiredAfterMillis.add(latestMillis);
      }
      return;
    }
    long met = cursor.isImported() ? row.version() : follow(row);
    if (row.isIn(period)) {
      arrived.add(row);
      metByNumber.put(row.number(), met);
      imported.set(row.number(), cursor.isImported());
    } else if (row.timeMillis() >= period.toMillis() && row.hasFix()) {
      leastLaterVersion = Math.min(leastLaterVersion, met);
    }
  }

  /// The undated edits that the live engine let a position meet: those of its own time once its
  /// device has kept ours, and until then those of its arrival.
  private long follow(SavedRow row) {
    boolean isTimed = row.timeMillis() != Position.ABSENT;
    if (row.version() > metVersion) {
      long own =
          keepsTime && isTimed ? catalog.versionAt(row.timeMillis(), row.version()) : row.version();
      metVersion = Math.max(metVersion, own);
    }
    keepsTime |= Math.abs(row.leadMillis()) <= Limits.CLOCK_TOLERANCE_MILLIS;
    latestMillis = row.hasFix() ? Math.max(latestMillis, row.timeMillis()) : latestMillis;
    return metVersion;
  }

  /// Another system's export may repeat positions that came live, with another counter or none.
  private List<SavedRow> withoutImportedCopies() {
    if (imported.isEmpty()) {
      return arrived;
    }
    var live = new LongOpenHashSet();
    arrived.stream()
        .filter(row -> !imported.get(row.number()))
        .forEach(row -> live.add(row.timeMillis()));
    return arrived.stream()
        .filter(row -> !imported.get(row.number()) || !live.contains(row.timeMillis()))
        .toList();
  }

  /// For each of the track's rows. None meets an edit that a later one did not.
  long[] undatedVersions() {
    long[] versions = new long[track.rows().size()];
    long least = leastLaterVersion;
    for (int i = versions.length - 1; i >= 0; i--) {
      least = Math.min(least, metByNumber.get(track.rows().get(i).number()));
      versions[i] = least;
    }
    return versions;
  }

  /// Whether the device was retired after the track's row at this index.
  boolean isRetiredAfter(int index) {
    long millis = track.rows().get(index).timeMillis();
    return retiredAfterMillis.contains(millis) && track.countBefore(millis + 1) == index + 1;
  }
}
