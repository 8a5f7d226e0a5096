package dev.waypost.cluster.peer;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/// Hands out loopback ports that no other test will be given while they are in use.
///
/// A port is also silent before its node starts and while the node is down. So each is claimed by
/// holding the UDP port of the same number, until many later ones have been handed out.
final class ClaimedPorts {
  /// Below Linux's ephemeral range, or an outgoing connection could take a stopped node's port, and
  /// below the ports of clusters of processes.
  private static final int END = 15_000;

  private static final int LOWEST = 8_000;
  private static final int HELD = 400;
  private static final int ATTEMPTS = 1_000;

  private final Queue<DatagramSocket> claims = new ArrayDeque<>();

  synchronized int next() throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(LOWEST, END);
      try {
        claims.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        if (claims.size() > HELD) {
          claims.remove().close();
        }
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return port;
      } catch (BindException _) {
        // It is claimed, or some other program listens there.
      }
    }
    throw new IOException("found no free port");
  }
}
