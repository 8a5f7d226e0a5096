package dev.waypost.record;

import dev.waypost.record.Splice.Graft;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Gives the visits of a review's [Splice]s their unobserved time from beyond its window.
///
/// As a rule that is what was published, less what the window had without the late positions. But
/// that tells nothing of which side it lies on, and fails if the late positions are judged in
/// parts. It is then counted from the track.
final class Joinery {
  /// The window's visits by zone, with only those of the late positions that have these times.
  @FunctionalInterface
  interface Uncorrected {
    Map<String, List<Visit>> with(Set<Long> counted) throws UnreviewableException;
  }

  private final Dossier dossier;
  private final UnobservedTime unobserved;
  private final boolean isInParts;
  private final Uncorrected uncorrected;
  private final Map<Set<Long>, Map<String, List<Visit>>> uncorrectedRuns = new HashMap<>();

  /// @param isPart whether the late positions go on beyond the window
  Joinery(Archive archive, Present present, boolean isPart, Uncorrected uncorrected) {
    this.uncorrected = uncorrected;
    dossier = present.dossier();
    unobserved = new UnobservedTime(archive, present);
    isInParts = isPart || dossier.lateStamp() == Dossier.IN_PART;
  }

  /// Those that take the place of [Splice#replaced].
  List<Visit> visitsOf(Splice splice) throws IOException, UnreviewableException {
    List<Visit> visits = new ArrayList<>();
    for (Graft graft : splice.grafts()) {
      long millis = graft.visit().unobservedMillis() + outside(graft, splice);
      visits.add(Splice.joined(graft.start(), graft.end(), millis));
    }
    return visits;
  }

  private long outside(Graft graft, Splice splice) throws IOException, UnreviewableException {
    if (isInParts) {
      return countBefore(graft.visit(), graft.start()) + countAfter(graft.visit(), graft.end());
    }
    long ofStart = graft.beginsOutside() ? left(graft.start(), splice.afterMillis()) : 0;
    if (graft.isShared()) {
      Visit last = Splice.at(splice.truth(), splice.untilMillis());
      long later = ofStart == 0 || last == null ? 0 : countAfter(last, graft.start());
      return Math.max(0, ofStart - later) + countAfter(graft.visit(), graft.end());
    }
    boolean isCounted = graft.beginsOutside() && graft.end().equals(graft.start());
    return ofStart
        + (graft.endsOutside() && !isCounted ? left(graft.end(), splice.untilMillis()) : 0);
  }

  /// What a published visit has on both sides of the window together.
  private long left(Visit published, long jointMillis) throws UnreviewableException {
    if (published.unobservedMillis() == 0) {
      return 0;
    }
    Set<Long> counted = dossier.countedIn(published);
    Map<String, List<Visit>> visits = uncorrectedRuns.get(counted);
    if (visits == null) {
      visits = uncorrected.with(counted);
      uncorrectedRuns.put(counted, visits);
    }
    Visit part = Splice.at(visits.getOrDefault(published.zone(), List.of()), jointMillis);
    return part == null ? 0 : Math.max(0, published.unobservedMillis() - part.unobservedMillis());
  }

  private long countBefore(Visit visit, Visit published) throws IOException, UnreviewableException {
    return published.unobservedMillis() == 0
        ? 0
        : unobserved.between(published.enteredAtMillis(), visit.enteredAtMillis());
  }

  private long countAfter(Visit visit, Visit published) throws IOException, UnreviewableException {
    return published.unobservedMillis() == 0
        ? 0
        : unobserved.between(lastMillis(visit), lastMillis(published));
  }

  private static long lastMillis(Visit visit) {
    return visit.exitedAtMillis() == null ? visit.lastInsideAtMillis() : visit.endMillis();
  }
}
