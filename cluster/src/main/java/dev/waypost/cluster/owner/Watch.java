package dev.waypost.cluster.owner;

import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Crew;
import dev.waypost.cluster.shard.DiskSpace;
import dev.waypost.cluster.shard.Report;
import dev.waypost.cluster.shard.Surroundings;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// An owner's watch over the replicas, its own included: their disks and catalogs. For the owner's
/// thread only.
final class Watch {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final RaftGroup group;
  private final Voter self;
  private final Surroundings node;
  private long judgedNanos = System.nanoTime();
  private long catalogOfMajority;

  Watch(RaftGroup group, Voter self, Surroundings node) {
    this.group = group;
    this.self = self;
    this.node = node;
  }

  /// A follower with a full disk counts like a dead one.
  @Nullable RefusedException fullDisk(Crew crew) {
    Optional<NodeId> full =
        node.disk().isFull()
            ? Optional.of(self.node())
            : crew.withFullDisk().filter(_ -> !isMajority(1 + withRoom(crew).size(), crew));
    return full.map(id -> new RefusedException(Reason.DISK_FULL, DiskSpace.refusal(id)))
        .orElse(null);
  }

  void look(Crew crew, long nowNanos) {
    if (nowNanos - judgedNanos >= INTERVAL.toNanos()) {
      judgedNanos = nowNanos;
      handOverIfCatalogLags(crew);
      handOverIfDiskIsFull(crew);
    }
  }

  private void handOverIfDiskIsFull(Crew crew) {
    List<Follower> roomy = withRoom(crew);
    if (node.disk().isFull() && isMajority(roomy.size(), crew)) {
      Follower warmest = Collections.max(roomy, Comparator.comparingLong(Follower::appliedIndex));
      var _ = group.transferLeadership(warmest.voter().node());
    }
  }

  private static List<Follower> withRoom(Crew crew) {
    return crew.answering().stream().filter(follower -> !Report.of(follower).diskFull()).toList();
  }

  private static boolean isMajority(int replicas, Crew crew) {
    return replicas > crew.voters().size() / 2;
  }

  /// An owner that still lacks what a majority had a second ago is holding an edit up.
  private void handOverIfCatalogLags(Crew crew) {
    long own = node.catalog().version();
    if (own < catalogOfMajority) {
      crew.successor(group.appliedIndex(), catalogOfMajority)
          .ifPresent(
              successor -> {
                var _ = group.transferLeadership(successor);
              });
    }
    catalogOfMajority = crew.catalogVersionOfMajority(own);
  }
}
