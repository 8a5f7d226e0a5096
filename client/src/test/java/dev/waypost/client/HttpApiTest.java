package dev.waypost.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpApiTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

  private final List<AutoCloseable> open = new CopyOnWriteArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : open) {
      each.close();
    }
  }

  @Test
  void movesOnFromNodesThatAreBusyOrFreezeHalfWayThroughAnAnswer() throws IOException {
    String busy = "HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n";
    String half = OK.substring(0, OK.length() - 1);
    assertThat(http(node(busy), node(half), node(OK)).get("/v1/zones")).isEqualTo("ok");
  }

  @Test
  void requestsCanBeDealtAmongTheNodes() throws IOException {
    HttpApi http = http(node(OK.replace("ok", "n1")), node(OK.replace("ok", "n2")));
    assertThat(http.throughEachNode().stream().map(each -> each.get("/v1/zones")))
        .containsExactly("n1", "n2");
  }

  @Test
  void aRefusalThatNoRetryCuresIsThrownWithItsCause() throws IOException {
    HttpApi http = http(node("HTTP/1.1 403 Forbidden\r\nContent-Length: 3\r\n\r\nno\n"), node(OK));
    assertThatThrownBy(() -> http.get("/v1/zones")).hasMessage("no");
  }

  @Test
  void everyCopyOfARequestHasOneIdAndTheNextRequestAnother() throws IOException {
    List<String> ids = new CopyOnWriteArrayList<>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    open.add(() -> node.stop(0));
    node.createContext(
        "/",
        exchange -> {
          ids.add(String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")));
          exchange.sendResponseHeaders(ids.size() == 1 ? 503 : 204, -1);
          exchange.close();
        });
    node.start();
    HttpApi http = http("http://127.0.0.1:" + node.getAddress().getPort());
    http.delete("/v1/zones/depot");
    http.delete("/v1/zones/depot");
    assertThat(ids).hasSize(3);
    assertThat(ids.get(1)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
  }

  @Test
  void aPollIsRetriedWithoutItsWait() throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    open.add(() -> node.stop(0));
    node.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestURI().toString());
          exchange.sendResponseHeaders(asked.size() < 3 ? 503 : 204, -1);
          exchange.close();
        });
    node.start();

    http("http://127.0.0.1:" + node.getAddress().getPort()).poll("/feed?wait=20", "/feed");

    assertThat(asked).containsExactly("/feed?wait=20", "/feed", "/feed");
  }

  private HttpApi http(String... urls) {
    var client = WaypostClient.connect(ClientOptions.of(String.join(",", urls), "key"));
    open.add(client);
    return client.http();
  }

  /// A node that says `answer` to its first caller, and then freezes.
  private String node(String answer) throws IOException {
    var server = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
    open.add(server);
    Thread.startVirtualThread(
        () -> {
          try {
            Socket socket = server.accept();
            open.add(socket);
            socket.getInputStream().read();
            socket.getOutputStream().write(answer.getBytes(US_ASCII));
          } catch (IOException _) {
            // The test ended without calling this node.
          }
        });
    return "http://127.0.0.1:" + server.getLocalPort();
  }
}
