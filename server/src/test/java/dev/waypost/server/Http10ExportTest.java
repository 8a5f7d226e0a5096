package dev.waypost.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import dev.waypost.testing.KnownBug;
import io.vertx.core.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class Http10ExportTest {
  @Test
  @KnownBug("k15-cut-export-behind-tcp-proxy")
  void anExportThatIsCutShowsItInItsBytes() throws IOException {
    var seen = new CountDownLatch(1);
    try (var nodes = new TestNodes(1, 1);
        var socket = new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst())) {
      nodes.routes.add(
          HttpMethod.GET,
          "/export",
          Scope.READ,
          call -> {
            call.stream("text/csv").write(new byte[200_000]);
            var _ = seen.await(10, TimeUnit.SECONDS);
            throw new Problem(503, "a shard does not answer");
          });
      String request =
          "GET /export HTTP/1.0\r\nAuthorization: Bearer " + nodes.secret.adminKey() + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      var passedOn = new ByteArrayOutputStream();
      try {
        passedOn.write(socket.getInputStream().readNBytes(1_000));
        seen.countDown();
        socket.getInputStream().transferTo(passedOn);
      } catch (SocketException _) {
        // A TCP proxy turns the reset into a clean end.
      }

      assertThat(passedOn.toString(ISO_8859_1).split("\r\n\r\n", 2)[0])
          .matches(head -> !head.contains(" 200 ") || head.contains("content-length"));
    }
  }
}
