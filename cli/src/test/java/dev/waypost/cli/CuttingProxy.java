package dev.waypost.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowingConsumer;

/// Passes requests on to a node, and hangs up halfway through the first answer for one path.
final class CuttingProxy implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicBoolean cut = new AtomicBoolean();
  private final HttpServer server;
  private final String node;
  private final String path;
  private volatile Consumer<String> hook = _ -> {};

  CuttingProxy(String node, String path) throws IOException {
    this.node = node;
    this.path = path;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::passOn);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /// @param hook is given the path of each request before that is passed on
  void beforeEach(ThrowingConsumer<String> hook) {
    this.hook = hook;
  }

  boolean hasCut() {
    return cut.get();
  }

  private void passOn(HttpExchange exchange) throws IOException {
    hook.accept(exchange.getRequestURI().getPath());
    var body = BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes());
    var request =
        HttpRequest.newBuilder(URI.create(node + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), body);
    exchange
        .getRequestHeaders()
        .getOrDefault("Authorization", List.of())
        .forEach(key -> request.header("Authorization", key));
    var answer = client.sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
    byte[] bytes = answer.body();
    answer
        .headers()
        .map()
        .forEach(
            (name, values) -> {
              if (name.startsWith("catalog-")) {
                exchange.getResponseHeaders().put(name, values);
              }
            });
    exchange.sendResponseHeaders(answer.statusCode(), bytes.length == 0 ? -1 : bytes.length);
    if (answer.statusCode() == 200
        && exchange.getRequestURI().getPath().equals(path)
        && !cut.getAndSet(true)) {
      exchange.getResponseBody().write(bytes, 0, bytes.length / 2);
      exchange.getResponseBody().flush();
      throw new IOException("the server hangs up on a handler that throws");
    }
    try (exchange) {
      if (bytes.length > 0) {
        exchange.getResponseBody().write(bytes);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }
}
