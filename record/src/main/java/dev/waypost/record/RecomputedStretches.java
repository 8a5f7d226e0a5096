package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.SlotRange;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import dev.waypost.store.SlotPiles;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// The parts of a review's window that have been [Recomputed]. A [TimelyRun] knows neither their
/// zones nor imported positions, so there the review judges as each recomputation did.
final class RecomputedStretches {
  /// Imported positions from so long before the window's first still warm the filter up.
  private static final long LEAD_MILLIS = 4 * Limits.HOUR;

  private record Stretch(Recomputation job, long toMillis, GatheredTracks.Track track) {}

  private final Archive archive;
  private final Present present;
  private final List<Stretch> stretches = new ArrayList<>();

  /// The track must have a position.
  RecomputedStretches(Archive archive, Present present, Window window, SavedTrack track)
      throws IOException {
    this.archive = archive;
    this.present = present;
    long fromMillis =
        Math.max(window.period().fromMillis(), track.rows().getFirst().timeMillis() - LEAD_MILLIS);
    Selection period = window.period().between(fromMillis, window.period().toMillis());
    for (Recomputation job : archive.recomputed().of(present.dossier())) {
      long toMillis = endOf(job, track);
      if (job.fromMillis() < toMillis && period.overlaps(job.fromMillis(), toMillis - 1)) {
        gather(job, period, window.fromStamp())
            .forEach(rows -> stretches.add(new Stretch(job, toMillis, rows)));
      }
    }
  }

  /// A period that reaches into the future ends with the last position that its job had.
  private static long endOf(Recomputation job, SavedTrack track) {
    long lastMillis =
        track.rows().stream()
            .filter(row -> row.arrivalMillis() <= job.throughMillis())
            .mapToLong(SavedRow::timeMillis)
            .reduce(job.throughMillis(), Math::max);
    return Math.min(job.toMillis(), lastMillis + 1);
  }

  private List<GatheredTracks.Track> gather(Recomputation job, Selection period, long fromStamp)
      throws IOException {
    int slot = present.dossier().slot();
    var saved =
        new GatheredTracks.Saved(
            fromStamp,
            present.nowMillis(),
            row -> !row.isImported() || row.loggedAtMillis() <= job.throughMillis());
    try (var tracks =
        new GatheredTracks(
            archive.history().positions(),
            period,
            new SlotRange(slot, slot + 1),
            present.dossier().device()::equals,
            saved,
            SlotPiles.inMemory())) {
      tracks.readAll();
      return tracks.tracksAt(slot);
    }
  }

  /// A timely run, with the visits of the recomputations in their places.
  ///
  /// @param leftOut the times of the positions that the run was not given
  TimelyRun over(TimelyRun timely, Set<Long> leftOut) throws UnreviewableException {
    if (stretches.isEmpty()) {
      return timely;
    }
    Map<String, List<Visit>> visits = new TreeMap<>(Review.byZone(timely.visits()));
    for (Stretch stretch : stretches) {
      Recomputation job = stretch.job;
      TrueVisits truth =
          new HindsightRun(job, stretch.track.without(leftOut), archive)
              .judge(Rejudging.Room.ROWS, present.status() != null, true);
      if (truth == null) {
        continue;
      }
      Map<String, List<Visit>> recomputed =
          Review.byZone(truth.visits().stream().map(timely::withoutAwaited).toList());
      recomputed.keySet().forEach(zone -> visits.putIfAbsent(zone, List.of()));
      long until = stretch.toMillis - 1;
      visits.replaceAll(
          (zone, others) ->
              job.hasZone(zone)
                  ? Splice.widely(
                      others,
                      recomputed.getOrDefault(zone, List.of()),
                      job.fromMillis() - 1,
                      until,
                      truth.lastMillis())
                  : others);
    }
    return new TimelyRun(
        visits.values().stream().flatMap(List::stream).toList(),
        timely.status(),
        timely.lastDoubtMillis(),
        timely.awaitedMillis());
  }
}
