package dev.waypost.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.membership.joining.Enrolment;
import dev.waypost.cluster.membership.override.Confirmations;
import dev.waypost.cluster.membership.override.Overrides;
import dev.waypost.cluster.membership.placement.Census;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.UnaryOperator;

/// What an administrator can ask of the cluster, through any node. The methods block.
public final class Administration {
  private static final String STATUS = "cluster.status";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /// Up to here a status asks every node. Beyond, it takes the control leader's census, which is a
  /// few seconds old but costs one call.
  private static final int MAX_NODES_ASKED = 64;

  private final Control control;
  private final RaftHost raft;
  private final Reports reports;
  private final Overrides overrides;
  private final Confirmations confirmations;

  Administration(
      Control control,
      RaftHost raft,
      Reports reports,
      Census census,
      Overrides overrides,
      Confirmations confirmations) {
    this.control = control;
    this.raft = raft;
    this.reports = reports;
    this.overrides = overrides;
    this.confirmations = confirmations;
    raft.serveOnLeader(
        STATUS,
        (_, _) ->
            census.isComplete()
                ? completedFuture(Json.write(new Survey(control.view(), census.reports()).status()))
                : failedFuture(new IllegalStateException("the census is not complete")));
  }

  /// Works without the control group too.
  public ClusterStatus status() {
    ControlView view = control.view();
    if (view.members().size() <= MAX_NODES_ASKED) {
      return survey().status();
    }
    List<NodeId> holders = view.placement(GroupPlacement.CONTROL).holders();
    return Peers.await(
        raft.callLeader(GroupPlacement.CONTROL, holders, STATUS, new byte[0], TIMEOUT)
            .thenApply(reply -> Json.read(reply, ClusterStatus.class))
            .exceptionallyAsync(_ -> survey().status(), Thread::startVirtualThread));
  }

  /// Sets what is wanted of a node, named by id or address. The planner does the rest.
  ///
  /// @throws NoSuchElementException if there is no such node
  /// @throws IllegalStateException if too few nodes would remain
  public Member setState(String node, Member.State state) {
    return setState(node, state, UnaryOperator.identity());
  }

  /// The same, with the change committed through a wrapper of the control group.
  public Member setState(String node, Member.State state, UnaryOperator<Control> wrapper) {
    ControlView seen = control.refresh();
    wrapper.apply(control).commitOrRefuse(view -> stateChange(view, find(view, node), state));
    return find(seen, node).withState(state);
  }

  private static Change stateChange(ControlView view, Member member, Member.State state) {
    List<Member> others =
        view.members().stream()
            .filter(other -> other.state() == Member.State.ACTIVE && !other.equals(member))
            .limit(GroupPlacement.SHARD_REPLICAS)
            .toList();
    if (state != Member.State.ACTIVE && others.size() < GroupPlacement.SHARD_REPLICAS) {
      throw new IllegalStateException(
          "that would leave %d active node(s) for %d replicas; add a node first"
              .formatted(others.size(), GroupPlacement.SHARD_REPLICAS));
    }
    String key = member.id().text();
    Change change = new Change().ifUnchanged(view, Member.TABLE, key);
    for (Member other : others) {
      change.ifUnchanged(view, Member.TABLE, other.id().text());
    }
    return change.put(Member.TABLE, key, member.withState(state)).delete(Enrolment.REPLACED, key);
  }

  /// Lets each group without a quorum go on from its furthest replica, losing whatever that lacks.
  /// Returns one sentence for each such group, and changes nothing unless `confirmed`.
  ///
  /// @throws IllegalStateException if a node that runs cannot say what it holds of one
  public List<String> override(boolean confirmed) {
    return overrides.run(this::survey, confirmed);
  }

  /// Ends one of the status's waits. Returns whether there was such a wait.
  public boolean confirm(Doubt doubt) {
    return confirmations.give(doubt, this::survey);
  }

  private Survey survey() {
    ControlView view = control.view();
    return new Survey(view, reports.askAll(view.members().stream().map(Member::id).toList()));
  }

  /// An address may also belong to a predecessor that is leaving.
  private static Member find(ControlView view, String node) {
    return view.members().stream()
        .filter(m -> m.id().text().equals(node) || m.address().toString().equals(node))
        .min(Comparator.comparing(Member::state))
        .orElseThrow(
            () ->
                new NoSuchElementException(
                    "no node has the id or address '" + node + "'; 'cluster status' lists them"));
  }
}
