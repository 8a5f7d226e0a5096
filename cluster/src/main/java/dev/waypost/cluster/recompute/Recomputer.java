package dev.waypost.cluster.recompute;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.ShardHost;
import dev.waypost.engine.EditIndex;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.record.Rejudging;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Works on the [Job]s in the shards that a node owns, a step of each at a time.
final class Recomputer implements AutoCloseable {
  private record Key(String job, Shard shard) {}

  private final Supplier<? extends Collection<Shard>> local;
  private final Supplier<ControlView> view;
  private final Rejudging.Room room;
  private final ReadTurns turns;
  private final LongSupplier steadyMillis;
  private final Executor threads;
  private final Map<Key, ShardWork> works = new ConcurrentHashMap<>();
  private final Map<ZoneCatalog, EditIndex> edits = new HashMap<>();

  /// A new owner judges a job that is done only if somebody wants to see it.
  private final Set<Key> wanted = ConcurrentHashMap.newKeySet();

  private ControlView seen = ControlView.EMPTY;
  private List<Job> jobs = List.of();

  Recomputer(
      Supplier<? extends Collection<Shard>> local,
      Supplier<ControlView> view,
      Rejudging.Room room,
      ReadTurns turns,
      LongSupplier steadyMillis,
      Executor threads) {
    this.threads = threads;
    this.local = local;
    this.view = view;
    this.room = room;
    this.turns = turns;
    this.steadyMillis = steadyMillis;
  }

  /// Returns whether there was anything to do. For one thread.
  boolean round() {
    ControlView now = view.get();
    if (!now.equals(seen)) {
      seen = now;
      jobs = now.list(Job.TABLE).values().stream().filter(job -> !job.isOver()).toList();
    }
    List<Shard> owned = local.get().stream().filter(Shard::isOwner).toList();
    Map<Key, Job> open = new LinkedHashMap<>();
    jobs.forEach(job -> owned.forEach(shard -> open.put(new Key(job.id(), shard), job)));
    wanted.retainAll(open.keySet());
    edits.keySet().retainAll(open.keySet().stream().map(key -> key.shard.zones()).toList());
    for (Map.Entry<Key, ShardWork> work : Map.copyOf(works).entrySet()) {
      if (!open.containsKey(work.getKey()) || !work.getValue().isCurrent()) {
        works.remove(work.getKey());
        work.getValue().close();
      }
    }
    Map<Shard, List<BooleanSupplier>> steps = new HashMap<>();
    open.forEach(
        (key, job) -> {
          if (job.isUnderWay() || wanted.contains(key)) {
            ShardWork work = works.computeIfAbsent(key, _ -> begin(job, key.shard));
            steps
                .computeIfAbsent(key.shard, _ -> new ArrayList<>())
                .add(() -> work.step(job.state() == Job.State.APPLYING));
          }
        });
    return steps.values().stream()
        .map(own -> CompletableFuture.supplyAsync(() -> inTurn(own), threads))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .reduce(false, Boolean::logicalOr);
  }

  /// A shard has room for one claim, so its jobs take their steps one after another.
  private static boolean inTurn(List<BooleanSupplier> steps) {
    return steps.stream().map(BooleanSupplier::getAsBoolean).reduce(false, Boolean::logicalOr);
  }

  private ShardWork begin(Job job, Shard shard) {
    var host = new ShardHost(shard, edits.computeIfAbsent(shard.zones(), EditIndex::new));
    return new ShardWork(job.order(), host, room, turns, steadyMillis);
  }

  /// For any thread. If it is empty, the work is begun.
  Optional<ShardWork> workOn(String job, Shard shard) {
    var key = new Key(job, shard);
    wanted.add(key);
    return Optional.ofNullable(works.get(key)).filter(ShardWork::isCurrent);
  }

  @Override
  public void close() {
    for (ShardWork work : works.values()) {
      work.close();
    }
  }
}
