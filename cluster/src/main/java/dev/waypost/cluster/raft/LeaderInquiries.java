package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.Body;
import dev.waypost.cluster.peer.Lane;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// Carries all groups' questions for a [ReplicaStanding]. One call to each node is under way at a
/// time, and the next takes all that has been asked meanwhile. So the slower a node answers, the
/// less often it is called, and an answer is still always newer than its question. Thread-safe.
final class LeaderInquiries {
  private final Peers peers;
  private final Strain strain;

  /// For each node with a call under way, the questions that wait for the next one.
  private final Map<NodeId, Map<ByteString, CompletableFuture<byte[]>>> waiting = new HashMap<>();

  LeaderInquiries(Peers peers, Strain strain) {
    this.peers = peers;
    this.strain = strain;
  }

  /// Fails if the node is silent for an election's time, or for two if a call is under way.
  CompletableFuture<byte[]> ask(NodeId node, byte[] request) {
    ByteString question = ByteString.copyFrom(request);
    synchronized (this) {
      var next = waiting.putIfAbsent(node, new LinkedHashMap<>());
      if (next != null) {
        return next.computeIfAbsent(question, _ -> new CompletableFuture<>());
      }
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    send(node, Map.of(question, answer));
    return answer;
  }

  private void send(NodeId node, Map<ByteString, CompletableFuture<byte[]>> questions) {
    ByteWriter bundle = new ByteWriter();
    questions.keySet().forEach(question -> bundle.blob(question.toByteArray()));
    Body body = Body.of(bundle.toByteArray());
    var _ =
        peers
            .call(Lane.ELECTION, node, Heartbeats.METHOD, body, strain.patience())
            .whenComplete(
                (replies, failure) -> {
                  sendNext(node);
                  if (failure != null) {
                    questions.values().forEach(answer -> answer.completeExceptionally(failure));
                  } else {
                    ByteReader in = new ByteReader(replies);
                    questions.values().forEach(answer -> answer.complete(in.blob()));
                  }
                });
  }

  private void sendNext(NodeId node) {
    Map<ByteString, CompletableFuture<byte[]>> next;
    synchronized (this) {
      next = waiting.remove(node);
      if (next == null || next.isEmpty()) {
        return;
      }
      waiting.put(node, new LinkedHashMap<>());
    }
    send(node, next);
  }
}
