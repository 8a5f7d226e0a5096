package dev.waypost.fleet.bench;

import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.drive.Latencies;
import dev.waypost.fleet.drive.Latencies.Kind;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.drive.Trial;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.fleet.drive.Webhooks;
import dev.waypost.fleet.drive.Workers;
import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/// Measures a cluster under an open-loop load, then checks every alert that it gave.
public final class ClusterBench {
  private static final double SEARCH_FACTOR = 1.25;
  private static final int MOST_SEARCH_STAGES = 24;
  private static final long PROGRESS_MILLIS = 10_000;

  /// Time for every gateway to hear of a change of speed, or of the end, before it comes.
  private static final long NOTICE_MILLIS = 1_000;

  /// How a run goes. Times are real ones.
  ///
  /// @param speeds how much faster than life the timetable is played, stage by stage. The warm-up
  ///   and a search have the first.
  /// @param measured the length of each stage
  /// @param search whether to raise the rate by a quarter each stage until it fails twice
  /// @param startEpochMillis a start agreed between slices; null for as soon as possible
  /// @param devicesAudited about how many devices have their positions read back
  /// @param readerPerShard whether each shard's alerts are read by themselves, from its owner
  /// @param healthy whether promise 5 applies
  /// @param timelines where to write each second's latencies: as a plot if the name ends in `.svg`,
  ///   else as CSV
  public record Plan(
      List<Double> speeds,
      Duration warmUp,
      Duration measured,
      boolean search,
      Duration batchPeriod,
      @Nullable Long startEpochMillis,
      int devicesAudited,
      boolean readerPerShard,
      boolean healthy,
      List<Path> timelines) {
    /// How much of the timetable the run may need.
    public long timetableMillis() {
      if (!search) {
        return timetableInLastStage(measured);
      }
      double stages = (Math.pow(SEARCH_FACTOR, MOST_SEARCH_STAGES + 1) - 1) / (SEARCH_FACTOR - 1);
      return Math.round(
          speeds.getFirst() * (warmUp.toMillis() + stages * (measured.toMillis() + NOTICE_MILLIS)));
    }

    /// The timetable's time once the last stage has run for a while.
    public long timetableInLastStage(Duration elapsed) {
      double earlier = speeds.stream().limit(speeds.size() - 1L).mapToDouble(s -> s).sum();
      return Math.round(
          speeds.getFirst() * warmUp.toMillis()
              + earlier * measured.toMillis()
              + speeds.getLast() * elapsed.toMillis());
    }

    /// When a stage starts; one past the last, when the run ends.
    public long stageMillis(int stage) {
      return warmUp.toMillis() + stage * measured.toMillis();
    }
  }

  /// A stretch of the run, counted from its start, to which promise 5 does not apply.
  public record Trouble(Duration from, Duration until) {}

  /// Whatever breaks the cluster during a run.
  public interface Mishap {
    /// Says when that was, if at all.
    @Nullable Trouble happen(RunClocks pace) throws IOException, InterruptedException;
  }

  private record Reading(long realMillis, long acknowledged, long alerts, double cpuSeconds) {}

  private final BenchSubject subject;
  private final Plan plan;
  private final CpuMeter cpu;
  private final Consumer<String> progress;
  private volatile @Nullable Trouble trouble;

  public ClusterBench(BenchSubject subject, Plan plan, CpuMeter cpu, Consumer<String> progress) {
    this.subject = subject;
    this.plan = plan;
    this.cpu = cpu;
    this.progress = progress;
  }

  /// Prints the report, with the figures last, and returns whether the promises held. The zones
  /// must be in force already.
  public boolean run(
      WaypostClient client,
      Supplier<Uplink> uplinks,
      Webhooks.Settings receiver,
      Mishap mishap,
      PrintStream out)
      throws IOException, InterruptedException {
    SlotRange followed = subject.slice().asSlots().slots();
    var rules =
        new Trial.Rules(
            0, auditOneIn(), plan.readerPerShard() ? client.shards(followed) : List.of(followed));
    // A slice receives some operators' alerts and reads some devices', so it can only sum them.
    boolean hasWebhooks = subject.has(Workload.PLATFORM) && receiver.kind() != Webhooks.Kind.NONE;
    boolean sumsWebhooks = hasWebhooks && subject.slice().count() > 1;
    try (Evidence evidence = new Evidence(subject.slice().asSlots()::holds);
        Trial trial = new Trial(client, uplinks, subject.load(), rules, evidence);
        Webhooks webhooks =
            new Webhooks(
                client.http(),
                (operator, device, json) ->
                    evidence.addAlertJson(Evidence.Role.SEEN, operator, device, json));
        Workers crew = new Workers()) {
      webhooks.open(subject.load().webhookOperators(), receiver);
      RunClocks pace =
          RunClocks.starting(plan.startEpochMillis(), plan.speeds().getFirst(), plan.batchPeriod());
      for (int stage = 1; stage < plan.speeds().size(); stage++) {
        pace.changeSpeed(plan.stageMillis(stage), plan.speeds().get(stage));
      }
      // Played fast, the devices' clocks run ahead. Dated back, they would be metered as backlog.
      long datedFromMillis = pace.startEpochMillis();
      Consumer<byte[]> watcher = sumsWebhooks ? webhooks::count : webhooks::expect;
      trial.start(pace, datedFromMillis, hasWebhooks ? watcher : _ -> {});
      crew.start("mishap", () -> trouble = mishap.happen(pace));
      measure(trial, pace, 0, plan.warmUp().toMillis(), true);
      List<Stage> stages = plan.search() ? search(trial, pace) : climb(trial, pace);
      long endMillis = trial.driver().endAt(pace.timetableAt(pace.nowMillis() + NOTICE_MILLIS));
      crew.join();
      noteEvents(pace);
      // A run that fails from here on still leaves its latencies.
      writeTimelines(trial.driver().latencies(), pace, stages.getLast().toMillis());
      boolean settled = finish(trial);
      if (sumsWebhooks) {
        webhooks.awaitSilence();
      }
      long undelivered = webhooks.finish();
      if (subject.has(Workload.PLATFORM)) {
        trial.readOn(pace);
      }
      progress.accept(String.format(Locale.ROOT, "Checking %,d alerts", trial.alerts()));
      Verdict verdict = Checker.check(evidence, subject.truth(datedFromMillis, endMillis));
      Figures figures = report(stages, trial.driver().latencies(), pace, verdict, undelivered, out);
      if (sumsWebhooks) {
        figures
            .whole("logged", webhooks.logged().count())
            .whole("logged_checksum", webhooks.logged().checksum())
            .whole("delivered", webhooks.delivered().count())
            .whole("delivered_checksum", webhooks.delivered().checksum());
      }
      if (!settled) {
        figures.whole("settled", 0);
      }
      out.println(figures.line(verdict));
      return Figures.counts(verdict) && undelivered == 0 && settled;
    }
  }

  /// Returns whether the cluster settled. If not, the run has failed, but is still worth checking.
  private boolean finish(Trial trial) throws IOException, InterruptedException {
    progress.accept("Waiting for the last alerts");
    try {
      trial.finish();
      return true;
    } catch (Trial.UnsettledException e) {
      progress.accept("The run has failed, since " + e.getMessage());
      trial.readBack();
      return false;
    }
  }

  private long auditOneIn() {
    return plan.devicesAudited() == 0
        ? 0
        : Math.max(2, subject.load().devices() / subject.slice().count() / plan.devicesAudited());
  }

  private List<Stage> climb(Trial trial, RunClocks pace) throws InterruptedException {
    List<Stage> stages = new ArrayList<>();
    for (int i = 0; i < plan.speeds().size(); i++) {
      stages.add(measure(trial, pace, plan.stageMillis(i), plan.measured().toMillis(), true));
    }
    return stages;
  }

  private List<Stage> search(Trial trial, RunClocks pace) throws InterruptedException {
    List<Stage> stages = new ArrayList<>();
    long fromMillis = plan.warmUp().toMillis();
    boolean retried = false;
    while (true) {
      Stage stage = measure(trial, pace, fromMillis, plan.measured().toMillis(), false);
      stages.add(stage);
      progress.accept(stage.describe(trial.driver().latencies(), subject.slice().count()));
      boolean sustained = stage.sustained(trial.driver().latencies());
      if ((retried && !sustained) || stages.size() == MOST_SEARCH_STAGES) {
        return stages;
      }
      // One hiccup is not the limit, so a rate that fails gets a second stage.
      retried = !sustained;
      fromMillis = stage.toMillis() + NOTICE_MILLIS;
      pace.changeSpeed(fromMillis, sustained ? pace.speed() * SEARCH_FACTOR : pace.speed());
    }
  }

  private Stage measure(
      Trial trial, RunClocks pace, long fromMillis, long lengthMillis, boolean tell)
      throws InterruptedException {
    Reading first = readAt(trial, pace, fromMillis);
    Reading last = first;
    while (last.realMillis() < fromMillis + lengthMillis) {
      Reading next =
          readAt(
              trial,
              pace,
              Math.min(fromMillis + lengthMillis, last.realMillis() + PROGRESS_MILLIS));
      if (tell) {
        progress.accept(
            stage(last, next, pace).describe(trial.driver().latencies(), subject.slice().count()));
      }
      last = next;
    }
    return stage(first, last, pace);
  }

  private Reading readAt(Trial trial, RunClocks pace, long realMillis) throws InterruptedException {
    trial.runUntil(pace, realMillis);
    return new Reading(realMillis, trial.driver().acknowledged(), trial.alerts(), cpu.seconds());
  }

  private Stage stage(Reading from, Reading to, RunClocks pace) {
    return new Stage(
        from.realMillis(),
        to.realMillis(),
        subject.load().positionsPerSecond()
            * pace.speedAt(from.realMillis())
            / subject.slice().count(),
        to.acknowledged() - from.acknowledged(),
        to.alerts() - from.alerts(),
        to.cpuSeconds() - from.cpuSeconds());
  }

  private Figures report(
      List<Stage> stages,
      Latencies latencies,
      RunClocks pace,
      Verdict verdict,
      long undelivered,
      PrintStream out)
      throws IOException {
    writeTimelines(latencies, pace, stages.getLast().toMillis());
    Stage best =
        stages.reversed().stream()
            .filter(stage -> stage.sustained(latencies))
            .findFirst()
            .orElse(stages.getFirst());
    Histogram prompt = latencies.between(best.fromMillis(), best.toMillis(), Kind.PROMPT_ALERT);
    Histogram all = latencies.between(best.fromMillis(), best.toMillis(), Latencies.LIVE_ALERTS);
    if (plan.healthy()) {
      verdict.findings().testTimeliness(outsideTrouble(latencies, best, Latencies.LIVE_ALERTS));
    }
    out.println(verdict.report());
    stages.forEach(stage -> out.println(stage.describe(latencies, subject.slice().count())));
    Figures figures =
        new Figures(subject.name())
            .whole("positions_per_cpu_s", best.positionsPerCpuSecond(subject.slice().count()))
            .whole("positions_per_s", best.rate())
            .whole("alerts_per_s", best.alerts() / best.seconds())
            .decimal("cores", best.cores())
            .whole("sustained", best.sustained(latencies) ? 1 : 0)
            .whole("p50_ms", prompt.getValueAtPercentile(50))
            .whole("p99_ms", prompt.getValueAtPercentile(99))
            .whole("max_ms", prompt.getMaxValue())
            .whole(
                "worst_10s_p99_ms",
                latencies.worstTenSecondP99(best.fromMillis(), best.toMillis(), Kind.PROMPT_ALERT))
            .whole("p99_all_ms", all.getValueAtPercentile(99))
            .decimal(
                "gap_wait_percent",
                100.0
                    * (all.getTotalCount() - prompt.getTotalCount())
                    / Math.max(1, all.getTotalCount()))
            .whole(
                "warm_up_max_ms",
                latencies.between(0, plan.warmUp().toMillis(), Kind.PROMPT_ALERT).getMaxValue());
    if (trouble != null) {
      figures.whole(
          "p99_outside_ms",
          outsideTrouble(latencies, best, Set.of(Kind.PROMPT_ALERT)).getValueAtPercentile(99));
    }
    addDisasters(figures, latencies, pace);
    if (subject.has(Workload.PLATFORM)) {
      Histogram edits = latencies.between(best.fromMillis(), best.toMillis(), Kind.EDIT);
      figures
          .whole("edits", edits.getTotalCount())
          .whole("edit_p99_ms", edits.getValueAtPercentile(99))
          .whole("undelivered", undelivered);
    }
    return figures;
  }

  private Histogram outsideTrouble(Latencies latencies, Stage stage, Set<Kind> kinds) {
    if (trouble == null) {
      return latencies.between(stage.fromMillis(), stage.toMillis(), kinds);
    }
    long fromMillis = Math.clamp(trouble.from().toMillis(), stage.fromMillis(), stage.toMillis());
    long untilMillis = Math.clamp(trouble.until().toMillis(), fromMillis, stage.toMillis());
    Histogram outside = latencies.between(stage.fromMillis(), fromMillis, kinds);
    outside.add(latencies.between(untilMillis, stage.toMillis(), kinds));
    return outside;
  }

  private void noteEvents(RunClocks pace) {
    pace.note(plan.warmUp().toMillis(), "warm");
    if (trouble != null) {
      pace.note(trouble.from().toMillis(), "disturbed");
      pace.note(trouble.until().toMillis(), "left alone");
    }
    Scenario scenario = subject.scenario();
    for (Workload disaster : List.of(Workload.REDRAW, Workload.STORM)) {
      if (scenario != null && subject.has(disaster)) {
        pace.note(pace.realAt(scenario.eventMillis()), disaster.name().toLowerCase(Locale.ROOT));
      }
    }
  }

  private void writeTimelines(Latencies latencies, RunClocks pace, long endMillis)
      throws IOException {
    for (Path file : plan.timelines()) {
      if (file.toString().endsWith(".svg")) {
        Files.writeString(file, Plot.of(subject.name(), latencies, endMillis, pace.events()));
      } else {
        latencies.writeTimeline(file);
      }
    }
  }

  private void addDisasters(Figures figures, Latencies latencies, RunClocks pace) {
    if (subject.has(Workload.REDRAW)) {
      figures
          .whole(
              "redraw_reporting_p99_ms",
              latencies.all(Kind.REDRAW_REPORTING).getValueAtPercentile(99))
          .whole("redraw_reporting_max_ms", latencies.all(Kind.REDRAW_REPORTING).getMaxValue())
          .whole("redraw_silent_p99_ms", latencies.all(Kind.REDRAW_SILENT).getValueAtPercentile(99))
          .whole("redraw_silent_max_ms", latencies.all(Kind.REDRAW_SILENT).getMaxValue());
    }
    Scenario scenario = subject.scenario();
    if (scenario != null && subject.has(Workload.STORM)) {
      long fromMillis = pace.realAt(scenario.eventMillis());
      long toMillis =
          pace.realAt(scenario.eventMillis() + RadioLink.BACKLOG_OFFERED_MILLIS) + 1_000;
      figures
          .whole(
              "storm_drained_ms",
              latencies.doneMillis(fromMillis, toMillis, Kind.STORM_ACKNOWLEDGEMENT) - fromMillis)
          .whole(
              "storm_alert_p95_ms",
              latencies.between(fromMillis, toMillis, Kind.STORM_ALERT).getValueAtPercentile(95))
          .whole(
              "storm_last_alert_ms",
              latencies.doneMillis(fromMillis, toMillis, Kind.STORM_ALERT) - fromMillis)
          .whole(
              "storm_whole_last_alert_ms",
              latencies.doneMillis(fromMillis, toMillis, Kind.WHOLE_BACKLOG_ALERT) - fromMillis);
    }
  }
}
