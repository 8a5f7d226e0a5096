package dev.waypost.fleet.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/// Finds runs of loopback ports that nothing listens on.
///
/// A port is also silent before its node starts and while the node is down. So each block of ten is
/// claimed against other processes, by holding its first UDP port until this process ends.
public final class FreePorts {
  /// Below Linux's ephemeral range, or an outgoing connection could take a stopped node's port.
  private static final int HIGHEST = Math.clamp(firstEphemeral(), 5_000, 32_000);

  private static final int LOWEST = Math.min(15_000, HIGHEST / 2);
  private static final int BLOCK = 10;
  private static final int ATTEMPTS = 100;
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  /// The first of `count` consecutive free ports.
  public static synchronized int find(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST - count) / BLOCK * BLOCK;
      if (claim(first, count)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " consecutive free ports");
  }

  private static int firstEphemeral() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      return Integer.parseInt(range.strip().split("\\s+", -1)[0]);
    } catch (IOException _) {
      return Integer.MAX_VALUE;
    }
  }

  private static boolean claim(int first, int count) {
    List<DatagramSocket> blocks = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port += BLOCK) {
        blocks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        CLAIMS.addAll(blocks);
        return true;
      }
    } catch (IOException _) {
      // Another process has claimed a block.
    }
    blocks.forEach(DatagramSocket::close);
    return false;
  }

  /// On every address, since the relays of a fault test listen on loopback addresses of their own.
  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
