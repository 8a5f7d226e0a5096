package dev.waypost.cluster.membership;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.MirrorFeed;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.membership.joining.Enrolment;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.membership.override.Confirmations;
import dev.waypost.cluster.membership.override.Overrides;
import dev.waypost.cluster.membership.override.WitnessWaits;
import dev.waypost.cluster.membership.placement.Census;
import dev.waypost.cluster.membership.placement.LocalReplicas;
import dev.waypost.cluster.membership.placement.Mover;
import dev.waypost.cluster.membership.report.Reports;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.membership.status.MembershipMetrics;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// This node's part in keeping the cluster in shape. None of it is on the path of a position.
public final class Membership implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Foothold foothold;
  private final Reports reports;
  private final Mover mover;
  private final Enrolment admission;
  private final Administration administration;
  private final Readiness readiness;
  private final DiskRoom diskRoom;
  private final MirrorFeed feed;
  private final List<Chore> chores;

  /// @param kinds gives the keeper of a group's replicas, by the group's name
  /// @param overloaded whether more is offered to this node's shards than they can take
  /// @param memoryRefusal what this node's memory makes it refuse, if anything
  /// @param rescuing whether this node may have the only copy of something that it has yet to save
  ///   again
  public Membership(
      Foothold foothold,
      Function<String, ReplicaKind> kinds,
      Splitter splitter,
      BooleanSupplier overloaded,
      Supplier<@Nullable String> memoryRefusal,
      BooleanSupplier rescuing)
      throws IOException {
    this.foothold = foothold;
    NodeConfig config = foothold.config();
    Control control = foothold.control();
    RaftHost raft = foothold.raft();
    var peers = foothold.peers();
    var self = peers.self().id();
    LocalReplicas keeper = new LocalReplicas(self, control, raft, kinds, splitter);
    keeper.found(foothold.identity());
    reports =
        new Reports(
            peers,
            raft,
            splitter,
            config.listen(),
            foothold.stateFolder(),
            overloaded,
            memoryRefusal,
            rescuing,
            foothold.witnesses()::awaited,
            foothold.doubts(),
            foothold.identity());
    mover = new Mover(self, control, raft, reports, foothold.directory(), splitter);
    admission = new Enrolment(foothold.identity(), control, config, rescuing);
    Census census = new Census(reports::ask, config.rebuildAfter());
    var witnessWaits = new WitnessWaits(peers, foothold.witnesses());
    Overrides overrides =
        new Overrides(
            peers, foothold.control(), foothold.mirror(), raft, keeper, reports, witnessWaits);
    var confirmations = new Confirmations(peers, foothold.doubts(), witnessWaits);
    administration = new Administration(control, raft, reports, census, overrides, confirmations);
    readiness = new Readiness(foothold, census);
    diskRoom = DiskRoom.of(self, foothold.stateFolder().toFile(), control, raft, census);
    String clusterId = Founding.of(control.view()).clusterId();
    feed =
        new MirrorFeed(
            peers,
            foothold.mirror(),
            clusterId,
            config.join(),
            () -> isCurrent(GroupPlacement.CONTROL));
    Chore keeping = new Chore("keep replicas", PAUSE, keeper::runOnce);
    Chore moving = new Chore("move replicas", PAUSE, mover::runOnce);
    chores =
        List.of(
            keeping,
            moving,
            new Chore("learn who is silent", PAUSE.multipliedBy(4), readiness::runOnce),
            new Chore("join the cluster", PAUSE, admission::runOnce),
            new Chore("plan placement", PAUSE, new Coordinator(control, raft, census)::runOnce));
    new MembershipMetrics(foothold).bindTo(foothold.registry());
    control.watch(_ -> List.of(keeping, moving).forEach(Chore::wake));
  }

  public DiskRoom diskRoom() {
    return diskRoom;
  }

  public Administration administration() {
    return administration;
  }

  /// Completes once an administrator's removal of this node has run its course.
  public CompletableFuture<Void> removed() {
    return admission.removed();
  }

  /// Whether this node is a member, is not stopping, and does its part in every group. May block.
  public boolean isReady() {
    return !reports.isStopping() && readiness.isReady();
  }

  /// Stops taking on groups and gives away those it owns, so that stopping costs no election.
  public void handOver() throws InterruptedException {
    reports.announceStop();
    mover.handOverAll();
  }

  @Override
  public void close() {
    chores.forEach(Chore::close);
    feed.close();
  }

  private boolean isCurrent(String name) {
    RaftGroup group = foothold.raft().group(name);
    return group != null && group.isCaughtUp();
  }
}
