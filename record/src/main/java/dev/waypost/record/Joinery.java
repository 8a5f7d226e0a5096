package dev.waypost.record;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.record.Splice.Graft;
import dev.waypost.record.UnobservedTime.Count;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Gives the visits of a review's [Splice]s their unobserved time from beyond its window.
///
/// As a rule that is what was published, less what the window had without the late positions. But
/// that tells nothing of which side it lies on, and it must be known just which positions the
/// published visit lacks. Where that fails, it is counted from the track.
final class Joinery {
  /// A run of the window with only those of the late positions that have these times.
  @FunctionalInterface
  interface Uncorrected {
    TimelyRun with(Set<Long> counted) throws IOException, UnreviewableException;
  }

  private record Earlier(TimelyRun run, Map<String, List<Visit>> byZone) {}

  private static final long UNKNOWN = -1;

  private final Dossier dossier;
  private final TimelyRun truth;
  private final UnobservedTime unobserved;
  private final boolean maySubtract;
  private final Uncorrected uncorrected;
  private final Map<Set<Long>, Earlier> uncorrectedRuns = new HashMap<>();
  private final Map<Set<Long>, UnobservedTime> uncorrectedTimes = new HashMap<>();
  private Unjudged.@Nullable Cause doubt;

  Joinery(
      Archive archive,
      Present present,
      TimelyRun truth,
      boolean maySubtract,
      Uncorrected uncorrected) {
    this.truth = truth;
    this.uncorrected = uncorrected;
    dossier = present.dossier();
    unobserved = new UnobservedTime(archive, present);
    this.maySubtract = maySubtract;
  }

  /// Those that take the place of [Splice#replaced].
  List<Visit> visitsOf(Splice splice) throws IOException, UnreviewableException {
    List<Visit> visits = new ArrayList<>();
    for (Graft graft : splice.grafts()) {
      long millis = Math.max(0, graft.visit().unobservedMillis() + outside(graft, splice));
      visits.add(Splice.joined(graft.start(), graft.end(), millis));
    }
    return visits;
  }

  /// Why any time has had to be made up. That is right only if it is known which positions are
  /// late.
  Unjudged.@Nullable Cause doubt() {
    return doubt;
  }

  private long outside(Graft graft, Splice splice) throws IOException, UnreviewableException {
    if (!maySubtract
        || (graft.beginsOutside() && left(graft.start(), splice.afterMillis()) == UNKNOWN)
        || (graft.endsOutside() && left(graft.end(), splice.untilMillis()) == UNKNOWN)) {
      return countBefore(graft.visit(), graft.start()) + countAfter(graft.visit(), graft.end());
    }
    long ofStart = graft.beginsOutside() ? left(graft.start(), splice.afterMillis()) : 0;
    if (graft.isShared()) {
      Visit last = Splice.at(splice.truth(), splice.untilMillis());
      long later =
          ofStart == 0 || last == null
              ? 0
              : countAfter(last, graft.start()) - lead(graft.start(), last, truth);
      return Math.max(0, ofStart - later) + countAfter(graft.visit(), graft.end());
    }
    if (!graft.beginsOutside() && !graft.endsOutside()) {
      return 0;
    }
    boolean isCounted = graft.beginsOutside() && graft.end().equals(graft.start());
    long ofEnd = graft.endsOutside() && !isCounted ? left(graft.end(), splice.untilMillis()) : 0;
    return ofStart
        + ofEnd
        + lead(graft.endsOutside() ? graft.end() : graft.start(), graft.visit(), truth);
  }

  /// What a published visit has on both sides of the window together. It is [#UNKNOWN] if the run
  /// does not find that visit.
  private long left(Visit published, long jointMillis) throws IOException, UnreviewableException {
    if (published.unobservedMillis() == 0) {
      return 0;
    }
    Set<Long> counted = dossier.countedIn(published);
    Earlier earlier = uncorrectedRuns.get(counted);
    if (earlier == null) {
      TimelyRun run = uncorrected.with(counted);
      earlier = new Earlier(run, run.visits().stream().collect(groupingBy(Visit::zone)));
      uncorrectedRuns.put(counted, earlier);
    }
    Visit part = Splice.at(earlier.byZone.getOrDefault(published.zone(), List.of()), jointMillis);
    // A run that ends with a gap may still doubt the positions after it.
    if (part == null
        || (part.exitedAtMillis() == null
            && earlier.run.awaitedIn(part) == 0
            && part.lastInsideAtMillis() < Math.min(dossier.toMillis(), lastMillis(published)))) {
      return UNKNOWN;
    }
    long inside = part.unobservedMillis() + lead(published, part, earlier.run);
    return Math.max(0, published.unobservedMillis() - inside);
  }

  /// How much more a published visit has counted at its end than a run's visit that goes on. An
  /// engine adds a gap only with a position inside after it, and either may have believed that one
  /// first.
  private long lead(Visit published, Visit visit, TimelyRun run)
      throws IOException, UnreviewableException {
    if (lastMillis(published) > lastMillis(visit)) {
      return run.awaitedIn(visit);
    }
    boolean bothGoOn = published.exitedAtMillis() == null && visit.exitedAtMillis() == null;
    return bothGoOn && visit.unobservedMillis() > 0
        ? -unobserved.between(lastMillis(published), lastMillis(visit)).millis()
        : 0;
  }

  private long countBefore(Visit visit, Visit published) throws IOException, UnreviewableException {
    if (published.unobservedMillis() == 0) {
      return 0;
    }
    Count count = unobserved.between(published.enteredAtMillis(), visit.enteredAtMillis());
    return count.isSure() ? count.millis() : madeUp(count, published);
  }

  /// If neither side is sure, the earlier one is made up.
  private long countAfter(Visit visit, Visit published) throws IOException, UnreviewableException {
    if (published.unobservedMillis() == 0) {
      return 0;
    }
    Count count = unobserved.between(lastMillis(visit), lastMillis(published));
    return count.isSure()
            || !unobserved.between(published.enteredAtMillis(), lastMillis(visit)).isSure()
        ? count.millis()
        : madeUp(count, published);
  }

  /// Adds to an unsure count what the track misses. That is how much more the visit was published
  /// with than the track gives for the positions that it had then.
  private long madeUp(Count count, Visit published) throws IOException, UnreviewableException {
    doubt = count.doubt();
    Count then =
        uncorrectedTimes
            .computeIfAbsent(dossier.countedIn(published), this::uncorrectedTime)
            .between(published.enteredAtMillis(), lastMillis(published));
    return Math.max(0, count.millis() + published.unobservedMillis() - then.millis());
  }

  private UnobservedTime uncorrectedTime(Set<Long> counted) {
    return dossier.latecomers().equals(Latecomers.IN_PART)
        ? unobserved
        : unobserved.without(
            row ->
                dossier.cameLate(row)
                    && row.timeMillis() >= dossier.fromMillis()
                    && !counted.contains(row.timeMillis()));
  }

  static long lastMillis(Visit visit) {
    return visit.exitedAtMillis() == null ? visit.lastInsideAtMillis() : visit.endMillis();
  }
}
