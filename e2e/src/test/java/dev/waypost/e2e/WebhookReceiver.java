package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.standardwebhooks.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/// An endpoint on loopback that checks each signature with the reference library.
final class WebhookReceiver implements AutoCloseable {
  /// In place of a status: take the alerts, then hang up without answering.
  static final int HANG_UP = -1;

  private static final JsonMapper JSON = new JsonMapper();

  final Deliveries deliveries = new Deliveries();

  /// The first few that were posted.
  final Queue<String> bodies = new ArrayBlockingQueue<>(100);

  final Queue<Exception> rejected = new ConcurrentLinkedQueue<>();
  final LongAccumulator mostAtOnce = new LongAccumulator(Math::max, 0);
  volatile IntSupplier status = () -> 204;

  /// If it is set, a request without it as its `Authorization` gets 401.
  volatile @Nullable String token;

  private final CompletableFuture<?> told = new CompletableFuture<>();
  private volatile String secret = "";
  private final AtomicInteger open = new AtomicInteger();
  private final HttpServer server;

  WebhookReceiver() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256, "/", this::receive);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  /// One request in ten fails, in one of several ways.
  WebhookReceiver failingAtRandom() {
    List<Integer> failures = List.of(500, 429, 404, 302, HANG_UP);
    status =
        () -> {
          int draw = ThreadLocalRandom.current().nextInt(10 * failures.size());
          return draw < failures.size() ? failures.get(draw) : 200;
        };
    return this;
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/hook";
  }

  void expect(String signingSecret) {
    secret = signingSecret;
    told.complete(null);
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      mostAtOnce.accumulate(open.incrementAndGet());
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      bodies.offer(body);
      verify(body, exchange.getRequestHeaders());
      String given = exchange.getRequestHeaders().getFirst("Authorization");
      int answer = token == null || Objects.equals(token, given) ? status.getAsInt() : 401;
      if (answer == HANG_UP || answer / 100 == 2) {
        JsonNode json = JSON.readTree(body);
        (json.has("alerts") ? json.get("alerts").valueStream().toList() : List.of(json))
            .forEach(deliveries::add);
      }
      open.decrementAndGet();
      if (answer != HANG_UP) {
        exchange.sendResponseHeaders(answer, -1);
      }
    }
  }

  private void verify(String body, Map<String, List<String>> headers) {
    try {
      told.join();
      new Webhook(secret).verify(body, headers);
    } catch (Exception e) {
      rejected.add(e);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
