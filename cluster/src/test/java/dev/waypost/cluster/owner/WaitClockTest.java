package dev.waypost.cluster.owner;

import static dev.waypost.engine.Tick.EVERYONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.Delay;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// An owner's clock and senders, in steps of 100 ms.
class WaitClockTest {
  private static final long MILLI = 1_000_000;
  private static final Origin GATEWAY = new Origin(7, 0, false);
  private static final Origin HTTP = Origin.anonymous(0);

  private long nowMillis;
  private Senders senders = new Senders(null, 0);
  private WaitClock clock = new WaitClock(senders, 0);

  @Test
  void aPlannedChangeOfOwnerCostsOnlyAMoment() {
    run(1_000, () -> send(HTTP, "a"));
    failOver();
    assertThat(counted("a", run(3_000, () -> {}))).isEqualTo(2_600);
  }

  @Test
  void neitherAFreezeNorTheGraceAfterItCounts() {
    run(1_000, () -> send(HTTP, "a"));
    nowMillis += 60_000;
    assertThat(counted("a", run(3_600, () -> {}))).isEqualTo(500);
  }

  @Test
  void aHiccupThatNoClientGivesUpOnNeedsNoSuchGrace() {
    run(1_000, () -> send(HTTP, "a"));
    nowMillis += 900;
    assertThat(counted("a", run(3_100, () -> {}))).isEqualTo(2_600);

    send(Origin.anonymous(2_000), "a");
    assertThat(counted("a", run(3_000, () -> {}))).isEqualTo(2_700);
  }

  @Test
  void troubleStopsOnlyOperatorsWhoseSendersMayBeStuck() {
    Origin silent = new Origin(8, 0, false);
    send(silent, "silent");
    Runnable others =
        () -> {
          send(GATEWAY, "heard");
          send(HTTP, "http");
        };
    run(1_000, others);

    clock.onTrouble(Duration.ofSeconds(15), nowMillis * MILLI);
    WaitTime reading = run(15_000, others);

    assertThat(counted("heard", reading)).isEqualTo(15_000);
    assertThat(counted("silent", reading)).isZero();
    assertThat(counted("http", reading)).isZero();
  }

  @Test
  void afterAFailoverWaitsRunAsSoonAsEverySenderIsBack() {
    Origin other = new Origin(8, 0, false);
    send(GATEWAY, "a", "b");
    send(other, "a", "b");
    failOver();
    clock.onTrouble(Stalls.GRACE, nowMillis * MILLI);

    assertThat(counted("a", run(1_000, () -> send(GATEWAY, "a", "b")))).isZero();
    Runnable both = () -> List.of(GATEWAY, other).forEach(origin -> send(origin, "a", "b"));
    assertThat(counted("a", run(1_000, both))).isEqualTo(1_000);
  }

  @Test
  void aRefusalStopsOnlyItsOperatorUntilTheRetryIsSaved() {
    run(1_000, () -> send(GATEWAY, "flood"));
    offer(GATEWAY, false, "flood").answer(overloaded(), nowMillis * MILLI);

    WaitTime refused = run(2_000, () -> {});
    assertThat(counted("flood", refused)).isZero();
    assertThat(counted("quiet", refused)).isEqualTo(2_000);

    send(new Origin(7, 2_000, false), "flood");
    assertThat(counted("flood", run(1_000, () -> send(GATEWAY, "flood")))).isEqualTo(1_000);
  }

  @Test
  void anOperatorWithTooManySendersStopsOnlyItsOwnWaits() {
    for (int sender = 1; sender <= 70_000; sender++) {
      send(new Origin(sender, 0, false), "flood");
    }
    run(1_000, () -> {});

    WaitTime reading = run(2_000, () -> send(new Origin(-1, 5_000, true), "flood"));

    assertThat(counted("flood", reading)).isZero();
    assertThat(counted("quiet", reading)).isEqualTo(2_000);
  }

  @Test
  void refusedBacklogLeavesLiveWaitsRunning() {
    run(1_000, () -> send(GATEWAY, "a"));
    offer(GATEWAY, true, "a").answer(overloaded(), nowMillis * MILLI);

    WaitTime reading = run(2_000, () -> {});
    assertThat(counted("a", reading)).isEqualTo(2_000);
    assertThat(reading.backlogPaused()).containsExactly("a");
    run(1_000, () -> {});
    assertThat(run(1_000, () -> {}).backlogPaused()).isEmpty();
  }

  @Test
  void waitsFollowSendersThatAreSteadilyBehind() {
    Runnable late = () -> send(new Origin(7, 5_000, false), "a", "b");
    run(6_000, late);

    WaitTime reading = run(10_000, late);

    assertThat(reading.elapsedMillis()).isEqualTo(10_000);
    assertThat(reading.delays().get(EVERYONE)).isEqualTo(new Delay(0, 5_000, 0));
  }

  @Test
  void alsoOneThatFailsToGetThroughMeanwhile() {
    run(1_000, () -> send(new Origin(8, 0, false), "a", "b"));
    Runnable late = () -> send(new Origin(7, 1_000, false), "a", "b");

    assertThat(run(14_000, late).elapsedMillis()).isZero();
    run(2_000, late);
    assertThat(run(1_000, late).elapsedMillis()).as("once it has gone").isEqualTo(1_000);
  }

  @Test
  void andOneThatFallsSilentWhileFarBehind() {
    run(1_000, () -> send(new Origin(7, 10_000, false), "a"));
    assertThat(counted("a", run(9_000, () -> {}))).isZero();
  }

  @Test
  void positionsThatAgedOnlyWhileWeKeptThemWaitingAreNoBacklog() {
    PositionWriter rows = new PositionWriter();
    rows.add(Position.of("a", "truck", 1, System.currentTimeMillis() - 40_000, 52, 21));
    run(1_000, () -> {});
    senders.offered(new Origin(7, 40_000, false), rows.toByteArray(), true, nowMillis * MILLI);

    assertThat(counted("a", run(20_000, () -> {}))).isZero();
  }

  @Test
  void norThoseThatAgedAtASourceThatWeHeldUp() {
    run(60_000, () -> send(new Origin(7, 0, true), "a"));
    PositionWriter rows = new PositionWriter();
    rows.add(Position.of("a", "truck", 1, System.currentTimeMillis() - 50_000, 52, 21));
    Runnable aged =
        () ->
            senders
                .offered(new Origin(7, 0, true), rows.toByteArray(), true, nowMillis * MILLI)
                .answer(null, nowMillis * MILLI);

    assertThat(counted("a", run(20_000, aged))).isZero();
  }

  @Test
  void waitsStandStillForASenderThatAnotherShardHoldsUp() {
    run(1_000, () -> send(new Origin(7, 0, false), "a"));

    WaitTime reading = run(20_000, () -> senders.onHeldUp(7, nowMillis * MILLI));

    assertThat(counted("a", reading)).isZero();
    assertThat(counted("b", reading)).isEqualTo(20_000);
  }

  @Test
  void butNotThoseThatMayHaveMoreQueuedThanTheyKnow() {
    for (Origin origin : List.of(new Origin(7, 5_000, true), Origin.anonymous(5_000))) {
      run(6_000, () -> send(origin, "a"));
      assertThat(counted("a", run(10_000, () -> send(origin, "a")))).isZero();
    }
  }

  @Test
  void aSenderThatAnotherShardHoldsUpStopsItsWaitsHereToo() {
    run(1_000, () -> send(GATEWAY, "a"));
    assertThat(counted("a", run(5_000, () -> send(new Origin(7, 0, true), "a")))).isZero();
    assertThat(counted("a", run(5_000, () -> send(GATEWAY, "a")))).isEqualTo(4_100);
  }

  /// Three senders fall behind and catch up at random. A wait of 3 s begins with every batch.
  @Test
  void noWaitEndsBeforeEverythingSentWithinItIsSaved() {
    record Wait(long endsAt, long coversMillis) {}
    Random random = new Random(1);
    long[] savedUpTo = new long[3];
    int[] pace = {1, 1, 1};
    Senders.Ticket[] next = new Senders.Ticket[3];
    List<Wait> waits = new ArrayList<>();
    long counted = 0;
    int ended = 0;
    while (nowMillis < 3_000_000) {
      nowMillis += 100;
      List<Long> closed = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        pace[i] = random.nextInt(30) == 0 ? random.nextInt(4) : pace[i];
        for (int n = 0; n < pace[i] && next[i] != null; n++) {
          next[i].answer(null, nowMillis * MILLI);
          closed.add(savedUpTo[i] += 100);
          next[i] = offerNext(i, savedUpTo[i]);
        }
        next[i] = next[i] == null ? offerNext(i, savedUpTo[i]) : next[i];
      }
      clock.look(nowMillis * MILLI);
      WaitTime reading = clock.take(nowMillis * MILLI);
      counted += counted("a", reading);
      long slowest = Math.min(savedUpTo[0], Math.min(savedUpTo[1], savedUpTo[2]));
      for (Wait wait : waits) {
        if (wait.endsAt <= counted) {
          assertThat(slowest).as("but for a prompt batch").isGreaterThan(wait.coversMillis - 700);
          ended++;
        }
      }
      long now = counted;
      waits.removeIf(wait -> wait.endsAt <= now);
      long lead = reading.delays().getOrDefault("a", new Delay(0, 0, 0)).leadMillis();
      closed.forEach(millis -> waits.add(new Wait(now + lead + 3_000, millis + 3_000)));
    }
    assertThat(ended).isGreaterThan(80_000);
  }

  private Senders.Ticket offerNext(int sender, long savedUpToMillis) {
    int ageMillis = (int) (nowMillis - savedUpToMillis - 100);
    return ageMillis < 0 ? null : offer(new Origin(1 + sender, ageMillis, false), false, "a");
  }

  private void failOver() {
    senders = new Senders(senders.roster(), nowMillis * MILLI);
    clock = new WaitClock(senders, nowMillis * MILLI);
  }

  private void send(Origin origin, String... operators) {
    offer(origin, false, operators).answer(null, nowMillis * MILLI);
  }

  private Senders.Ticket offer(Origin origin, boolean backlog, String... operators) {
    PositionWriter rows = new PositionWriter();
    for (String operator : operators) {
      rows.add(Position.of(operator, "truck", 1, 1, 52, 21));
    }
    return senders.offered(origin, rows.toByteArray(), backlog, nowMillis * MILLI);
  }

  private WaitTime run(long millis, Runnable eachStep) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += 100;
      eachStep.run();
      clock.look(nowMillis * MILLI);
    }
    return clock.take(nowMillis * MILLI);
  }

  private static long counted(String operator, WaitTime reading) {
    Delay delay = reading.delays().get(operator);
    return reading.elapsedMillis() - (delay == null ? 0 : delay.stoodMillis());
  }

  private static RefusedException overloaded() {
    return new RefusedException(Reason.OVERLOADED, "full");
  }
}
