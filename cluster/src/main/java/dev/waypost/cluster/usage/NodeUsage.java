package dev.waypost.cluster.usage;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.MemoryRules.Holding;
import dev.waypost.cluster.shard.Footprint;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.state.Usage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// What each operator has in a node's replicas, by their last [Footprint]s.
final class NodeUsage {
  private final Map<String, Usage> inEngines = new HashMap<>();
  private final Map<String, Long> inDossiers = new HashMap<>();
  private final int loadedSlots;
  private final double growth;

  NodeUsage(List<Shard> replicas) {
    int stored = 0;
    int loaded = 0;
    long loadedBytes = 0;
    long ownedBytes = 0;
    for (Shard shard : replicas) {
      Footprint engine = shard.footprint();
      engine.byOperator().forEach((name, usage) -> inEngines.merge(name, usage, Usage::plus));
      shard.dossiers().heapBytes().forEach((name, size) -> inDossiers.merge(name, size, Long::sum));
      stored += shard.slots().size();
      loaded += engine.slots();
      loadedBytes += engine.bytes();
      ownedBytes += shard.isOwner() ? engine.bytes() : 0;
    }
    loadedSlots = loaded;
    growth =
        Math.max(growthInFailover(loaded, stored), (double) ownedBytes / Math.max(1, loadedBytes));
  }

  /// A node must keep room for the engines of two replicas in three, since it cannot refuse to load
  /// them. Standbys beyond that count against nobody, as they make way.
  static double growthInFailover(int loadedSlots, int storedSlots) {
    return Math.min(2.0 * storedSlots / 3 / Math.max(1, loadedSlots), 2);
  }

  Map<String, Usage> inEngines() {
    return inEngines;
  }

  int loadedSlots() {
    return loadedSlots;
  }

  /// Charges it to a budget, and returns all that each operator then holds there.
  Map<String, Holding> chargeTo(MemoryBudget memory) {
    Map<String, Long> bytes = new HashMap<>(inDossiers);
    inEngines.forEach((name, usage) -> bytes.merge(name, grown(usage.heapBytes()), Long::sum));
    memory.measure(MemoryBudget.Use.DEVICES, bytes);
    Map<String, Holding> holdings = new HashMap<>();
    memory
        .stayingByOperator()
        .forEach(
            (name, all) -> {
              Usage own = inEngines.getOrDefault(name, Usage.NONE);
              long added = grown(own.addedBytes()) + inDossiers.getOrDefault(name, 0L);
              holdings.put(name, new Holding(all, added, grown(own.waitingBytes())));
            });
    return holdings;
  }

  private long grown(long bytes) {
    return (long) (bytes * growth);
  }
}
