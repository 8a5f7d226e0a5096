package dev.waypost.cluster.control;

import dev.waypost.model.SlotRange;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/// The shards in slot order. Together they cover every slot once. Immutable.
///
/// It may be behind: a shard that has just split or moved refuses what is no longer its own.
public final class ShardMap {
  private final long version;
  private final List<GroupPlacement> shards;
  private final int[] firstSlots;

  public ShardMap(long version, Collection<GroupPlacement> placements) {
    this.version = version;
    shards =
        placements.stream()
            .filter(GroupPlacement::isShard)
            .sorted(Comparator.comparing(GroupPlacement::slots))
            .toList();
    firstSlots = shards.stream().mapToInt(shard -> shard.slots().from()).toArray();
  }

  /// Rises whenever a placement changes.
  public long version() {
    return version;
  }

  public List<GroupPlacement> all() {
    return shards;
  }

  /// The position in [#all] of the shard that has this slot.
  public int indexOf(int slot) {
    int found = Arrays.binarySearch(firstSlots, slot);
    return found >= 0 ? found : -found - 2;
  }

  public GroupPlacement at(int slot) {
    return shards.get(indexOf(slot));
  }

  public List<GroupPlacement> overlapping(SlotRange range) {
    return shards.subList(indexOf(range.from()), indexOf(range.to() - 1) + 1);
  }
}
