package dev.waypost.client;

import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/// At most one connection to each node, opened when first wanted. Thread-safe.
final class Nodes implements AutoCloseable {
  /// How long a node that failed is left alone before a connection to it is tried again.
  private static final Duration SHUNNED = Duration.ofSeconds(1);

  private final ClientOptions options;

  /// The configured nodes, and then every other that has greeted us.
  private final List<BinaryAddress> known;

  private final Map<BinaryAddress, Connection> connections = new HashMap<>();

  /// Nodes that failed and have not greeted us since.
  private final Set<BinaryAddress> suspects = new HashSet<>();

  private int turn;
  private boolean closed;

  Nodes(ClientOptions options) {
    this.options = options;
    this.known = new ArrayList<>(options.urls().stream().map(Nodes::binaryAddress).toList());
    this.turn = ThreadLocalRandom.current().nextInt(known.size());
  }

  /// Waits until some node has accepted the key.
  Message.Welcome welcome() {
    return Retries.run(options, () -> Retries.await(next().welcome));
  }

  /// Waits until some node has told the layout.
  Message.Layout layout() {
    return Retries.run(options, () -> Retries.await(askLayout()));
  }

  CompletableFuture<Message.Layout> askLayout() {
    Connection node = next();
    var layout = node.askLayout();
    node.flush();
    return layout;
  }

  /// Returns the connection to `node`, or null while the node is in doubt. A node in doubt is
  /// probed in the background, so that nobody waits on a frozen one twice.
  synchronized @Nullable Connection healthy(BinaryAddress node) {
    Connection connection = connections.get(node);
    if (connection != null && connection.failed()) {
      suspects.add(node);
      if (connection.failedWithin(SHUNNED)) {
        return null;
      }
    }
    connection = open(node);
    if (connection.established()) {
      suspects.remove(node);
    }
    return suspects.contains(node) ? null : connection;
  }

  /// Returns a connection to the next of the known nodes, passing over any in doubt if it can.
  synchronized Connection next() {
    for (int i = 0; i < known.size(); i++) {
      Connection connection = healthy(nextKnown());
      if (connection != null) {
        return connection;
      }
    }
    return open(nextKnown());
  }

  synchronized void flush() {
    connections.values().forEach(Connection::flush);
  }

  @Override
  public void close() {
    List<Connection> open;
    synchronized (this) {
      closed = true;
      open = List.copyOf(connections.values());
    }
    open.forEach(Connection::close);
  }

  private synchronized void learn(BinaryAddress node) {
    if (!known.contains(node)) {
      known.add(node);
      turn = ThreadLocalRandom.current().nextInt(known.size());
    }
  }

  private BinaryAddress nextKnown() {
    turn = (turn + 1) % known.size();
    return known.get(turn);
  }

  private Connection open(BinaryAddress node) {
    Connection connection = connections.get(node);
    if (connection == null || connection.failed()) {
      connection = new Connection(node, options, connection != null);
      var _ = connection.welcome.thenRun(() -> learn(node));
      connections.put(node, connection);
      if (closed) {
        connection.close();
      }
    }
    return connection;
  }

  private static BinaryAddress binaryAddress(URI url) {
    int defaultPort = "https".equalsIgnoreCase(url.getScheme()) ? 443 : 80;
    return BinaryAddress.besideHttp(url.getHost(), url.getPort() < 0 ? defaultPort : url.getPort());
  }
}
