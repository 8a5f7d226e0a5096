package dev.waypost.fleet.faults;

import dev.waypost.chaos.FaultyNetwork;
import dev.waypost.fleet.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/// Carries the traffic between local nodes, so that any direction between any two can be cut.
///
/// Nodes advertise `localhost`, and each JVM gets a hosts file that maps that name to a loopback
/// address of its own. A relay there thus knows who calls whom, with no privileges and no help from
/// the node. Clients connect directly, so they stay with a node that its peers cannot reach, which
/// is the harder case.
final class Switchboard implements Closeable {
  private static final int PEER_PORT_OFFSET = 2;

  private final Path folder;
  private final FaultyNetwork network = new FaultyNetwork();

  /// Relays between `nodes` nodes, the first of which serves HTTP on `firstPort`.
  Switchboard(Path folder, int nodes, int firstPort) throws IOException {
    this.folder = folder;
    for (int from = 0; from < nodes; from++) {
      String address = "127.0.1." + (from + 1);
      Files.writeString(hostsFile(from), address + " localhost\n");
      for (int to = 0; to < nodes; to++) {
        int port = firstPort + to * LocalCluster.PORT_STEP + PEER_PORT_OFFSET;
        var callee = Optional.of(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
        network.relay(
            from, to, new InetSocketAddress(InetAddress.ofLiteral(address), port), () -> callee);
      }
    }
  }

  String javaOption(int node) {
    return "-Djdk.net.hosts.file=" + hostsFile(node);
  }

  FaultyNetwork network() {
    return network;
  }

  @Override
  public void close() {
    network.close();
  }

  private Path hostsFile(int node) {
    return folder.resolve("node-" + node + ".hosts");
  }
}
