package dev.waypost.fleet.truth;

import dev.waypost.fleet.world.Quirk;
import dev.waypost.fleet.world.Sky;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/// How alerts compare with the truth, by the sky and the quirk that each device had. Thread-safe.
public final class Score {
  private static final int EXAMPLES = 5;
  private static final int MOST_MISTAKES_KEPT = 100_000;
  private static final List<Sky> SKIES = List.of(Sky.values());
  private static final List<Quirk> QUIRKS = List.of(Quirk.values());

  /// What is counted.
  public enum Tally {
    CLEAR_VISITS,
    /// A clear or redrawn visit with no episode.
    MISSED,
    /// Episodes too many in a clear or redrawn visit.
    SPLIT,
    /// An episode where the path never came within the noise of the zone.
    PHANTOM,
    /// An episode that outlived a clear departure.
    EXIT_MISSED,
    LINGER_MISSED,
    LINGER_FALSE,
    LINGERS_DUE,
    REDRAWN_VISITS,
    BRIEF_PASSES,
    BRIEF_FOUND,
    DOCK_STOPS,
    DOCK_FOUND,
    GRAZES,
    /// Episodes too many in a graze, brief pass or dock stop.
    FLAPS,
    ALERTS,
    /// Alerts decided by a later position than their own.
    HELD_BY_FILTER;

    static final List<Tally> WRONG =
        List.of(MISSED, SPLIT, PHANTOM, EXIT_MISSED, LINGER_MISSED, LINGER_FALSE);
  }

  private final LongAdder[] counts =
      Stream.generate(LongAdder::new)
          .limit((long) Tally.values().length * SKIES.size() * QUIRKS.size())
          .toArray(LongAdder[]::new);
  private final Histogram enterDelayMillis = new SynchronizedHistogram(2);
  private final Histogram exitDelayMillis = new SynchronizedHistogram(2);
  private final List<String> mistakes = new ArrayList<>();

  private final DepotScore depots = new DepotScore();

  void add(Tally tally, Sky sky, Quirk quirk, long count) {
    counter(tally, sky, quirk).add(count);
  }

  public DepotScore depots() {
    return depots;
  }

  synchronized void describe(String mistake) {
    if (mistakes.size() < MOST_MISTAKES_KEPT) {
      mistakes.add(mistake);
    }
  }

  /// From the true crossing until the deciding position was taken. Noise can make it early.
  void addDelay(boolean enter, long millis) {
    (enter ? enterDelayMillis : exitDelayMillis).recordValue(Math.max(0, millis));
  }

  public long count(Tally tally) {
    return count(tally, SKIES);
  }

  public long wrong() {
    return wrong(SKIES);
  }

  public double wrongPer10000() {
    return wrongPer10000(SKIES);
  }

  /// One line for each visit that was wrong, missed or flapped, up to 100,000.
  public synchronized List<String> mistakes() {
    return mistakes.stream().sorted().toList();
  }

  /// The counts by sky, then the delays, some wrong visits and [#summary].
  public String report() {
    List<List<Sky>> columns =
        Stream.concat(
                SKIES.stream().filter(sky -> count(Tally.ALERTS, List.of(sky)) > 0).map(List::of),
                Stream.of(SKIES))
            .toList();
    StringBuilder text = new StringBuilder();
    row(
        text,
        "",
        columns.stream()
            .map(skies -> skies.size() > 1 ? "all" : TruthFile.label(skies.getFirst())));
    for (Tally tally : Tally.values()) {
      row(
          text,
          TruthFile.label(tally),
          columns.stream().map(skies -> String.format(Locale.ROOT, "%,d", count(tally, skies))));
    }
    row(text, "wrong per 10,000", columns.stream().map(skies -> wrongShare(skies)));
    if (count(Tally.ALERTS, SKIES, List.of(Quirk.NONE)) < count(Tally.ALERTS)) {
      QUIRKS.forEach(quirk -> text.append(line(quirk)));
    }
    text.append(delays("enter", enterDelayMillis)).append(delays("exit", exitDelayMillis));
    mistakes().stream()
        .filter(
            line ->
                Tally.WRONG.stream()
                    .anyMatch(tally -> line.startsWith(TruthFile.label(tally) + ":")))
        .limit(EXAMPLES)
        .forEach(line -> text.append("for example, ").append(line).append('\n'));
    return text.append(summary()).toString();
  }

  /// The figures that have targets.
  public String summary() {
    return String.format(
            Locale.ROOT,
            "wrong_per_10000=%s brief_found=%s docks_found=%s",
            wrongShare(SKIES),
            percent(Tally.BRIEF_FOUND, Tally.BRIEF_PASSES),
            percent(Tally.DOCK_FOUND, Tally.DOCK_STOPS))
        + depots.summary();
  }

  private String line(Quirk quirk) {
    ToLongFunction<Tally> own = tally -> count(tally, SKIES, List.of(quirk));
    return String.format(
        Locale.ROOT,
        "quirk %s: %,d wrong of %,d clear visits; %,d of %,d brief passes found%n",
        TruthFile.label(quirk),
        Tally.WRONG.stream().mapToLong(own).sum(),
        own.applyAsLong(Tally.CLEAR_VISITS),
        own.applyAsLong(Tally.BRIEF_FOUND),
        own.applyAsLong(Tally.BRIEF_PASSES));
  }

  /// A run of under a minute has no clear visit to count against.
  private String wrongShare(List<Sky> skies) {
    return count(Tally.CLEAR_VISITS, skies) == 0
        ? "none"
        : String.format(Locale.ROOT, "%.2f", wrongPer10000(skies));
  }

  private String percent(Tally part, Tally whole) {
    return count(whole) == 0
        ? "none"
        : String.format(Locale.ROOT, "%.2f%%", 100.0 * count(part) / count(whole));
  }

  private static String delays(String type, Histogram millis) {
    return String.format(
        Locale.ROOT,
        "true crossing to deciding position, %s: p50 %.1f s, p90 %.1f s, p99 %.1f s%n",
        type,
        millis.getValueAtPercentile(50) / 1e3,
        millis.getValueAtPercentile(90) / 1e3,
        millis.getValueAtPercentile(99) / 1e3);
  }

  private static void row(StringBuilder text, String label, Stream<String> cells) {
    text.append(String.format(Locale.ROOT, "%-17s", label));
    cells.forEach(cell -> text.append(String.format(Locale.ROOT, "%12s", cell)));
    text.append('\n');
  }

  private double wrongPer10000(List<Sky> skies) {
    return 10_000.0 * wrong(skies) / Math.max(1, count(Tally.CLEAR_VISITS, skies));
  }

  private long wrong(List<Sky> skies) {
    return Tally.WRONG.stream().mapToLong(tally -> count(tally, skies)).sum();
  }

  private long count(Tally tally, List<Sky> skies) {
    return count(tally, skies, QUIRKS);
  }

  private long count(Tally tally, List<Sky> skies, List<Quirk> quirks) {
    return skies.stream()
        .flatMap(sky -> quirks.stream().map(quirk -> counter(tally, sky, quirk)))
        .mapToLong(LongAdder::sum)
        .sum();
  }

  private LongAdder counter(Tally tally, Sky sky, Quirk quirk) {
    return counts[
        (tally.ordinal() * SKIES.size() + sky.ordinal()) * QUIRKS.size() + quirk.ordinal()];
  }
}
