package dev.waypost.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/// Hands out ports that no other test will be given while they are in use.
///
/// A port is also silent before its node starts and while the node is down. So each is claimed by
/// holding the UDP port of the same number, until many later ones have been handed out.
public final class ClaimedPorts {
  /// Below Linux's ephemeral range, or an outgoing connection could take a stopped node's port, and
  /// below the ports of clusters of processes.
  private static final int END = 15_000;

  /// Above the audit's ports.
  private static final int LOWEST = 8_000;

  private static final int HELD = 400;
  private static final int ATTEMPTS = 1_000;
  private static final Queue<DatagramSocket> CLAIMS = new ArrayDeque<>();

  private ClaimedPorts() {}

  /// The first of `count` consecutive ports.
  public static synchronized int next(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, END - count);
      if (claim(first, count)) {
        while (CLAIMS.size() > HELD) {
          CLAIMS.remove().close();
        }
        return first;
      }
    }
    throw new IOException("found no free port");
  }

  private static boolean claim(int first, int count) throws IOException {
    Queue<DatagramSocket> claims = new ArrayDeque<>();
    try {
      for (int port = first; port < first + count; port++) {
        claims.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (BindException _) {
      claims.forEach(DatagramSocket::close); // It is claimed, or some other program listens there.
      return false;
    }
    CLAIMS.addAll(claims);
    return true;
  }
}
