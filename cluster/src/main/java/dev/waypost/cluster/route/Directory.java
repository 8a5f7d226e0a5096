package dev.waypost.cluster.route;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.ShardMap;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Leaders;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/// Which shard has a slot, and which node owns it. Never blocks.
///
/// It is the control group's map, cut further wherever a shard itself has said that it split. So a
/// split takes effect even if the control group goes down before recording it.
final class Directory {
  private record View(long basedOn, ShardMap map, List<SlotRange> ranges) {}

  private final Control control;
  private final Leaders leaders;
  private final NavigableSet<Integer> cuts = new TreeSet<>();
  private volatile View view = new View(-1, new ShardMap(0, List.of()), List.of());

  Directory(Control control, Leaders leaders) {
    this.control = control;
    this.leaders = leaders;
  }

  ShardMap map() {
    return current().map();
  }

  /// The same list until they change.
  List<SlotRange> ranges() {
    return current().ranges();
  }

  /// The last known owner or, failing that, the preferred one.
  NodeId owner(GroupPlacement shard) {
    Leaders.Hint hint = leaders.hint(shard.group());
    return hint != null ? hint.node() : shard.holders().getFirst();
  }

  void doubtOwner(GroupPlacement shard) {
    leaders.refresh(shard.group(), shard.holders());
  }

  /// Some replica has exactly these slots, so another shard begins where they end.
  void learn(SlotRange slots) {
    ShardMap map = map();
    if (slots.to() < SlotRange.SLOTS
        && !map.all().isEmpty()
        && map.at(slots.to()).slots().from() != slots.to()) {
      synchronized (this) {
        cuts.add(slots.to());
        rebuild();
      }
    }
  }

  private View current() {
    View known = view;
    return known.basedOn() == control.view().shardMap().version() ? known : rebuild();
  }

  private synchronized View rebuild() {
    ShardMap recorded = control.view().shardMap();
    List<GroupPlacement> shards = new ArrayList<>();
    for (GroupPlacement shard : recorded.all()) {
      int from = shard.slots().from();
      cuts.remove(from);
      for (int cut : cuts.subSet(from, shard.slots().to())) {
        shards.add(GroupPlacement.ofShard(new SlotRange(from, cut), shard.holders()));
        from = cut;
      }
      shards.add(
          from == shard.slots().from()
              ? shard
              : GroupPlacement.ofShard(new SlotRange(from, shard.slots().to()), shard.holders()));
    }
    List<SlotRange> ranges = shards.stream().map(GroupPlacement::slots).toList();
    View next =
        new View(
            recorded.version(),
            new ShardMap(recorded.version(), shards),
            ranges.equals(view.ranges()) ? view.ranges() : ranges);
    view = next;
    return next;
  }
}
