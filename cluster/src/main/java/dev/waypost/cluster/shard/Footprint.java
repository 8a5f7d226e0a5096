package dev.waypost.cluster.shard;

import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.tick.Tick;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/// What one engine held after an entry. The thread that applies entries publishes it, so that
/// nobody who counts memory waits for a busy shard.
///
/// @param slots how many the shard had
/// @param byOperator see [EngineQuestions#usageOfLarge]
public record Footprint(int slots, long bytes, Map<String, Usage> byOperator) {
  /// That of a replica with no engine.
  public static final Footprint NONE = new Footprint(0, 0, Map.of());

  /// @param named the operators to list, however little they have
  static Footprint of(ShardState state, Set<String> named) {
    Map<String, Usage> usage;
    synchronized (state) {
      EngineQuestions engine = state.engine().queries();
      usage = new HashMap<>(engine.usageOfLarge(named));
      usage.merge(Tick.EVERYONE, Usage.ofBytes(engine.overheadBytes()), Usage::plus);
    }
    long bytes = usage.values().stream().mapToLong(Usage::heapBytes).sum();
    return new Footprint(state.ledger().slots().size(), bytes, usage);
  }
}
