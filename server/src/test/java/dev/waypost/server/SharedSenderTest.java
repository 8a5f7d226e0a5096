package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// One Java sender carries several operators, of which the cluster refuses one.
@Timeout(120)
class SharedSenderTest {
  private static final int DEVICES = 20;

  /// It holds about 25 rounds of two operators, and 500 rows.
  private static final int SMALL_WINDOW = 32 << 10;

  @AutoClose private final TestNodes nodes = new TestNodes(1, 1);
  private final ClientOptions options =
      nodes.options(nodes.secret.adminKey()).withLinger(Duration.ofMillis(1));

  @BeforeEach
  void limitAcme() {
    nodes.shards.limitedFor = Duration.ofMillis(20);
    nodes.shards.limited = row -> row.operator().equals("acme");
  }

  @Test
  void itsRowsFollowInOrderOnceTheLimitIsRaised() {
    nodes.shards.faultRate = 0.05;
    try (var client = WaypostClient.connect(options);
        var sender = client.newSender()) {
      for (int seq = 0; seq < 60; seq++) {
        var _ = sender.send(round(seq, DEVICES));
        awaitSaved("globex", seq + 1);
        switch (seq) {
          case 10, 45 -> nodes.shards.splitOne();
          case 20 -> nodes.shards.limited = _ -> false;
          case 30 -> nodes.shards.limited = row -> row.device().equals("van-1") && isAcme(row);
          case 50 -> nodes.shards.limited = _ -> false;
          default -> {}
        }
      }
      sender.flush();
    }

    Map<String, Long> next = new HashMap<>();
    for (Position saved : nodes.shards.saved()) {
      String device = saved.operator() + "/" + saved.device();
      long expected = next.getOrDefault(device, 0L);
      assertThat(saved.seq()).isLessThanOrEqualTo(expected);
      next.put(device, Math.max(expected, saved.seq() + 1));
    }
    assertThat(next.values()).hasSize(2 * DEVICES).containsOnly(60L);
  }

  @Test
  void onlyItsOwnRowsOfAMixedSendKeepTheWindow() {
    try (var client = WaypostClient.connect(options.withWindowBytes(SMALL_WINDOW));
        var sender = client.newSender()) {
      List<CompletableFuture<Void>> sends = sendRounds(sender, 300, 1);

      awaitSaved("globex", 300);
      assertThat(sends).noneMatch(CompletableFuture::isDone);
      nodes.shards.limited = _ -> false;
      sender.flush();
      assertThat(sends).allMatch(send -> send.isDone() && !send.isCompletedExceptionally());
    }
  }

  @Test
  void itsRowsAreGivenBackInOrderHoweverManyWindowsTheyWouldFill() {
    List<Position> back = new CopyOnWriteArrayList<>();
    Set<String> named = ConcurrentHashMap.newKeySet();
    try (var client = WaypostClient.connect(options.withWindowBytes(SMALL_WINDOW));
        var sender =
            client.newSender(
                (cause, rows) -> {
                  named.add(String.valueOf(cause.operator()));
                  for (var row = PositionCursor.over(rows); row.next(); ) {
                    back.add(row.toPosition());
                  }
                })) {
      List<CompletableFuture<Void>> sends = new ArrayList<>(sendRounds(sender, 200, DEVICES));
      sender.flush();

      assertThat(distinctSaved("globex")).isEqualTo(200 * DEVICES);
      assertThat(sends).allMatch(CompletableFuture::isCompletedExceptionally);
      assertThat(named).containsExactly("acme");
      assertThat(back).hasSize(200 * DEVICES).allMatch(SharedSenderTest::isAcme);
      assertThat(back.stream().filter(row -> row.device().equals("van-7")).map(Position::seq))
          .isSorted();
      sender.send(Position.of("globex", "van-0", 200, 200, 52, 21)).join();
    }
  }

  /// Or the shards would take the whole gateway for late, and stop the others' waits.
  @Test
  void itsRowsGoUnderAnotherNameThanTheOthers() {
    List<Message.Append> batches = new CopyOnWriteArrayList<>();
    try (var client = WaypostClient.connect(options);
        var sender = client.newSender()) {
      sendRounds(sender, 1, DEVICES);
      awaitSaved("globex", 1);
      nodes.shards.down = batch -> !batches.add(batch);
      sender.send(Position.of("globex", "van-0", 1, 1, 52, 21)).join();
      while (sendersOf(batches, "acme").isEmpty()) {
        LockSupport.parkNanos(1_000_000);
      }
    }

    assertThat(sendersOf(batches, "globex"))
        .hasSize(1)
        .doesNotContainAnyElementsOf(sendersOf(batches, "acme"));
  }

  private static List<Long> sendersOf(List<Message.Append> batches, String operator) {
    return batches.stream()
        .filter(
            batch -> {
              var row = PositionCursor.over(batch.rows());
              return row.next() && row.operator().equals(operator);
            })
        .map(batch -> batch.origin().sender())
        .distinct()
        .toList();
  }

  private static List<CompletableFuture<Void>> sendRounds(
      PositionSender sender, int rounds, int ofAcme) {
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    for (int seq = 0; seq < rounds; seq++) {
      sends.add(sender.send(round(seq, ofAcme)));
    }
    return sends;
  }

  private static PositionWriter round(int seq, int ofAcme) {
    var rows = new PositionWriter();
    for (int van = 0; van < DEVICES; van++) {
      rows.add(Position.of("globex", "van-" + van, seq, seq, 52, 21));
      if (van < ofAcme) {
        rows.add(Position.of("acme", "van-" + van, seq, seq, 52, 21));
      }
    }
    return rows;
  }

  private static boolean isAcme(Position row) {
    return row.operator().equals("acme");
  }

  private long distinctSaved(String operator) {
    return nodes.shards.saved().stream()
        .filter(row -> row.operator().equals(operator))
        .distinct()
        .count();
  }

  private void awaitSaved(String operator, int rounds) {
    while (distinctSaved(operator) < (long) rounds * DEVICES
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
