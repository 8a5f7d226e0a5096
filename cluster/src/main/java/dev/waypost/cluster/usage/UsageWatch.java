package dev.waypost.cluster.usage;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.limit.Fills;
import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.LiveHeap;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.MemoryRules;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.limit.RecentRange;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.usage.FillGauges.Fill;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.SlotRange;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Keeps a node's verdicts up to date. It counts what each operator has in the engines here twice a
/// second. That shows who may be near a limit, and only for those are the other shards asked.
public final class UsageWatch implements AutoCloseable {
  private static final Duration COUNT_PAUSE = Duration.ofMillis(500);
  private static final Duration ASK_PAUSE = Duration.ofSeconds(1);
  private static final Duration SHOW_PAUSE = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /// Added to a count here before it is scaled up, since a few devices are not spread evenly.
  private static final int CHANCE = 8;

  record Names(Set<String> operators) {}

  record Usages(Map<String, Usage> byOperator) {}

  record Refusals(Map<String, LimitVerdict> byOperator) {}

  private static final Method<Names, Usages> USAGE =
      new Method<>("usage/1", Names.class, Usages.class);
  private static final Method<String, Refusals> MEMORY =
      new Method<>("usage.memory/1", String.class, Refusals.class);

  private final Shards shards;
  private final Peers peers;
  private final Shares shares;
  private final OperatorLimits limits;
  private final Scatter scatter;
  private final FillGauges fills;
  private final ShardUsages lastHeard = new ShardUsages();
  private final Map<Limit, Supplier<Map<String, Long>>> tracked = new ConcurrentHashMap<>();
  private final RecentRange live = new RecentRange(MemoryRules.PASSING);
  private final List<Chore> chores;
  private long countedNanos = System.nanoTime();
  private long cpuNanos;

  private volatile List<Fill> trackedRows = List.of();
  private volatile Set<String> nearLimits = Set.of();
  private volatile Map<String, Usage> everywhere = Map.of();

  /// Whom this node's memory refuses, and whom that of the nodes that share shards with it.
  private volatile Map<String, LimitVerdict> ownMemory = Map.of();

  private volatile Map<String, LimitVerdict> othersMemory = Map.of();
  private volatile LimitVerdict lastGuard = LimitVerdict.GO_ON;

  public UsageWatch(Shards shards, Peers peers, Shares shares, MeterRegistry registry) {
    this.shards = shards;
    this.peers = peers;
    this.shares = shares;
    limits = shares.limits();
    scatter = new Scatter(shards, PATIENCE);
    scatter.serve(USAGE, (shard, names) -> usageIn(shard, names.operators()));
    peers.register(MEMORY, _ -> new Refusals(ownMemory));
    shares.memory().bindTo(registry);
    Gauge.builder("waypost.memory.live.bytes", shards.heap()::liveBytes)
        .description("The heap that collections have lately left in use")
        .register(registry);
    fills = new FillGauges(registry);
    track(Limit.READERS, shares.readers()::counts);
    chores =
        List.of(
            new Chore("measure the live heap", LiveHeap.PAUSE, LiveHeap.HERE::refresh),
            new Chore("count operators' usage", COUNT_PAUSE, this::count),
            new Chore("add up operators' usage", ASK_PAUSE, this::askShards),
            new Chore("show operators' quotas", SHOW_PAUSE, this::showTracked),
            new Chore("learn of other nodes' memory", ASK_PAUSE, this::askNeighbours));
  }

  /// Has metrics and [#of] show a limit that is counted and enforced elsewhere.
  public void track(Limit limit, Supplier<Map<String, Long>> usedByOperator) {
    tracked.put(limit, usedByOperator);
  }

  /// What an operator has now. It blocks until every shard has answered.
  public Map<Limit, Long> of(String operator) {
    Map<Limit, Long> used =
        Fills.counted(
            scatter.all(USAGE, new Names(Set.of(operator))).stream()
                .map(shard -> shard.byOperator().getOrDefault(operator, Usage.NONE))
                .reduce(Usage.NONE, Usage::plus));
    tracked.forEach((limit, source) -> used.put(limit, source.get().getOrDefault(operator, 0L)));
    return used;
  }

  /// The hardest refusal that this node's own memory causes, if any.
  public @Nullable String memoryRefusal() {
    LimitVerdict hardest = ownMemory.values().stream().reduce(lastGuard, LimitVerdict::or);
    return hardest.equals(LimitVerdict.GO_ON) ? null : hardest.reason();
  }

  private static Usages usageIn(Shard shard, Set<String> operators) {
    Map<String, Usage> found = new HashMap<>();
    operators.forEach(
        name -> found.putAll(shard.withEngine(engine -> engine.queries().usage(name))));
    return new Usages(found);
  }

  private void showTracked() {
    List<Fill> rows = new ArrayList<>();
    tracked.forEach(
        (limit, source) -> source.get().forEach((name, used) -> show(rows, name, limit, used)));
    trackedRows = FillGauges.notable(rows);
  }

  private void askShards() {
    Set<String> near = nearLimits;
    if (near.isEmpty()) {
      lastHeard.forget();
    }
    everywhere =
        near.isEmpty() ? Map.of() : lastHeard.sumWith(scatter.reachable(USAGE, new Names(near)));
  }

  private void askNeighbours() {
    var view = limits.control().view();
    Map<String, LimitVerdict> refused = new HashMap<>();
    view.neighbours(peers.self().id()).stream()
        .map(
            node ->
                peers.call(node, MEMORY, "", ASK_PAUSE).exceptionally(_ -> new Refusals(Map.of())))
        .toList()
        .forEach(
            answer ->
                answer
                    .join()
                    .byOperator()
                    .forEach((name, v) -> refused.merge(name, v, LimitVerdict::or)));
    othersMemory = refused;
  }

  private void count() {
    adjustReading();
    var usage = new NodeUsage(shards.local());
    Map<String, Usage> here = new HashMap<>(usage.inEngines());
    here.remove(Tick.EVERYONE);
    limits.limited().forEach(name -> here.putIfAbsent(name, Usage.NONE));
    long leastLiveBytes = live.with(shards.heap().liveBytes(), System.nanoTime()).getMin();
    var memory = new MemoryRules(shards.heap(), usage.chargeTo(shares.memory()), leastLiveBytes);
    judge(here, (double) SlotRange.SLOTS / Math.max(1, usage.loadedSlots()), memory);
  }

  /// @param scale from the engines here to all of them
  private void judge(Map<String, Usage> here, double scale, MemoryRules memory) {
    Map<String, LimitVerdict> verdicts = new HashMap<>(othersMemory);
    Set<String> near = new HashSet<>();
    List<Fill> rows = new ArrayList<>();
    here.forEach(
        (name, own) -> {
          rows.add(new Fill(name, MemoryBudget.KEY, memory.fill(name)));
          if (mayBeNear(name, own, scale)) {
            near.add(name);
            Usage all = everywhere.getOrDefault(name, own);
            keep(
                verdicts,
                name,
                Fills.ofLimits(name, own, limits).or(Fills.ofLimits(name, all, limits)));
            Fills.counted(all).forEach((limit, used) -> show(rows, name, limit, used));
          } else {
            Fills.counted(own)
                .forEach((limit, used) -> show(rows, name, limit, (long) (used * scale)));
          }
        });
    rows.addAll(trackedRows);
    rows.add(new Fill(MemoryBudget.NO_OPERATOR, MemoryBudget.KEY, memory.fill(Tick.EVERYONE)));
    ownMemory = memory.verdicts();
    lastGuard = memory.lastGuard();
    ownMemory.forEach((name, verdict) -> keep(verdicts, name, verdict));
    keep(verdicts, Tick.EVERYONE, lastGuard);
    nearLimits = near;
    shares.verdicts().set(verdicts);
    fills.show(rows);
  }

  private boolean mayBeNear(String operator, Usage own, double scale) {
    return Fills.counted(own).entrySet().stream()
        .anyMatch(
            each ->
                (each.getValue() + CHANCE) * scale
                    >= FillGauges.NEAR * limits.of(operator, each.getKey()));
  }

  private static void keep(
      Map<String, LimitVerdict> verdicts, String operator, LimitVerdict verdict) {
    if (!verdict.equals(LimitVerdict.GO_ON)) {
      verdicts.merge(operator, verdict, LimitVerdict::or);
    }
  }

  private void show(List<Fill> rows, String operator, Limit limit, long used) {
    rows.add(
        new Fill(operator, limit.key(), (double) used / Math.max(1, limits.of(operator, limit))));
  }

  private void adjustReading() {
    long now = System.nanoTime();
    long cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    double cores = (double) (cpu - cpuNanos) / Math.max(1, now - countedNanos);
    double load = cores / Runtime.getRuntime().availableProcessors();
    shares.verdicts().setShare(shares.turns().adjust(load));
    countedNanos = now;
    cpuNanos = cpu;
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
  }
}
