package dev.waypost.cluster.membership;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.Enrolment;
import dev.waypost.cluster.membership.placement.Aftermath;
import dev.waypost.cluster.membership.placement.Census;
import dev.waypost.cluster.membership.placement.Health;
import dev.waypost.cluster.membership.placement.Overload;
import dev.waypost.cluster.membership.placement.Planner;
import dev.waypost.cluster.membership.placement.Planner.Scope;
import dev.waypost.cluster.membership.placement.Slowness;
import dev.waypost.cluster.membership.placement.Starvation;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// While this node leads the control group: takes the [Census], and records what the [Planner]
/// decides. It moves nothing itself; each group's [Mover] does.
final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /// Nodes come and go in batches, and moves made for the first would be undone for the rest.
  private static final long CALM_BEFORE_BALANCING_NANOS = Duration.ofSeconds(2).toNanos();

  /// Among many nodes one is always changing.
  private static final long LONGEST_WAIT_FOR_CALM_NANOS = Duration.ofSeconds(30).toNanos();

  private final Control control;
  private final RaftHost raft;
  private final Census census;
  private final Overload overload = new Overload(System.nanoTime());
  private final Aftermath aftermath = new Aftermath();
  private final Starvation starvation = new Starvation();
  private Health lastHealth = new Health(Set.of(), Set.of());
  private List<Member> lastMembers = List.of();
  private long changedNanos;
  private long balancedNanos = System.nanoTime();
  private long measuredNanos = System.nanoTime();
  private long revisedNanos = System.nanoTime();
  private long loggedBytes;
  private long idleAtVersion;

  Coordinator(Control control, RaftHost raft, Census census) {
    this.control = control;
    this.raft = raft;
    this.census = census;
  }

  void runOnce() {
    RaftGroup group = raft.group(GroupPlacement.CONTROL);
    if (group == null || !group.isLeader()) {
      census.forget();
      balancedNanos = System.nanoTime();
      return;
    }
    ControlView view = control.view();
    long nowNanos = System.nanoTime();
    census.poll(view.members(), nowNanos);
    if (!census.isComplete()) {
      return;
    }
    raiseLevel(view);
    boolean overloaded =
        overload.barsSplits(
            census.reports().values().stream().anyMatch(NodeReport::overloaded), nowNanos);
    measureSlowness(view, nowNanos, overloaded);
    Set<NodeId> holders =
        view.placements().stream().flatMap(p -> p.holders().stream()).collect(Collectors.toSet());
    Health health = census.health(holders).without(new Survey(view, census.reports()).tooOld());
    List<Member> members = List.copyOf(view.members());
    if (!health.equals(lastHealth) || !members.equals(lastMembers)) {
      lastHealth = health;
      lastMembers = members;
      changedNanos = nowNanos;
    } else if (view.version() == idleAtVersion) {
      balancedNanos = nowNanos;
      return;
    }
    boolean balance =
        nowNanos - changedNanos > CALM_BEFORE_BALANCING_NANOS
            || nowNanos - balancedNanos > LONGEST_WAIT_FOR_CALM_NANOS;
    balancedNanos = balance ? nowNanos : balancedNanos;
    Scope scope = !balance ? Scope.REPAIR : overloaded ? Scope.SPREAD : Scope.BALANCE;
    Set<NodeId> unsettled = aftermath.nodes(view, census.reports(), health.quickSlots(), nowNanos);
    List<GroupPlacement> plan = Planner.plan(view, health.withUnsettled(unsettled), scope);
    Change change = new Change();
    for (GroupPlacement placement : plan) {
      change
          .ifUnchanged(view, GroupPlacement.TABLE, placement.group())
          .put(GroupPlacement.TABLE, placement.group(), placement);
    }
    List<Member> emptied =
        members.stream()
            .filter(
                member -> member.state() == Member.State.LEAVING && !holders.contains(member.id()))
            .toList();
    for (Member member : emptied) {
      NodeReport report = census.reports().get(member.id());
      if (report == null || !report.mayHaveOnlyCopy()) {
        String key = member.id().text();
        change
            .ifUnchanged(view, Member.TABLE, key)
            .delete(Member.TABLE, key)
            .delete(Enrolment.REPLACED, key)
            .delete(Slowness.TABLE, key);
      }
    }
    boolean isIdle = change.isEmpty() && emptied.isEmpty() && unsettled.isEmpty();
    idleAtVersion = isIdle && scope == Scope.BALANCE ? view.version() : 0;
    if (!change.isEmpty() && control.commit(change)) {
      plan.forEach(Coordinator::announce);
    }
  }

  /// Every member counts, whether or not it holds a replica, since each replays the catalog.
  private void raiseLevel(ControlView view) {
    Map<NodeId, NodeReport> reports = census.reports();
    Change change =
        Level.raise(
            view,
            view.members().stream()
                .map(member -> reports.get(member.id()))
                .map(report -> report == null ? 0 : report.level())
                .toList());
    if (!change.isEmpty() && control.commit(change)) {
      LOG.info("Every member has been upgraded, so the newer rules and formats begin");
    }
  }

  /// Only positions show a node's speed. Moves, splits and imports of zones load nodes unevenly.
  private void measureSlowness(ControlView view, long nowNanos, boolean overloaded) {
    if (nowNanos - measuredNanos < Slowness.INTERVAL.toNanos()) {
      return;
    }
    measuredNanos = nowNanos;
    Change change = new Change();
    Map<NodeId, NodeReport> reports = census.reports();
    long before = loggedBytes;
    loggedBytes = reports.values().stream().mapToLong(NodeReport::loggedBytes).sum();
    if (loggedBytes - before <= Slowness.TELLING_BYTES_A_NODE * reports.size()) {
      return;
    }
    starvation.look(view, reports, change);
    if (change.isEmpty() && view.placements().stream().allMatch(GroupPlacement::isSettled)) {
      Slowness.revise(view, reports, overloaded, change);
      if (!overloaded && change.isEmpty() && nowNanos - revisedNanos > Slowness.GRUDGE.toNanos()) {
        Slowness.forgive(view, reports, change);
      }
    }
    if (!change.isEmpty()) {
      revisedNanos = nowNanos;
      control.commit(change);
    }
  }

  private static void announce(GroupPlacement placement) {
    if (placement.splitAt() != 0) {
      LOG.info("Splitting {} at slot {}", placement.group(), placement.splitAt());
    } else if (!placement.isSettled()) {
      LOG.info(
          "Moving {} from {} to {}", placement.group(), placement.replicas(), placement.target());
    }
  }
}
