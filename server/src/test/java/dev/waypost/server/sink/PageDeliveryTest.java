package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Notice;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// Lanes whose receivers fail. Each receiver is one of the test's own sockets.
@Timeout(60)
class PageDeliveryTest {
  private static final int ROOM_BYTES = 32 << 20;

  private final Vertx vertx = Vertx.vertx();
  private final WebhookClients clients = new WebhookClients();
  private final PageRoom room = new PageRoom(ROOM_BYTES);
  private final ExecutorService lanes = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore failures = new Semaphore(0);

  private volatile CompletableFuture<Boolean> owns = CompletableFuture.completedFuture(true);
  private final Semaphore questions = new Semaphore(0);
  private final AtomicLong nanos = new AtomicLong();
  private final OwnerLease ownership =
      new OwnerLease(
          () -> {
            questions.release();
            return owns;
          },
          nanos::get);

  @AfterEach
  void close() {
    lanes.shutdownNow();
    lanes.close();
    clients.close();
    vertx.close().await();
  }

  @Test
  void lanesWhoseReceiverHangsHoldNoMoreThanTheRoom() throws Exception {
    int count = 40;
    var held = new AtomicInteger();
    for (int i = 0; i < count; i++) {
      var called = new CountDownLatch(1);
      var last = new AtomicInteger();
      var _ = lane(outlet("fleet-" + i, 1_000, 1, _ -> called.countDown()), 100_000, last::set);
      called.await();
      held.addAndGet(last.get());
    }

    assertThat(held).as("alerts in hand, of 1 kB each").hasValueLessThan(ROOM_BYTES / 1_000);
    lane(outlet("other", 1_000, 1, request -> answer(request, 204)), 500, _ -> {}).get();
  }

  @Test
  void aReceiverThatIsDownLeavesItsOperatorsOtherSinkAllItsRequests() throws Exception {
    int concurrency = 128;
    Outlet down = outlet("acme", 0, concurrency, request -> answer(request, 503));
    for (int shard = 0; shard < 6; shard++) {
      var _ = lane(down, concurrency, _ -> {});
    }
    failures.acquire(concurrency + 12);

    List<HttpServerRequest> open = new CopyOnWriteArrayList<>();
    Handler<HttpServerRequest> answersAllAtOnce =
        request -> {
          open.add(request);
          if (open.size() == concurrency) {
            open.forEach(each -> each.response().end());
          }
        };
    lane(outlet("acme", 0, concurrency, answersAllAtOnce), concurrency, _ -> {}).get();

    assertThat(open).hasSize(concurrency);
  }

  @Test
  void whatAFailedTryDeliveredIsNotSentAgain() throws Exception {
    var requests = new AtomicInteger();
    List<String> taken = new CopyOnWriteArrayList<>();
    Handler<HttpServerRequest> flaky =
        request -> {
          boolean fails = requests.incrementAndGet() % 7 == 0;
          if (!fails) {
            taken.add(request.getHeader("webhook-id"));
          }
          answer(request, fails ? 503 : 204);
        };

    lane(outlet("acme", 0, 8, flaky), 300, _ -> {}).get();

    assertThat(taken).hasSize(300).doesNotHaveDuplicates();
  }

  @Test
  void anErasureConcernsALaneOnlyIfItsPageHasThatDevice() throws Exception {
    var inHand = new InHand();
    List<Boolean> disowned = new CopyOnWriteArrayList<>();
    Handler<HttpServerRequest> erasesMeanwhile =
        request -> {
          disowned.add(inHand.disown("van-0"));
          disowned.add(inHand.disown("van-1"));
          answer(request, 204);
        };
    var reads = new AtomicInteger();
    PageDelivery.Source erasesWhatItReadsFirst =
        _ -> {
          assertThat(inHand.disown("van-0")).isTrue();
          return page("acme", reads.getAndIncrement(), 1);
        };

    try (var pages =
        new PageDelivery(outlet("acme", 0, 1, erasesMeanwhile), ownership, inHand, _ -> {})) {
      var _ = pages.next(erasesWhatItReadsFirst);
    }

    assertThat(reads).hasValue(2);
    assertThat(disowned).containsExactly(true, false);
    assertThat(inHand.disown("van-1")).isTrue();
  }

  @Test
  void anOwnerThatWasFrozenSendsNothingUntilItKnowsThatItStillIsOne() throws Exception {
    var requests = new AtomicInteger();
    Handler<HttpServerRequest> freezesTheSender =
        request -> {
          if (requests.incrementAndGet() == 1) {
            owns = CompletableFuture.completedFuture(false);
            nanos.addAndGet(OwnerLease.LASTS.toNanos());
          }
          answer(request, requests.get() == 1 ? 503 : 204);
        };
    Future<?> lane = lane(outlet("acme", 0, 1, freezesTheSender), 1, _ -> {});

    assertThat(questions.tryAcquire(4, 20, TimeUnit.SECONDS)).isTrue();
    assertThat(requests).hasValue(1);
    owns = CompletableFuture.completedFuture(true);
    lane.get();
  }

  private static void answer(HttpServerRequest request, int status) {
    request.end().onSuccess(_ -> request.response().setStatusCode(status).end());
  }

  private Outlet outlet(
      String operator, int batch, int concurrency, Handler<HttpServerRequest> receiver) {
    int port =
        vertx
            .createHttpServer()
            .requestHandler(receiver)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    var webhook = new Webhook(URI.create("http://127.0.0.1:" + port), batch, concurrency);
    var filter =
        new AlertFilter(Set.of("speeding"), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), null);
    var networks = new SinkNetworks(List.of("loopback"));
    return new Outlet(
        new Sink("id", operator, webhook, null, filter, false, "start", 0, null),
        new WebhookDestination(webhook, networks, clients, () -> 0, ZoneDetails.NONE),
        new ZoneTags((_, _, _) -> List.of()),
        alert -> alert,
        ZoneDetails.NONE,
        room,
        _ -> {});
  }

  /// Delivers so many alerts, each of another device, and tells the size of each page that it
  /// reads.
  private Future<?> lane(Outlet outlet, int alerts, IntConsumer onRead) {
    return lanes.submit(
        () -> {
          try (var pages =
              new PageDelivery(outlet, ownership, new InHand(), _ -> failures.release())) {
            for (int done = 0; done < alerts; ) {
              int from = done;
              PageDelivery.Source source =
                  limit -> {
                    int count = Math.min(limit, alerts - from);
                    onRead.accept(count);
                    return page(outlet.sink().operator(), from, count);
                  };
              done += pages.next(source).alerts();
            }
          }
          return true;
        });
  }

  private static AlertLog.Page page(String operator, int from, int count) {
    var out = new AlertWriter();
    for (int i = from; i < from + count; i++) {
      out.beginGroup(DeviceKey.of(operator, "van-" + i), 0, 0, 1, 1, 0, 1, 1);
      out.notice("yard", 1, "0123456789abcdef", Alert.PRESUMED, new Notice.Speeding(100));
      out.endGroup();
    }
    byte[] groups = Arrays.copyOf(out.array(), out.size());
    return new AlertLog.Page(groups, count, AlertPlace.START, false, false);
  }
}
