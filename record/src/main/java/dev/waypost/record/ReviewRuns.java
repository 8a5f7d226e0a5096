package dev.waypost.record;

import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Judges the track of a review's window. Where that has been [Recomputed], it is judged as each
/// recomputation did, with that one's dated revisions and imported positions.
final class ReviewRuns {
  private final Archive archive;
  private final Present present;
  private final TimelyRun.Ending ending;
  private final Timekeeping timekeeping;
  private final List<Recomputation> jobs;

  ReviewRuns(Archive archive, Present present, Window window, TimelyRun.Ending ending) {
    this.archive = archive;
    this.present = present;
    this.ending = ending;
    timekeeping =
        new Timekeeping(archive, present, window.isFromFirstPosition() && window.isToPresent());
    timekeeping.see(window.rows());
    jobs =
        archive.recomputed().overlapping(window.period()).stream()
            .filter(job -> job.lastMillisOf(window.rows()) >= window.period().fromMillis())
            .toList();
  }

  boolean isRecomputed() {
    return !jobs.isEmpty();
  }

  TimelyRun of(SavedTrack track) throws IOException, UnreviewableException {
    TimelyRun timely = run(track.only(row -> !row.isImported()), 0);
    Map<String, List<Visit>> visits = new TreeMap<>(Review.byZone(timely.visits()));
    for (Recomputation job : jobs) {
      TimelyRun truth =
          run(
              track.only(row -> job.counts(row.isImported(), row.arrivalMillis())),
              job.catalogVersion());
      long after = Math.max(job.fromMillis() - 1, truth.lastDoubtMillis());
      long until = job.lastMillisOf(track.rows());
      Map<String, List<Visit>> recomputed = Review.byZone(truth.visits());
      recomputed.keySet().forEach(zone -> visits.putIfAbsent(zone, List.of()));
      visits.replaceAll(
          (zone, others) ->
              job.hasZone(zone) && after < until
                  ? Splice.widely(others, recomputed.getOrDefault(zone, List.of()), after, until)
                  : others);
    }
    return timely.with(visits.values().stream().flatMap(List::stream).toList());
  }

  private TimelyRun run(SavedTrack track, long foreseenVersion)
      throws IOException, UnreviewableException {
    if (track.rows().isEmpty()) {
      return TimelyRun.EMPTY;
    }
    var run = new TrackRun(archive, present, timekeeping, foreseenVersion);
    run.play(track);
    if (run.lacksZones()) {
      throw new UnreviewableException(Unjudged.Cause.NOT_KEPT);
    }
    return run.end(ending, present.nowMillis(), present.catalogVersion());
  }
}
