package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Carries an owner's word on whether a follower is to judge. An order may be lost or stale, since
/// the owner repeats it until the follower's [Report] agrees, and no alert depends on it.
public final class RoleOrders {
  // Orders and reports state a role as the stamp up to which the follower judges.
  private static final long NO_ENTRY = -1;
  private static final long EVERY_ENTRY = Long.MAX_VALUE;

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
            machine.setJudging(readRole(in));
          }
          return completedFuture(new byte[0]);
        });
  }

  static boolean readRole(ByteReader in) {
    return in.i64() != NO_ENTRY;
  }

  static ByteWriter writeRole(ByteWriter out, boolean judges) {
    return out.i64(judges ? EVERY_ENTRY : NO_ENTRY);
  }

  void send(NodeId follower, String group, boolean judges) {
    byte[] order = writeRole(new ByteWriter().text(group), judges).toByteArray();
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
