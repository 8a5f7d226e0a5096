package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.binary.ManySenders;
import dev.waypost.server.problem.Problem;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BinaryProtocolTest {
  private final long seed = Seeds.ofThisRun();

  @Test
  void firstCopiesStayInOrderThroughRefusalsLostAnswersSplitsAndRestarts() throws Exception {
    int devices = 200;
    int rounds = 300;
    try (var nodes = new TestNodes(3, seed);
        var client =
            WaypostClient.connect(
                nodes.options(nodes.secret.adminKey()).withLinger(Duration.ofMillis(1)));
        var sender = client.newSender()) {
      nodes.shards.faultRate = 0.05;
      for (int seq = 0; seq < rounds; seq++) {
        var rows = new PositionWriter();
        for (int device = 0; device < devices; device++) {
          rows.add(position("acme", "d" + device, seq));
        }
        var _ = sender.send(rows);
        Thread.sleep(2);
        switch (seq % 100) {
          case 10, 40, 70 -> nodes.shards.splitOne();
          case 30 -> nodes.stop(seq / 100);
          case 80 -> nodes.start(seq / 100);
          default -> {}
        }
      }
      sender.flush();

      Map<String, Long> next = new HashMap<>();
      for (Position saved : nodes.shards.saved()) {
        long expected = next.getOrDefault(saved.device(), 0L);
        assertThat(saved.seq()).as("seed %d", seed).isLessThanOrEqualTo(expected);
        next.put(saved.device(), Math.max(expected, saved.seq() + 1));
      }
      assertThat(next.values()).as("seed %d", seed).hasSize(devices).containsOnly((long) rounds);
      assertThat(nodes.shards.saved().size())
          .as("retries happened")
          .isGreaterThan(devices * rounds);
    }
  }

  @Test
  void aSmallSenderAmongManyGathersItsRowsAndLosesNone() throws InterruptedException {
    try (var nodes = new TestNodes(1, seed);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      List<Message.Append> batches = new CopyOnWriteArrayList<>();
      nodes.shards.down = batch -> !batches.add(batch);
      long startNanos = System.nanoTime();
      for (int seq = 0; seq < 50; seq++) {
        ManySenders.comeTo(nodes.spacing);
        var _ = sender.send(position("acme", "truck", seq));
        if (seq == 0) {
          sender.flush();
        }
        Thread.sleep(20);
      }
      sender.flush();

      assertThat(nodes.shards.saved()).extracting(Position::seq).hasSize(50).isSorted();
      long spanMillis = (System.nanoTime() - startNanos) / 1_000_000;
      assertThat(batches).hasSizeLessThanOrEqualTo(3 + (int) (spanMillis / 300));
    }
  }

  @Test
  void aSenderSaysHowOldARetryIsAndHowLongItsCallerKeptTheRows() {
    try (var nodes = new TestNodes(1, seed);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      List<Origin> heard = new CopyOnWriteArrayList<>();
      nodes.shards.whileDown = new Problem(429, "busy", Duration.ofMillis(600));
      nodes.shards.down = batch -> heard.add(batch.origin()) && heard.size() == 1;

      sender.send(position("acme", "truck", 1)).join();
      sender
          .send(new PositionWriter().add(position("acme", "truck", 2)), Duration.ofSeconds(20))
          .join();

      assertThat(heard).extracting(Origin::sender).containsOnly(heard.getFirst().sender());
      assertThat(heard.getFirst().sender()).isNotEqualTo(Origin.ANONYMOUS);

      assertThat(heard.get(1).ageMillis()).isGreaterThanOrEqualTo(590);
      assertThat(heard.getLast().ageMillis()).isGreaterThanOrEqualTo(20_000);
    }
  }

  @Test
  void aNewConnectionsLateRowsAreLiveUnlessTheyWaitedBehindBacklog() {
    try (var nodes = new TestNodes(1, seed);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var late = client.newSender();
        var storm = client.newSender()) {
      List<Boolean> backlog = new CopyOnWriteArrayList<>();
      nodes.shards.down = batch -> !backlog.add(batch.origin().backlog());
      Position aged = Position.of("acme", "truck", 1, System.currentTimeMillis() - 60_000, 52, 21);

      late.send(new PositionWriter().add(aged), Duration.ofMinutes(1)).join();
      var stored = new PositionWriter();
      IntStream.range(0, 20_000).forEach(_ -> stored.add(aged));
      storm.send(stored).join();
      nodes.stop(0);
      nodes.start(0);
      storm.send(new PositionWriter().add(aged), Duration.ofMinutes(1)).join();

      assertThat(backlog.getFirst()).isFalse();
      assertThat(backlog.subList(1, backlog.size())).containsOnly(true);
    }
  }

  @Test
  void aLittleBacklogDoesNotExplainWhyALiveSenderIsLate() {
    try (var nodes = new TestNodes(1, seed);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      List<Boolean> backlog = new CopyOnWriteArrayList<>();
      nodes.shards.down = batch -> !backlog.add(batch.origin().backlog());
      for (long ageMillis : List.of(10_000L, 600_000L, 10_000L)) {
        long timeMillis = System.currentTimeMillis() - ageMillis;
        var row = new PositionWriter().add(Position.of("acme", "truck", 1, timeMillis, 52, 21));
        sender.send(row, Duration.ofSeconds(10)).join();
      }
      assertThat(backlog).containsExactly(false, false, false);
    }
  }

  @Test
  void aThousandShardsEachGetTheirOwnRows() {
    try (var nodes = new TestNodes(2, seed);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      while (nodes.shards.ranges().size() < 1000) {
        nodes.shards.splitOne();
      }
      List<Position> sent =
          IntStream.range(0, 5000).mapToObj(i -> position("acme", "d" + i, 1)).toList();
      var rows = new PositionWriter();
      sent.forEach(rows::add);
      var _ = sender.send(rows);
      sender.flush();
      assertThat(Set.copyOf(nodes.shards.saved())).as("seed %d", seed).isEqualTo(Set.copyOf(sent));
    }
  }

  @Test
  void goesRoundAnOwnerThatAcceptsConnectionsAndNeverAnswers() throws IOException {
    try (var nodes = new TestNodes(2, seed)) {
      nodes.stop(0);
      nodes.shards.owners = List.of(nodes.shards.owners.getFirst());
      try (var _ =
              new ServerSocket(nodes.ports.getFirst() + 1, 9, InetAddress.getLoopbackAddress());
          var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
          var sender = client.newSender()) {
        sender.send(position("acme", "truck", 1)).join();
      }
      assertThat(nodes.shards.saved()).containsExactly(position("acme", "truck", 1));
    }
  }

  @Test
  void nothingIsSentAfterARowHasFailed() {
    try (var nodes = new TestNodes(1, seed);
        var client =
            WaypostClient.connect(
                nodes.options(nodes.secret.adminKey()).withPatience(Duration.ofSeconds(20)));
        var sender = client.newSender()) {
      nodes.shards.down = batch -> firstSeq(batch) == 1;
      var _ = sender.send(position("acme", "truck", 1));
      assertThatThrownBy(sender::flush).hasMessage("the disk is nearly full");
      assertThatThrownBy(() -> sender.send(position("acme", "truck", 2)).join())
          .hasMessage("the disk is nearly full");
      assertThat(nodes.shards.saved()).isEmpty();
    }
  }

  @Test
  void aKeyActsOnlyForItsOperatorWithinItsScopesUntilRevoked() {
    try (var nodes = new TestNodes(1, seed)) {
      var sending = nodes.keys.issue("acme", Set.of(Scope.SEND), "");
      ClientOptions sends = nodes.options(sending.key());
      ClientOptions reads = nodes.options(nodes.keys.issue("acme", Set.of(Scope.READ), "").key());

      assertThat(WaypostClient.connect(sends).operator()).contains("acme");
      assertThat(readCursor(reads, null)).isEqualTo("acme>null");
      assertRefused(401, () -> send(nodes.options("wp_wrong"), "acme"));
      assertRefused(403, () -> send(sends, "rival"));
      assertRefused(403, () -> send(reads, "acme"));
      assertRefused(403, () -> readCursor(sends, null));
      assertRefused(403, () -> readCursor(reads, "rival"));
      assertThat(nodes.shards.saved()).isEmpty();

      try (var sender = WaypostClient.connect(sends).newSender()) {
        sender.send(position("acme", "truck", 1)).join();
        nodes.keys.revoke("acme", sending.stored().id());
        var _ = sender.send(position("acme", "truck", 2));
        assertRefused(401, sender::flush);
      }
      assertThat(nodes.shards.saved()).containsExactly(position("acme", "truck", 1));
    }
  }

  @Test
  void rotatingTheAdminKeyRevokesTheOldOneOnOpenConnectionsToo() {
    try (var nodes = new TestNodes(1, seed)) {
      ClientOptions first = nodes.options(nodes.secret.adminKey());
      String second;
      try (var sender = WaypostClient.connect(first).newSender()) {
        sender.send(position("acme", "truck", 1)).join();
        second = nodes.keys.rotateAdminKey();
        var _ = sender.send(position("acme", "truck", 2));
        assertRefused(401, sender::flush);
      }
      assertRefused(401, () -> send(first, "acme"));
      assertThat(nodes.shards.saved()).containsExactly(position("acme", "truck", 1));
      send(nodes.options(second), "acme");

      send(nodes.options(nodes.keys.rotateAdminKey()), "acme");
      assertRefused(401, () -> send(nodes.options(second), "acme"));
    }
  }

  @Test
  void damagedFramesSaveNothingInvalidAndLeaveTheNodeServing() throws Exception {
    var random = new Random(seed);
    try (var nodes = new TestNodes(1, seed)) {
      String key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key();
      Position good = position("acme", "truck", 1);
      byte[] rows = new PositionWriter().add(good).add(good).toByteArray();
      PositionCursor first = PositionCursor.over(rows);
      first.next();
      SlotRange slots =
          nodes.shards.ranges().stream().filter(r -> r.contains(first.slot())).findAny().get();
      for (int trial = 0; trial < 400; trial++) {
        var frames = new ByteWriter();
        new Frame(2, new Message.Append(slots, trial, 0, Origin.anonymous(0), rows)).write(frames);
        new Frame(3, new Message.ReadAlerts("acme", slots, "cursor", 5)).write(frames);
        byte[] damaged = frames.toByteArray();
        for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
          damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        }
        speak(nodes.ports.getFirst() + 1, trial % 10 == 0 ? null : key, damaged);
      }
      send(nodes.options(key), "acme");

      var revalidated = new PositionWriter();
      nodes.shards.saved().forEach(revalidated::add);
      assertThat(nodes.shards.saved())
          .as("seed %d", seed)
          .allMatch(p -> p.operator().equals("acme"));
      while (nodes.budget.heldBytes() + nodes.credit.heldBytes() != 0) {
        Thread.sleep(10);
      }
    }
  }

  /// A shard takes a sender that has no operator, or several, to hold up the waits of all.
  @Test
  void anOperatorsBatchesNeverPassForThoseOfASenderThatMixesOperators() throws IOException {
    try (var nodes = new TestNodes(1, seed)) {
      List<Message.Append> offered = new CopyOnWriteArrayList<>();
      nodes.shards.down = offered::add;
      for (String operator : List.of("acme", "acme", "rival")) {
        byte[] rows = new PositionWriter().add(position(operator, "truck", 1)).toByteArray();
        var frames = new ByteWriter();
        new Frame(2, batchOf(new Origin(1, 0), new byte[0])).write(frames);
        new Frame(3, batchOf(new Origin(1, 0), rows)).write(frames);
        new Frame(4, batchOf(Origin.anonymous(0), rows)).write(frames);
        String key = nodes.keys.issue(operator, Scope.OF_OPERATOR, "").key();
        speak(nodes.ports.getFirst() + 1, key, frames.toByteArray());
      }

      List<Long> senders = offered.stream().map(batch -> batch.origin().sender()).toList();
      long acme = senders.getFirst();
      long rival = senders.get(4);
      assertThat(senders).containsExactly(acme, 0L, acme, 0L, rival, 0L);
      assertThat(List.of(acme, rival, Origin.ANONYMOUS)).doesNotHaveDuplicates();
    }
  }

  private static Message.Append batchOf(Origin origin, byte[] rows) {
    return new Message.Append(SlotRange.ALL, 1, 0, origin, rows);
  }

  private static void speak(int port, String key, byte[] frames) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      if (key != null) {
        var hello = new ByteWriter();
        new Frame(1, new Message.Hello(Frame.VERSION, key)).write(hello);
        socket.getOutputStream().write(hello.toByteArray());
        assertThat(socket.getInputStream().read()).isPositive();
      }
      socket.getOutputStream().write(frames);
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (SocketException _) {
      // A node may hang up on a bad frame before the rest is written.
    }
  }

  private static long firstSeq(Message.Append batch) {
    var row = PositionCursor.over(batch.rows());
    row.next();
    return row.seq();
  }

  private static void send(ClientOptions options, String operator) {
    try (var sender = WaypostClient.connect(options).newSender()) {
      var _ = sender.send(position(operator, "truck", 1));
      sender.flush();
    }
  }

  private static String readCursor(ClientOptions options, String operator) {
    try (var feed = WaypostClient.connect(options).alerts(operator, null)) {
      return feed.next(Duration.ZERO).cursor();
    }
  }

  private static void assertRefused(int status, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            WaypostException.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  static Position position(String operator, String device, long seq) {
    return Position.of(operator, device, seq, 1_800_000_000_000L + seq * 1000, 52.2, 21.0);
  }
}
