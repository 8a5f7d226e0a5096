package dev.waypost.engine.query;

import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The few operators of an engine that have much. All the others are looked at only when the engine
/// has grown, and now and then.
final class LargeOperators {
  /// Bytes, pairs and held positions together. Even in thousands of shards, that is far from any
  /// limit.
  private static final int SMALL = 64 << 10;

  /// In devices, their job zones and held positions.
  private static final int GROWTH = 10_000;

  private static final int CALLS_BETWEEN_LOOKS = 30;

  private final World world;
  private final List<Operator> large = new ArrayList<>();
  private long smallBytes;
  private long sizeAtLook;
  private int callsUntilLook;

  LargeOperators(World world) {
    this.world = world;
  }

  /// What the operators have that are named, have much, or are behind. The memory of the rest is
  /// summed under [Tick#EVERYONE].
  Map<String, Usage> usage(Set<String> named) {
    long size =
        world.counts[Counter.DEVICES.ordinal()]
            + world.counts[Counter.HELD.ordinal()]
            + world.jobs.fetched;
    if (--callsUntilLook < 0 || size > sizeAtLook + GROWTH) {
      lookAtAll();
      sizeAtLook = size;
      callsUntilLook = CALLS_BETWEEN_LOOKS;
    }
    List<Operator> shown = new ArrayList<>(large);
    shown.addAll(world.meter.queueing());
    named.forEach(name -> shown.addAll(world.operators.select(name)));
    Map<String, Usage> usage = new HashMap<>();
    shown.forEach(each -> usage.put(each.name, each.tally.usage(each)));
    usage.put(Tick.EVERYONE, new Usage(0, 0, 0, 0, 0, smallBytes));
    return usage;
  }

  private void lookAtAll() {
    large.clear();
    smallBytes = 0;
    for (Operator each : world.operators.select(null)) {
      Usage own = each.tally.usage(each);
      if (own.heapBytes() + own.openPairs() + own.heldPositions() < SMALL) {
        smallBytes += own.heapBytes();
      } else {
        large.add(each);
      }
    }
  }
}
