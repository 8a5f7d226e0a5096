package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Credit;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// One of a node's shards answers nothing, and the same senders have rows for the others.
@Timeout(240)
class LateShardTest {
  private static final SlotRange LATE = SlotRange.ALL.split(3).getFirst();
  private static final SlotRange OTHER = SlotRange.ALL.split(3).getLast();
  private static final FlowKey FLOW = new FlowKey("acme", false);
  private static final int BATCH_BYTES = 128 << 10;
  private static final int MOST_BYTES = 32 << 20;
  private static final int DEVICES = 3_000;

  private final AtomicLong nanos = new AtomicLong();
  private final Credit credit = new Credit(MOST_BYTES, nanos::get);

  @Test
  void theOthersAreSavedThroughTheSameConnectionAndItsRowsFollowInOrder() {
    int rounds = 60;
    try (var nodes = new TestNodes(1, 1);
        var client =
            WaypostClient.connect(
                nodes
                    .options(nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key())
                    .withWindowBytes(1 << 20));
        var sender = client.newSender()) {
      send(sender, 0).join();
      var goesOn = new CompletableFuture<Void>();
      nodes.shards.answeringFor = slots -> slots.equals(LATE) ? goesOn : nodes.shards.answering;
      var sends = IntStream.range(1, rounds).mapToObj(seq -> send(sender, seq)).toList();

      await()
          .forever()
          .until(
              () ->
                  nodes.shards.saved().stream().filter(row -> row.seq() == rounds - 1).count()
                      >= IntStream.range(0, DEVICES).filter(van -> !isLate(van)).count());
      assertThat(sends).noneMatch(CompletableFuture::isDone);
      await().forever().until(() -> nodes.reported.stream().anyMatch(LateShardTest::namesSender));
      goesOn.complete(null);
      sender.flush();

      Map<String, Long> next = new HashMap<>();
      for (Position saved : nodes.shards.saved()) {
        long expected = next.getOrDefault(saved.device(), 0L);
        assertThat(saved.seq()).isLessThanOrEqualTo(expected);
        next.put(saved.device(), Math.max(expected, saved.seq() + 1));
      }
      assertThat(next.values()).hasSize(DEVICES).containsOnly((long) rounds);
    }
  }

  @Test
  void itsBatchesLeaveTheCreditToTheOthersOnceItIsOverdue() {
    handOn(OTHER).answered(null);
    List<Credit.Grant> stuck = fill(LATE);
    assertThat(hasCredit()).isFalse();

    pass(600);
    assertThat(hasCredit()).isTrue();
    assertThat(handOn(OTHER).isSurplus(false)).isFalse();
    assertThat(stuck.getFirst().isCrowded()).isTrue();
    assertThat(handOn(LATE).isSurplus(false)).isTrue();
  }

  @Test
  void itShowsAsOverloadThoughEveryConnectionIsRead() {
    handOn(OTHER).answered(null);
    List<Credit.Grant> stuck = fill(LATE);
    pass(600);
    assertThat(credit.waiting()).isZero();
    assertThat(credit.heldBack()).isOne();

    stuck.forEach(grant -> grant.answered(null));
    assertThat(credit.heldBack()).isZero();
  }

  @Test
  void aNewStreamStillGetsInAsFarAsMemoryAllows() {
    handOn(OTHER).answered(null);
    fill(LATE);
    pass(600);
    while (!handOn(LATE).isSurplus(true)) {
      assertThat(credit.heldBytes()).isLessThanOrEqualTo(MOST_BYTES / 4);
    }
    assertThat(credit.heldBytes()).isGreaterThan(MOST_BYTES / 4);
    assertThat(hasCredit()).isTrue();
    var quiet = credit.take(new FlowKey("quiet", false), 100).forShard(LATE);
    assertThat(quiet.isSurplus(false)).isFalse();
  }

  /// A request over HTTP is not handed back.
  @Test
  void anOperatorThatGoesOnSendingToItLeavesRoomForTheOthers() {
    handOn(OTHER).answered(null);
    fill(LATE);
    pass(600);
    while (hasCredit()) {
      handOn(LATE);
    }
    assertThat(credit.heldBytes()).isEqualTo(MOST_BYTES / 2);
    assertThat(credit.ask(new FlowKey("quiet", false), 100, () -> {}).hadToWait()).isFalse();
  }

  @Test
  void itStaysApartWhileItRefusesAndUntilItSaves() {
    handOn(OTHER).answered(null);
    List<Credit.Grant> stuck = fill(LATE);
    pass(600);
    stuck.forEach(Credit.Grant::refused);
    pass(100);
    List<Credit.Grant> again = IntStream.range(0, 8).mapToObj(_ -> handOn(LATE)).toList();
    assertThat(hasCredit()).isTrue();

    again.forEach(grant -> grant.answered(null));
    pass(100);
    assertThat(fill(LATE)).noneMatch(Credit.Grant::isCrowded);
  }

  @Test
  void ifAllShardsAreSlowNothingIsReadOrHandedBack() {
    List.of(LATE, OTHER).forEach(slots -> handOn(slots).answered(null));
    handOn(LATE);
    pass(100);
    List<Credit.Grant> stuck = fill(OTHER);
    IntStream.range(0, 30).forEach(_ -> pass(100));
    assertThat(hasCredit()).isFalse();
    assertThat(stuck).noneMatch(grant -> grant.isCrowded() || grant.isSurplus(false));
  }

  @Test
  void tooManyLateSendersOfOneOperatorHoldUpOnlyThatOne() {
    LongStream.rangeClosed(1, 1_000).forEach(id -> credit.take(FLOW, 1).sentBy(id));
    assertThat(pass(600)).extracting(Holdup::operator).containsExactly("acme");
  }

  @Test
  @KnownBug("late-shard-holds-up-every-sender")
  void andOnlyOnTheShardsThatDoNotHearFromThem() {
    LongStream.rangeClosed(1, 1_000).forEach(id -> credit.take(FLOW, 1).sentBy(id).forShard(LATE));
    assertThat(pass(600)).allMatch(LateShardTest::namesSender);
  }

  private Credit.Grant handOn(SlotRange slots) {
    return credit.take(FLOW, BATCH_BYTES).forShard(slots);
  }

  private List<Credit.Grant> fill(SlotRange slots) {
    List<Credit.Grant> grants = new ArrayList<>();
    while (hasCredit()) {
      grants.add(handOn(slots));
      assertThat(grants).hasSizeLessThan(20);
    }
    return grants;
  }

  private boolean hasCredit() {
    Credit.Grant asked = credit.ask(FLOW, BATCH_BYTES, () -> {});
    asked.cancel();
    return !asked.hadToWait();
  }

  private List<Holdup> pass(long millis) {
    nanos.addAndGet(Duration.ofMillis(millis).toNanos());
    return credit.tick();
  }

  private static boolean namesSender(Holdup holdup) {
    return holdup.kind() == Holdup.Kind.LATE && Origin.isNamed(holdup.sender());
  }

  private static boolean isLate(int van) {
    return LATE.contains(DeviceKey.slot("acme", "van-" + van));
  }

  /// The rows have no time, so none is backlog however long the test takes.
  private static CompletableFuture<Void> send(PositionSender sender, int seq) {
    var rows = new PositionWriter();
    for (int van = 0; van < DEVICES; van++) {
      rows.add(Position.of("acme", "van-" + van, seq, Position.ABSENT, 52, 21));
    }
    return sender.send(rows);
  }
}
