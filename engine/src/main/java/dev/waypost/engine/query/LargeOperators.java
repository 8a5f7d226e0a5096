package dev.waypost.engine.query;

import static java.util.Comparator.comparingLong;

import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/// The operators of a shard that have much. All but the very largest are looked at only when the
/// shard has grown or shrunk, and now and then.
public final class LargeOperators {
  /// Bytes, pairs and held positions together. Even in thousands of shards, that is far from any
  /// limit.
  private static final int SMALL = 64 << 10;

  /// Only an operator that is listed can be refused for what its positions add.
  private static final int ADDED_WEIGHT = 15;

  /// In devices, their job zones and held positions. With more operators than this in its slices, a
  /// shard must grow by as many, so that looking costs each new device no more than one operator.
  private static final int GROWTH = 10_000;

  /// And one part in so many of those that are held, or a storm would have a look at every call.
  private static final int HELD_PARTS = 8;

  private static final int CALLS_BETWEEN_LOOKS = 60;

  /// So many are counted afresh at every call, for about ten cache misses in each slice.
  private static final int LARGEST = 8;

  private final Supplier<List<World>> slices;
  private final Supplier<Set<String>> behind;
  private final Map<String, Usage> large = new HashMap<>();
  private List<String> largest = List.of();
  private Usage small = Usage.NONE;
  private long overheadBytes;
  private long sizeAtLook;
  private long nextLookSize;
  private long operatorsAtLook;
  private int callsUntilLook;

  public LargeOperators(Supplier<List<World>> slices, Supplier<Set<String>> behind) {
    this.slices = slices;
    this.behind = behind;
  }

  /// What the operators have that are named, have much, or are behind. The rest are summed under
  /// [Tick#EVERYONE]. Those that are named or behind have it as of now.
  public Map<String, Usage> usage(Set<String> named) {
    List<World> worlds = slices.get();
    long size = worlds.stream().mapToLong(LargeOperators::growthOf).sum();
    if (--callsUntilLook < 0 || size > nextLookSize || size < sizeAtLook * 3 / 4) {
      lookAtAll(worlds);
      long held = worlds.stream().mapToLong(world -> world.counts[Counter.HELD.ordinal()]).sum();
      nextLookSize = size + Math.max(GROWTH, operatorsAtLook) + held / HELD_PARTS;
      sizeAtLook = size;
      callsUntilLook = CALLS_BETWEEN_LOOKS;
    }
    Set<String> watched = new HashSet<>(largest);
    watched.addAll(behind.get());
    watched.addAll(named);
    Map<String, Usage> fresh = new HashMap<>();
    worlds.forEach(world -> watched.forEach(name -> add(world.operators.select(name), fresh)));
    large.keySet().removeAll(watched);
    large.putAll(fresh);
    Map<String, Usage> usage = new HashMap<>(large);
    usage.put(Tick.EVERYONE, small);
    return usage;
  }

  /// What the operators themselves took when all were last looked at.
  public long overheadBytes() {
    return overheadBytes;
  }

  private static long growthOf(World world) {
    return world.counts[Counter.DEVICES.ordinal()]
        + world.counts[Counter.HELD.ordinal()]
        + world.jobs.fetched;
  }

  private static void add(List<Operator> operators, Map<String, Usage> sums) {
    operators.forEach(each -> sums.merge(each.name, each.tally.usage(each), Usage::plus));
  }

  private void lookAtAll(List<World> worlds) {
    Map<String, Usage> all = new HashMap<>();
    operatorsAtLook = 0;
    overheadBytes = 0;
    for (World world : worlds) {
      List<Operator> operators = world.operators.select(null);
      operatorsAtLook += operators.size();
      overheadBytes += operators.stream().mapToLong(Operator::overheadBytes).sum();
      add(operators, all);
    }
    large.clear();
    small = Usage.NONE;
    all.forEach(
        (name, own) -> {
          if (sizeOf(own) < SMALL) {
            small = small.plus(own);
          } else {
            large.put(name, own);
          }
        });
    largest =
        large.entrySet().stream()
            .sorted(comparingLong(each -> -sizeOf(each.getValue())))
            .limit(LARGEST)
            .map(Map.Entry::getKey)
            .toList();
  }

  private static long sizeOf(Usage own) {
    return own.heapBytes()
        + ADDED_WEIGHT * own.addedBytes()
        + own.openPairs()
        + own.heldPositions();
  }
}
