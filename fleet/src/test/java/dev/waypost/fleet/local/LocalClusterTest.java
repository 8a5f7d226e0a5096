package dev.waypost.fleet.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void aNodeThatIsStillRestoringDoesNotCountAsStarted(@TempDir Path folder) throws Exception {
    try (var binaryPort = new Socket();
        var peerPort = listenAbove(binaryPort)) {
      LocalNode node = new LocalNode(folder, 0, "http", "127.0.0.1", peerPort.getLocalPort() - 2);
      Files.createFile(node.logFile());
      Files.createFile(
          Files.createDirectories(node.dataFolder().resolve("state")).resolve("control-view"));
      Process dying = new ProcessBuilder("sleep", "1").start();
      long longAgo = System.nanoTime() - Duration.ofMinutes(1).toNanos();

      assertThatThrownBy(() -> LocalCluster.awaitStart(node, dying, longAgo, true))
          .hasMessageContaining("did not start");
    }
  }

  /// Binds `silent`, so that nothing can listen on its port.
  private static ServerSocket listenAbove(Socket silent) throws IOException {
    while (true) {
      var listening = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
      try {
        silent.bind(
            new InetSocketAddress(listening.getInetAddress(), listening.getLocalPort() - 1));
        return listening;
      } catch (BindException _) {
        listening.close();
      }
    }
  }
}
