package dev.waypost.cluster.owner;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.SlotRange;
import java.util.OptionalLong;
import java.util.Set;

/// When a shard moves on to a compacted catalog. It stands still while it does, so shards take
/// turns, in the order of their slots. For the owner's thread only.
///
/// A shard moves as it logs the new generation's first version, which holds no edit. So to wait
/// changes no alert. If an edit follows, the shard waits no longer.
final class MoveTurn {
  /// In a larger cluster, one shard in this many moves at a time.
  private static final int TURNS = 16;

  /// About twice what a move takes.
  private static final long NANOS_PER_DEVICE = 12_000;

  private OptionalLong turnNanos = OptionalLong.empty();

  /// The newest version of the catalog that the shard should log now.
  ///
  /// @param held the newest that this node has
  /// @param own the generation that the shard is in
  long mostVersion(
      long held,
      ZoneCatalog own,
      ZoneCatalog newest,
      SlotRange slots,
      long devices,
      long nowNanos) {
    if (held != own.version() + 1 || own.equals(newest)) {
      turnNanos = OptionalLong.empty();
      return held;
    }
    if (turnNanos.isEmpty()) {
      long turn =
          holdsEdit(own, newest, held)
              ? 0
              : Math.round((double) slots.from() / slots.size()) % TURNS;
      turnNanos = OptionalLong.of(nowNanos + turn * devices * NANOS_PER_DEVICE);
    }
    return nowNanos - turnNanos.getAsLong() < 0 ? held - 1 : held;
  }

  private static boolean holdsEdit(ZoneCatalog ended, ZoneCatalog next, long version) {
    return !next.edited(version).isEmpty()
        || !Set.copyOf(ended.operators(ended.version())).containsAll(next.operators(version));
  }
}
