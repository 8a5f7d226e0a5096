package dev.waypost.fleet.faults;

import dev.waypost.fleet.local.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Carries the traffic between local nodes, so that any direction between any two can be cut.
///
/// Nodes advertise `localhost`, and each JVM gets a hosts file that maps that name to a loopback
/// address of its own. A relay there thus knows who calls whom, with no privileges and no help from
/// the node. Clients connect directly, so they stay with a node that its peers cannot reach, which
/// is the harder case. A cut holds bytes back as TCP would, and delivers them late when it heals.
final class Switchboard implements Closeable {
  private static final int PEER_PORT_OFFSET = 2;

  private record Direction(int from, int to) {}

  private final Path folder;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Direction> cut = new HashSet<>();

  /// Relays between `nodes` nodes, the first of which serves HTTP on `firstPort`.
  Switchboard(Path folder, int nodes, int firstPort) throws IOException {
    this.folder = folder;
    for (int from = 0; from < nodes; from++) {
      String address = "127.0.1." + (from + 1);
      Files.writeString(hostsFile(from), address + " localhost\n");
      for (int to = 0; to < nodes; to++) {
        int port = firstPort + to * LocalCluster.PORT_STEP + PEER_PORT_OFFSET;
        ServerSocket listener = new ServerSocket(port, 0, InetAddress.ofLiteral(address));
        listeners.add(listener);
        Direction direction = new Direction(from, to);
        Thread.startVirtualThread(() -> accept(listener, direction));
      }
    }
  }

  String javaOption(int node) {
    return "-Djdk.net.hosts.file=" + hostsFile(node);
  }

  synchronized void cut(int from, int to) {
    cut.add(new Direction(from, to));
  }

  synchronized void heal() {
    cut.clear();
    notifyAll();
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private Path hostsFile(int node) {
    return folder.resolve("node-" + node + ".hosts");
  }

  private void accept(ServerSocket listener, Direction direction) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> relay(caller, direction));
      }
    } catch (IOException _) {
      // The switchboard was closed.
    }
  }

  private void relay(Socket caller, Direction direction) {
    try (caller) {
      awaitOpen(direction);
      try (Socket callee = new Socket(InetAddress.ofLiteral("127.0.0.1"), caller.getLocalPort())) {
        Thread.startVirtualThread(
            () -> copy(callee, caller, new Direction(direction.to(), direction.from())));
        copy(caller, callee, direction);
      }
    } catch (IOException | InterruptedException _) {
      // The callee is down, which the caller learns by being hung up on.
    }
  }

  private void copy(Socket from, Socket to, Direction direction) {
    byte[] buffer = new byte[1 << 16];
    try (to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        awaitOpen(direction);
        to.getOutputStream().write(buffer, 0, length);
      }
      awaitOpen(direction);
    } catch (IOException | InterruptedException _) {
      // One end has gone, and closing tells the other.
    }
  }

  private synchronized void awaitOpen(Direction direction) throws InterruptedException {
    while (cut.contains(direction)) {
      wait();
    }
  }
}
