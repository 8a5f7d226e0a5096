package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.NeighbourCalls;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/// Decides the next few moves and splits. A pure function of the control tables and of who is up,
/// so a new control leader carries on where the last one stopped.
///
/// In order of urgency it replaces replicas that must go, spreads each group across racks, evens
/// out the slots per node, splits shards that are too large for the number of nodes or devices, and
/// evens out owners and then standbys.
public final class Planner {
  private static final int MAX_RECEIVING = 4;
  private static final int MAX_SENDING = 3;
  private static final int MAX_SPLITTING = 2;

  /// Raft costs CPU per group, so a growing cluster moves shards apart before it makes more.
  private static final int MAX_SHARDS_TO_SPLIT_ON = 12;

  /// Halving from here leaves 1.5 to 3 shards, or 4.5 to 9 replicas, per node.
  private static final double MIN_SHARDS_PER_NODE = 1.5;

  /// Ranges of one generation differ by a slot, which is no reason to move one.
  private static final double MIN_GAIN = 1.1;

  private final Layout layout;
  private final Set<String> barred;

  /// The active nodes that are up.
  private final List<NodeId> working;

  /// Those of them that have room for another replica.
  private final List<NodeId> takers;

  private final int activeNodes;

  /// Of the active nodes, up or not. One with no rack is a rack by itself. If only one rack is
  /// alive, the others do not count, since rebuilding there can make nothing worse.
  private final long racks;

  private final int maxBusy;
  private final int fewestShards;
  private final int quickSlots;

  private Planner(ControlView view, Health health) {
    layout = new Layout(view, health);
    List<NodeId> active =
        view.members().stream()
            .filter(member -> member.state() == Member.State.ACTIVE)
            .map(Member::id)
            .toList();
    barred = view.list(NeighbourCalls.BARRED).keySet();
    working = active.stream().filter(layout::isUp).toList();
    takers = working.stream().filter(node -> !layout.isFull(node)).toList();
    activeNodes = active.size();
    long living = racksOf(view, node -> !layout.isDead(node));
    racks = living == 1 ? 1 : racksOf(view, _ -> true);
    maxBusy = Math.max(8, activeNodes / 4);
    fewestShards = health.fewestShards();
    quickSlots = health.quickSlots();
  }

  private static long racksOf(ControlView view, Predicate<NodeId> counts) {
    return view.members().stream()
        .filter(member -> member.state() == Member.State.ACTIVE && counts.test(member.id()))
        .map(member -> member.rack().isEmpty() ? member.id() : member.rack())
        .distinct()
        .count();
  }

  /// How far a plan goes.
  public enum Scope {
    /// It replaces nodes that are gone.
    REPAIR,
    /// It also empties the nodes that are being drained or removed, and evens out replicas and
    /// owners, which is what cures an overload.
    SPREAD,
    /// It also splits shards and evens out standbys.
    BALANCE
  }

  /// The placements to change now. Nothing, while all placements are settled, means done.
  public static List<GroupPlacement> plan(ControlView view, Health health, Scope scope) {
    Planner planner = new Planner(view, health);
    planner.repair(scope != Scope.REPAIR);
    if (scope != Scope.REPAIR && !planner.awaitsReplacedNodes()) {
      planner.spreadAcrossRacks();
      planner.evenOutSlots();
      if (scope == Scope.BALANCE) {
        planner.balance(view);
      } else if (planner.layout.busy() == 0) {
        OwnerBalance.evenOut(view, planner.layout, planner.working);
      }
      if (planner.layout.changes().isEmpty()) {
        OwnerBalance.relieveSlow(view, planner.layout, planner.working);
      }
    }
    return planner.layout.changes();
  }

  private void balance(ControlView view) {
    List<GroupPlacement> due = dueToSplit();
    boolean takeTurns = due.stream().anyMatch(this::isLarge);
    // A round of such splits is long, and a new node should relieve the others before it.
    if (takeTurns && layout.busy() == 0 && someoneOwnsNothing()) {
      OwnerBalance.evenOut(view, layout, working);
      if (!layout.changes().isEmpty()) {
        return;
      }
    }
    due.forEach(this::splitIfAllowed);
    if (layout.busy() == 0 && !(takeTurns && !working.stream().allMatch(layout::isAtRest))) {
      OwnerBalance.evenOut(view, layout, working);
      if (layout.changes().isEmpty()) {
        StandbyBalance.evenOut(view, layout, working);
      }
    }
  }

  private boolean someoneOwnsNothing() {
    return working.stream()
        .anyMatch(
            node ->
                layout.shardsOn(node).stream()
                    .noneMatch(shard -> shard.replicas().getFirst().equals(node)));
  }

  /// Such a node may yet be vouched for. The one that took its place then gives way, and no group
  /// should depend on that one more than it must.
  private boolean awaitsReplacedNodes() {
    return layout.placements().stream()
        .filter(placement -> !layout.hasQuorum(placement))
        .flatMap(placement -> placement.replicas().stream())
        .anyMatch(node -> layout.stateOf(node) == Member.State.LEAVING);
  }

  private void repair(boolean alsoLiveNodes) {
    layout.placements().stream()
        .filter(placement -> placement.splitAt() == 0 && layout.hasQuorum(placement))
        .sorted(
            Comparator.comparing((GroupPlacement p) -> p.isShard())
                .thenComparingInt(layout::replicasUp))
        .forEach(
            placement -> {
              List<NodeId> next = repaired(placement, alsoLiveNodes);
              if (!next.equals(placement.wanted())) {
                moveIfAllowed(placement, next);
              }
            });
  }

  private List<NodeId> repaired(GroupPlacement placement, boolean alsoLiveNodes) {
    List<NodeId> next = new ArrayList<>(placement.wanted());
    // A move to a node that fell silent or filled up is called off at once: it holds nothing worth
    // waiting for.
    if (next.stream().anyMatch(n -> !placement.replicas().contains(n) && !takers.contains(n))) {
      return placement.replicas();
    }
    int size =
        placement.isShard()
            ? GroupPlacement.SHARD_REPLICAS
            : GroupPlacement.coordinatingReplicas(activeNodes);
    for (NodeId node : placement.wanted()) {
      Member.State state = layout.stateOf(node);
      boolean unwanted = state != Member.State.ACTIVE && (alsoLiveNodes || !layout.isUp(node));
      if (unwanted || layout.isDead(node)) {
        Optional<NodeId> taker = bestTaker(next, Set.of(node), size);
        if (taker.isPresent()) {
          next.set(next.indexOf(node), taker.get());
        } else if (state == Member.State.LEAVING && isSpare(node, next, size)) {
          next.remove(node);
        }
      }
    }
    while (next.size() > size && next.stream().allMatch(layout::isUp)) {
      next.removeLast();
    }
    for (int missing = size - next.size(); missing > 0; missing--) {
      bestTaker(next, Set.of(), size).ifPresent(next::add);
    }
    return next;
  }

  /// Whether a replica may go with nobody to take its place: it can never be used again, or the
  /// group is whole without it.
  private boolean isSpare(NodeId node, List<NodeId> replicas, int size) {
    List<NodeId> others = replicas.stream().filter(other -> !other.equals(node)).toList();
    return barred.contains(node.text())
        ? !others.isEmpty()
        : others.stream().filter(layout::isUp).count() >= size;
  }

  private void spreadAcrossRacks() {
    for (GroupPlacement placement : layout.placements()) {
      List<NodeId> replicas = placement.replicas();
      NodeId crowded =
          replicas.stream()
              .max(
                  Comparator.comparingInt((NodeId node) -> layout.rackMates(node, replicas))
                      .thenComparingLong(layout::slotsOn))
              .orElseThrow();
      int mates = layout.rackMates(crowded, replicas);
      if (mates > 0 && isCalm(placement)) {
        bestTaker(replicas, Set.of(crowded), replicas.size())
            .filter(taker -> !layout.isCramped(taker))
            .filter(taker -> layout.rackMates(taker, replaced(replicas, crowded, taker)) < mates)
            .ifPresent(taker -> moveIfAllowed(placement, replaced(replicas, crowded, taker)));
      }
    }
  }

  private void evenOutSlots() {
    boolean moved = true;
    while (moved && layout.busy() < maxBusy) {
      List<NodeId> lightFirst =
          working.stream().sorted(Comparator.comparingLong(layout::slotsOn)).toList();
      moved = lightFirst.reversed().stream().anyMatch(heavy -> lighten(heavy, lightFirst));
    }
  }

  /// What a node only keeps goes first, and what it owns last. A newcomer would otherwise own all
  /// that it is given, at once and in cold code.
  private boolean lighten(NodeId heavy, List<NodeId> lightFirst) {
    List<GroupPlacement> keptFirst =
        layout.shardsOn(heavy).stream()
            .sorted(Comparator.comparingInt(shard -> -shard.replicas().indexOf(heavy)))
            .toList();
    for (GroupPlacement shard : keptFirst) {
      if (!isCalm(shard) || layout.sending(layout.sourceOf(shard)) >= MAX_SENDING) {
        continue;
      }
      for (NodeId light : lightFirst) {
        if (layout.slotsOn(heavy) - layout.slotsOn(light) < MIN_GAIN * shard.slots().size()) {
          break;
        }
        List<NodeId> next = replaced(shard.replicas(), heavy, light);
        if (!shard.replicas().contains(light)
            && !layout.isCramped(light)
            && layout.rackMates(light, next) <= layout.rackMates(heavy, shard.replicas())
            && moveIfAllowed(shard, next)) {
          return true;
        }
      }
    }
    return false;
  }

  /// A round of halving that has begun is finished, since only equal shards spread evenly.
  private List<GroupPlacement> dueToSplit() {
    List<GroupPlacement> shards = layout.placements().stream().filter(p -> p.isShard()).toList();
    int smallest = shards.stream().mapToInt(shard -> shard.slots().size()).min().orElseThrow();
    double largest =
        Math.min(
            1.5 * smallest, Math.ceil(SlotRange.SLOTS / (MIN_SHARDS_PER_NODE * working.size())));
    return shards.stream()
        .filter(shard -> shard.slots().size() > largest || hasTooManyDevices(shard))
        .filter(this::isCalm)
        .toList();
  }

  /// A large shard's split keeps all three of its nodes busy, so it waits until they are at rest.
  private void splitIfAllowed(GroupPlacement shard) {
    if (layout.busy() < maxBusy
        && shard.replicas().stream().allMatch(this::hasRoomToSplit)
        && (!isLarge(shard) || shard.replicas().stream().allMatch(layout::isAtRest))) {
      layout.change(shard.splittingAt(shard.slots().split(2).getLast().from()));
    }
  }

  private boolean isLarge(GroupPlacement shard) {
    return shard.slots().size() > quickSlots;
  }

  /// Devices are spread evenly over the slots. No round begins that the nodes lack the room for.
  private boolean hasTooManyDevices(GroupPlacement shard) {
    long ofItsSize = Math.round((double) SlotRange.SLOTS / shard.slots().size());
    return ofItsSize < fewestShards
        && 2 * ofItsSize * shard.replicas().size()
            <= (long) MAX_SHARDS_TO_SPLIT_ON * working.size();
  }

  private boolean hasRoomToSplit(NodeId node) {
    return !layout.isFull(node)
        && layout.splitting(node) < MAX_SPLITTING
        && layout.shardsOn(node).size() < MAX_SHARDS_TO_SPLIT_ON;
  }

  private boolean isCalm(GroupPlacement placement) {
    return placement.isSettled()
        && placement.replicas().stream()
            .allMatch(node -> layout.isUp(node) && layout.stateOf(node) == Member.State.ACTIVE);
  }

  /// The node outside `replicas` that has room to spare, then shares a rack with the fewest of
  /// those staying, and then is the least loaded.
  ///
  /// None may crowd a rack more than the number of racks forces, unless it already was. So a lost
  /// rack is waited for: rebuilt in the others, the loss of either would stop half the shards.
  private Optional<NodeId> bestTaker(List<NodeId> replicas, Set<NodeId> leaving, int size) {
    List<NodeId> staying = replicas.stream().filter(node -> !leaving.contains(node)).toList();
    long mostMates =
        Math.max(
            Math.ceilDiv(size, Math.max(1, racks)) - 1,
            leaving.stream().mapToInt(node -> layout.rackMates(node, staying)).max().orElse(0));
    return takers.stream()
        .filter(node -> !replicas.contains(node) && layout.rackMates(node, staying) <= mostMates)
        .min(
            Comparator.comparing(layout::isCramped)
                .thenComparingInt(node -> layout.rackMates(node, staying))
                .thenComparingLong(layout::slotsOn)
                .thenComparingInt(layout::receiving));
  }

  private boolean moveIfAllowed(GroupPlacement placement, List<NodeId> next) {
    List<NodeId> joining = next.stream().filter(n -> !placement.holders().contains(n)).toList();
    boolean allowed =
        joining.isEmpty()
            || (joining.stream().allMatch(node -> layout.receiving(node) < MAX_RECEIVING)
                && (!placement.isSettled()
                    || (layout.busy() < maxBusy
                        && layout.sending(layout.sourceOf(placement)) < MAX_SENDING)));
    if (allowed) {
      layout.change(placement.movingTo(next));
    }
    return allowed;
  }

  private static List<NodeId> replaced(List<NodeId> nodes, NodeId old, NodeId replacement) {
    return nodes.stream().map(node -> node.equals(old) ? replacement : node).toList();
  }
}
