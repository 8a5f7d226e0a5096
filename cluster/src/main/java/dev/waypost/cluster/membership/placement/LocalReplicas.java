package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.ReplicaKind;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.report.Splitter;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.DamageException;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Creates and deletes this node's replicas as the placements say.
public final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);
  private static final String VOTERS = "group.voters";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final NodeId self;
  private final Control control;
  private final RaftHost raft;
  private final Function<String, ReplicaKind> kinds;
  private final Splitter splitter;

  /// Fair, and taken for one group at a time: each group with no owner holds it for the time-out,
  /// and an override's orders must get between those.
  private final Lock lock = new ReentrantLock(true);

  public LocalReplicas(
      NodeId self,
      Control control,
      RaftHost raft,
      Function<String, ReplicaKind> kinds,
      Splitter splitter) {
    this.splitter = splitter;
    this.self = self;
    this.control = control;
    this.raft = raft;
    this.kinds = kinds;
    raft.serveOnLeader(
        VOTERS, (group, _) -> group.barrier().thenApply(_ -> Json.write(group.countedOn())));
  }

  /// Creates a founder's first replicas, once in its life.
  public void found(Identity identity) throws IOException {
    if (identity.hasFounded()) {
      return;
    }
    for (GroupPlacement placement : Founding.of(control.view()).placements()) {
      if (placement.replicas().contains(self)) {
        kinds.apply(placement.group()).create(placement, placement.replicas());
      }
    }
    identity.setFounded();
  }

  public void runOnce() throws IOException {
    for (GroupPlacement placement : control.view().placements()) {
      lock.lock();
      try {
        keep(control.view().placement(placement.group()));
      } finally {
        lock.unlock();
      }
    }
    for (SlotRange half : splitter.missedHalves()) {
      List<GroupPlacement> shards = control.view().shardMap().overlapping(half);
      if (shards.getFirst().slots().from() == half.from()
          && shards.stream().allMatch(shard -> confirmedVoters(shard).isPresent())) {
        splitter.forgetMissedHalf(half);
      }
    }
  }

  private void keep(GroupPlacement placement) throws IOException {
    boolean placedHere = placement.holders().contains(self);
    boolean held = raft.group(placement.group()) != null;
    if (placedHere && !held) {
      createIfNeeded(placement);
    } else if (held && !placedHere) {
      deleteIfReleased(placement.group());
    } else if (held) {
      undoSetAsideInError(placement);
      rebuildIfUnreadable(placement);
    }
  }

  private void rebuildIfUnreadable(GroupPlacement placement) throws IOException {
    RaftGroup group = raft.group(placement.group());
    if (group != null && group.isUnreadable() && confirmedVoters(placement).isPresent()) {
      group.setAsideIfUnreadable();
    }
  }

  /// A group that has an owner rebuilds the replica instead. An override leaves only its heir among
  /// the placement's replicas, and the others' old votes must not come back.
  private void undoSetAsideInError(GroupPlacement placement) throws IOException {
    RaftGroup group = raft.group(placement.group());
    if (group != null
        && isBlank(group)
        && group.wasSetAsideInError()
        && control.refresh().placement(group.name()).replicas().contains(self)
        && confirmedVoters(placement).isEmpty()) {
      group.undoSetAsideInError();
    }
  }

  private static boolean isBlank(@Nullable RaftGroup group) {
    LogEnd log = group == null ? null : group.logEnd();
    return log != null && log.isBlank();
  }

  /// Runs the newest copy that was set aside, in place of a replica that is blank or missing. See
  /// [RaftHost#bringBack].
  public void bringBack(GroupPlacement placement) throws IOException {
    lock.lock();
    try {
      if (isBlank(raft.group(placement.group()))) {
        delete(placement.group());
      }
      RaftHost.bringBack(raft.directory(), placement.group());
      kinds.apply(placement.group()).create(placement, List.of());
    } finally {
      lock.unlock();
    }
  }

  /// Whether the checkpoint in a replica's folder is sound, and has this slot.
  public boolean hasSlot(Path folder, int slot) throws IOException {
    try (InputStream checkpoint = RaftHost.openCheckpointIn(folder)) {
      return splitter.slotsAt(checkpoint).contains(slot);
    } catch (DamageException | NoSuchFileException _) {
      return false;
    }
  }

  /// Gives up a replica by override, which may have been a mistake.
  public void setAside(String group) throws IOException {
    lock.lock();
    try {
      raft.setAside(group, RaftHost.OVERRIDDEN);
      delete(group);
    } finally {
      lock.unlock();
    }
  }

  private void delete(String group) throws IOException {
    kinds.apply(group).delete(group);
  }

  /// Starts a group again with this node as its only voter, and with nothing in it.
  public void refound(GroupPlacement placement) throws IOException {
    lock.lock();
    try {
      setAside(placement.group());
      kinds.apply(placement.group()).create(placement, List.of(self));
    } finally {
      lock.unlock();
    }
  }

  /// Starts a shard with this node as its only voter, from the shard that it was split from, unless
  /// this node has applied that split after all.
  public void salvage(GroupPlacement shard) throws IOException, InterruptedException {
    lock.lock();
    try {
      if (isBlank(raft.group(shard.group()))) {
        setAside(shard.group());
      }
      if (!raft.stored().contains(shard.group())) {
        splitter.salvage(shard.slots());
      }
    } finally {
      lock.unlock();
    }
  }

  /// A missing replica that already counts as a voter may be the child of a split that this node
  /// has yet to apply. Starting it blank takes away a vote, so the group must first show that it
  /// can do without.
  private void createIfNeeded(GroupPlacement placement) throws IOException {
    if (!placement.replicas().contains(self) || confirmedVoters(placement).isPresent()) {
      kinds.apply(placement.group()).create(placement, List.of());
    }
  }

  /// Data goes only on the word of both the control group and the group's own owner. A newcomer
  /// whose move was called off may still be on its way in, and the group would then need its vote.
  private void deleteIfReleased(String name) throws IOException {
    ControlView view = control.refresh();
    GroupPlacement placement = view.placement(name);
    RaftGroup group = raft.group(name);
    if (group != null
        && !placement.holders().contains(self)
        && confirmedVoters(placement).filter(voters -> !voters.contains(self)).isPresent()) {
      LOG.info("Deleting this node's replica of {}, which moved to {}", name, placement.wanted());
      delete(name);
    }
  }

  /// Empty if the group has no owner that can be reached.
  private Optional<List<NodeId>> confirmedVoters(GroupPlacement placement) {
    return Peers.await(
        raft.callLeader(placement.group(), placement.holders(), VOTERS, new byte[0], TIMEOUT)
            .thenApply(reply -> Optional.of(List.of(Json.read(reply, NodeId[].class))))
            .exceptionally(_ -> Optional.empty()));
  }
}
