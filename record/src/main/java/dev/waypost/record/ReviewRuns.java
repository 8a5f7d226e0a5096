package dev.waypost.record;

import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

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

  boolean isRecomputedAfter(long millis) {
    return jobs.stream().anyMatch(job -> job.mayReach(millis));
  }

  /// The visits that an engine gives which gets these rows at their arrivals.
  List<Visit> asTheyCame(List<SavedRow> came) throws UnreviewableException {
    if (came.stream().noneMatch(SavedRow::isPosition)) {
      return List.of();
    }
    var run = new TrackRun(archive, present, timekeeping, 0);
    run.playAsTheyCame(came);
    return run.end(ending, present.nowMillis(), present.catalogVersion()).visits();
  }

  /// The visits of a track's [Control].
  List<Visit> controlOf(SavedTrack track) throws UnreviewableException {
    return asTheyCame(
        Stream.concat(track.asHeard().rows().stream(), track.events().stream())
            .sorted(Comparator.comparingInt(SavedRow::number))
            .toList());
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
