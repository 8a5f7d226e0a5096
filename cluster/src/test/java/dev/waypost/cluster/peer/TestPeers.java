package dev.waypost.cluster.peer;

import dev.waypost.testing.ClaimedPorts;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/// Nodes in one JVM that talk over real loopback connections.
public final class TestPeers implements AutoCloseable {
  /// Its own, so that no node of another test can pass for one of these.
  private final PeerTls tls = PeerTls.of(JoinSecret.random());

  private final Set<List<NodeId>> cuts = ConcurrentHashMap.newKeySet();

  private final Map<NodeId, Address> directory = new ConcurrentHashMap<>();
  private final List<Peers> started = new ArrayList<>();

  /// An address whose peer port is free, and which no other process that asks here will get.
  public static Address freeAddress() throws IOException {
    return new Address("127.0.0.1", ClaimedPorts.next(1) - 2);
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
    return listen(
        id,
        address,
        tls,
        node -> Optional.ofNullable(cuts.contains(List.of(id, node)) ? null : directory.get(node)));
  }

  /// Starts a node that finds the others its own way.
  public Peers start(NodeId id, Function<NodeId, Optional<Address>> others) throws IOException {
    return listen(id, freeAddress(), tls, others);
  }

  private Peers listen(
      NodeId id, Address address, PeerTls tls, Function<NodeId, Optional<Address>> others)
      throws IOException {
    Peers peers =
        Peers.listen(new Peer(id, address), address, tls, others, new SimpleMeterRegistry());
    started.add(peers);
    return peers;
  }

  /// From now on, calls in this direction fail at once.
  public void cut(NodeId from, NodeId to) {
    cuts.add(List.of(from, to));
  }

  public void heal() {
    cuts.clear();
  }

  @Override
  public void close() {
    started.forEach(Peers::close);
  }
}
