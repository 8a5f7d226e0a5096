package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Keeps a node's leaders in office while their followers answer no appends, because there are none
/// or because they are slow. The heartbeats of all groups go to a node in one call, so an idle
/// node's cost does not grow with its shards.
final class Heartbeats {
  /// Takes any requests of [Wire] that are answered at once.
  static final String METHOD = "raft.heartbeats";

  private static final Duration DUE =
      RatisSettings.HEARTBEAT.minus(RatisSettings.PULSE.dividedBy(2));

  private final Peers peers;
  private final Strain strain;
  private final Set<NodeId> awaited = ConcurrentHashMap.newKeySet();

  /// @param answer gives the reply to one of those
  Heartbeats(Peers peers, Strain strain, UnaryOperator<byte[]> answer) {
    this.peers = peers;
    this.strain = strain;
    peers.register(
        METHOD,
        request -> {
          ByteWriter replies = new ByteWriter();
          for (ByteReader in = new ByteReader(request); in.hasMore(); ) {
            replies.blob(answer.apply(in.blob()));
          }
          return CompletableFuture.completedFuture(replies.toByteArray());
        });
  }

  /// Called at each pulse. Never blocks. Those that are nearly due go along with one that is, which
  /// brings them into step.
  void sendDue(Stream<PeerAppender> appenders) {
    appenders
        .filter(each -> each.needsHeartbeatAfter(RatisSettings.PULSE))
        .collect(Collectors.groupingBy(each -> each.voter().node()))
        .forEach(
            (node, quiet) -> {
              if (quiet.stream().anyMatch(each -> each.needsHeartbeatAfter(DUE))
                  && awaited.add(node)) {
                send(node, quiet);
              }
            });
  }

  private void send(NodeId node, List<PeerAppender> appenders) {
    ByteWriter request = new ByteWriter();
    appenders.forEach(each -> request.blob(each.heartbeat()));
    long askedNanos = System.nanoTime();
    var _ =
        peers
            .call(Lane.CONTROL, node, METHOD, Body.of(request.toByteArray()), strain.patience())
            .whenComplete(
                (replies, failure) -> {
                  awaited.remove(node);
                  if (failure != null) {
                    appenders.forEach(PeerAppender::triggerHeartbeat);
                    return;
                  }
                  ByteReader in = new ByteReader(replies);
                  appenders.forEach(
                      each -> each.onHeartbeatReply(new ByteReader(in.blob()), askedNanos));
                });
  }
}
