package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.waypost.cluster.owner.Scheduler.Conditions;
import dev.waypost.cluster.owner.Scheduler.Draft;
import dev.waypost.engine.tick.Delay;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An owner with a core of its own, whose entries are applied one after another.
class SchedulerTest {
  private static final long MILLI = 1_000_000;
  private static final double NANOS_PER_BYTE = 100;

  /// About 13 ms of work.
  private static final byte[] ROWS = new byte[128 << 10];

  private final Scheduler scheduler =
      new Scheduler(SlotRange.ALL, null, _ -> List.of(), 1L << 40, 0);
  private final Queue<Long> landingNanos = new ArrayDeque<>();
  private final List<Draft> drafts = new ArrayList<>();
  private long nowNanos;
  private long busyUntilNanos;
  private long mostInFlightNanos;
  private long streams;
  private boolean othersFillCores;
  private boolean heldWaits;
  private double crowding = 1;
  private long commitMillis;
  private int mostInFlight;

  @Test
  void aFloodKeepsTheCoreBusyWithLittleInFlight() {
    offer(false, 1_000);
    run(10_000, false, false);
    assertThat(workMillis(BatchQueue.Load::live)).isBetween(9_900L, 10_200L);
    assertThat(mostInFlightNanos).isLessThan(120 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesDoNotShrinkWhenOtherThreadsTakeMostOfTheCore(boolean backlog) {
    offer(backlog, 2_000);
    run(2_000, false, false);
    int bytes = BatchQueue.Load.bytesOf(drafts.getLast().load().batches());

    crowding = 2.5;
    run(2_000, false, false);

    assertThat(BatchQueue.Load.bytesOf(drafts.getLast().load().batches())).isEqualTo(bytes);
  }

  @Test
  void aSecondEntryInFlightHidesTheRoundTrip() {
    commitMillis = 30;
    offer(false, 1_000);
    run(10_000, false, false);
    assertThat(workMillis(BatchQueue.Load::live)).isGreaterThan(9_800L);
    assertThat(mostInFlight).isEqualTo(2);
  }

  @Test
  void aFullEntryGoesAloneWhileOtherOwnersKeepTheCoresBusy() {
    othersFillCores = true;
    offer(false, 1_000);
    run(5_000, false, false);
    assertThat(mostInFlight).isOne();
  }

  @Test
  void andBacklogThenHasOnlyItsTenth() {
    othersFillCores = true;
    offer(true, 1_000);
    run(10_000, false, false);
    assertThat(workMillis(BatchQueue.Load::backlog)).isBetween(700L, 1_100L);
  }

  @Test
  void butSmallOnesStillFollowOneAnotherThroughASlowDisk() {
    othersFillCores = true;
    commitMillis = 600;
    for (int i = 0; i < 100; i++) {
      offer(false, new byte[100]);
      run(50, false, false);
    }
    assertThat(mostInFlight).isEqualTo(3);
  }

  @Test
  void andATrickleOfBacklogKeepsUpWithThem() {
    commitMillis = 600;
    for (int i = 0; i < 200; i++) {
      offer(false, new byte[100]);
      offer(true, new byte[100]);
      run(50, false, false);
      assertThat(scheduler.queue().readyBytes(true)).isEqualTo(scheduler.queue().readyBytes(false));
    }
  }

  @Test
  void aLiveBatchIsLoggedAtOnceAmidBacklog() {
    offer(true, 1_000);
    for (int i = 0; i < 20; i++) {
      run(407, false, false);
      drafts.clear();
      offer(false, new byte[100]);
      run(110, false, false);
      assertThat(drafts).anyMatch(draft -> !draft.load().live().isEmpty());
    }
  }

  @Test
  void backlogHasAllTheTimeThatIsLeft() {
    offer(true, 1_000);
    run(10_000, false, false);
    assertThat(workMillis(BatchQueue.Load::backlog)).isBetween(9_900L, 10_200L);
    assertThat(mostInFlightNanos).isLessThan(120 * MILLI);
  }

  @Test
  void itIsAStormOnlyWhileItHasToWait() {
    offer(true, 10);
    offer(false, 200);
    run(400, false, false);
    assertThat(scheduler.isInStorm(nowNanos)).isFalse();
    run(5_000, false, false);

    offer(true, 200);
    run(2_000, false, false);
    assertThat(scheduler.isInStorm(nowNanos)).isTrue();
    run(3_000, false, false);
    assertThat(scheduler.isInStorm(nowNanos)).isFalse();
  }

  @Test
  void andATenthWhileLivePositionsWait() {
    offer(true, 1_000);
    offer(false, 1_000);
    run(10_000, false, true);
    assertThat(workMillis(BatchQueue.Load::backlog)).isBetween(700L, 1_100L);
    assertThat(drafts).allMatch(draft -> draft.backlog().heldPositions() <= 300);
  }

  @Test
  void howeverSmallItsBatchesAre() {
    for (int i = 0; i < 20_000; i++) {
      offer(true, new byte[1_000]);
    }
    offer(false, 1_000);
    run(10_000, false, true);

    assertThat(workMillis(BatchQueue.Load::backlog)).isBetween(700L, 1_100L);
  }

  @Test
  void onceItHasAllComeItsHeldPositionsHaveThatTenth() {
    offer(false, 1_000);
    run(10_000, false, true);

    assertThat(drafts.stream().mapToLong(draft -> draft.backlog().heldPositions()).sum())
        .as("at about a microsecond each")
        .isBetween(1_000_000L, 1_200_000L);
  }

  @Test
  void andOtherwiseOnePortionFollowsAnotherWithoutAwaitingATurn() {
    heldWaits = true;
    commitMillis = 40;
    run(10_000, false, false);

    assertThat(drafts).hasSize(250).allMatch(draft -> draft.backlog().heldPositions() == 30_000);
    assertThat(mostInFlight).isOne();
    assertThat(scheduler.awaitsLanding()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotWhileLivePositionsOrTheStandbyNeedTheTime(boolean standby) {
    heldWaits = true;
    commitMillis = 40;
    run(10_000, standby, !standby);

    assertThat(drafts).hasSizeLessThan(110);
  }

  @Test
  void anOwnerWhoseStandbyIsBehindWorksAQuarterOfTheTime() {
    offer(false, 1_000);
    run(10_000, true, false);
    assertThat(workMillis(BatchQueue.Load::live)).isBetween(2_300L, 2_600L);
  }

  @Test
  void aQuietShardLogsAtOnceAndABusyOneOnceAnInterval() {
    for (int i = 0; i < 1_000; i++) {
      offer(false, new byte[100]);
      run(10, false, false);
      assertThat(drafts).isNotEmpty();
    }
    assertThat((long) drafts.size())
        .isCloseTo(10_000 / Pacer.STEADY_INTERVAL.toMillis(), within(10L));
  }

  /// On a slow machine, a turn of a full shard's stream is this much work.
  @Test
  void aSteadyStreamOfSixtyMillisecondsATurnStaysOneEntry() {
    for (int i = 0; i < 1_200; i++) {
      if (i == 200) {
        drafts.clear();
      }
      offer(false, new byte[34_000]);
      run(10, false, false);
    }
    assertThat((long) drafts.size()).isCloseTo(10_000 / Cadence.PERIOD.toMillis(), within(1L));
    assertThat(scheduler.isSteady()).isTrue();
  }

  @Test
  void noBatchWaitsLongerForItsTurnThanEveryWaitIsLengthened() {
    assertThat(Pacer.STEADY_INTERVAL.toMillis()).isLessThan(Delay.LEAST.leadMillis());
  }

  @Test
  void sendersThatWaitForTheirAnswersGetTheShorterIntervalBack() {
    for (int i = 0; i < 300; i++) {
      offer(false, new byte[100]);
      run(10, false, false);
    }
    int entries = 0;
    for (long end = nowNanos + 10_000 * MILLI; nowNanos < end; entries++) {
      for (drafts.clear(); drafts.isEmpty(); ) {
        run(1, false, false);
      }
      for (int sender = 0; sender < 8; sender++) {
        run(5, false, false);
        offer(false, new byte[100]);
      }
    }
    assertThat((long) entries).isCloseTo(10_000 / Pacer.INTERVAL.toMillis(), within(3L));
  }

  @Test
  void batchesThatAreReadAllAtOnceKeepTheLongerIntervalIfTheyWereSentSteadily() {
    for (int i = 0; i < 300; i++) {
      offer(false, new byte[100]);
      run(10, false, false);
    }
    run((Cadence.nextTurnNanos(nowNanos) - nowNanos) / MILLI, false, false);
    long turnMillis = Cadence.PERIOD.toMillis();
    for (int turn = 0; turn < 10; turn++) {
      for (int ageMillis = 0; ageMillis < turnMillis; ageMillis += 10) {
        offer(false, new byte[100], ageMillis);
      }
      run(turnMillis, false, false);
      assertThat(scheduler.isSteady()).isTrue();
    }

    offer(false, new byte[100]);
    offer(false, new byte[100]);
    run(turnMillis, false, false);
    assertThat(scheduler.isSteady()).isFalse();
  }

  @Test
  void aLandingMattersOnlyIfItMayLetAnEntryGoSooner() {
    for (int i = 0; i < 100; i++) {
      offer(false, new byte[100]);
      run(10, false, false);
    }
    assertThat(scheduler.awaitsLanding()).isFalse();
    commitMillis = 2_000;
    for (int i = 0; i < 100; i++) {
      offer(false, new byte[100]);
      run(10, false, false);
    }
    assertThat(scheduler.awaitsLanding()).isTrue();
  }

  private void offer(boolean backlog, int batches) {
    for (int i = 0; i < batches; i++) {
      offer(backlog, ROWS);
    }
  }

  private void offer(boolean backlog, byte[] rows) {
    offer(backlog, rows, 0);
  }

  private void offer(boolean backlog, byte[] rows, int ageMillis) {
    scheduler
        .queue()
        .offer(
            SlotRange.ALL,
            streams++,
            0,
            Origin.anonymous(ageMillis),
            new FlowKey("a", backlog),
            rows,
            nowNanos);
  }

  private void run(long millis, boolean yields, boolean liveWaits) {
    var conditions =
        new Conditions(
            false,
            heldWaits ? 0 : Long.MAX_VALUE,
            heldWaits,
            NANOS_PER_BYTE * crowding,
            crowding,
            1,
            yields,
            liveWaits,
            othersFillCores);
    for (long end = nowNanos + millis * MILLI; nowNanos < end; nowNanos += MILLI) {
      while (!landingNanos.isEmpty() && landingNanos.element() <= nowNanos) {
        landingNanos.remove();
        scheduler.onLanded();
      }
      while (scheduler.next(conditions, nowNanos) instanceof Draft draft) {
        drafts.add(draft);
        long workNanos =
            (long) (BatchQueue.Load.bytesOf(draft.load().batches()) * NANOS_PER_BYTE * crowding);
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos + commitMillis * MILLI) + workNanos;
        landingNanos.add(busyUntilNanos);
        mostInFlight = Math.max(mostInFlight, landingNanos.size());
        mostInFlightNanos = Math.max(mostInFlightNanos, busyUntilNanos - nowNanos);
      }
    }
  }

  private long workMillis(Function<BatchQueue.Load, List<BatchQueue.Batch>> kind) {
    long bytes =
        drafts.stream().mapToLong(draft -> BatchQueue.Load.bytesOf(kind.apply(draft.load()))).sum();
    return (long) (bytes * NANOS_PER_BYTE / MILLI);
  }
}
