package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Carries an owner's word on how far a follower is to judge: up to the entry whose stamp is its
/// **mark**. An order may be lost or stale, since the owner repeats it until the follower's
/// [Report] agrees, and no alert depends on it.
public final class RoleOrders {
  /// The mark of a keeper, which also lets go of its engine.
  static final long NO_ENTRY = -1;

  static final long EVERY_ENTRY = Long.MAX_VALUE;

  private static final String METHOD = "shard.role";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Peers peers;
  private final Control control;

  public RoleOrders(
      Peers peers, Control control, Function<String, @Nullable ShardMachine> machines) {
    this.peers = peers;
    this.control = control;
    peers.register(
        METHOD,
        request -> {
          ByteReader in = new ByteReader(request);
          ShardMachine machine = machines.apply(in.text());
          if (machine != null) {
            machine.setMark(in.i64());
          }
          return completedFuture(new byte[0]);
        });
  }

  static boolean isRest(long mark) {
    return mark != NO_ENTRY && mark != EVERY_ENTRY;
  }

  /// Racks are often a cloud's zones, between which every byte is paid for.
  boolean areInDifferentRacks(NodeId one, NodeId other) {
    return !rackOf(one).equals(rackOf(other));
  }

  private String rackOf(NodeId node) {
    return control.view().get(Member.TABLE, node.text()).map(Member::rack).orElse("");
  }

  void send(NodeId follower, String group, long mark) {
    byte[] order = new ByteWriter().text(group).i64(mark).toByteArray();
    var _ = peers.call(follower, METHOD, order, TIMEOUT);
  }

  /// The order in which nodes should own a shard, and stand by for it.
  Comparator<NodeId> preference(String group) {
    List<NodeId> placed =
        control
            .view()
            .get(GroupPlacement.TABLE, group)
            .map(GroupPlacement::wanted)
            .orElse(List.of());
    return Comparator.comparingInt(
            (NodeId node) -> placed.contains(node) ? placed.indexOf(node) : placed.size())
        .thenComparing(NodeId::text);
  }
}
