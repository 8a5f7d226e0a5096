package dev.waypost.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.SocketRoom;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OpenFilesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void everyPortTurnsConnectionsAwayWhileTheFilesAreNeededForSaving() throws IOException {
    try (var nodes = new TestNodes(1, 1)) {
      nodes.stop(0);
      nodes.sockets = new SocketRoom(2);
      nodes.start(0);
      int http = nodes.ports.getFirst();

      try (Socket only = connect(http)) {
        assertThat(isAnswered(only)).isTrue();
        for (int port : new int[] {http, http + 1, nodes.mqttPort(0)}) {
          try (Socket more = connect(port)) {
            assertThat(more.getInputStream().read()).isNegative();
          }
        }
      }

      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> {
                try (Socket next = connect(http)) {
                  return isAnswered(next);
                }
              });
    }
  }

  private static Socket connect(int port) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) PATIENCE.toMillis());
    return socket;
  }

  private static boolean isAnswered(Socket socket) throws IOException {
    socket.getOutputStream().write("GET / HTTP/1.1\r\nhost: a\r\n\r\n".getBytes(US_ASCII));
    return socket.getInputStream().read() == 'H';
  }
}
