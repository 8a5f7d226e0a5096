package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.SocketRoom;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpenFilesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void aConnectionIsTurnedAwayAsItComesWhileTheFilesAreNeededForSaving() throws IOException {
    Vertx vertx = Porch.newVertx(new SocketRoom(2));
    var serving = new CompletableFuture<Void>();
    try {
      int port =
          vertx
              .createNetServer()
              .connectHandler(
                  socket -> {
                    serving.join(); // Its event loop is busy.
                    socket.write("!");
                  })
              .listen(0, "127.0.0.1")
              .await()
              .actualPort();

      try (Socket only = connect(port);
          Socket more = connect(port)) {
        assertThat(more.getInputStream().read()).isNegative();
        serving.complete(null);
        assertThat(isAnswered(only)).isTrue();
      }

      await()
          .atMost(PATIENCE)
          .until(
              () -> {
                try (Socket next = connect(port)) {
                  return isAnswered(next);
                }
              });
    } finally {
      serving.complete(null);
      vertx.close().await();
    }
  }

  private static Socket connect(int port) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) PATIENCE.toMillis());
    return socket;
  }

  private static boolean isAnswered(Socket socket) throws IOException {
    return socket.getInputStream().read() == '!';
  }
}
