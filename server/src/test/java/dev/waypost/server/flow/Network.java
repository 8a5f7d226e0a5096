package dev.waypost.server.flow;

import static dev.waypost.server.flow.WaitsSimulation.MILLI;

import dev.waypost.cluster.delay.Gossip;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Word;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/// Simulated connections between numbered nodes. Each keeps its order, and holds what it carries
/// until the receiver runs.
final class Network {
  /// How word of delays travels. All but the last are the designs that lost.
  enum Design {
    /// It is only told, on the connection of the batches. Silence is noticed.
    TOLD_BEHIND_BATCHES,
    /// The same on a connection of its own.
    TOLD,
    /// It is asked for too, but a slow answer counts as a prompt one.
    ASKED,
    /// As chosen, but an echo is not known for one.
    UNTAGGED,
    CHOSEN
  }

  private record Connection(int caller, int from, int to, boolean batches) {}

  private record Message(long dueMillis, Runnable onArrival) {}

  /// What is added to all that a node sends or is sent, and to its batches besides.
  final long[] latencyMillis;

  final long[] queueMillis;

  /// Its own calls fail, though it answers those of others.
  final boolean[] mute;

  final boolean[] dead;
  final List<Gossip> gossips = new ArrayList<>();
  final Design design;
  long calls;

  private final LongSupplier nowMillis;
  private final List<Map<Connection, Queue<Message>>> incoming = new ArrayList<>();

  Network(int nodes, Design design, LongSupplier nowMillis) {
    this.design = design;
    this.nowMillis = nowMillis;
    latencyMillis = new long[nodes];
    queueMillis = new long[nodes];
    mute = new boolean[nodes];
    dead = new boolean[nodes];
    for (int i = 0; i < nodes; i++) {
      incoming.add(new LinkedHashMap<>());
    }
  }

  static NodeId id(int node) {
    return new NodeId("n" + node);
  }

  void sendBatch(int from, int to, Runnable onArrival) {
    send(new Connection(from, from, to, true), onArrival);
  }

  /// Has a node read what has reached it.
  void read(int node) {
    for (Queue<Message> messages : List.copyOf(incoming.get(node).values())) {
      while (!messages.isEmpty() && messages.element().dueMillis <= nowMillis.getAsLong()) {
        messages.remove().onArrival.run();
      }
    }
  }

  Gossip.Calls callsOf(int from) {
    return new Gossip.Calls() {
      @Override
      public void tell(NodeId node, Word word) {
        int to = numberOf(node);
        calls++;
        if (!mute[from]) {
          var connection = new Connection(from, from, to, design == Design.TOLD_BEHIND_BATCHES);
          carry(connection, word, gossips.get(to)::hear);
        }
      }

      @Override
      public CompletableFuture<Word> ask(NodeId node) {
        int to = numberOf(node);
        calls++;
        if (dead[to] || mute[from]) {
          return CompletableFuture.failedFuture(
              new PeerException(PeerException.Reason.UNREACHABLE, "refused"));
        }
        var answer = new CompletableFuture<Word>();
        send(
            new Connection(from, from, to, false),
            () -> {
              Word word = gossips.get(to).answer();
              boolean bare = design.compareTo(Design.ASKED) < 0;
              carry(
                  new Connection(from, to, from, false),
                  bare ? new Word(List.of(), word.stirredUntilNanos()) : word,
                  answer::complete);
            });
        return answer;
      }
    };
  }

  /// Nodes share no clock, so word says how long it lasts, and that begins when it is read.
  private void carry(Connection connection, Word word, Consumer<Word> onArrival) {
    long sentMillis = nowMillis.getAsLong();
    boolean tagged = design != Design.UNTAGGED;
    send(
        connection,
        () -> {
          long laterNanos = (nowMillis.getAsLong() - sentMillis) * MILLI;
          List<Holdup> holdups =
              word.holdups().stream()
                  .filter(h -> tagged || h.untilNanos() > (sentMillis + 30) * MILLI)
                  .map(
                      h ->
                          new Holdup(
                              h.kind(),
                              h.operator(),
                              h.sender(),
                              h.delayNanos(),
                              h.untilNanos() + laterNanos - (tagged ? 0 : 30 * MILLI),
                              tagged ? h.tag() : Holdup.UNTAGGED))
                  .toList();
          onArrival.accept(new Word(holdups, word.stirredUntilNanos() + laterNanos));
        });
  }

  private void send(Connection over, Runnable onArrival) {
    long millis = Math.max(latencyMillis[over.from], latencyMillis[over.to]);
    if (over.batches) {
      millis += Math.max(queueMillis[over.from], queueMillis[over.to]);
    }
    incoming
        .get(over.to)
        .computeIfAbsent(over, _ -> new ArrayDeque<>())
        .add(new Message(nowMillis.getAsLong() + (over.from == over.to ? 0 : millis), onArrival));
  }

  private static int numberOf(NodeId node) {
    return Integer.parseInt(node.text().substring(1));
  }
}
