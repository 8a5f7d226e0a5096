package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.store.Correction;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Holds a run's visits against those of a control run, which had nothing that the live engine
/// lacked. Where the two agree the new input has made no difference, so what the live engine
/// decided stands. It knew more than any run does: the device's whole past, its clock through a
/// fault, and the moment of each sweep.
final class Control {
  /// Visits to one zone that overlap, or nearly.
  private static final class Group {
    final List<Visit> found = new ArrayList<>();
    final List<Visit> control = new ArrayList<>();
    final List<Visit> reviewed = new ArrayList<>();
    final List<Visit> witnessed = new ArrayList<>();
    final List<Visit> published = new ArrayList<>();
    final List<Visit> removed = new ArrayList<>();
    final Visit first;
    long endMillis = Long.MIN_VALUE;

    Group(Visit first) {
      this.first = first;
    }

    boolean reaches(Visit later) {
      return later.zone().equals(first.zone())
          && later.enteredAtMillis() - Limits.CROSSING_SPAN_MILLIS <= endMillis;
    }

    boolean overlaps(Group other) {
      return overlaps(other.first.enteredAtMillis(), other.endMillis);
    }

    boolean overlaps(long fromMillis, long toMillis) {
      return first.enteredAtMillis() <= toMillis && fromMillis <= endMillis;
    }

    boolean hasNews() {
      return !areAlike(found, control);
    }

    boolean isAsJudgedLive() {
      return removed.isEmpty() && published.stream().noneMatch(Merge::isCorrected);
    }

    /// Whether the runs have a stay here that the live engine may have put in the next bay.
    boolean mayBeElsewhere() {
      return published.isEmpty() && !control.isEmpty() && !found.isEmpty();
    }
  }

  private record Member(Visit visit, Function<Group, List<Visit>> side) {}

  private final List<Member> members = new ArrayList<>();
  private boolean hasWitness;
  private boolean hasReviewed;

  /// @param versions the newest of each closed visit, removed ones too
  Control(
      List<Visit> found, List<Visit> control, List<Visit> published, List<Correction> versions) {
    found.forEach(visit -> members.add(new Member(visit, group -> group.found)));
    control.forEach(visit -> members.add(new Member(visit, group -> group.control)));
    published.forEach(visit -> members.add(new Member(visit, group -> group.published)));
    versions.stream()
        .filter(version -> version.kind() == Correction.Kind.REMOVED)
        .forEach(version -> members.add(new Member(version.visit(), group -> group.removed)));
  }

  /// Adds the visits of a run that had the new input too, and went through the clock's faults.
  /// Published visits that it bears out stand.
  void hear(List<Visit> witness) {
    witness.forEach(visit -> members.add(new Member(visit, group -> group.witnessed)));
    hasWitness = true;
  }

  /// Adds the visits of a run that had all live positions, and nothing else that is new. The
  /// control waits for those that it lacks, so it can meet a revision sooner than the live engine
  /// did.
  void compareWith(List<Visit> reviewed) {
    reviewed.forEach(visit -> members.add(new Member(visit, group -> group.reviewed)));
    hasReviewed = true;
  }

  private List<Group> groups() {
    members.sort(
        Comparator.comparing(
            Member::visit,
            Comparator.comparing(Visit::zone).thenComparingLong(Visit::enteredAtMillis)));
    List<Group> groups = new ArrayList<>();
    for (Member member : members) {
      if (groups.isEmpty() || !groups.getLast().reaches(member.visit)) {
        groups.add(new Group(member.visit));
      }
      Group group = groups.getLast();
      member.side.apply(group).add(member.visit);
      group.endMillis = Math.max(group.endMillis, member.visit.endMillis());
    }
    return groups;
  }

  /// Adds what the new input changes to `findings`. Returns false if neither run has the published
  /// visits there, or anywhere in a period.
  ///
  /// @param isSure whether the run with the new input is right even then
  boolean confirm(long fromMillis, long toMillis, boolean isSure, Findings findings) {
    for (Group group : groups()) {
      if (group.hasNews() || group.overlaps(fromMillis, toMillis)) {
        if (!isSure
            && !areAlike(group.control, group.published)
            && !areAlike(group.found, group.published)) {
          return false;
        }
        findings.replace(group.published, group.found);
      }
    }
    return true;
  }

  /// The visits that were found, with the published ones in their place where those stand.
  List<Visit> sifted() {
    List<Visit> truth = new ArrayList<>();
    List<Group> groups = groups();
    List<Group> moved =
        groups.stream().filter(group -> group.hasNews() && group.mayBeElsewhere()).toList();
    for (Group group : groups) {
      boolean stands =
          !group.hasNews()
              && (!hasReviewed || areAlike(group.found, group.reviewed))
              && group.isAsJudgedLive()
              && !(group.found.isEmpty() && moved.stream().anyMatch(group::overlaps));
      boolean isBorneOut = hasWitness && areAlike(group.witnessed, group.published);
      truth.addAll(stands || isBorneOut ? group.published : group.found);
    }
    return truth;
  }

  /// Up to when two runs have the same enters and exits.
  static long lastAgreedMillis(List<Visit> some, List<Visit> others) {
    Set<Map.Entry<String, Long>> ours = transitionsOf(some);
    Set<Map.Entry<String, Long>> theirs = transitionsOf(others);
    return Stream.concat(ours.stream(), theirs.stream())
        .filter(each -> !(ours.contains(each) && theirs.contains(each)))
        .mapToLong(each -> each.getValue() - 1)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private static Set<Map.Entry<String, Long>> transitionsOf(List<Visit> visits) {
    Set<Map.Entry<String, Long>> all = new HashSet<>();
    for (Visit visit : visits) {
      all.add(Map.entry(visit.zone(), visit.enteredAtMillis()));
      all.add(Map.entry(visit.zone(), visit.endMillis()));
    }
    return all;
  }

  private static boolean areAlike(List<Visit> some, List<Visit> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size()).allMatch(i -> areAlike(some.get(i), others.get(i)));
  }

  private static boolean areAlike(Visit one, Visit other) {
    return !Findings.differInTime(one, other)
        && (one.exitedAtMillis() == null || one.revision() == other.revision());
  }
}
