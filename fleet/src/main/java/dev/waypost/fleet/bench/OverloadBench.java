package dev.waypost.fleet.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.check.Promise;
import dev.waypost.fleet.drive.Bystander;
import dev.waypost.fleet.drive.Latencies.Kind;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.drive.Trial;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/// Offers a cluster multiples of what it can take, and measures what it gets done meanwhile, what a
/// small second operator sees, and how the cluster is afterwards.
///
/// After each overload the gateways give up the time that they are behind, so the run has no truth
/// to be scored against. Its alerts are checked against the promises.
public final class OverloadBench {
  private static final long SEARCH_MILLIS = 10_000;
  private static final double SATURATED_SHARE = 0.8;
  private static final int MOST_DOUBLINGS = 10;

  /// After an overload, half the capacity is offered for twice this long. The second half is timed.
  private static final long RECOVERY_MILLIS = 10_000;

  /// Time for every gateway to hear of a change of speed before it comes.
  private static final long NOTICE_MILLIS = 1_000;

  /// The timetable all but stands still.
  private static final double HALTED = 1e-6;

  /// How a run goes.
  ///
  /// @param multiples of the capacity, each offered for `measured`
  /// @param capacity in positions a second, or 0 to find it by doubling the rate
  /// @param plots where to draw goodput against offered load, as SVG
  public record Plan(
      List<Double> multiples,
      double capacity,
      Duration warmUp,
      Duration measured,
      Duration batchPeriod,
      List<Path> plots) {
    /// More of the timetable than any run needs.
    public static final Duration TIMETABLE = Duration.ofDays(7);
  }

  /// One multiple's outcome, with rates in positions a second.
  ///
  /// @param worstGoodput of any ten seconds
  /// @param afterP99Millis of acknowledgements, from 10 s after the excess was saved
  record Point(
      double multiple,
      double offered,
      double goodput,
      double worstGoodput,
      long bystanderP99Millis,
      long afterP99Millis,
      long elections) {
    String describe() {
      return String.format(
          Locale.ROOT,
          "%4.1f times: %,11.0f offered, %,10.0f saved/s, %,10.0f in the worst 10 s; second operator's p99 %d ms; %d elections; p99 afterwards %d ms",
          multiple,
          offered,
          goodput,
          worstGoodput,
          bystanderP99Millis,
          elections,
          afterP99Millis);
    }
  }

  private record Span(long fromMillis, long toMillis, double goodput, double worstGoodput) {}

  private final BenchSubject subject;
  private final Plan plan;
  private final WaypostClient client;
  private final Bystander bystander;
  private final Consumer<String> progress;

  public OverloadBench(
      BenchSubject subject,
      Plan plan,
      WaypostClient client,
      Bystander bystander,
      Consumer<String> progress) {
    this.subject = subject;
    this.plan = plan;
    this.client = client;
    this.bystander = bystander;
    this.progress = progress;
  }

  /// Prints the report, with the figures last, and returns whether the promises held. The zones
  /// must be in force already.
  public boolean run(Supplier<Uplink> uplinks, PrintStream out)
      throws IOException, InterruptedException {
    var rules =
        new Trial.Rules(
            0, Math.max(2, subject.load().devices() / 32), client.shards(SlotRange.ALL));
    try (Evidence evidence = new Evidence(_ -> true);
        Trial trial = new Trial(client, uplinks, subject.load(), rules, evidence)) {
      RunClocks pace = RunClocks.starting(null, 1, plan.batchPeriod());
      trial.start(pace, pace.startEpochMillis(), _ -> {});
      bystander.start(pace);
      offer(trial, pace, subject.load().positionsPerSecond(), plan.warmUp().toMillis());
      double capacity = plan.capacity() > 0 ? plan.capacity() : findCapacity(trial, pace);
      List<Point> points = new ArrayList<>();
      for (double multiple : plan.multiples()) {
        points.add(measure(trial, pace, capacity, multiple));
        progress.accept(points.getLast().describe());
      }
      trial.driver().endAt(pace.timetableAt(pace.nowMillis() + NOTICE_MILLIS));
      long missing = bystander.finish();
      progress.accept("Waiting for the last alerts");
      trial.finish();
      progress.accept(String.format(Locale.ROOT, "Checking %,d alerts", trial.alerts()));
      Verdict verdict = Checker.check(evidence, null);
      if (missing != 0) {
        verdict
            .findings()
            .broken(Promise.ONCE, "the second operator's alerts are off by " + missing);
      }
      report(points, capacity, verdict, out);
      return verdict.findings().held();
    }
  }

  private double findCapacity(Trial trial, RunClocks pace) throws InterruptedException {
    double rate = subject.load().positionsPerSecond();
    for (int doubling = 0; doubling < MOST_DOUBLINGS; doubling++) {
      rate *= 2;
      if (offer(trial, pace, rate, SEARCH_MILLIS).goodput() < SATURATED_SHARE * rate) {
        // The cluster is warm only now.
        double capacity = offer(trial, pace, rate, 2 * SEARCH_MILLIS).goodput();
        drain(trial, pace);
        return capacity;
      }
    }
    throw new IllegalArgumentException("this fleet cannot overload the cluster; raise --scale");
  }

  private Point measure(Trial trial, RunClocks pace, double capacity, double multiple)
      throws IOException, InterruptedException {
    long terms = terms();
    Span span = offer(trial, pace, multiple * capacity, plan.measured().toMillis());
    drain(trial, pace);
    Span after = offer(trial, pace, capacity / 2, 2 * RECOVERY_MILLIS);
    return new Point(
        multiple,
        multiple * capacity,
        span.goodput(),
        span.worstGoodput(),
        bystander
            .latencies()
            .between(span.fromMillis(), span.toMillis(), Kind.PROMPT_ALERT)
            .getValueAtPercentile(99),
        trial
            .driver()
            .latencies()
            .between(after.fromMillis() + RECOVERY_MILLIS, after.toMillis(), Kind.ACKNOWLEDGEMENT)
            .getValueAtPercentile(99),
        terms() - terms);
  }

  private Span offer(Trial trial, RunClocks pace, double rate, long lengthMillis)
      throws InterruptedException {
    long fromMillis = pace.nowMillis() + NOTICE_MILLIS;
    long toMillis = fromMillis + lengthMillis;
    pace.changeSpeed(fromMillis, rate / subject.load().positionsPerSecond());
    trial.runUntil(pace, fromMillis);
    long first = trial.driver().acknowledged();
    double worst = Double.MAX_VALUE;
    for (long at = fromMillis; at < toMillis; at += SEARCH_MILLIS) {
      long before = trial.driver().acknowledged();
      long millis = Math.min(SEARCH_MILLIS, toMillis - at);
      trial.runUntil(pace, at + millis);
      double goodput = (trial.driver().acknowledged() - before) * 1000.0 / millis;
      worst = Math.min(worst, goodput);
      progress.accept(
          String.format(
              Locale.ROOT,
              "%4d s: %,11.0f offered, %,10.0f saved/s, second operator's slowest %d ms",
              (at + millis) / 1000,
              rate,
              goodput,
              bystander.latencies().between(at, at + millis, Kind.PROMPT_ALERT).getMaxValue()));
    }
    return new Span(
        fromMillis,
        toMillis,
        (trial.driver().acknowledged() - first) * 1000.0 / lengthMillis,
        worst);
  }

  /// Ends the excess, and waits until what the senders hold of it is saved.
  private static void drain(Trial trial, RunClocks pace) throws InterruptedException {
    long endMillis = pace.nowMillis() + NOTICE_MILLIS;
    pace.changeSpeed(endMillis, HALTED);
    trial.driver().shedUntil(endMillis);
    trial.runUntil(pace, endMillis);
    while (trial.driver().unacknowledged() > 0) {
      trial.runUntil(pace, pace.nowMillis() + 100);
    }
  }

  /// It rises with every election of a shard.
  private long terms() throws IOException {
    return new JsonMapper()
        .readTree(client.http().get("/v1/cluster"))
        .path("shards")
        .valueStream()
        .mapToLong(shard -> shard.path("term").asLong())
        .sum();
  }

  private void report(List<Point> points, double capacity, Verdict verdict, PrintStream out)
      throws IOException {
    for (Path file : plan.plots()) {
      Files.writeString(file, GoodputPlot.of(subject.name(), points, capacity));
    }
    out.println(verdict.report());
    points.forEach(point -> out.println(point.describe()));
    DoubleSummaryStatistics goodput =
        points.stream()
            .filter(point -> point.multiple() > 1)
            .mapToDouble(Point::goodput)
            .summaryStatistics();
    double peak = Math.max(capacity, goodput.getMax());
    out.println(
        new Figures(subject.name() + " overload")
            .whole("peak_per_s", peak)
            .decimal("least_goodput_percent", 100 * Math.min(peak, goodput.getMin()) / peak)
            .whole("second_operator_p99_ms", most(points, Point::bystanderP99Millis))
            .whole("afterwards_p99_ms", most(points, Point::afterP99Millis))
            .whole("elections", points.stream().mapToLong(Point::elections).sum())
            .line(verdict));
  }

  private static long most(List<Point> points, ToLongFunction<Point> figure) {
    return points.stream().mapToLong(figure).max().orElse(0);
  }
}
