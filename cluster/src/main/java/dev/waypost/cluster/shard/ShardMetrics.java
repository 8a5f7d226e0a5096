package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/// The shards' meters. The engine's are counted on owners only, so they add up over a cluster.
public final class ShardMetrics {
  public final Counter loggedBytes;
  final Counter divergences;
  final Counter skipped;
  final Counter resumed;
  final Counter matched;
  final Counter unmatched;
  public final Timer commit;
  final Timer apply;
  final Timer checkpoint;
  final Timer save;

  private final Map<dev.waypost.engine.tick.Counter, Counter> engine =
      new EnumMap<>(dev.waypost.engine.tick.Counter.class);

  public ShardMetrics(
      MeterRegistry registry, RaftHost raft, DiskSpace disk, Supplier<List<Shard>> replicas) {
    loggedBytes = counter(registry, "waypost.shard.logged.bytes", "Bytes that owners have logged");
    divergences =
        counter(registry, "waypost.shard.divergences", "Times that replicas' digests differed");
    skipped =
        counter(
            registry,
            "waypost.shard.rounds.skipped",
            "Checkpoints that followers took in place of judging");
    resumed =
        counter(registry, "waypost.shard.saves.loaded", "Times that a replica went on from a save");
    matched =
        counter(
            registry,
            "waypost.shard.checkpoints.matched",
            "Checkpoints whose devices a standby wrote from its own memory");
    unmatched =
        counter(
            registry,
            "waypost.shard.checkpoints.unmatched",
            "Checkpoints that differed from the state in a standby's memory");
    commit = timer(registry, "waypost.shard.commit", "From logging an entry to acknowledging it");
    apply = timer(registry, "waypost.shard.apply", "Judging and storing an entry, on any replica");
    checkpoint = timer(registry, "waypost.shard.checkpoint", "Writing a checkpoint");
    save = timer(registry, "waypost.shard.save", "Writing a save between two checkpoints");
    Supplier<List<Shard>> owned = () -> replicas.get().stream().filter(Shard::isOwner).toList();
    gauge(registry, "waypost.shard.replicas", "Shards held here", () -> replicas.get().size());
    gauge(registry, "waypost.shard.owned", "Shards owned here", () -> owned.get().size());
    gauge(
        registry,
        "waypost.replicas.behind",
        "Replicas here that are catching up or hear no leader",
        () -> raft.groups().stream().filter(group -> !group.isCaughtUp()).count());
    FunctionCounter.builder(
            "waypost.replicas.set.aside",
            raft,
            host -> host.groups().stream().mapToInt(RaftGroup::rebuilds).sum())
        .description("Replicas here that were found damaged and started blank")
        .register(registry);
    gauge(registry, "waypost.disk.free.bytes", "Room on the data disk", disk::freeBytes);
    gauge(registry, "waypost.disk.total.bytes", "Size of the data disk", disk::totalBytes);
    gauge(
        registry,
        "waypost.disk.reserve.bytes",
        "Positions are refused with less room than this",
        disk::reserveBytes);
    for (var kind : dev.waypost.engine.tick.Counter.values()) {
      if (kind.isGauge()) {
        gauge(
            registry,
            kind.metricName(),
            kind.help(),
            () -> owned.get().stream().mapToLong(shard -> shard.count(kind)).sum());
      } else {
        engine.put(kind, counter(registry, kind.metricName(), kind.help()));
      }
    }
  }

  void counted(dev.waypost.engine.tick.Counter kind, long more) {
    Counter counter = engine.get(kind);
    if (counter != null) {
      counter.increment((double) more);
    }
  }

  private static Counter counter(MeterRegistry registry, String name, String help) {
    return Counter.builder(name).description(help).register(registry);
  }

  private static Timer timer(MeterRegistry registry, String name, String help) {
    return Timer.builder(name).description(help).register(registry);
  }

  private static void gauge(
      MeterRegistry registry, String name, String help, Supplier<Number> value) {
    Gauge.builder(name, value).description(help).register(registry);
  }
}
