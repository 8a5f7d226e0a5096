package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A node whose shards answer nothing for a while, and real clients that flood it.
class CreditTest {
  private static final int ROWS = 200_000;

  @Test
  void aFloodIsLeftUnreadAndNeverRefusedWhileOthersGetIn() throws InterruptedException {
    List<WaypostException> retries = new CopyOnWriteArrayList<>();
    try (var nodes = new TestNodes(1, 1);
        var flood = WaypostClient.connect(optionsOf(nodes, "flood").withOnRetry(retries::add));
        var quiet = WaypostClient.connect(optionsOf(nodes, "quiet"));
        var flooding = flood.newSender();
        var quietly = quiet.newSender()) {
      nodes.shards.answering = new CompletableFuture<>();
      var rows = new PositionWriter();
      for (int i = 0; i < ROWS; i++) {
        rows.add(Position.of("flood", "truck-" + i, 1, System.currentTimeMillis(), 52, 21));
      }
      var sent = flooding.send(rows);
      awaitThat(() -> nodes.credit.waiting() == 1);
      String body = "{\"device\":\"van\",\"seq\":1,\"lat\":52,\"lon\":21}\n".repeat(1_000);
      var posted = CompletableFuture.runAsync(() -> flood.http().post("/v1/positions", body));
      awaitThat(() -> nodes.credit.waiting() == 2);
      var other = quietly.send(Position.of("quiet", "bus", 1, System.currentTimeMillis(), 52, 21));
      awaitThat(() -> nodes.shards.saved().getLast().operator().equals("quiet"));

      // By then a client has given up on a node that says nothing.
      awaitThat(
          () ->
              nodes.credit.tick().stream()
                  .anyMatch(
                      holdup ->
                          holdup.operator().equals("flood")
                              && holdup.delayNanos() > 1_600_000_000));
      assertThat(nodes.credit.heldBytes()).isLessThan(1 << 20);
      nodes.shards.answering.complete(null);
      CompletableFuture.allOf(sent, posted, other).join();

      assertThat(retries).isEmpty();
      assertThat(nodes.shards.saved()).hasSize(ROWS + 1_001);
      awaitThat(() -> nodes.credit.heldBytes() == 0);
    }
  }

  @Test
  void aLateGatewayIsReportedByItsOwnNameAndItsRowsAge() throws InterruptedException {
    try (var nodes = new TestNodes(1, 1);
        var admin = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var gateway = admin.newSender()) {
      var rows = new PositionWriter();
      for (int i = 0; i < 100; i++) {
        rows.add(Position.of("op" + i % 2, "van" + i, 1, System.currentTimeMillis(), 52, 21));
      }
      nodes.shards.answering = new CompletableFuture<>();
      var sent = gateway.send(rows, Duration.ofSeconds(60));

      awaitThat(() -> nodes.reported.size() > 1);
      assertThat(nodes.reported)
          .anyMatch(each -> each.kind() == Holdup.Kind.BEHIND && each.delayNanos() >= 60e9)
          .noneMatch(each -> each.kind() == Holdup.Kind.LATE && each.delayNanos() >= 60e9)
          .allMatch(holdup -> holdup.sender() > 0);
      nodes.shards.answering.complete(null);
      sent.join();
    }
  }

  @ParameterizedTest
  @CsvSource({"new,TURNED_AWAY", "known,LIMITED"})
  void aRequestThatALimitRefusesIsReportedByWhetherItHadOtherDevices(String first, Holdup.Kind kind)
      throws InterruptedException {
    try (var nodes = new TestNodes(1, 1);
        var client =
            WaypostClient.connect(optionsOf(nodes, "acme").withPatience(Duration.ofSeconds(5)))) {
      nodes.shards.limited = row -> row.device().equals("new");
      String row = "{\"device\":\"%s\",\"seq\":1,\"lat\":52,\"lon\":21}\n";
      String body = row.formatted(first) + row.formatted("new");
      assertThatThrownBy(() -> client.http().post("/v1/positions", body))
          .hasMessageContaining("at a limit");

      awaitThat(() -> nodes.reported.stream().anyMatch(each -> each.kind().isOfLimit()));
      assertThat(nodes.reported)
          .filteredOn(each -> each.kind().isOfLimit())
          .allMatch(each -> each.kind() == kind && each.operator().equals("acme"));
    }
  }

  @Test
  void aQueueBehindALimitStopsWaitsForAQuarterOfAnHour() {
    AtomicLong nanos = new AtomicLong();
    Credit credit = new Credit(32 << 20, nanos::get);
    var refusal = new Problem(429, "at a limit", Duration.ofSeconds(6)).with("limit", "devices");
    for (int minute = 0; minute < 20; minute++) {
      nanos.set(Duration.ofMinutes(minute).toNanos());
      credit.take(new FlowKey("acme", false), 100).withQueue().answered(refusal);
      assertThat(credit.tick()).extracting(Holdup::stopsWaits).containsExactly(minute < 15);
    }
  }

  @Test
  void bytesThatAreSlowToComeGiveUpTheirCreditAndAreNotOurDelay() {
    AtomicLong nanos = new AtomicLong();
    Credit credit = new Credit(32 << 20, nanos::get);
    FlowKey flow = new FlowKey("acme", false);
    Credit.Grant trickling = credit.ask(flow, 30 << 20, () -> {});
    AtomicBoolean granted = new AtomicBoolean();
    Credit.Grant next = credit.ask(flow, 1 << 20, () -> granted.set(true));
    assertThat(next.hadToWait()).isTrue();

    nanos.addAndGet(1_100_000_000);
    credit.tick();
    assertThat(granted).isTrue();
    next.cancel();

    nanos.addAndGet(60_000_000_000L);
    trickling.arrived(flow).answered(null);
    assertThat(credit.tick()).isEmpty();
  }

  private static ClientOptions optionsOf(TestNodes nodes, String operator) {
    return nodes.options(nodes.keys.issue(operator, Scope.OF_OPERATOR, "").key());
  }

  private static void awaitThat(BooleanSupplier condition) throws InterruptedException {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).isLessThan(1_500);
      Thread.sleep(20);
    }
  }
}
