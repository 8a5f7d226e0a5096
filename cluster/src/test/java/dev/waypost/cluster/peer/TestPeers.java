package dev.waypost.cluster.peer;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/// Nodes in one JVM that talk over real loopback connections.
public final class TestPeers implements AutoCloseable {
  private static final PeerTls TLS = PeerTls.of(JoinSecret.random());

  private final Map<NodeId, Address> directory = new ConcurrentHashMap<>();
  private final List<Peers> started = new ArrayList<>();

  /// An address whose peer port is free.
  public static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort() - 2);
    }
  }

  /// Starts the node, or starts it again at a new address.
  public Peers start(NodeId id) throws IOException {
    return start(id, freeAddress(), TLS);
  }

  Peers start(NodeId id, Address address) throws IOException {
    return start(id, address, TLS);
  }

  Peers start(NodeId id, Address address, PeerTls tls) throws IOException {
    directory.put(id, address);
    Peers peers =
        Peers.listen(
            new Peer(id, address),
            address,
            tls,
            node -> Optional.ofNullable(directory.get(node)),
            new SimpleMeterRegistry());
    started.add(peers);
    return peers;
  }

  @Override
  public void close() {
    started.forEach(Peers::close);
  }
}
