package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.net.NetServer;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A receiver that says 2xx has taken the alert, whatever else it sends.
@Timeout(60)
class WebhookAnswersTest {
  private static final String OK = "HTTP/1.1 200 OK\r\n";
  private static final String EMPTY = "Content-Length: 0\r\n\r\n";
  private static final Alert ALERT =
      new Alert(
          Alert.Type.ENTER, "acme", "van", "depot", 1, "e", 0, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0);

  private final Vertx vertx = Vertx.vertx();
  private final WebhookClients clients = new WebhookClients();

  static List<String> answers() {
    return List.of(
        "HTTP/1.1 102 Processing\r\n\r\n".repeat(2) + OK + EMPTY,
        "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 104 New\r\n\r\n" + OK + EMPTY,
        OK + "Set-Cookie: " + "x".repeat(20_000) + "\r\n" + EMPTY,
        OK + ("Set-Cookie: " + "x".repeat(4_000) + "\r\n").repeat(50) + EMPTY,
        OK + "Not a header\r\n" + EMPTY,
        OK + "Content-Length: 99\r\n\r\nnever finished",
        OK + "Transfer-Encoding: chunked\r\n\r\nnot a chunk\r\n");
  }

  @AfterEach
  void close() {
    clients.close();
    vertx.close().await();
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("answers")
  void eachAlertIsPostedOnce(String answer) throws Exception {
    var posts = new AtomicInteger();
    NetServer receiver =
        vertx
            .createNetServer()
            .connectHandler(
                socket ->
                    socket.handler(
                        bytes -> {
                          if (bytes.toString(US_ASCII).endsWith("}")) {
                            posts.incrementAndGet();
                            socket.write(Buffer.buffer(answer));
                          }
                        }))
            .listen(0, "127.0.0.1")
            .await();
    var settings = new Webhook(URI.create("http://127.0.0.1:" + receiver.actualPort()), 0, 1);
    try (var sink =
        new WebhookDestination(
            settings,
            new SinkNetworks(List.of("loopback")),
            clients,
            System::currentTimeMillis,
            ZoneDetails.NONE)) {
      sink.deliver(
          List.of(ALERT, ALERT, ALERT),
          failure -> {
            throw new AssertionError(failure);
          });
    }
    assertThat(posts).hasValue(3);
  }

  @Test
  void anAlertThatIsRefusedHoldsUpNoOtherShard() throws Exception {
    var taken = new AtomicInteger();
    HttpServer receiver =
        vertx
            .createHttpServer()
            .requestHandler(
                request -> {
                  boolean refused = ALERT.id().equals(request.getHeader("webhook-id"));
                  taken.addAndGet(refused ? 0 : 1);
                  request.response().setStatusCode(refused ? 400 : 204).end();
                })
            .listen(0, "127.0.0.1")
            .await();
    var settings = new Webhook(URI.create("http://127.0.0.1:" + receiver.actualPort()), 0, 1);
    var other =
        new Alert(
            Alert.Type.ENTER, "acme", "bus", "depot", 1, "f", 0, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0);
    var refusal = new CountDownLatch(1);
    try (var sink =
            new WebhookDestination(
                settings,
                new SinkNetworks(List.of("loopback")),
                clients,
                System::currentTimeMillis,
                ZoneDetails.NONE);
        var lanes = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        var _ = lanes.submit(delivery(sink, ALERT, _ -> refusal.countDown()));
        refusal.await();
        assertThat(lanes.submit(delivery(sink, other, _ -> {})))
            .succeedsWithin(Duration.ofSeconds(20));
      } finally {
        lanes.shutdownNow();
      }
    }
    assertThat(taken).hasValue(1);
  }

  @Test
  void thePostGoesToTheAddressThatWasChecked() throws Exception {
    var hosts = new CompletableFuture<String>();
    HttpServer receiver =
        vertx
            .createHttpServer()
            .requestHandler(
                request -> {
                  hosts.complete(request.authority().host());
                  request.response().end();
                })
            .listen(0, "127.0.0.1")
            .await();
    var settings = new Webhook(URI.create("http://hooks.test:" + receiver.actualPort()), 0, 1);
    var answers = new ArrayDeque<>(List.of("127.0.0.1", "127.0.0.2"));
    try (var sink =
        new WebhookDestination(
            settings,
            new SinkNetworks(
                List.of("127.0.0.1/32"),
                _ -> new InetAddress[] {InetAddress.ofLiteral(answers.remove())}),
            clients,
            System::currentTimeMillis,
            ZoneDetails.NONE)) {
      sink.deliver(
          List.of(ALERT),
          failure -> {
            throw new AssertionError(failure);
          });
    }
    assertThat(hosts).isCompletedWithValue("hooks.test");
  }

  private static Callable<Boolean> delivery(
      Destination sink, Alert alert, Destination.Listener listener) {
    return () -> {
      sink.deliver(List.of(alert), listener);
      return true;
    };
  }
}
