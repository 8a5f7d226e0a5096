package dev.waypost.fleet.faults;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Checker;
import dev.waypost.fleet.check.Checker.Verdict;
import dev.waypost.fleet.check.Evidence;
import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.fleet.check.RecordFiles;
import dev.waypost.fleet.drive.Disturbance;
import dev.waypost.fleet.drive.Latencies;
import dev.waypost.fleet.drive.Offline;
import dev.waypost.fleet.drive.Reader;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.drive.Trial;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.fleet.drive.Workers;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Loads a cluster while something breaks it, records all that clients sent and got, and checks the
/// record against each promise. The calm run to compare with is the engine alone on the same load.
public final class FaultTest {
  private static final Duration BATCH_PERIOD = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int GATEWAYS = 4;
  private static final int MOST_PINNED_READERS = 6;
  private static final long LOAD_AFTER_FAULTS_MILLIS = 2_000;

  /// How it went.
  ///
  /// @param slowestAlertMillis of those that waited for no gap
  /// @param slowestGapAlertMillis of those that waited for one, or are `late`
  /// @param latestOfferMillis the generator's worst lateness. Seconds of it make devices seem
  ///   silent and positions late, so promise 6's conditions may then have been broken by the test
  ///   itself.
  public record Outcome(
      Verdict verdict,
      long positions,
      long alerts,
      long slowestAlertMillis,
      long slowestGapAlertMillis,
      long latestOfferMillis) {
    public boolean held() {
      return verdict.findings().held();
    }

    public String summary() {
      return String.format(
          Locale.ROOT,
          "positions=%d alerts=%d slowest_alert_ms=%d slowest_gap_alert_ms=%d latest_offer_ms=%d promises=%s",
          positions,
          alerts,
          slowestAlertMillis,
          slowestGapAlertMillis,
          latestOfferMillis,
          held() ? "held" : "broken");
    }
  }

  /// A page of alerts, and when on the timetable it was read.
  private record Read(long atMillis, byte[] groups) {}

  private final ClientOptions options;
  private final Scenario scenario;
  private final Duration editLead;
  private final Fleet fleet;
  private final AtomicInteger uplinks = new AtomicInteger();
  private final Consumer<String> progress;
  private boolean racing;
  private boolean escorted;
  private volatile boolean upgrading;
  private final Queue<Read> readInUpgrade = new ConcurrentLinkedQueue<>();
  private volatile @Nullable RuleChange ruleChange;

  /// The load runs until the disturbance returns, and for the scenario's duration at most.
  ///
  /// @param editLead how early edits are sent. Positions wait for the edits that govern them, so an
  ///   outage longer than this stalls the load, which breaks promise 6's conditions.
  public FaultTest(
      ClientOptions options, Scenario scenario, Duration editLead, Consumer<String> progress) {
    this.editLead = editLead;
    this.options = options.withPatience(PATIENCE);
    this.scenario = scenario;
    this.progress = progress;
    fleet = new Fleet(new Territory(scenario), FleetSlice.WHOLE, GATEWAYS);
  }

  /// Adds an [EditRace] to the load.
  public FaultTest withRacingEdits() {
    racing = true;
    return this;
  }

  /// Adds a [Convoy] to the load, if `wanted`. Every node must be of this release.
  public FaultTest withConvoy(boolean wanted) {
    escorted = wanted;
    return this;
  }

  /// For the disturbance to call before it upgrades the cluster.
  public void expectUpgrade() {
    upgrading = true;
  }

  /// For the disturbance to call, if it upgraded the cluster.
  public void note(RuleChange change) {
    ruleChange = change;
  }

  /// @param watcher shown each page of alerts as it is read
  /// @param record where to leave the record as files that `check` reads, or null
  public Outcome run(Disturbance disturbance, Consumer<byte[]> watcher, @Nullable Path record)
      throws IOException, InterruptedException {
    try (WaypostClient client = WaypostClient.connect(options);
        EditRace race = new EditRace(options);
        Convoy convoy = new Convoy(options);
        Evidence evidence = new Evidence(hash -> !race.owns(hash) && !convoy.owns(hash))) {
      Zones.load(fleet, client.http(), progress);
      if (escorted) {
        convoy.prepare();
      }
      try (Trial trial =
          new Trial(
              client,
              () -> Uplink.binary(client, uplinks.getAndIncrement() % 2 == 0),
              fleet,
              new Trial.Rules(editLead.toMillis(), 1, List.of(SlotRange.ALL)),
              evidence)) {
        RunClocks pace = RunClocks.starting(System.currentTimeMillis() + 1_000, 1, BATCH_PERIOD);
        long endMillis = play(trial, race, convoy, pace, disturbance, watcher, evidence);
        progress.accept("Checking the record");
        Scenario played = scenario.endingAt(endMillis);
        addRereadAndCalm(
            client,
            trial.startCursor(),
            new Offline(
                new Fleet(new Territory(played), FleetSlice.WHOLE, GATEWAYS),
                pace.startEpochMillis()),
            evidence);
        RunRecipe truth = RunRecipe.of(played, pace.startEpochMillis(), FleetSlice.WHOLE);
        Latencies latencies = trial.driver().latencies();
        if (record != null) {
          truth.write(record);
          RecordFiles.write(evidence, record);
          latencies.writeTimeline(record.resolve("timeline.csv"));
        }
        Verdict verdict = Checker.check(evidence, truth);
        if (racing) {
          progress.accept("Checking " + race.positions() + " positions that raced an edit");
          race.check(trial.startCursor(), verdict.findings());
        }
        if (escorted) {
          progress.accept("Checking the silences and speeding of " + convoy.devices() + " devices");
          convoy.check(verdict.findings());
        }
        return new Outcome(
            verdict,
            trial.driver().acknowledged(),
            trial.alerts(),
            latencies.all(Latencies.Kind.PROMPT_ALERT).getMaxValue(),
            latencies.all(Latencies.Kind.GAP_ALERT).getMaxValue(),
            latencies.all(Latencies.Kind.OFFER).getMaxValue());
      }
    }
  }

  /// Returns when, on the timetable, the load ended.
  private long play(
      Trial trial,
      EditRace race,
      Convoy convoy,
      RunClocks pace,
      Disturbance disturbance,
      Consumer<byte[]> watcher,
      Evidence evidence)
      throws IOException, InterruptedException {
    trial.start(
        pace,
        pace.startEpochMillis(),
        watcher.andThen(
            groups -> {
              if (upgrading) {
                readInUpgrade.add(new Read(pace.nowMillis(), groups.clone()));
              }
            }));
    // A reader tied to each node sees whatever a stale or cut-off node might let slip.
    List<Reader> pinned =
        options.urls().stream()
            .limit(MOST_PINNED_READERS)
            .map(
                url ->
                    WaypostClient.connect(options.withUrls(List.of(url)).withOnRetry(_ -> {}))
                        .alerts(null, trial.startCursor()))
            .map(
                feed ->
                    new Reader(
                        List.of(feed), pace, (groups, _) -> evidence.addAlerts(Role.SEEN, groups)))
            .toList();
    AtomicLong endMillis = new AtomicLong(Long.MAX_VALUE);
    try (Workers crew = new Workers()) {
      crew.start(
          "saboteur",
          () -> {
            disturbance.run(pace);
            long chosen = trial.driver().endAt(pace.nowMillis() + LOAD_AFTER_FAULTS_MILLIS);
            endMillis.set(Math.min(scenario.durationMillis(), chosen));
          });
      if (racing) {
        crew.start("racer", () -> race.runUntil(() -> endMillis.get() != Long.MAX_VALUE));
      }
      if (escorted) {
        crew.start("convoy", () -> convoy.driveUntil(() -> endMillis.get() != Long.MAX_VALUE));
        crew.start("escort", () -> convoy.readUntil(() -> endMillis.get() != Long.MAX_VALUE));
      }
      while (pace.nowMillis() < endMillis.get()) {
        trial.runUntil(pace, pace.nowMillis() + 200);
        crew.check();
      }
      crew.join();
      progress.accept("Waiting for the last alerts, and reading every position back");
      trial.finish();
      return endMillis.get();
    } finally {
      pinned.forEach(Reader::close);
    }
  }

  private void addRereadAndCalm(
      WaypostClient client, String cursor, Offline calm, Evidence evidence) {
    Consumer<byte[]> again = groups -> evidence.addAlerts(Role.REREAD, groups);
    RuleChange change = ruleChange;
    if (change == null) {
      reread(client, cursor, again);
      calm.judge(alerts -> evidence.addAlerts(Role.REFERENCE, alerts.toByteArray()));
    } else {
      var logged = new RuleChange.ByDevice();
      reread(client, cursor, again.andThen(logged::add));
      var early = new RuleChange.ByDevice();
      readInUpgrade.stream()
          .filter(read -> read.atMillis() < change.fromMillis())
          .forEach(read -> early.add(read.groups()));
      change.pickCalmRuns(
          calm, logged, early, groups -> evidence.addAlerts(Role.REFERENCE, groups));
    }
  }

  private static void reread(WaypostClient client, String cursor, Consumer<byte[]> pages) {
    try (AlertFeed feed = client.alerts(null, cursor)) {
      AlertPage page;
      do {
        page = feed.next(Duration.ZERO);
        pages.accept(page.bytes());
      } while (!page.caughtUp());
    }
  }
}
