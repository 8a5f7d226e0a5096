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
  private static final Method<Wanted, Copy[]> LIST =
      new Method<>("group.copies/1", Wanted.class, Copy[].class);
  private static final Method<GroupPlacement, Boolean> BRING_BACK =
      new Method<>("group.bringBack/1", GroupPlacement.class, Boolean.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /// What keeps an override from going on from a copy, if it has not done so.
  enum Kind {
    REPLICA("see in that node's log why it cannot run"),
    WHOLE_STATE("vouch for it with `cluster override --data`"),
    BEFORE_SPLIT("that is from before the shard was split off, and cannot run. Restore a backup");

    final String remedy;

    Kind(String remedy) {
      this.remedy = remedy;
    }
  }

  record Copy(NodeId node, String path, Kind kind) {}

  /// @param lower the shards that it may have been split from
  private record Wanted(GroupPlacement shard, List<String> lower) {}

  private final Peers peers;
  private final RaftHost raft;
  private final LocalReplicas keeper;

  SetAsideCopies(Peers peers, RaftHost raft, LocalReplicas keeper) {
    this.peers = peers;
    this.raft = raft;
    this.keeper = keeper;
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
      List<String> lower =
          survey.view().shardMap().all().stream()
              .filter(shard -> shard.slots().from() < group.slots().from())
              .map(GroupPlacement::group)
              .toList();
      for (NodeId node : new TreeSet<>(survey.reports().keySet())) {
        try {
          copies.addAll(
              List.of(Peers.await(peers.call(node, LIST, new Wanted(group, lower), TIMEOUT))));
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
        if (copy.kind == Kind.REPLICA) {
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
              .formatted(group.group(), survey.name(copy.node), copy.path, copy.kind.remedy));
    }
  }

  private Copy[] here(Wanted wanted) throws IOException {
    NodeId self = peers.self().id();
    String group = wanted.shard.group();
    int slot = wanted.shard.slots().from();
    List<Copy> copies = new ArrayList<>();
    RaftHost.setAsideCopyIn(raft.directory(), group)
        .ifPresent(path -> copies.add(new Copy(self, path.toString(), Kind.REPLICA)));
    for (Path state : DataFolder.keptBeside(raft.directory().resolveSibling(""))) {
      if (holds(state.resolve(raft.directory().getFileName()), wanted)) {
        copies.add(new Copy(self, state.toString(), Kind.WHOLE_STATE));
      }
    }
    for (Path copy : raft.setAsideCopies(wanted.lower::contains).keySet()) {
      if (keeper.hasSlot(copy, slot)) {
        copies.add(new Copy(self, copy.toString(), Kind.BEFORE_SPLIT));
      }
    }
    return copies.toArray(Copy[]::new);
  }

  private boolean holds(Path directory, Wanted wanted) throws IOException {
    for (String lower : wanted.lower) {
      for (Path folder : RaftHost.foldersWithData(directory, lower)) {
        if (keeper.hasSlot(folder, wanted.shard.slots().from())) {
          return true;
        }
      }
    }
    return !RaftHost.foldersWithData(directory, wanted.shard.group()).isEmpty();
  }
}
