package dev.waypost.server.sink;

import static java.lang.Thread.State.TIMED_WAITING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.waypost.model.Alert;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// Where a webhook's requests go, and what they carry. Every address is one of the test's own
/// sockets.
@Timeout(60)
class WebhookRequestsTest {
  private static final long NOW_MILLIS = 1_700_000_000_000L;
  private static final Alert ALERT =
      new Alert(
          Alert.Type.ENTER, "acme", "van", "depot", 1, "e", 0, 1, 1, 0, 1, 1, 0, 0, 0, 0, 0, 0);

  private static final LinePool.Limits SMALL_POOLS =
      new LinePool.Limits(64, LinePool.Limits.USUAL.silence(), LinePool.Limits.USUAL.longestWait());

  private final Vertx vertx = Vertx.vertx();
  private final WebhookClients clients =
      new WebhookClients(
          new PostLines(PostLines::defaultTls, SMALL_POOLS), WebhookClients.MOST_KEPT_OPEN);
  private final List<String> called = new CopyOnWriteArrayList<>();
  private final List<MultiMap> heads = new CopyOnWriteArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final int port = listen("127.0.0.1", 0, 204);
  private final Webhook webhook = new Webhook(URI.create("http://hooks.test:" + port), 0, 1);

  @AfterEach
  void close() {
    clients.close();
    vertx.close().await();
  }

  @Test
  void anAddressThatIsDownCostsNoTry() throws Exception {
    try (var refusing = new Socket()) {
      refusing.bind(new InetSocketAddress("127.0.0.2", port));
      deliver(webhook, networks("loopback", "127.0.0.2", "127.0.0.1"), 1);
    }
    assertThat(called).containsExactly("127.0.0.1");
    assertThat(failures).isEmpty();
  }

  @Test
  void theNextTryGoesElsewhereAndStaysWhereItIsTaken() throws Exception {
    listen("127.0.0.2", port, 502);
    deliver(webhook, networks("loopback", "127.0.0.2", "127.0.0.1"), 2);
    assertThat(called).containsExactly("127.0.0.2", "127.0.0.1", "127.0.0.1");
  }

  @Test
  void anAddressThatIsNotAllowedIsNeverTheNext() throws Exception {
    listen("127.0.0.2", port, 502);
    listen("127.0.0.3", port, 204);
    deliver(
        webhook,
        networks("127.0.0.0/31,127.0.0.2/32", "127.0.0.3", "127.0.0.2", "127.0.0.3", "127.0.0.1"),
        1);
    assertThat(called).containsExactly("127.0.0.2", "127.0.0.1");
  }

  @Test
  void aRequestHasItsOwnersHeadersAndTheClustersTime() throws Exception {
    deliver(
        webhook.withHeaders(Map.of("Authorization", "Bearer s3cret", "User-Agent", "ours")),
        networks("loopback", "127.0.0.1"),
        1);
    MultiMap head = heads.getFirst();
    assertThat(head.get("authorization")).isEqualTo("Bearer s3cret");
    assertThat(head.getAll("user-agent")).containsExactly("ours");
    assertThat(head.get("webhook-timestamp")).isEqualTo("1700000000");
  }

  @Test
  void aBatchOfAlertsWithLongPropertiesGoesInSeveralRequests() throws Exception {
    String properties = "{\"plan\":\"%s\"}".formatted("x".repeat(1 << 20));
    ZoneDetails details = (_, _, _, _) -> properties;
    var batched = new Webhook(webhook.url(), 1_000, 1);
    var posts =
        new WebhookDestination(
            batched, networks("loopback", "127.0.0.1"), clients, () -> 0, details);
    try (var sink = new InPortions(posts, details)) {
      sink.deliver(Collections.nCopies(5, ALERT), failure -> failures.add(failure.getMessage()));
    }
    assertThat(heads)
        .extracting(head -> Integer.parseInt(head.get("content-length")) >> 20)
        .containsExactly(2, 2, 1);
  }

  @Test
  void aRequestThatIsStillConnectingWhenItsLaneStopsIsNeverSent() throws Exception {
    var address = InetAddress.ofLiteral("127.0.0.2");
    // With two connections in its queue, the host drops the first packet of a third.
    try (var host = new ServerSocket(port, 1, address);
        var _ = new Socket(address, port);
        var _ = new Socket(address, port)) {
      var connections =
          new WebhookConnections(webhook.url(), networks("loopback", "127.0.0.2"), clients);
      host.setSoTimeout(30_000);
      deliver(webhook, networks("loopback", "127.0.0.1"), 1); // It loads the client's classes.
      Thread lane =
          Thread.startVirtualThread(new FutureTask<>(() -> connections.post(Map::of, new byte[1])));
      // Its first wait with a time limit is the one for the connection.
      await().atMost(30, TimeUnit.SECONDS).until(() -> lane.getState() == TIMED_WAITING);
      lane.interrupt();
      lane.join();
      host.accept().close();
      host.accept().close();

      try (Socket late = host.accept()) {
        late.shutdownOutput();
        assertThat(late.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void aBrokenAnswerThatEchoesAHeaderIsNotQuoted() {
    vertx
        .createNetServer()
        .connectHandler(socket -> socket.handler(_ -> socket.write("s3cret is wrong\r\n\r\n")))
        .listen(port, "127.0.0.2")
        .await();
    var connections =
        new WebhookConnections(webhook.url(), networks("loopback", "127.0.0.2"), clients);
    assertThatThrownBy(() -> connections.post(() -> Map.of("X-Key", "s3cret"), new byte[1]))
        .hasMessage("the endpoint's answer is not well-formed HTTP");
  }

  @Test
  void manyOperatorsBurstsOpenFewRequestsAndHoldUpNoOther() throws Exception {
    int operators = 50;
    var hanging = new Semaphore(0);
    vertx
        .createHttpServer()
        .requestHandler(_ -> hanging.release())
        .listen(port, "127.0.0.2")
        .await();
    var usual = new Webhook(webhook.url(), 0, 32);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int i = 0; i < operators; i++) {
          var sink =
              new WebhookDestination(
                  usual, networks("loopback", "127.0.0.2"), clients, () -> 0, ZoneDetails.NONE);
          List<Alert> page = burstOf("operator-" + i, usual.concurrency());
          var _ =
              threads.submit(
                  () -> {
                    sink.deliver(page, _ -> {});
                    return true;
                  });
        }
        hanging.acquire(SpareSenders.COUNT + operators);
        assertThat(hanging.tryAcquire(1, TimeUnit.SECONDS)).as("one more request").isFalse();
        deliver(webhook, networks("loopback", "127.0.0.1"), 1);
        assertThat(called).containsExactly("127.0.0.1");
      } finally {
        threads.shutdownNow();
      }
    }
    assertThat(Stream.generate(() -> "acme").takeWhile(clients.spareSenders()::tryTake))
        .as("what one operator may take, now that all are back")
        .hasSize(SpareSenders.COUNT / 2);
  }

  @Test
  void aRequestBeyondTheNodesLimitWaitsForAnotherToEnd() throws Exception {
    WebhookClients.Seat first = clients.seatFor("host-0");
    for (int i = 1; i < WebhookClients.MOST_REQUESTS; i++) {
      var _ = clients.seatFor("host-" + i);
    }
    var next = new FutureTask<>(() -> clients.seatFor("another"));
    Thread.startVirtualThread(next);
    assertThatThrownBy(() -> next.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    first.close();
    next.get().close();
  }

  @Test
  void receiversThatHangTakeTurnsAndLeaveSeatsToOthers() throws Exception {
    var requests = new Semaphore(0);
    vertx
        .createHttpServer()
        .requestHandler(
            request -> {
              requests.release();
              vertx.setTimer(2_100, _ -> request.response().setStatusCode(504).end());
            })
        .listen(port, "127.0.0.2")
        .await();
    var slow = new WebhookConnections(webhook.url(), networks("loopback", "127.0.0.2"), clients);
    slow.post(Map::of, new byte[1]);
    assertThat(clients.turnsToHang().drainPermits()).isEqualTo(WebhookClients.MOST_REQUESTS / 2);

    Thread.startVirtualThread(new FutureTask<>(() -> slow.post(Map::of, new byte[1])));
    deliver(webhook, networks("loopback", "127.0.0.1"), 1);

    assertThat(requests.tryAcquire(2, 200, TimeUnit.MILLISECONDS)).isFalse();
    clients.turnsToHang().release();
    requests.acquire(2);
  }

  @Test
  void connectionsBeyondTheNodesLimitAreClosedWhateverTheReceiverDoes() throws Exception {
    var few = new WebhookClients(clients.lines(), 1);
    var closed = new LinkedBlockingQueue<String>();
    List<NetSocket> sockets = new CopyOnWriteArrayList<>();
    for (String address : List.of("127.0.0.2", "127.0.0.3")) {
      vertx
          .createNetServer()
          .connectHandler(
              socket -> {
                sockets.add(socket);
                socket.closeHandler(_ -> closed.add(address));
                socket.handler(_ -> socket.handler(null).write("HTTP/1.1 204 No Content\r\n\r\n"));
              })
          .listen(port, address)
          .await();
      new WebhookConnections(webhook.url(), networks("loopback", address), few)
          .post(Map::of, new byte[1]);
    }
    assertThat(closed.poll(10, TimeUnit.SECONDS)).isEqualTo("127.0.0.3");
    sockets.getFirst().close().await();
    while (!few.mayKeepOpen()) {
      Thread.sleep(10);
    }
  }

  private static List<Alert> burstOf(String operator, int devices) {
    return IntStream.range(0, devices)
        .mapToObj(
            i ->
                new Alert(
                    Alert.Type.ENTER,
                    operator,
                    "van-" + i,
                    "depot",
                    1,
                    "e",
                    0,
                    1,
                    1,
                    0,
                    1,
                    1,
                    0,
                    0,
                    0,
                    0,
                    0,
                    0))
        .toList();
  }

  @Test
  void sinksShareConnectionsAndSlowOnesHoldUpNoOtherAtTheirAddress() throws Exception {
    var opened = new AtomicInteger();
    var hanging = new CountDownLatch(SMALL_POOLS.lines() + 1);
    vertx
        .createHttpServer()
        .connectionHandler(_ -> opened.incrementAndGet())
        .requestHandler(
            request -> {
              if (request.path().equals("/slow")) {
                hanging.countDown();
              } else {
                request.end().onSuccess(_ -> request.response().end());
              }
            })
        .listen(port, "127.0.0.2")
        .await();
    SinkNetworks networks = networks("loopback", "127.0.0.2");
    for (int sink = 0; sink < 20; sink++) {
      deliver(webhook, networks, 1);
    }
    assertThat(opened).hasValueLessThan(10);

    var slow = new WebhookConnections(URI.create(webhook.url() + "/slow"), networks, clients);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> posts = new ArrayList<>();
      for (long left = hanging.getCount(); left > 0; left--) {
        posts.add(threads.submit(() -> slow.post(Map::of, new byte[1])));
      }
      hanging.await();
      deliver(webhook, networks, 1);
      deliver(new Webhook(URI.create("http://alias.test:" + port), 0, 1), networks, 1);
      assertThat(posts).noneMatch(Future::isDone);
      threads.shutdownNow();
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void earlierSecretsSignUntilTheirOverlapEnds() throws Exception {
    Webhook second = webhook.withNewSecret("a", 0, 10_000);
    Webhook third = second.withNewSecret("b", 1_000, 20_000);
    Webhook last = third.withNewSecret("c", 2_000, 2_000);

    assertThat(second.withNewSecret("a", 500, 10_500)).as("after a copy").isEqualTo(second);
    assertSignedBy(third, 9_999, third, second, webhook);
    assertSignedBy(third, 10_000, third, second);
    assertSignedBy(third, 20_000, third);
    assertSignedBy(last, 2_000, last);
  }

  private static void assertSignedBy(Webhook signer, long millis, Webhook... owners)
      throws Exception {
    List<String> expected = new ArrayList<>();
    for (Webhook owner : owners) {
      expected.add(
          new com.standardwebhooks.Webhook(owner.secret()).sign("id", millis / 1000, "{}"));
    }
    assertThat(signer.signatures("id", millis, "{}".getBytes(UTF_8)))
        .isEqualTo(String.join(" ", expected));
  }

  private int listen(String address, int wantedPort, int status) {
    return vertx
        .createHttpServer()
        .requestHandler(
            request -> {
              called.add(address);
              heads.add(request.headers());
              request.end().onSuccess(_ -> request.response().setStatusCode(status).end());
            })
        .listen(wantedPort, address)
        .await()
        .actualPort();
  }

  private static SinkNetworks networks(String allowed, String... addresses) {
    return new SinkNetworks(
        List.of(allowed.split(",", -1)),
        _ -> Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new));
  }

  private void deliver(Webhook settings, SinkNetworks networks, int alerts) throws Exception {
    try (var sink =
        new WebhookDestination(settings, networks, clients, () -> NOW_MILLIS, ZoneDetails.NONE)) {
      for (int left = alerts; left > 0; ) {
        try {
          sink.deliver(List.of(ALERT), _ -> {});
          left--;
        } catch (Backoff.Failure failure) {
          failures.add(failure.getMessage());
        }
      }
    }
  }
}
