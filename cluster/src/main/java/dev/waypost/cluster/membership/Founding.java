package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/// How a cluster began. It is kept so that a founder which hears of the cluster late still creates
/// its replicas with the same first voters as the others did.
public record Founding(String clusterId, List<Placement> placements) {
  private static final Table<Founding> TABLE = new Table<>("cluster", Founding.class);
  private static final String KEY = "founding";
  private static final int MIN_SHARDS = 12;

  public static Founding of(ControlView view) {
    return view.get(TABLE, KEY).orElseThrow();
  }

  /// The first view of a new cluster.
  ///
  /// @param shards how many, or 0 to suit the number of founders
  static ControlView firstView(Collection<Member> founders, int shards) {
    List<NodeId> ring = alternatingRacks(founders);
    List<Placement> placements = new ArrayList<>();
    int voters = Planner.coordinatingReplicas(ring.size());
    placements.add(Placement.of(Placement.CONTROL, SlotRange.ALL, run(ring, 0, 1, voters)));
    placements.add(
        Placement.of(Placement.CATALOG, SlotRange.ALL, run(ring, voters + 1, 1, voters)));
    List<SlotRange> ranges =
        SlotRange.ALL.split(shards > 0 ? shards : Math.max(MIN_SHARDS, 2 * ring.size()));
    for (int i = 0; i < ranges.size(); i++) {
      // Each lap turns round, so that a dead owner's shards fall to two nodes and not to one.
      int step = (i / ring.size()) % 2 == 0 ? 1 : -1;
      placements.add(Placement.ofShard(ranges.get(i), run(ring, i, step, Planner.SHARD_REPLICAS)));
    }
    Change change =
        new Change().put(TABLE, KEY, new Founding(UUID.randomUUID().toString(), placements));
    founders.forEach(member -> change.put(Member.TABLE, member.id().text(), member));
    placements.forEach(placement -> change.put(Placement.TABLE, placement.group(), placement));
    return ControlView.EMPTY.with(change).orElseThrow();
  }

  private static List<NodeId> run(List<NodeId> ring, int first, int step, int count) {
    return IntStream.range(0, Math.min(count, ring.size()))
        .mapToObj(i -> ring.get(Math.floorMod(first + i * step, ring.size())))
        .toList();
  }

  private static List<NodeId> alternatingRacks(Collection<Member> members) {
    record Ranked(int rankInRack, Member member) {}
    Map<String, Integer> seen = new HashMap<>();
    List<Ranked> ranked = new ArrayList<>();
    for (Member member : members.stream().sorted(Comparator.comparing(Member::address)).toList()) {
      ranked.add(new Ranked(seen.merge(member.rack(), 1, Integer::sum), member));
    }
    ranked.sort(Comparator.comparingInt(Ranked::rankInRack).thenComparing(r -> r.member().rack()));
    return ranked.stream().map(r -> r.member().id()).toList();
  }
}
