package dev.waypost.cluster.delay;

import static dev.waypost.engine.tick.Tick.EVERYONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Delay;
import dev.waypost.model.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// An owner's clock and senders, in steps of 100 ms.
class WaitClockTest {
  private static final long MILLI = 1_000_000;
  private static final long GATEWAY = 7;
  private static final long HTTP = Origin.ANONYMOUS;

  private final Holdups holdups = new Holdups();
  private long nowMillis;
  private Senders senders = new Senders(null, 0);
  private WaitClock clock = new WaitClock(senders, holdups::at, 0);

  @Test
  void aPlannedChangeOfOwnerCostsOnlyAMoment() {
    run(1_000, () -> send(HTTP, "a", 0));
    failOver();
    assertThat(counted("a", run(3_000, () -> {}))).isEqualTo(2_600);
  }

  @Test
  void neitherAFreezeNorTheGraceAfterItCounts() {
    run(1_000, () -> send(HTTP, "a", 0));
    nowMillis += 60_000;
    assertThat(counted("a", run(3_600, () -> {}))).isEqualTo(500);
  }

  @Test
  void aHiccupThatNoClientGivesUpOnNeedsNoSuchGrace() {
    run(1_000, () -> send(HTTP, "a", 0));
    nowMillis += 900;
    assertThat(counted("a", run(3_100, () -> {}))).isEqualTo(2_600);
  }

  @Test
  void anOutageStopsOnlyOperatorsWhoseSendersMayBeStuck() {
    send(8, "silent", 0);
    Runnable others =
        () -> {
          send(GATEWAY, "heard", 0);
          send(HTTP, "http", 0);
        };
    run(1_000, others);
    report(Kind.OUTAGE, EVERYONE, 0, 15_001);
    WaitTime time = run(15_000, others);
    assertThat(counted("heard", time)).isEqualTo(15_000);
    assertThat(counted("silent", time)).isZero();
    assertThat(counted("http", time)).isZero();
  }

  @Test
  void afterAFailoverWaitsRunAsSoonAsEverySenderIsBack() {
    send(GATEWAY, EVERYONE, 0);
    send(8, EVERYONE, 0);
    failOver();
    clock.onOutage(Holdup.GRACE, nowMillis * MILLI);
    assertThat(counted("a", run(1_000, () -> send(GATEWAY, EVERYONE, 0)))).isZero();
    Runnable both = () -> List.of(GATEWAY, 8L).forEach(id -> send(id, EVERYONE, 0));
    assertThat(counted("a", run(1_000, both))).isEqualTo(1_000);
  }

  @Test
  void aRefusalByAnyShardStopsOnlyItsOperatorUntilTheRetryIsDue() {
    run(1_000, () -> send(HTTP, "flood", 0));
    report(Kind.REFUSED, "flood", 0, 3_001);
    WaitTime refused = run(5_000, () -> {});
    assertThat(counted("flood", refused)).isEqualTo(2_000);
    assertThat(counted("quiet", refused)).isEqualTo(5_000);
  }

  @Test
  void anOperatorWithTooManySendersStopsOnlyItsOwnWaits() {
    for (int sender = 1; sender <= 70_000; sender++) {
      send(sender, "flood", 0);
    }
    run(1_000, () -> {});
    WaitTime time = run(2_000, () -> report(Kind.LATE, "flood", 5_000, 400));
    assertThat(counted("flood", time)).isZero();
    assertThat(counted("quiet", time)).isEqualTo(2_000);
  }

  @Test
  void backlogThatWaitsLeavesLiveWaitsRunning() {
    run(1_000, () -> send(GATEWAY, "a", 0));
    var sender = senders.onQueued(GATEWAY, "a", true, nowMillis * MILLI, nowMillis * MILLI);
    WaitTime time = run(3_000, () -> {});
    assertThat(counted("a", time)).isEqualTo(3_000);
    assertThat(time.backlogPaused()).containsExactly("a");
    sender.onLogged(true, nowMillis * MILLI, nowMillis * MILLI);
    assertThat(run(1_000, () -> {}).backlogPaused()).isEmpty();
  }

  @Test
  void waitsFollowSendersThatAreSteadilyBehind() {
    Runnable late = () -> send(GATEWAY, EVERYONE, 5_000);
    run(6_000, late);
    WaitTime time = run(10_000, late);
    assertThat(time.elapsedMillis()).isEqualTo(10_000);
    assertThat(time.delays().get(EVERYONE)).isEqualTo(new Delay(0, 5_000, 0));
  }

  @Test
  void andOneThatFallsSilentWhileFarBehind() {
    run(20_000, () -> send(GATEWAY, "a", 10_000));
    assertThat(counted("a", run(9_000, () -> {}))).isZero();
  }

  @Test
  void aDelayThatHasEndedLengthensNoLaterWait() {
    run(20_000, () -> send(GATEWAY, "a", 10_000));
    run(200, () -> send(GATEWAY, "a", 0));
    assertThat(run(1_000, () -> send(GATEWAY, "a", 0)).delays()).isEmpty();
  }

  /// A node reports an HTTP request from when it has taken 0.5 s. The next is made at once, or
  /// later.
  @ParameterizedTest
  @CsvSource({"600,0", "600,400", "600,4400", "1500,0", "1500,8000", "4000,0", "12000,0"})
  void savesThatTakeASteadyTimeLengthenAWaitByTwiceThatAtMost(long saveMillis, long restMillis) {
    Runnable saving =
        () -> {
          long ageMillis = nowMillis % (saveMillis + restMillis);
          if (ageMillis == 0) {
            send(HTTP, "a", 0);
            ageMillis = saveMillis + restMillis;
          }
          if (ageMillis > 500 && ageMillis <= saveMillis) {
            report(Kind.LATE, "a", ageMillis, 600);
          }
        };
    run(4 * (saveMillis + restMillis), saving);
    for (long waitMillis : List.of(3_000L, 60_000L, 3_600_000L)) {
      long startMillis = nowMillis;
      long leftMillis = waitMillis + lead("a", run(100, saving));
      while (leftMillis > 0) {
        leftMillis -= counted("a", run(100, saving));
      }
      assertThat(nowMillis - startMillis).isBetween(waitMillis, waitMillis + 2 * saveMillis);
    }
  }

  /// Three senders fall behind and catch up at random. A wait of 3 s begins with every batch.
  @Test
  void noWaitEndsBeforeEverythingSentWithinItIsSaved() {
    record Wait(long endsAt, long coversMillis) {}
    Random random = new Random(1);
    long[] savedUpTo = new long[3];
    int[] pace = {1, 1, 1};
    Senders.Sender[] next = new Senders.Sender[3];
    List<Wait> waits = new ArrayList<>();
    long counted = 0;
    int ended = 0;
    while (nowMillis < 3_000_000) {
      nowMillis += 100;
      List<Long> closed = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        pace[i] = random.nextInt(30) == 0 ? random.nextInt(4) : pace[i];
        for (int n = 0; n < pace[i] && next[i] != null; n++) {
          closed.add(savedUpTo[i] += 100);
          next[i].onLogged(false, savedUpTo[i] * MILLI, nowMillis * MILLI);
          next[i] = queueNext(i, savedUpTo[i]);
        }
        next[i] = next[i] == null ? queueNext(i, savedUpTo[i]) : next[i];
      }
      clock.look(nowMillis * MILLI);
      WaitTime time = clock.take(nowMillis * MILLI);
      counted += counted("a", time);
      long slowest = Math.min(savedUpTo[0], Math.min(savedUpTo[1], savedUpTo[2]));
      for (Wait wait : waits) {
        if (wait.endsAt <= counted) {
          assertThat(slowest).as("but for a prompt batch").isGreaterThan(wait.coversMillis - 700);
          ended++;
        }
      }
      long now = counted;
      waits.removeIf(wait -> wait.endsAt <= now);
      long lead = lead("a", time);
      closed.forEach(millis -> waits.add(new Wait(now + lead + 3_000, millis + 3_000)));
    }
    assertThat(ended).isGreaterThan(80_000);
  }

  private Senders.Sender queueNext(int sender, long savedUpToMillis) {
    long closedMillis = savedUpToMillis + 100;
    return closedMillis > nowMillis
        ? null
        : senders.onQueued(1 + sender, "a", false, closedMillis * MILLI, nowMillis * MILLI);
  }

  private void failOver() {
    senders = new Senders(senders.roster(), nowMillis * MILLI);
    clock = new WaitClock(senders, holdups::at, nowMillis * MILLI);
  }

  private void send(long id, String operator, long ageMillis) {
    long closedNanos = (nowMillis - ageMillis) * MILLI;
    senders
        .onQueued(id, operator, false, closedNanos, nowMillis * MILLI)
        .onLogged(false, closedNanos, nowMillis * MILLI);
  }

  private void report(Kind kind, String operator, long delayMillis, long lastsMillis) {
    holdups.add(
        List.of(
            new Holdup(kind, operator, delayMillis * MILLI, (nowMillis + lastsMillis) * MILLI)));
  }

  private WaitTime run(long millis, Runnable eachStep) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += 100;
      eachStep.run();
      clock.look(nowMillis * MILLI);
    }
    return clock.take(nowMillis * MILLI);
  }

  private static long counted(String operator, WaitTime time) {
    Delay delay = time.delays().get(operator);
    return time.elapsedMillis() - (delay == null ? 0 : delay.stoodMillis());
  }

  private static long lead(String operator, WaitTime time) {
    Delay delay = time.delays().get(operator);
    return delay == null ? 0 : delay.leadMillis();
  }
}
