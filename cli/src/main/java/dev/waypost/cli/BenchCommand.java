package dev.waypost.cli;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.bench.BenchSubject;
import dev.waypost.fleet.bench.CatalogBench;
import dev.waypost.fleet.bench.ClusterBench;
import dev.waypost.fleet.bench.CpuMeter;
import dev.waypost.fleet.bench.EngineBench;
import dev.waypost.fleet.bench.FileLoad;
import dev.waypost.fleet.bench.OverlapBench;
import dev.waypost.fleet.bench.OverloadBench;
import dev.waypost.fleet.drive.Bystander;
import dev.waypost.fleet.drive.HttpUplink;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.fleet.drive.Via;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.fleet.faults.Fault;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.faults.TestBed;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    description =
        "Measures a local cluster, or the one at --url or $WAYPOST_URL, checks its alerts, and prints the figures last.",
    footer = {
      "",
      "Examples:",
      "  waypost bench day --scale 0.1",
      "  waypost bench day --gateways 1000 --fault kill",
      "  waypost bench port --engine",
      "  waypost bench day --overload 1.5,3,10 --timeline goodput.svg",
      "  waypost bench --files data/day --search"
    })
final class BenchCommand implements Callable<Integer> {
  /// Below this, a cluster's fixed costs are most of what is measured.
  private static final double CLUSTER_SCALE = 0.1;

  /// About what S2 has, in the comparisons, from its one pass over the shortest files.
  private static final Duration ENGINE_WARM_UP = Duration.ofSeconds(5);

  private static final double FILES_RATE = 100_000;
  private static final int DEVICES_AUDITED = 32;

  /// Half-way through the time in which the storm's backlog is offered.
  private static final Duration FAULT_AFTER_EVENT = Duration.ofSeconds(5);

  /// A fault also delays the alerts of positions that were sent this long before it.
  private static final Duration UNDER_WAY = Duration.ofSeconds(5);

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD",
      description = "day, port, redraw, storm, all, rough or platform.")
  @Nullable Workload workload;

  @Option(
      names = "--files",
      paramLabel = "DIR",
      description = "Play this folder's zones.ndjson and positions.csv instead.")
  @Nullable Path files;

  @Option(names = "--engine", description = "Measure the engine alone, on one thread.")
  boolean engineOnly;

  @Option(
      names = "--overlap",
      description = "Measure the engine on the port's trucks alone: CPU, and bytes an open pair.")
  boolean overlap;

  @Option(
      names = "--catalog",
      description = "Measure the zone catalog alone: loading, size, restart, look-ups and edits.")
  boolean catalogOnly;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description =
          "How long to measure (default: 60s; 15s a stage with --search; 15m of driving with --engine).")
  @Nullable Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Load before that (default: 30s).")
  Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      description =
          "Positions a second, by playing the fleet faster or slower than life (default for files: 100000)."
              + " With several, each is a stage of --duration, and the last that holds is reported.")
  List<Double> rates = new ArrayList<>();

  @Option(
      names = "--search",
      description =
          "Raise the rate by a quarter each stage, and report the highest with p99 under 1 s.")
  boolean search;

  @Option(
      names = "--overload",
      paramLabel = "TIMES",
      split = ",",
      description =
          "Offer these multiples of the capacity, each for --duration, and report the goodput and a second operator's latency. --rate gives the capacity; else it is found.")
  List<Double> overloads = new ArrayList<>();

  @Option(
      names = "--batch",
      paramLabel = "TIME",
      description = "How often a gateway sends (default: 100ms).")
  Duration batchPeriod = Duration.ofMillis(100);

  @Option(
      names = "--via",
      paramLabel = "WAY",
      description =
          "binary (the default); or over HTTP, ndjson, csv, single (one a request) or pipelined.")
  Via via = Via.BINARY;

  /// It lifts the limit of one reader, which is about 4M alerts a second. It is off since most
  /// users read the feed through one node. Turn it on for `port` and for large clusters. See
  /// journal/hot-cells.md.
  @Option(
      names = "--reader-per-shard",
      description = "Read each shard's alerts from its owner, and not all through one node.")
  boolean readerPerShard;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "For --via single and pipelined: how many connections the devices are spread over.")
  int connections;

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "Inflict one fault, such as kill, pause or cut, 15 s into the measurement. storm and all kill a local node anyway.")
  @Nullable Fault fault;

  @Option(
      names = "--fault-for",
      paramLabel = "TIME",
      description = "How long it lasts (default: 15s).")
  Duration faultLength = Duration.ofSeconds(15);

  @Option(
      names = "--disturbed",
      description = "Faults come from outside, so promise 5 does not apply.")
  boolean disturbed;

  @Option(
      names = "--disturbed-between",
      paramLabel = "FROM,UNTIL",
      split = ",",
      hideParamSyntax = true,
      description = "The same, but only between these times from the start, such as 75s,90s.")
  List<Duration> disturbedBetween = new ArrayList<>();

  @Option(
      names = "--start",
      paramLabel = "ISO-TIME",
      description = "When to start, for slices that run together.")
  @Nullable Instant start;

  @Option(names = "--no-zones", description = "The given cluster has the zones already.")
  boolean skipZones;

  @Option(
      names = "--no-audit",
      description = "Read no positions back, as retention may have dropped them.")
  boolean skipAudit;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write each second's latencies as CSV, or plot them if FILE ends in .svg.")
  List<Path> timelines = new ArrayList<>();

  @Mixin ScenarioOptions fleet;
  @Mixin TestBedOptions local;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validate();
    if (catalogOnly) {
      Scenario scenario = subject(Duration.ofHours(1).toMillis(), 0).scenario();
      refuseIf(scenario == null, "--catalog needs a workload, not --files");
      new CatalogBench(
              new Territory(Objects.requireNonNull(scenario)), fleet.slice(), System.err::println)
          .run(System.out);
      return 0;
    }
    if (overlap) {
      refuseIf(!has(Workload.PORT), "--overlap needs the workload port");
      long millis = Objects.requireNonNullElse(duration, Duration.ofMinutes(5)).toMillis();
      Scenario scenario = fleet.scenario(Workload.PORT, CLUSTER_SCALE, millis, 0, "");
      return new OverlapBench(scenario, ENGINE_WARM_UP, System.err::println).run(System.out)
          ? 0
          : 1;
    }
    if (engineOnly) {
      long millis = Objects.requireNonNullElse(duration, Duration.ofMinutes(15)).toMillis();
      return new EngineBench(
                  subject(files == null ? millis : 0, millis / 2),
                  ENGINE_WARM_UP,
                  System.err::println)
              .run(System.out)
          ? 0
          : 1;
    }
    if (!overloads.isEmpty()) {
      return overload();
    }
    Fault inflicted =
        fault == null && has(Workload.STORM) && !local.clusterIsGiven() ? Fault.KILL : fault;
    Duration measured = Objects.requireNonNullElse(duration, Duration.ofSeconds(search ? 15 : 60));
    var plan =
        new ClusterBench.Plan(
            speeds(),
            warmUp,
            measured,
            search,
            batchPeriod,
            start == null ? null : start.toEpochMilli(),
            skipAudit ? 0 : DEVICES_AUDITED,
            readerPerShard,
            !disturbed && (inflicted == null || !has(Workload.STORM)),
            timelines);
    Duration event = Duration.ofMillis(Math.min(10_000, measured.toMillis() / 4));
    BenchSubject subject = subject(plan.timetableMillis(), plan.timetableInLastStage(event));
    if (local.clusterIsGiven()) {
      ClientOptions given = givenCluster();
      return measure(
          subject,
          plan,
          given,
          fleet.slice().index() == 0 ? CpuMeter.of(given) : CpuMeter.none(),
          _ -> statedTrouble());
    }
    try (TestBed bed =
        local.build(
            TestBed.Sizes.fixed(local.nodes), inflicted != null && inflicted.cutsLinks(), null)) {
      if (inflicted != null && inflicted.followsSyncs()) {
        bed.useFaultyDisks();
      }
      TestBedOptions.start(bed);
      CpuMeter cpu = CpuMeter.of(bed.cluster());
      return measure(
          subject,
          plan,
          bed.cluster().clientOptions(),
          cpu,
          inflicted == null
              ? _ -> statedTrouble()
              : pace -> {
                pace.sleepUntil(
                    plan.stageMillis(plan.speeds().size() - 1)
                        + event.plus(FAULT_AFTER_EVENT).toMillis());
                cpu.seconds(); // A last look at the victim's.
                return inflict(inflicted, bed, pace);
              });
    }
  }

  private ClusterBench.@Nullable Trouble statedTrouble() {
    return disturbedBetween.isEmpty()
        ? null
        : new ClusterBench.Trouble(disturbedBetween.getFirst(), disturbedBetween.getLast());
  }

  /// The trouble lasts until the cluster itself says that it is healthy.
  private ClusterBench.Trouble inflict(Fault kind, TestBed bed, RunClocks pace)
      throws IOException, InterruptedException {
    Duration from = Duration.ofMillis(Math.max(0, pace.nowMillis() - UNDER_WAY.toMillis()));
    new Saboteur(bed, fleet.seed, pace, System.err::println).inflict(kind, faultLength);
    bed.cluster().awaitHealthy();
    System.err.println("The cluster is healthy again at " + pace.nowMillis() / 1000 + " s");
    return new ClusterBench.Trouble(from, Duration.ofMillis(pace.nowMillis()));
  }

  private ClientOptions givenCluster() {
    ClientOptions given = cluster.clientOptions();
    System.err.println("Using the cluster at " + given.urls().getFirst());
    return given;
  }

  private int overload() throws IOException, InterruptedException {
    if (local.clusterIsGiven()) {
      return overload(givenCluster());
    }
    try (TestBed bed = local.build(TestBed.Sizes.fixed(local.nodes), false, null)) {
      TestBedOptions.start(bed);
      return overload(bed.cluster().clientOptions());
    }
  }

  private int overload(ClientOptions options) throws IOException, InterruptedException {
    var plan =
        new OverloadBench.Plan(
            overloads,
            rates.isEmpty() ? 0 : rates.getFirst(),
            warmUp,
            Objects.requireNonNullElse(duration, Duration.ofMinutes(2)),
            batchPeriod,
            timelines);
    BenchSubject subject = subject(OverloadBench.Plan.TIMETABLE.toMillis(), 0);
    try (WaypostClient client = WaypostClient.connect(options);
        Bystander bystander = new Bystander(options, via)) {
      loadZones(subject, client);
      return new OverloadBench(subject, plan, client, bystander, System.err::println)
              .run(uplinks(client, options), System.out)
          ? 0
          : 1;
    }
  }

  private void loadZones(BenchSubject subject, WaypostClient client) throws IOException {
    Load load = subject.load();
    Zones.load(
        load, skipZones ? load.jobZones() : load.zones(), client.http(), System.err::println);
  }

  private List<Double> speeds() throws IOException {
    if (rates.isEmpty()) {
      return List.of(1.0);
    }
    double natural = files != null ? rates.getFirst() : subject(1, 0).load().positionsPerSecond();
    return rates.stream().map(rate -> rate / natural).toList();
  }

  private int measure(
      BenchSubject subject,
      ClusterBench.Plan plan,
      ClientOptions options,
      CpuMeter cpu,
      ClusterBench.Mishap mishap)
      throws IOException, InterruptedException {
    try (WaypostClient client = WaypostClient.connect(options)) {
      loadZones(subject, client);
      return new ClusterBench(subject, plan, cpu, System.err::println)
              .run(client, uplinks(client, options), fleet.webhooks(), mishap, System.out)
          ? 0
          : 1;
    }
  }

  /// Single positions share one pool of connections, since gateways differ greatly in size.
  private Supplier<Uplink> uplinks(WaypostClient client, ClientOptions options) {
    return switch (via) {
      case BINARY -> () -> Uplink.binary(client);
      case NDJSON, CSV -> () -> new HttpUplink(options, via, 1);
      case SINGLE, PIPELINED -> {
        var shared = new HttpUplink(options, via, connections);
        yield () -> shared;
      }
    };
  }

  private BenchSubject subject(long durationMillis, long eventMillis) throws IOException {
    String suffix = local.deviceSuffix(start);
    if (files != null) {
      var load =
          new FileLoad(
              files,
              fleet.gateways,
              rates.isEmpty() ? FILES_RATE : rates.getFirst(),
              durationMillis,
              suffix);
      return new BenchSubject("files", load, null, FleetSlice.WHOLE);
    }
    Scenario scenario =
        fleet.scenario(
            Objects.requireNonNull(workload),
            engineOnly ? ScenarioOptions.USUAL_SCALE : CLUSTER_SCALE,
            durationMillis,
            eventMillis,
            suffix);
    return new BenchSubject(
        workload.name().toLowerCase(Locale.ROOT),
        new Fleet(new Territory(scenario), fleet.slice(), fleet.gateways),
        scenario,
        fleet.slice());
  }

  private boolean has(Workload disaster) {
    return files == null && workload != null && workload.has(disaster);
  }

  private void validate() {
    refuseIf(
        workload == null && files == null,
        "name a workload (day, port, redraw, storm, all, rough or platform), or give --files");
    refuseIf(
        (via == Via.SINGLE || via == Via.PIPELINED) && connections < 1,
        "--via single and pipelined need --connections: for single, one for every 5 positions a second");
    refuseIf(files != null && fleet.slice().count() > 1, "--files cannot be sliced");
    refuseIf(!rates.stream().allMatch(rate -> rate > 0), "--rate must be above 0");
    refuseIf(!overloads.stream().allMatch(times -> times > 0), "--overload must be above 0");
    refuseIf(
        !overloads.isEmpty() && (search || engineOnly || rates.size() > 1 || !isSteady()),
        "--overload needs a steady load from one process, and one --rate at most");
    refuseIf(search && rates.size() > 1, "--search starts from one --rate");
    refuseIf(duration != null && duration.toSeconds() < 1, "--duration must be at least 1s");
    refuseIf(
        search && !isSteady(),
        "--search needs a steady load from one process: day, port or --files, with no fault, edits or slice");
    refuseIf(
        !disturbedBetween.isEmpty()
            && (disturbedBetween.size() != 2
                || disturbedBetween.getFirst().compareTo(disturbedBetween.getLast()) >= 0),
        "--disturbed-between takes two times, the earlier first, such as 75s,90s");
    if (local.clusterIsGiven()) {
      local.refuseForAGivenCluster();
    }
    refuseIf(
        fault != null && local.clusterIsGiven(),
        "--fault needs a local cluster; with --url, break it yourself and pass --disturbed");
    refuseIf(
        fault != null && !disturbedBetween.isEmpty(),
        "--disturbed-between is for faults from outside, and --fault knows its own times");
    refuseIf(
        fault == Fault.CLOCK || fault == Fault.RESIZE,
        "only the faults command can inflict " + fault);
    refuseIf(
        fleet.slice().count() > 1
            && !catalogOnly
            && (engineOnly || start == null || !local.clusterIsGiven()),
        "slices need the same --url and --start");
  }

  private boolean isSteady() {
    return !has(Workload.REDRAW)
        && !has(Workload.STORM)
        && !has(Workload.PLATFORM)
        && fault == null
        && fleet.editsPerSecond == 0
        && fleet.slice().count() == 1;
  }

  private static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new IllegalArgumentException(message);
    }
  }
}
