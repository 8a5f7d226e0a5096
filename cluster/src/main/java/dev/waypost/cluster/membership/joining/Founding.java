package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// How a cluster began. It is kept so that a founder which hears of the cluster late still creates
/// its replicas with the same first voters as the others did.
///
/// @param backupId the backup that the founders fill their replicas from, if any
public record Founding(
    String clusterId, List<GroupPlacement> placements, @Nullable String backupId) {
  /// That of a cluster's first view.
  public static final long VERSION = 1;

  private static final Table<Founding> TABLE = new Table<>("cluster", Founding.class);
  private static final String KEY = "founding";

  /// Each costs CPU at any rate, and its slices use the cores. Two for each of three nodes let a
  /// dead node's shards fall to both others.
  private static final int MIN_SHARDS = 6;

  public static Founding of(ControlView view) {
    return in(view).orElseThrow();
  }

  public static Optional<Founding> in(ControlView view) {
    return view.get(TABLE, KEY);
  }

  /// The first view of a new cluster.
  ///
  /// @param shards how many, or 0 to suit the number of founders
  /// @param backup what to start from, which then also gives the shards
  public static ControlView firstView(
      Collection<Member> founders, int shards, @Nullable Backup backup) {
    List<Member> ring = alternatingRacks(founders);
    List<GroupPlacement> placements = new ArrayList<>();
    placements.add(GroupPlacement.of(GroupPlacement.CONTROL, SlotRange.ALL, spread(ring, 0)));
    placements.add(GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, spread(ring, 1)));
    List<SlotRange> ranges =
        backup != null
            ? backup.shards().stream().map(Backup.ShardFiles::slots).toList()
            : SlotRange.ALL.split(shards > 0 ? shards : Math.max(MIN_SHARDS, 2 * ring.size()));
    for (int i = 0; i < ranges.size(); i++) {
      // Each lap turns round, so that a dead owner's shards fall to two nodes and not to one.
      int step = (i / ring.size()) % 2 == 0 ? 1 : -1;
      placements.add(GroupPlacement.ofShard(ranges.get(i), run(ring, i, step)));
    }
    Change change =
        new Change()
            .put(
                TABLE,
                KEY,
                new Founding(
                    UUID.randomUUID().toString(), placements, backup == null ? null : backup.id()));
    Level.found(change);
    if (backup != null) {
      backup.addTablesTo(change);
      SuspendedKeys.begin(ControlView.EMPTY.with(change).orElseThrow(), change);
    }
    founders.forEach(member -> change.put(Member.TABLE, member.id().text(), member));
    placements.forEach(placement -> change.put(GroupPlacement.TABLE, placement.group(), placement));
    return ControlView.EMPTY.with(change).orElseThrow();
  }

  /// Neighbours on the ring. Where racks differ in size, it passes over those of a rack that it
  /// has.
  private static List<NodeId> run(List<Member> ring, int first, int step) {
    List<Member> rest = new ArrayList<>();
    IntStream.range(0, ring.size())
        .forEach(i -> rest.add(ring.get(Math.floorMod(first + i * step, ring.size()))));
    List<Member> chosen = new ArrayList<>();
    while (chosen.size() < GroupPlacement.SHARD_REPLICAS && !rest.isEmpty()) {
      Member next =
          rest.stream()
              .filter(member -> chosen.stream().noneMatch(member::sharesRackWith))
              .findFirst()
              .orElse(rest.getFirst());
      rest.remove(next);
      chosen.add(next);
    }
    return chosen.stream().map(Member::id).toList();
  }

  /// One node from each arc of the ring, in different racks where it can be. Far apart, they share
  /// no shard, so losing most of them stops no positions.
  private static List<NodeId> spread(List<Member> ring, int offset) {
    int count = Math.min(GroupPlacement.coordinatingReplicas(ring.size()), ring.size());
    List<Member> chosen = new ArrayList<>();
    for (int arc = 0; arc < count; arc++) {
      chosen.add(
          IntStream.range(arc * ring.size() / count, (arc + 1) * ring.size() / count)
              .mapToObj(i -> ring.get((i + offset) % ring.size()))
              .min(
                  Comparator.comparingLong(
                      member -> chosen.stream().filter(member::sharesRackWith).count()))
              .orElseThrow());
    }
    return chosen.stream().map(Member::id).toList();
  }

  private static List<Member> alternatingRacks(Collection<Member> members) {
    record Ranked(int rankInRack, Member member) {}
    Map<String, Integer> seen = new HashMap<>();
    List<Ranked> ranked = new ArrayList<>();
    for (Member member : members.stream().sorted(Comparator.comparing(Member::address)).toList()) {
      ranked.add(new Ranked(seen.merge(member.rack(), 1, Integer::sum), member));
    }
    ranked.sort(Comparator.comparingInt(Ranked::rankInRack).thenComparing(r -> r.member().rack()));
    return ranked.stream().map(Ranked::member).toList();
  }
}
