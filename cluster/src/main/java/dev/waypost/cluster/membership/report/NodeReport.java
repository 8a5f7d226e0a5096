package dev.waypost.cluster.membership.report;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What a node says of itself when asked.
///
/// @param level the highest [Level] that it knows; 0 from release 0.2.0
/// @param stopping it is handing over its groups, and must be given none
/// @param overloaded more is offered to its shards than they can take
/// @param lateShare the share of the last seconds for which that was so; 0 from release 0.5.0
/// @param diskReserveBytes 0 from release 0.6.0
/// @param diskFull it has less than its reserve free, so its shards are sent no entries
/// @param cpuLoad see [CpuLoad]
/// @param stolenShare see [CpuLoad#stolenShare]; 0 from release 0.6.0
/// @param loggedBytes all that its shards have logged while it owned them
/// @param stopped the replicas on its disk that are not running
/// @param missedHalves see [Splitter#missedHalves]
/// @param keepsLostChanges it has files of changes that were not restored
/// @param awaited the nodes without whose word it does not vote; absent from release 0.4.0
/// @param unwritable its disk refuses writes
/// @param rescuing it has overruled entries to save again
/// @param doubts see [dev.waypost.cluster.doubt.Doubts#open]; absent from release 0.5.0
/// @param memoryRefusal what its memory makes it refuse, if anything; absent from release 0.6.0
public record NodeReport(
    Address listen,
    String version,
    int level,
    long uptimeMillis,
    boolean stopping,
    boolean overloaded,
    double lateShare,
    long diskFreeBytes,
    long diskReserveBytes,
    boolean diskFull,
    double cpuLoad,
    double stolenShare,
    long loggedBytes,
    List<Replica> replicas,
    List<String> stopped,
    List<SlotRange> missedHalves,
    boolean keepsLostChanges,
    Set<NodeId> awaited,
    boolean unwritable,
    boolean rescuing,
    Map<String, String> doubts,
    @Nullable String memoryRefusal) {

  public static final Method<Boolean, NodeReport> ASK =
      new Method<>("node.report", Boolean.class, NodeReport.class);

  public NodeReport {
    awaited = Objects.requireNonNullElse(awaited, Set.of());
    doubts = Objects.requireNonNullElse(doubts, Map.of());
  }

  /// @param current it votes, hears an owner, and has applied nearly all that is committed
  /// @param voters as far as it has applied; none while it is blank
  /// @param log absent while it is not running
  /// @param slots a shard's, as far as it has applied; absent as `log` is, and while it is blank
  /// @param devices see [Splitter#devicesOf]; 0 from release 0.3.0
  public record Replica(
      String group,
      boolean owner,
      long term,
      long applied,
      boolean current,
      List<NodeId> voters,
      @Nullable LogEnd log,
      @Nullable SlotRange slots,
      long devices) {}

  public Optional<Replica> replica(String group) {
    return replicas.stream().filter(replica -> replica.group().equals(group)).findAny();
  }

  public long shardsOwned() {
    return replicas.stream().filter(r -> r.owner() && GroupPlacement.isShard(r.group())).count();
  }

  /// Whether its removal must wait. A replica is searched for overruled entries as it is deleted.
  public boolean mayHaveOnlyCopy() {
    return !unwritable
        && (rescuing
            || replicas.stream()
                .anyMatch(r -> r.log() != null && GroupPlacement.isShard(r.group())));
  }

  /// The control and catalog groups go on in the reserve.
  public boolean hasRoomFor(String group) {
    return !diskFull || !GroupPlacement.isShard(group);
  }

  public boolean isCurrentIn(String group) {
    return !stopping && replica(group).filter(Replica::current).isPresent();
  }
}
