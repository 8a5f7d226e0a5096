package dev.waypost.engine.recall;

import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Answers one [LookUp] from the saved positions that it is shown, in any order.
public final class Comparison {
  /// So many saved positions on either side of one bear on its [Verdict].
  private static final int NEIGHBOURS = 8;

  /// Two saved positions with none between them.
  private record Step(Sighting from, Sighting to) {
    /// Whether a position is missing here, and this could be it.
    boolean lacks(Sighting one, long intervalMillis) {
      return isGap(intervalMillis) && !one.isFarFrom(from, to);
    }

    boolean isGap(long intervalMillis) {
      return millis() > intervalMillis * 3 / 2;
    }

    boolean takesAbout(long otherMillis) {
      return Math.abs(otherMillis - millis()) <= millis() / 4;
    }

    long millis() {
      return to.timeMillis() - from.timeMillis();
    }
  }

  private final LookUp lookUp;
  private final Map<Long, Sighting> held = new HashMap<>();
  private final NavigableMap<Long, Sighting> others = new TreeMap<>();
  private final NavigableSet<Long> copyTimes = new TreeSet<>();

  /// Those that had come before any that is held.
  private final NavigableMap<Long, Sighting> former = new TreeMap<>();

  /// The times that several of those have at different places. Such a clock shows no gap.
  private final Set<Long> sharedTimes = new HashSet<>();

  /// All of them, if each position is to have a [Verdict].
  private final NavigableMap<Long, List<Sighting>> all = new TreeMap<>();

  /// Too many of the held ones lie off the way for the device to have turned round at each.
  private boolean areMostlyOff;

  public Comparison(LookUp lookUp) {
    this.lookUp = lookUp;
    lookUp.held().forEach(one -> held.putIfAbsent(one.timeMillis(), one));
  }

  /// Takes a position with a fix. The held ones are saved too, and twice if they were retried, so
  /// only an earlier arrival makes one a copy.
  public void add(Sighting saved) {
    long millis = saved.timeMillis();
    if (millis < lookUp.fromMillis() || millis >= lookUp.toMillis()) {
      return;
    }
    boolean earlier = saved.arrivalMillis() < lookUp.sinceMillis();
    if (earlier && !former.computeIfAbsent(millis, _ -> saved).hasPlaceOf(saved)) {
      sharedTimes.add(millis);
    }
    if (lookUp.isOfEach() || isOfFew()) {
      all.computeIfAbsent(millis, _ -> new ArrayList<>(2)).add(saved);
    }
    Sighting twin = held.get(millis);
    if (twin == null || !twin.hasPlaceOf(saved)) {
      others.putIfAbsent(millis, saved);
    } else if (earlier || saved.cameBefore(twin)) {
      copyTimes.add(millis);
    }
  }

  /// Whether it has been shown nothing of the device's earlier track at those times.
  public boolean isEmpty() {
    return former.isEmpty();
  }

  /// A replay may bring positions that were lost the first time. They come before a copy, or all
  /// lie in one small gap. But none lies elsewhere, so a copy after such a one is so by chance.
  ///
  /// @param keptSinceMillis whatever came before this may have been dropped
  public Recall answer(long keptSinceMillis) {
    long off =
        lookUp.held().stream().filter(one -> isOffBeatenWay(stepAt(others, one), one)).count();
    areMostlyOff = off > Math.max(Limits.RESET_POSITIONS, held.size() / 2);
    List<Sighting> away = lookUp.held().stream().filter(this::isElsewhere).toList();
    boolean strays = away.size() >= Limits.RESET_POSITIONS;
    Long lastCopy = copyTimes.lower(strays ? away.getFirst().timeMillis() : Long.MAX_VALUE);
    long none =
        isEmpty() && lookUp.held().getFirst().timeMillis() < keptSinceMillis
            ? Recall.NONE_KEPT
            : Recall.NONE_OLD;
    long lastCopyMillis = lastCopy == null || isLoneMatch() ? none : lastCopy;
    return new Recall(
        lookUp.operator(),
        lookUp.device(),
        lookUp.sinceMillis(),
        lookUp.run(),
        lookUp.size(),
        away.isEmpty() && fillOneGap() ? lookUp.held().getLast().timeMillis() : lastCopyMillis,
        strays || (isOfFew() && areAllNew()),
        lookUp.isOfEach() ? verdicts(keptSinceMillis) : List.of());
  }

  /// That a position is not saved says nothing if its original may have been dropped.
  private List<Verdict> verdicts(long keptSinceMillis) {
    boolean dropped = lookUp.originalsSinceMillis() < keptSinceMillis;
    return lookUp.held().stream()
        .map(this::verdictOn)
        .map(verdict -> dropped && verdict == Verdict.ABSENT ? Verdict.UNKNOWN : verdict)
        .toList();
  }

  /// Whether the run is too short to show another clock, unless each of its positions does.
  private boolean isOfFew() {
    return lookUp.size() < Limits.RESET_POSITIONS;
  }

  /// One contradiction is enough for those that come with it.
  private boolean areAllNew() {
    return lookUp.held().stream().allMatch(one -> likelyVerdictOn(one) == Verdict.NEW)
        && !lookUp.held().stream().allMatch(this::hasRoomFor);
  }

  private Verdict verdictOn(Sighting one) {
    Verdict verdict = likelyVerdictOn(one);
    return verdict == Verdict.NEW
            && (fillsGapInCount(one) || hasRoomFor(one) || hasUnusedNumber(one))
        ? Verdict.ABSENT
        : verdict;
  }

  /// With no times, places beside a number say nothing of it.
  private boolean hasUnusedNumber(Sighting one) {
    return lookUp.byNumber()
        && all.getOrDefault(one.timeMillis(), List.of()).stream()
            .noneMatch(saved -> saved.cameBefore(one));
  }

  private Verdict likelyVerdictOn(Sighting one) {
    long millis = one.timeMillis();
    long reachMillis = lookUp.reachMillis();
    Step step = stepAt(former, one);
    Verdict verdict =
        Verdict.on(
            one,
            all.getOrDefault(millis, List.of()),
            nearest(all.subMap(millis - reachMillis, true, millis, true).descendingMap()),
            nearest(all.subMap(millis, true, millis + reachMillis, true)),
            step != null && !step.isGap(lookUp.intervalMillis()),
            this::isAsked);
    return verdict == Verdict.NEW && fillsGapOfOneClock(one) ? Verdict.ABSENT : verdict;
  }

  /// Whether the saved track lacks a position's number, just where its time puts it.
  private boolean fillsGapInCount(Sighting one) {
    List<Sighting> near = one.count() == Sighting.UNCOUNTED ? List.of() : earlierNear(one).toList();
    return !near.isEmpty() && near.stream().allMatch(one::agreesWith);
  }

  /// The saved positions that bear on one, and had come before it.
  private Stream<Sighting> earlierNear(Sighting one) {
    long reachMillis = lookUp.reachMillis();
    return all
        .subMap(one.timeMillis() - reachMillis, true, one.timeMillis() + reachMillis, true)
        .values()
        .stream()
        .flatMap(List::stream)
        .filter(saved -> saved.cameBefore(one) && !isAsked(saved));
  }

  /// Whether a clock has passed a position's time more than once, and one of those passes lacks it.
  /// The others then lie elsewhere, and show nothing. Passes are told apart by when they came.
  private boolean fillsGapOfOneClock(Sighting one) {
    long reachMillis = lookUp.reachMillis();
    List<Sighting> near =
        earlierNear(one).sorted(Comparator.comparingLong(Sighting::arrivalMillis)).toList();
    List<NavigableMap<Long, Sighting>> passes = new ArrayList<>();
    for (int i = 0; i < near.size(); i++) {
      if (i == 0 || near.get(i).arrivalMillis() - near.get(i - 1).arrivalMillis() > reachMillis) {
        passes.add(new TreeMap<>());
      }
      passes.getLast().putIfAbsent(near.get(i).timeMillis(), near.get(i));
    }
    List<Step> steps =
        passes.stream().map(pass -> stepAt(pass, one)).filter(Objects::nonNull).toList();
    return steps.size() > 1
        && steps.stream().anyMatch(step -> step.lacks(one, lookUp.intervalMillis()));
  }

  private boolean isAsked(Sighting saved) {
    Sighting twin = held.get(saved.timeMillis());
    return twin != null && twin.hasPlaceOf(saved) && !saved.cameBefore(twin);
  }

  private static List<Sighting> nearest(Map<Long, List<Sighting>> side) {
    return side.values().stream().flatMap(List::stream).limit(NEIGHBOURS).toList();
  }

  /// A parked receiver's noise can bring one place again, where all others of those times differ.
  private boolean isLoneMatch() {
    return copyTimes.size() == 1
        && held.keySet().stream().filter(former::containsKey).count() > Limits.RESET_POSITIONS;
  }

  private boolean isElsewhere(Sighting one) {
    Step step = stepAt(others, one);
    return step != null
        && !copyTimes.contains(one.timeMillis())
        && (lookUp.needsContradiction()
            ? contradicts(step, one)
            : one.isFarFrom(step.from, step.to));
  }

  /// Whether a position that was to need a contradiction has none.
  private boolean hasRoomFor(Sighting one) {
    Step step = stepAt(others, one);
    return lookUp.needsContradiction() && (step == null || !contradicts(step, one));
  }

  /// Whether a device with a sound clock cannot have taken a position within a step. It can turn
  /// round between any two, but a steady beat leaves room only for every second one to be lost.
  private boolean contradicts(Step step, Sighting one) {
    return step.millis() == 0
        || one.isTooFarFrom(step.from)
        || one.isTooFarFrom(step.to)
        || (isOffBeatenWay(step, one)
            && (areMostlyOff || !step.takesAbout(2 * (one.timeMillis() - step.from.timeMillis()))));
  }

  private boolean isOffBeatenWay(@Nullable Step step, Sighting one) {
    return step != null && one.isOffTheWay(step.from, step.to) && isOnBeat(step);
  }

  private boolean isOnBeat(Step step) {
    long fromMillis = step.from.timeMillis();
    long toMillis = step.to.timeMillis();
    Long before = others.lowerKey(fromMillis);
    Long after = others.higherKey(toMillis);
    return !step.isGap(lookUp.intervalMillis())
        && (before == null || step.takesAbout(fromMillis - before))
        && (after == null || step.takesAbout(after - toMillis));
  }

  /// A part of a run that does says nothing of the rest.
  private boolean fillOneGap() {
    Step first = stepAt(former, lookUp.held().getFirst());
    return first != null
        && lookUp.held().size() == lookUp.size()
        && (held.size() > 1 || first.lacks(lookUp.held().getFirst(), lookUp.intervalMillis()))
        && !first.from.equals(first.to)
        && others
            .subMap(lookUp.held().getFirst().timeMillis(), lookUp.held().getLast().timeMillis())
            .isEmpty()
        && !sharedTimes.contains(first.from.timeMillis())
        && !sharedTimes.contains(first.to.timeMillis())
        && first.equals(stepAt(former, lookUp.held().getLast()));
  }

  private @Nullable Step stepAt(NavigableMap<Long, Sighting> track, Sighting one) {
    var from = track.floorEntry(one.timeMillis());
    var to = track.ceilingEntry(one.timeMillis());
    return from == null || to == null || to.getKey() - from.getKey() > lookUp.reachMillis()
        ? null
        : new Step(from.getValue(), to.getValue());
  }
}
