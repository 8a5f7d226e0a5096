package dev.waypost.record;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Carries what new input changes over into the published visits, where a run judges otherwise than
/// the live engine did: it lacks some of the device's past, or has newer rules.
///
/// It works as a three-way merge of texts does. Each enter and exit stays as it was published,
/// unless the runs with and without the new input differ there.
final class Merge {
  /// A late position changes the enters and exits within so many others directly.
  static final int BESIDE = 2;

  enum Side {
    PUBLISHED,
    /// The run with all input.
    FOUND,
    /// The run with the input of the last correction.
    EARLIER,
    /// The run with what the live engine had.
    CONTROL
  }

  /// With both its ends.
  record Period(long fromMillis, long toMillis) {}

  /// Tells the periods in which the run with all input is to be taken at its word.
  @FunctionalInterface
  interface Trust {
    Trust NONE = (_, _) -> false;

    static Trust over(List<Visit> visits) {
      return (from, to) ->
          visits.stream()
              .anyMatch(each -> each.enteredAtMillis() <= to && each.endMillis() >= from);
    }

    boolean covers(long fromMillis, long toMillis);
  }

  /// An enter or an exit. A visit that goes on has its exit at the end of time.
  private record Edge(Side side, Visit visit, boolean enters) {
    long millis() {
      return enters ? visit.enteredAtMillis() : visit.endMillis();
    }

    boolean isLike(Edge other) {
      return enters == other.enters
          && millis() == other.millis()
          && (enters
              || visit.exitedAtMillis() == null
              || (visit.lastInsideAtMillis() == other.visit.lastInsideAtMillis()
                  && visit.revision() == other.visit.revision()));
    }
  }

  /// One zone's edges between two times at which all sides agree on whether the device is in it.
  private record Hunk(List<Edge> edges) {
    List<Edge> of(Side side) {
      return edges.stream().filter(edge -> edge.side == side).toList();
    }

    long fromMillis() {
      return edges.getFirst().millis();
    }

    long toMillis() {
      return edges.getLast().millis();
    }

    boolean areAlike(Side one, Side other) {
      List<Edge> ones = of(one);
      List<Edge> others = of(other);
      return ones.size() == others.size()
          && IntStream.range(0, ones.size()).allMatch(i -> ones.get(i).isLike(others.get(i)));
    }

    /// For how long two sides disagree on where the device is.
    long apartMillis(Side one, Side other) {
      long sum = 0;
      int lead = 0;
      for (int i = 0; i + 1 < edges.size(); i++) {
        Edge edge = edges.get(i);
        lead += (edge.enters ? 1 : -1) * (edge.side == one ? 1 : edge.side == other ? -1 : 0);
        long next = edges.get(i + 1).millis();
        if (lead != 0 && next == Long.MAX_VALUE && edge.millis() < next) {
          return next;
        }
        sum += lead == 0 ? 0 : next - edge.millis();
      }
      return sum;
    }

    Hunk before(long millis) {
      return new Hunk(edges.stream().filter(edge -> edge.millis() < millis).toList());
    }

    boolean overlaps(Period period) {
      return period.fromMillis <= toMillis() && fromMillis() <= period.toMillis;
    }

    /// Whether the record already has what has changed here since one of the runs.
    boolean isCorrectedSince(Side before) {
      List<Edge> published = of(Side.PUBLISHED);
      return (published.isEmpty()
              || published.stream().map(Edge::visit).anyMatch(Merge::isCorrected))
          && lastRevision(Side.FOUND)
              <= Math.max(lastRevision(Side.PUBLISHED), lastRevision(before))
          && apartMillis(Side.PUBLISHED, Side.FOUND) < apartMillis(Side.PUBLISHED, before);
    }

    /// Whether the live engine drew an exit from a silence, which the track has since filled.
    boolean isPresumed() {
      return of(Side.PUBLISHED).stream()
          .anyMatch(edge -> !edge.enters && Dossiers.isPresumed(edge.visit.flags()));
    }

    /// Whether the engine has logged a late visit over one that the record already had.
    boolean isListedTwice() {
      List<Visit> visits =
          of(Side.PUBLISHED).stream()
              .map(Edge::visit)
              .distinct()
              .filter(Merge::isCorrected)
              .toList();
      return IntStream.range(1, visits.size())
          .anyMatch(
              i ->
                  visits.get(i).amended() != visits.get(i - 1).amended()
                      && overlapMillis(visits.get(i), visits.get(i - 1)) > 0);
    }

    int lastRevision(Side side) {
      return of(side).stream().mapToInt(edge -> edge.visit.revision()).max().orElse(0);
    }
  }

  private final Map<Side, Map<String, List<Visit>>> sides = new EnumMap<>(Side.class);
  private final long firstMillis;
  private final Trust trust;
  private final UnobservedTime unobserved;
  private final List<Period> guesses = new ArrayList<>();
  private boolean hasRecounted;
  private boolean heedsEveryChange;
  private long judgedMillis = Long.MAX_VALUE;

  /// Null unless this is for a recomputation.
  private @Nullable List<Period> backlogs;

  /// @param firstMillis the time of the runs' first position
  Merge(Map<Side, List<Visit>> visits, long firstMillis, Trust trust, UnobservedTime unobserved) {
    this.firstMillis = firstMillis;
    this.trust = trust;
    this.unobserved = unobserved;
    visits.forEach((side, all) -> sides.put(side, Review.byZone(all)));
  }

  /// For a recomputation. Another may have had its new input already, and reviews have had the late
  /// positions, unless they lie in these periods.
  Merge afterReviewsBut(List<Period> unreviewed) {
    backlogs = unreviewed;
    return this;
  }

  /// For runs that may have gone further than the live engine has.
  Merge withPublishedUpTo(long millis) {
    judgedMillis = millis;
    return this;
  }

  /// For new input that is a back-dated revision, which is no less true for moving an edge little.
  void heedEveryChange() {
    heedsEveryChange = true;
  }

  private Collection<List<Edge>> edgesByZone() {
    Map<String, List<Edge>> byZone = new TreeMap<>();
    sides.forEach(
        (side, zones) ->
            zones.values().stream()
                .flatMap(List::stream)
                .forEach(
                    visit ->
                        Collections.addAll(
                            byZone.computeIfAbsent(visit.zone(), _ -> new ArrayList<>()),
                            new Edge(side, visit, true),
                            new Edge(side, visit, false))));
    return byZone.values();
  }

  /// The visits as they are to be. One that began before the runs did may be given from then on.
  List<Visit> visits() throws IOException, UnreviewableException {
    List<Visit> visits = new ArrayList<>();
    for (List<Edge> edges : edgesByZone()) {
      List<Visit> begun = new ArrayList<>();
      for (Hunk hunk : hunks(edges)) {
        for (Edge edge : hunk.of(rightSide(hunk))) {
          if (edge.enters) {
            begun.add(edge.visit);
          } else {
            // A clock that was set back can make published visits overlap.
            visits.add(joined(begun.remove(Math.max(0, begun.indexOf(edge.visit))), edge.visit));
          }
        }
      }
    }
    return visits;
  }

  /// Where [#visits] has changed an enter or exit that the runs misjudge without the new input.
  List<Period> guesses() {
    return guesses;
  }

  /// Whether one of the [#visits] has other ends than the run gave it, and new unobserved time.
  boolean hasRecounted() {
    return hasRecounted;
  }

  private static List<Hunk> hunks(List<Edge> edges) {
    edges.sort(Comparator.comparingLong(Edge::millis));
    List<Hunk> hunks = new ArrayList<>();
    int[] inside = new int[Side.values().length];
    int[] passed = new int[inside.length];
    for (int first = 0, end = 1; end <= edges.size(); end++) {
      Edge edge = edges.get(end - 1);
      inside[edge.side.ordinal()] += edge.enters ? 1 : -1;
      passed[edge.side.ordinal()]++;
      // A crossing is dated between two positions, so two sides' may miss each other.
      boolean mayBeNear = inside[0] == 0 && !areEqual(passed);
      long reachMillis = mayBeNear ? Limits.CROSSING_SPAN_MILLIS : 0;
      if (end == edges.size()
          || (areEqual(inside) && edges.get(end).millis() - reachMillis > edge.millis())) {
        hunks.add(new Hunk(edges.subList(first, end)));
        passed = new int[inside.length];
        first = end;
      }
    }
    return hunks;
  }

  private static boolean areEqual(int[] counts) {
    return IntStream.of(counts).allMatch(count -> count == counts[0]);
  }

  private Side rightSide(Hunk hunk) {
    if (hunk.areAlike(Side.FOUND, Side.PUBLISHED)) {
      return Side.PUBLISHED;
    }
    if (trust.covers(hunk.fromMillis(), hunk.toMillis())
        || hunk.isPresumed()
        || hunk.isListedTwice()) {
      return Side.FOUND;
    }
    boolean hasNews = !hunk.areAlike(Side.FOUND, Side.EARLIER);
    if (hasNews
        ? backlogs != null && hunk.isCorrectedSince(Side.EARLIER)
        : hunk.areAlike(Side.FOUND, Side.CONTROL)
            || hunk.isCorrectedSince(Side.CONTROL)
            || isLeftToReviews(hunk)) {
      return Side.PUBLISHED;
    }
    Hunk judged = hunk.before(judgedMillis);
    if (judged.areAlike(Side.PUBLISHED, Side.EARLIER)
        || judged.areAlike(Side.PUBLISHED, Side.CONTROL)) {
      return Side.FOUND;
    }
    // The runs misjudge this. A change that is smaller than their error says nothing.
    Side before = hasNews ? Side.EARLIER : Side.CONTROL;
    if (!heedsEveryChange
        && hunk.apartMillis(Side.FOUND, before) < hunk.apartMillis(Side.PUBLISHED, before)
        && hunk.lastRevision(Side.FOUND) <= hunk.lastRevision(before)) {
      return Side.PUBLISHED;
    }
    guesses.add(new Period(hunk.fromMillis(), hunk.toMillis()));
    return Side.FOUND;
  }

  /// For a hunk that only late positions change. A review has the filter's true state, which this
  /// run lacks, and from afar they can act only through that.
  private boolean isLeftToReviews(Hunk hunk) {
    List<Edge> published = hunk.of(Side.PUBLISHED);
    return backlogs != null
        && (backlogs.stream().noneMatch(hunk::overlaps)
            || (!published.isEmpty() && published.stream().allMatch(edge -> edge.visit.amended())));
  }

  /// The visit that begins as one does, and ends as another.
  private Visit joined(Visit start, Visit end) throws IOException, UnreviewableException {
    Visit span =
        Splice.begunAt(
            Math.min(Math.max(start.enteredAtMillis(), firstMillis), end.endMillis()), end, 0);
    Visit run =
        overlapping(Side.FOUND, span)
            .max(Comparator.comparingLong(visit -> overlapMillis(visit, span)))
            .orElse(null);
    boolean isTrusted = run != null && trust.covers(start.enteredAtMillis(), end.endMillis());
    if (start.equals(end) && !isTrusted && keepsItsUnobservedTime(start, run)) {
      return start;
    }
    boolean goesOn = run != null && run.exitedAtMillis() == null && end.exitedAtMillis() == null;
    Visit visit = Splice.joined(span, goesOn ? requireNonNull(run) : end, 0);
    return Splice.joined(visit, visit, unobservedIn(visit, run));
  }

  private boolean keepsItsUnobservedTime(Visit visit, @Nullable Visit run) {
    ToLongFunction<Side> sum =
        side -> overlapping(side, visit).mapToLong(Visit::unobservedMillis).sum();
    return run == null
        ? visit.unobservedMillis() == 0
        : run.equals(visit)
            || Stream.of(Side.EARLIER, Side.CONTROL)
                .allMatch(
                    side ->
                        Math.abs(sum.applyAsLong(side) - sum.applyAsLong(Side.FOUND))
                            <= Findings.ROUNDING_MILLIS);
  }

  /// @param run the run's own visit there
  private long unobservedIn(Visit visit, @Nullable Visit run)
      throws IOException, UnreviewableException {
    if (run != null
        && run.enteredAtMillis() == visit.enteredAtMillis()
        && run.endMillis() == visit.endMillis()) {
      return run.unobservedMillis();
    }
    hasRecounted = true;
    return run == null
        ? unobserved.between(visit.enteredAtMillis(), Joinery.lastMillis(visit)).millis()
        : unobserved.of(new Splice.Graft(run, visit, visit, false)).orElse(run.unobservedMillis());
  }

  private Stream<Visit> overlapping(Side side, Visit visit) {
    return requireNonNull(sides.get(side)).getOrDefault(visit.zone(), List.of()).stream()
        .filter(other -> overlapMillis(other, visit) >= 0);
  }

  static boolean isCorrected(Visit visit) {
    return visit.amended() || (visit.flags() & Alert.LATE) != 0;
  }

  /// Whether none of the published visits to its zone overlaps it.
  static boolean isNew(Visit visit, List<Visit> published) {
    return published.stream()
        .noneMatch(other -> other.zone().equals(visit.zone()) && overlapMillis(other, visit) >= 0);
  }

  private static long overlapMillis(Visit one, Visit other) {
    return Math.min(one.endMillis(), other.endMillis())
        - Math.max(one.enteredAtMillis(), other.enteredAtMillis());
  }
}
