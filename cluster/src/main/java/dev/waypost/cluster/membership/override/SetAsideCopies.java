package dev.waypost.cluster.membership.override;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.placement.LocalReplicas;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/// What the nodes have set aside of a shard that has no replica left. An override goes on from such
/// a copy, and never starts the shard empty while there is one.
final class SetAsideCopies {
  private static final Method<String, Copy[]> LIST =
      new Method<>("group.copies/1", String.class, Copy[].class);
  private static final Method<GroupPlacement, Boolean> BRING_BACK =
      new Method<>("group.bringBack/1", GroupPlacement.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// @param wholeState it lies within an earlier state of the node, which only an administrator can
  ///   vouch for
  record Copy(NodeId node, String path, boolean wholeState) {}

  private final Peers peers;
  private final RaftHost raft;

  SetAsideCopies(Peers peers, RaftHost raft, LocalReplicas keeper) {
    this.peers = peers;
    this.raft = raft;
    peers.register(LIST, this::here);
    peers.register(
        BRING_BACK,
        shard -> {
          keeper.bringBack(shard);
          return true;
        });
  }

  /// None for a group that has a survivor.
  ///
  /// @throws IllegalStateException if a node of the survey does not say
  List<Copy> neededBy(Survey survey, GroupPlacement group) {
    List<Copy> copies = new ArrayList<>();
    if (group.isShard() && survey.survivorOf(group).isEmpty()) {
      for (NodeId node : new TreeSet<>(survey.reports().keySet())) {
        try {
          copies.addAll(List.of(Peers.await(peers.call(node, LIST, group.group(), TIMEOUT))));
        } catch (PeerException e) {
          throw new IllegalStateException(
              "node %s does not say whether it has set a copy of %s aside; upgrade it, or stop it to go on without"
                  .formatted(survey.name(node), group.group()),
              e);
        }
      }
    }
    return copies;
  }

  /// Has the nodes run the copies that these groups need, and returns whether there were any. One
  /// that is damaged sets itself aside again.
  boolean bringBack(Survey survey, List<GroupPlacement> groups) {
    boolean any = false;
    for (GroupPlacement group : groups) {
      for (Copy copy : neededBy(survey, group)) {
        if (!copy.wholeState) {
          any |= Peers.await(peers.call(copy.node, BRING_BACK, group, TIMEOUT));
        }
      }
    }
    return any;
  }

  /// @throws IllegalStateException if the group would start empty although it has a copy
  void requireNoneNeeded(Survey survey, GroupPlacement group) {
    List<Copy> copies = neededBy(survey, group);
    if (!copies.isEmpty()) {
      Copy copy = copies.getFirst();
      throw new IllegalStateException(
          "%s has no replica left, but node %s has a copy in %s; %s, or move it out of the data folder to start the shard empty"
              .formatted(
                  group.group(),
                  survey.name(copy.node),
                  copy.path,
                  copy.wholeState
                      ? "vouch for it with `cluster override --data`"
                      : "see in that node's log why it cannot run"));
    }
  }

  private Copy[] here(String group) throws IOException {
    NodeId self = peers.self().id();
    List<Copy> copies = new ArrayList<>();
    RaftHost.setAsideCopyIn(raft.directory(), group)
        .ifPresent(path -> copies.add(new Copy(self, path.toString(), false)));
    for (Path state : DataFolder.keptBeside(raft.directory().resolveSibling(""))) {
      if (RaftHost.holdsData(state.resolve(raft.directory().getFileName()), group)) {
        copies.add(new Copy(self, state.toString(), true));
      }
    }
    return copies.toArray(Copy[]::new);
  }
}
