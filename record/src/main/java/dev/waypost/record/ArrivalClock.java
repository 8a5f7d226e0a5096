package dev.waypost.record;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.record.ClockFaults.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// Tells by our clock when a live device's backlog was taken, though the device's own clock has
/// stepped. The positions on either side of a gap show how far that clock was ahead there. A
/// backlog belongs in the gap that it fits by one of those two leads, and whose ends it meets.
final class ArrivalClock {
  private static final int IMPOSSIBLE = -100;

  /// @param before the live position that begins its gap
  /// @param after the one that ends it
  /// @param millis when it would have come
  /// @param isGuess whether it fits elsewhere as well
  record Place(SavedRow before, SavedRow after, long millis, boolean isGuess) {}

  /// A way to fit a chain, which is a backlog's positions that follow each other, into a gap.
  ///
  /// @param signs how many things speak for it
  private record Fit(List<SavedRow> chain, Gap gap, long leadMillis, int signs) {
    long millisOf(SavedRow row) {
      return row.timeMillis() - leadMillis;
    }
  }

  private record Gap(SavedRow before, SavedRow after) {}

  private final List<SavedRow> live = new ArrayList<>();
  private final List<SavedRow> others = new ArrayList<>();
  private final long usualMillis;
  private final Continuity track;

  /// @param came positions in order of arrival, each once
  ArrivalClock(List<SavedRow> came) {
    List<SavedRow> timed = came.stream().filter(row -> row.isTimed() && row.hasFix()).toList();
    track = new Continuity(timed);
    for (int i = 0; i < timed.size(); i++) {
      (isPaced(timed, i) || isPaced(timed, i + 1) ? live : others).add(timed.get(i));
    }
    long[] steps =
        IntStream.range(1, live.size())
            .mapToLong(i -> live.get(i).arrivalMillis() - live.get(i - 1).arrivalMillis())
            .sorted()
            .toArray();
    usualMillis = steps.length == 0 ? 0 : steps[steps.length / 2];
  }

  private static boolean isPaced(List<SavedRow> rows, int at) {
    return at > 0 && at < rows.size() && rows.get(at).cameAtPaceAfter(rows.get(at - 1));
  }

  /// Whether the live positions have more than one clock.
  private boolean hasStepped() {
    LongSummaryStatistics leads = live.stream().mapToLong(SavedRow::leadMillis).summaryStatistics();
    return !live.isEmpty() && leads.getMax() - leads.getMin() > Limits.CLOCK_TOLERANCE_MILLIS;
  }

  /// The steps that a track may not show once it is sorted by time: one back into a sleep, one amid
  /// a backlog, and one that takes a backlog's times out of its gap.
  List<Fault> faults() {
    List<Fault> faults = new ArrayList<>();
    for (int i = 1; i < live.size(); i++) {
      long lastMillis = live.get(i - 1).timeMillis();
      long millis = live.get(i).timeMillis();
      if (millis < lastMillis - Limits.CLOCK_TOLERANCE_MILLIS
          && !Times.isWild(millis, lastMillis)
          && !isMerelyLate(i)) {
        faults.add(new Fault(millis, lastMillis));
      }
    }
    var byGap = places().entrySet().stream().collect(groupingBy(each -> each.getValue().before));
    for (List<Map.Entry<SavedRow, Place>> filling : byGap.values()) {
      LongSummaryStatistics leads =
          filling.stream()
              .mapToLong(each -> each.getKey().timeMillis() - each.getValue().millis)
              .summaryStatistics();
      LongSummaryStatistics times =
          filling.stream().mapToLong(each -> each.getKey().timeMillis()).summaryStatistics();
      if (leads.getMax() - leads.getMin() > Limits.CLOCK_TOLERANCE_MILLIS) {
        faults.add(new Fault(times.getMin(), times.getMax()));
      }
      Place gap = filling.getFirst().getValue();
      if (times.getMin() <= gap.before.timeMillis() || times.getMax() >= gap.after.timeMillis()) {
        times.accept(gap.before.timeMillis());
        times.accept(gap.after.timeMillis());
        faults.add(new Fault(times.getMin(), times.getMax()));
      }
    }
    return faults;
  }

  /// Whether its counter and its time put a position in the same gap, though it came at its pace.
  private boolean isMerelyLate(int at) {
    SavedRow row = live.get(at);
    return IntStream.range(1, at)
        .mapToObj(i -> new Gap(live.get(i - 1), live.get(i)))
        .anyMatch(
            gap ->
                counts(gap, row)
                    && gap.before.timeMillis() < row.timeMillis()
                    && row.timeMillis() < gap.after.timeMillis());
  }

  /// Those of the positions that did not come live, as far as any gap fits them.
  Map<SavedRow, Place> places() {
    Map<SavedRow, Place> places = new HashMap<>();
    if (!hasStepped()) {
      return places;
    }
    List<Gap> gaps =
        IntStream.range(1, live.size())
            .mapToObj(i -> new Gap(live.get(i - 1), live.get(i)))
            .filter(gap -> gap.after.arrivalMillis() - gap.before.arrivalMillis() > beyondUsual())
            .toList();
    List<List<Fit>> fits =
        chains().stream().map(chain -> fits(chain, gaps)).filter(some -> !some.isEmpty()).toList();
    List<int[]> up = mostSigns(fits);
    List<int[]> down = mostSigns(fits.reversed()).reversed();
    for (int i = 0; i < fits.size(); i++) {
      List<Fit> best = best(fits.get(i), up.get(i), down.get(i));
      Fit fit = best.getFirst();
      for (SavedRow row : fit.chain) {
        places.put(
            row, new Place(fit.gap.before, fit.gap.after, fit.millisOf(row), best.size() > 1));
      }
    }
    return places;
  }

  /// For each fit, the most signs that it and the chains before it can have together.
  private List<int[]> mostSigns(List<List<Fit>> fits) {
    List<int[]> most = new ArrayList<>();
    for (int i = 0; i < fits.size(); i++) {
      List<Fit> earlier = i == 0 ? List.of() : fits.get(i - 1);
      int[] sums = i == 0 ? new int[0] : most.getLast();
      ToIntFunction<Fit> before =
          fit ->
              IntStream.range(0, sums.length)
                  .map(at -> sums[at] + signs(earlier.get(at), fit))
                  .max()
                  .orElse(0);
      most.add(fits.get(i).stream().mapToInt(fit -> fit.signs + before.applyAsInt(fit)).toArray());
    }
    return most;
  }

  private static List<Fit> best(List<Fit> fits, int[] up, int[] down) {
    IntUnaryOperator total = at -> up[at] + down[at] - fits.get(at).signs;
    int most = IntStream.range(0, fits.size()).map(total).max().orElseThrow();
    return IntStream.range(0, fits.size())
        .filter(at -> total.applyAsInt(at) == most)
        .mapToObj(fits::get)
        .toList();
  }

  /// A step that is longer than this is a gap.
  private long beyondUsual() {
    return 3 * usualMillis / 2;
  }

  /// Cuts the backlogs, in either direction, wherever the clock may have stepped.
  private List<List<SavedRow>> chains() {
    List<List<SavedRow>> chains = new ArrayList<>();
    for (SavedRow row : others) {
      SavedRow last = chains.isEmpty() ? null : chains.getLast().getLast();
      if (last == null
          || Math.abs(row.timeMillis() - last.timeMillis()) > beyondUsual()
          || Math.abs(row.seq() - last.seq()) > SavedRow.STEP) {
        chains.add(new ArrayList<>());
      }
      chains.getLast().add(row);
    }
    chains.forEach(chain -> chain.sort(Comparator.comparingLong(SavedRow::timeMillis)));
    return chains;
  }

  private List<Fit> fits(List<SavedRow> chain, List<Gap> gaps) {
    SavedRow first = chain.getFirst();
    SavedRow last = chain.getLast();
    List<Fit> fits = new ArrayList<>();
    List<Gap> filled = gaps.stream().filter(gap -> fills(first, last, gap)).toList();
    for (Gap gap : filled.isEmpty() ? gaps : filled) {
      leads(first, last, gap)
          .forEach(
              lead -> {
                long since = first.timeMillis() - lead - gap.before.arrivalMillis();
                long until = gap.after.arrivalMillis() - (last.timeMillis() - lead);
                if (Math.min(since, until) > usualMillis / 2
                    && gap.after.number() < first.number()) {
                  int signs =
                      signs(gap.before, first, since)
                          + signs(last, gap.after, until)
                          + (counts(gap, first) ? 1 : 0);
                  fits.add(new Fit(chain, gap, lead, signs));
                }
              });
    }
    return fits;
  }

  /// By which a chain may lie in a gap. Leads also differ because we or a gateway have fallen
  /// behind, so none moves a chain from where the track goes on through it without a break.
  private LongStream leads(SavedRow first, SavedRow last, Gap gap) {
    if (fills(first, last, gap)) {
      return LongStream.of(gap.before.leadMillis());
    }
    boolean cameInItsTurn =
        gap.before.timeMillis() < gap.after.timeMillis() && track.leads(gap.after, first);
    if (cameInItsTurn || track.leads(gap.before, gap.after)) {
      return LongStream.empty();
    }
    return gap.before.keepsPaceWith(gap.after)
        ? LongStream.of(gap.before.leadMillis())
        : LongStream.of(gap.before.leadMillis(), gap.after.leadMillis());
  }

  private boolean fills(SavedRow first, SavedRow last, Gap gap) {
    return track.leads(gap.before, first) && track.leads(last, gap.after);
  }

  private static boolean counts(Gap gap, SavedRow row) {
    return gap.before.seq() < row.seq() && row.seq() < gap.after.seq();
  }

  /// Of one position following another. A sleeping device wakes where it stood.
  private int signs(SavedRow one, SavedRow next, long stepMillis) {
    boolean isNear = one.isWithinReachOf(next.takenAt(one.timeMillis() + usualMillis));
    return (stepMillis <= beyondUsual() && isNear ? 2 : 0)
        + (next.countsOnFrom(one) ? 1 : 0)
        + (one.isWithinReachOf(next.takenAt(one.timeMillis())) ? 1 : 0);
  }

  /// Of two chains that came one after the other. In one gap they cannot overlap, and the clock
  /// steps only once.
  private int signs(Fit one, Fit other) {
    if (!one.gap.equals(other.gap)) {
      return 0;
    }
    boolean isFirst = one.millisOf(one.chain.getFirst()) < other.millisOf(other.chain.getFirst());
    Fit first = isFirst ? one : other;
    Fit next = isFirst ? other : one;
    long stepMillis = next.millisOf(next.chain.getFirst()) - first.millisOf(first.chain.getLast());
    boolean stepsBack =
        first.leadMillis != next.leadMillis && next.leadMillis == next.gap.before.leadMillis();
    return stepMillis <= 0 || stepsBack
        ? IMPOSSIBLE
        : 1 + signs(first.chain.getLast(), next.chain.getFirst(), stepMillis);
  }
}
