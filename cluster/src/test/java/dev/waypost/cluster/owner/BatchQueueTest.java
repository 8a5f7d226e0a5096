package dev.waypost.cluster.owner;

import static dev.waypost.model.SlotRange.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.owner.BatchQueue.Batch;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  private static final long SECOND = 1_000_000_000;

  private final BatchQueue queue = new BatchQueue(ALL, new Senders(null, 0), 32 << 20);

  @Test
  void aStreamGoesOnOnlyFromTheBatchBefore() {
    assertRefused(Reason.HOLE, () -> offer(ALL, 1, 1, live("a"), 0));
    offer(ALL, 1, 0, live("a"), 0);
    assertRefused(Reason.HOLE, () -> offer(ALL, 1, 2, live("a"), 0));

    assertThat(queue.reset(new SlotRange(0, 10), 0)).hasSize(1);

    assertRefused(Reason.HOLE, () -> offer(new SlotRange(0, 10), 1, 1, live("a"), 0));
    assertRefused(Reason.NOT_OWNER, () -> offer(ALL, 2, 0, live("a"), 0));
  }

  @Test
  void whatAnOutageHeldUpLeavesOldestFirstAndEachStreamInOrder() {
    queue.onOutage(0, 16 * SECOND);
    Batch small = closedAt(1, 0, 5);
    Batch smallLater = closedAt(1, 1, 10);
    Batch smallLive = closedAt(1, 2, 17);
    Batch behindLive = closedAt(1, 3, 1);
    Batch lateBefore = closedAt(2, 0, -5);
    Batch afterThat = closedAt(2, 1, 3);
    Batch large = closedAt(3, 0, 2);
    Batch datedEarlier = closedAt(3, 1, 1);
    Batch largeLater = closedAt(3, 2, 7);

    assertThat(queue.take(1 << 30, 0, 20 * SECOND).live())
        .containsExactly(
            lateBefore,
            large,
            datedEarlier,
            afterThat,
            small,
            largeLater,
            smallLater,
            smallLive,
            behindLive);
  }

  @Test
  void aSenderThatIsFarBehindGoesFirstOnlyForAsLongAsTheOutageLasted() {
    queue.onOutage(0, 8 * SECOND);
    Batch live = closedAt(1, 0, 19);
    Batch farBehind = closedAt(2, 0, -3_600);
    Batch heldUp = closedAt(3, 0, 5);

    assertThat(queue.take(1 << 30, 0, 20 * SECOND).live()).containsExactly(heldUp, live, farBehind);
  }

  private Batch closedAt(long stream, long number, int second) {
    var origin = new Origin(stream, (20 - second) * 1_000);
    return queue.offer(
        ALL, stream, number, origin, new FlowKey("a", false), live("a"), 20 * SECOND);
  }

  @Test
  void aFloodDelaysOnlyItsOwnOperator() {
    for (int batch = 0; batch < 50; batch++) {
      offer(ALL, 1, batch, live("flood"), 0);
    }

    Batch quiet = offer(ALL, 2, 0, live("quiet"), SECOND);

    assertThat(queue.take(3L * quiet.rows.length, 0, 0).live()).contains(quiet).hasSize(3);
  }

  @Test
  void theQueueIsBoundedAndKeepsRoomForOthers() {
    assertRefused(
        Reason.OVERLOADED,
        () -> {
          byte[] rows = live("flood");
          for (int batch = 0; batch < 100_000; batch++) {
            offer(ALL, 1, batch, rows, 0);
          }
        });
    assertThat(queue.readyBytes(false)).isLessThanOrEqualTo(16 << 20);
    offer(ALL, 2, 0, live("quiet"), 0);
  }

  @Test
  void livePositionsGoFirstButBacklogNeverStarves() {
    List<Batch> backlog = new ArrayList<>();
    for (int batch = 0; batch < 50; batch++) {
      backlog.add(offer(ALL, 1, batch, rows("a", 1_700_000_000_000L), 0));
      offer(ALL, 2, batch, live("b"), 1);
    }

    List<Batch> taken = queue.take(20L * live("a").length, Long.MAX_VALUE, 0).batches();

    assertThat(taken).hasSize(20).filteredOn(backlog::contains).isEqualTo(backlog.subList(0, 2));
  }

  @Test
  void aStreamKeepsItsOrderWhenItsBatchesDifferInKind() {
    Batch first = offer(ALL, 1, 0, rows("a", 1_700_000_000_000L), 0);
    Batch second = offer(ALL, 1, 1, live("b"), 1);

    assertThat(queue.take(1 << 20, 0, 0).batches()).isEmpty();
    assertThat(queue.take(1 << 20, 1 << 20, 0).backlog()).containsExactly(first, second);
  }

  @Test
  void backlogThatFollowsLiveBatchesInItsStreamIsStillBacklogAndStaysBehindThem() {
    Batch first = offer(ALL, 1, 0, live("a"), 0);
    Batch second = offer(ALL, 1, 1, live("a"), 0);
    Batch old = offer(ALL, 1, 2, rows("a", 1_700_000_000_000L), 0);

    assertThat(queue.take(first.rows.length, 1 << 20, 0).batches()).containsExactly(first);
    assertThat(queue.take(1 << 20, 0, 0).batches()).containsExactly(second);
    assertThat(queue.take(1 << 20, 1 << 20, 0).backlog()).containsExactly(old);
  }

  @Test
  void theBacklogOfManyOperatorsLeavesLivePositionsTheirWholeQueue() {
    for (int stream = 0; stream < 20; stream++) {
      long id = stream;
      byte[] rows = rows("operator" + stream, 1_700_000_000_000L);
      assertRefused(
          Reason.OVERLOADED,
          () -> {
            for (int batch = 0; batch < 100_000; batch++) {
              offer(ALL, id, batch, rows, 0);
            }
          });
    }
    byte[] rows = live("a");
    for (int batch = 0; batch < 1_000; batch++) {
      offer(ALL, 99, batch, rows, 0);
    }

    assertThat(queue.readyBytes(false)).isGreaterThan(1_000L * rows.length);
  }

  @Test
  void aSlowedOperatorWaitsWhileOthersGoOn() {
    Batch slowed = offer(ALL, 1, 0, live("a"), 0);
    Batch other = offer(ALL, 2, 0, live("b"), 0);
    queue.slow("a"::equals);
    assertThat(queue.take(1 << 20, 0, 0).batches()).containsExactly(other);
    assertThat(queue.readyBytes(false)).isZero();
    queue.slow(_ -> false);
    assertThat(queue.take(1 << 20, 0, 0).batches()).containsExactly(slowed);
  }

  private Batch offer(SlotRange slots, long stream, long number, byte[] rows, long nowNanos) {
    Origin origin = Origin.anonymous(0);
    return queue.offer(
        slots,
        stream,
        number,
        origin,
        FlowKey.of(rows, 0, rows.length, System.currentTimeMillis()),
        rows,
        nowNanos);
  }

  private static void assertRefused(Reason reason, ThrowingCallable offer) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(offer)
        .extracting(RefusedException::reason)
        .isEqualTo(reason);
  }

  private static byte[] live(String operator) {
    return rows(operator, System.currentTimeMillis());
  }

  private static byte[] rows(String operator, long timeMillis) {
    PositionWriter rows = new PositionWriter();
    for (int i = 0; i < 100; i++) {
      rows.add(Position.of(operator, "truck", i, timeMillis, 52, 21));
    }
    return rows.toByteArray();
  }
}
