package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/// Lets groups that have lost their quorum for good go on from their furthest surviving replica.
/// This gives up promise 1 for those groups, so only an administrator asks for it.
final class Overrides {
  private static final Method<Order, Boolean> OBEY =
      new Method<>("group.override", Order.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private enum Action {
    DELETE,
    GO_ON_ALONE,
    START_EMPTY
  }

  private record Order(Action action, Placement placement, ControlView view) {}

  private final Peers peers;
  private final Control control;
  private final Mirror mirror;
  private final RaftHost raft;
  private final Keeper keeper;

  Overrides(Peers peers, Control control, Mirror mirror, RaftHost raft, Keeper keeper) {
    this.peers = peers;
    this.control = control;
    this.mirror = mirror;
    this.raft = raft;
    this.keeper = keeper;
    peers.register(OBEY, this::obey);
  }

  /// Returns one sentence for each group without a quorum, and acts only if `confirmed`.
  synchronized List<String> run(Survey survey, boolean confirmed) {
    List<Placement> stuck =
        survey.view().placements().stream()
            .filter(survey::lacksQuorum)
            .sorted(Comparator.comparing(p -> !p.group().equals(Placement.CONTROL)))
            .toList();
    List<String> steps = new ArrayList<>();
    for (Placement placement : stuck) {
      steps.add(describe(survey, placement));
      if (confirmed) {
        override(survey, placement);
      }
    }
    return steps;
  }

  private static String describe(Survey survey, Placement placement) {
    List<NodeId> survivors = survey.survivors(placement);
    return survivors.isEmpty()
        ? placement.group() + " has no replica left, and starts again empty"
        : "%s goes on from %s; what only the others had is lost"
            .formatted(placement.group(), survey.name(survivors.getFirst()));
  }

  private void override(Survey survey, Placement placement) {
    List<NodeId> survivors = survey.survivors(placement);
    NodeId heir = survivors.isEmpty() ? peers.self().id() : survivors.getFirst();
    Placement alone = placement.settledOn(List.of(heir));
    Change change = new Change().put(Placement.TABLE, alone.group(), alone);
    for (NodeId other : placement.holders()) {
      if (!survey.reports().containsKey(other)) {
        change.put(Heartbeats.BARRED, other.text(), true);
        control
            .view()
            .member(other)
            .ifPresent(
                m -> change.put(Member.TABLE, other.text(), m.withState(Member.State.LEAVING)));
      } else if (!other.equals(heir)) {
        order(other, new Order(Action.DELETE, alone, control.view()));
      }
    }
    // The control group cannot record its own override. Its heir logs this view once it leads.
    ControlView view =
        alone.group().equals(Placement.CONTROL)
            ? control.view().with(change).orElseThrow().leap()
            : control.view();
    order(
        heir,
        new Order(survivors.isEmpty() ? Action.START_EMPTY : Action.GO_ON_ALONE, alone, view));
    mirror.advance(view);
    control.commit(change);
  }

  private void order(NodeId node, Order order) {
    Peers.await(peers.call(node, OBEY, order, TIMEOUT));
  }

  private boolean obey(Order order) throws IOException {
    String name = order.placement().group();
    switch (order.action()) {
      case DELETE -> keeper.delete(name);
      case START_EMPTY -> keeper.refound(order.placement());
      case GO_ON_ALONE -> {
        RaftGroup group = Objects.requireNonNull(raft.group(name), "the replica is gone");
        group.forceAlone();
      }
    }
    mirror.advance(order.view());
    return true;
  }
}
