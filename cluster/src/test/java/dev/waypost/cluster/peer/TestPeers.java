package dev.waypost.cluster.peer;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Nodes in one JVM that talk over real loopback connections.
public final class TestPeers implements AutoCloseable {
  /// Its own, since a test that runs beside this one may take over a stopped node's port.
  private final PeerTls tls = PeerTls.of(JoinSecret.random());

  private final Set<List<NodeId>> cuts = ConcurrentHashMap.newKeySet();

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
    return start(id, freeAddress(), tls);
  }

  Peers start(NodeId id, Address address) throws IOException {
    return start(id, address, tls);
  }

  Peers start(NodeId id, Address address, PeerTls tls) throws IOException {
    directory.put(id, address);
    Peers peers =
        Peers.listen(
            new Peer(id, address),
            address,
            tls,
            node ->
                Optional.ofNullable(cuts.contains(List.of(id, node)) ? null : directory.get(node)),
            new SimpleMeterRegistry());
    started.add(peers);
    return peers;
  }

  /// From now on, calls in this direction fail at once.
  public void cut(NodeId from, NodeId to) {
    cuts.add(List.of(from, to));
  }

  @Override
  public void close() {
    started.forEach(Peers::close);
  }
}
