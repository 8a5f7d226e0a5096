package dev.waypost.record;

import dev.waypost.model.FilterState;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Judges the track of a review's window. Where that has been [Recomputed], it is judged as each
/// recomputation did, with that one's dated revisions and imported positions.
final class ReviewRuns {
  private final Archive archive;
  private final Present present;
  private final TimelyRun.Ending ending;
  private final Timekeeping timekeeping;
  private final List<Recomputation> jobs;
  private @Nullable FilterState known;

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

  /// Has all later runs go on from a state of the filter. See [FilterCourse].
  void know(@Nullable FilterState state) {
    known = state;
  }

  FilterCourse course(boolean isNoted) {
    return new FilterCourse(known, isNoted);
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
    var run = new TrackRun(archive, present, timekeeping, 0).along(course(false));
    run.playAsTheyCame(came);
    return run.end(ending, present.nowMillis(), present.catalogVersion()).visits();
  }

  /// The visits that the live engine would have given a track, had it known no more than a run.
  List<Visit> controlOf(SavedTrack track) throws UnreviewableException {
    return asTheyCame(
        Stream.concat(track.rows().stream(), track.events().stream())
            .filter(row -> !row.isImported())
            .sorted(Comparator.comparingInt(SavedRow::number))
            .toList());
  }

  TimelyRun of(SavedTrack track) throws IOException, UnreviewableException {
    return of(track, course(false));
  }

  /// @param course for the run of its live positions
  TimelyRun of(SavedTrack track, FilterCourse course) throws IOException, UnreviewableException {
    TimelyRun timely = run(track.only(row -> !row.isImported()), 0, course);
    Map<String, List<Visit>> visits = new TreeMap<>(Review.byZone(timely.visits()));
    for (Recomputation job : jobs) {
      TimelyRun truth =
          run(
              track.only(row -> job.counts(row.isImported(), row.arrivalMillis())),
              job.catalogVersion(),
              course(false));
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

  private TimelyRun run(SavedTrack track, long foreseenVersion, FilterCourse course)
      throws IOException, UnreviewableException {
    if (track.rows().isEmpty()) {
      return TimelyRun.EMPTY;
    }
    var run = new TrackRun(archive, present, timekeeping, foreseenVersion).along(course);
    run.play(track);
    if (run.lacksZones()) {
      throw new UnreviewableException(Unjudged.Cause.NOT_KEPT);
    }
    return run.end(ending, present.nowMillis(), present.catalogVersion());
  }
}
