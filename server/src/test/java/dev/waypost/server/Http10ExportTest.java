package dev.waypost.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import io.vertx.core.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class Http10ExportTest {
  private static final String ROWS =
      IntStream.range(0, 40_000).mapToObj(i -> i + "\n").collect(Collectors.joining());

  @TempDir Path folder;

  @Test
  void anExportThatIsCutShowsItInItsBytes() throws IOException {
    assertThat(export(true)[0]).startsWith("HTTP/1.0 503");
  }

  @Test
  void aWholeExportComesWithItsLength() throws IOException {
    String[] answer = export(false);
    assertThat(answer[0]).startsWith("HTTP/1.0 200").contains("content-length: " + ROWS.length());
    assertThat(answer[1]).isEqualTo(ROWS);
    assertThat(folder).isEmptyDirectory();
  }

  /// Returns the head and the body, as a TCP proxy passes them on.
  private String[] export(boolean cut) throws IOException {
    try (var nodes = new TestNodes(1, 1);
        var socket = new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst())) {
      nodes.routes.add(
          HttpMethod.GET,
          "/export",
          Scope.READ,
          call -> {
            var out = call.export("text/csv", folder);
            for (byte each : ROWS.getBytes(ISO_8859_1)) {
              out.write(each);
            }
            if (cut) {
              throw new Problem(503, "a shard does not answer");
            }
          });
      String request =
          "GET /export HTTP/1.0\r\nAuthorization: Bearer " + nodes.secret.adminKey() + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      var passedOn = new ByteArrayOutputStream();
      try {
        socket.getInputStream().transferTo(passedOn);
      } catch (SocketException _) {
        // It turns a reset into a clean end.
      }
      return passedOn.toString(ISO_8859_1).split("\r\n\r\n", 2);
    }
  }
}
