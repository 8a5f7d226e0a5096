package dev.waypost.cluster.delay;

import static dev.waypost.engine.tick.Tick.EVERYONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Delay;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /// It may have woken, and be stuck at the node that is out of reach.
  @ParameterizedTest
  @CsvSource({"5,0", "16,15000"})
  void aGatewayThatHasGoneIsWaitedForInAnOutageUntilItIsForgotten(int minutes, long countedMillis) {
    byte[] rows = rowsOf("of", 2);
    carry(8, rows, false, 0);
    Runnable other = () -> carry(GATEWAY, rows, false, 0);
    run(minutes * 60_000L, other);
    report(Kind.OUTAGE, EVERYONE, 0, 15_001);
    assertThat(counted("of1", run(15_000, other))).isEqualTo(countedMillis);
  }

  /// All nodes were down for 16 s. The gateway then sends two seconds of its rows in each, so what
  /// it had within a wait's 3 s is saved after 1.5.
  @Test
  void aWaitThatAnOutageInterruptedEndsThreeSecondsAfterIt() {
    run(1_000, () -> send(GATEWAY, "a", 0));
    comeBackAfter(16_000);
    long backAt = nowMillis;
    Runnable catchUp = () -> send(GATEWAY, "a", Math.max(0, 16_000 - (nowMillis - backAt)));

    for (long waited = 0; waited < 3_000; ) {
      waited += counted("a", run(100, catchUp));
    }

    assertThat(nowMillis - backAt).isLessThanOrEqualTo(3_500);
  }

  @Test
  void soItDoesForTheOperatorsOfWideGatewaysThatComeBackOneByOne() {
    byte[] rows = rowsOf("many", 3_000);
    List.of(GATEWAY, 8L).forEach(id -> carry(id, rows, false, 0));
    comeBackAfter(16_000);
    long outAt = nowMillis - 16_000;

    assertThat(counted("many7", run(1_000, () -> {}))).isZero();
    Runnable one = () -> carry(GATEWAY, rows, false, nowMillis - outAt);
    assertThat(counted("many7", run(1_000, one))).isZero();
    Runnable both =
        () -> {
          List.of(GATEWAY, 8L).forEach(id -> carry(id, rows, false, 18_000));
          report(Kind.LATE, GATEWAY, 3_000);
        };
    assertThat(counted("many7", run(3_000, both))).isEqualTo(3_000);
  }

  /// Standing for the whole outage again would take that time over the rate.
  @ParameterizedTest
  @CsvSource({"8000,4,5000", "12000,2,2000", "12000,2,12000", "20000,1.5,9000", "60000,1.2,3000"})
  void sendersThatCatchUpUnevenlyAreStoodForOnlyAsFarAsTheyAreApart(
      long outMillis, double rate, long apartMillis) {
    List.of(GATEWAY, 8L).forEach(id -> send(id, "a", 0));
    comeBackAfter(outMillis);
    record Wait(long endsAt, long oldestMillis, long newestMillis) {}
    List<Wait> waits = new ArrayList<>();
    long clockMillis = 0;
    long slowestMillis = 0;

    for (long last = 0, step = 0; step < 5_000; step++, last += (long) (100 * rate)) {
      long oldest = Math.min(nowMillis + 100, last);
      long newest = Math.min(nowMillis + 100, last + apartMillis);
      Runnable both =
          () -> {
            send(GATEWAY, "a", nowMillis - oldest);
            send(8, "a", nowMillis - newest);
          };
      WaitTime time = run(100, both);
      long reached = clockMillis += counted("a", time);
      waits.add(new Wait(reached + lead("a", time) + 3_000, oldest, newest));
      for (Wait ended : waits.stream().filter(wait -> wait.endsAt() <= reached).toList()) {
        assertThat(oldest).isGreaterThanOrEqualTo(ended.newestMillis() + 3_000 - 500);
        slowestMillis = Math.max(slowestMillis, nowMillis - ended.oldestMillis());
        waits.remove(ended);
      }
    }

    assertThat(slowestMillis).isBetween(outMillis, outMillis + 3_500 + (long) (apartMillis / rate));
  }

  /// An edit that it notes must wait for the positions that are still at the senders.
  @Test
  void theFirstEntryAfterAnOutageHasItAsTheLagOfTheNamedSendersOperators() {
    send(GATEWAY, "named", 0);
    send(HTTP, "http", 0);
    comeBackAfter(16_000);

    WaitTime first = clock.take(nowMillis * MILLI);

    assertThat(delayOf("named", first)).isEqualTo(new Delay(0, 16_000, 0));
    assertThat(delayOf("http", first)).isEqualTo(Delay.NONE);
  }

  @Test
  void freshRowsAfterAnOutageWaitNoLongerForIt() {
    send(GATEWAY, "a", 0);
    comeBackAfter(16_000);

    assertThat(lead("a", run(100, () -> send(HTTP, "a", 0)))).isZero();
  }

  @Test
  void theOutageIsForgottenIfNoSenderComesBack() {
    send(GATEWAY, "a", 0);
    comeBackAfter(16_000);

    assertThat(delayOf("a", run(3_500, () -> {})).lagMillis()).isZero();
  }

  /// A request that a node has held for 5 s may have waited out the outage before that.
  @Test
  void aDelayThatNoSenderStatesComesOnTopOfTheOutage() {
    send(GATEWAY, "a", 0);
    comeBackAfter(16_000);
    Runnable both =
        () -> {
          send(GATEWAY, "a", 16_000);
          report(Kind.LATE, "a", 5_000, 400);
        };

    assertThat(counted("a", run(8_000, both))).isEqualTo(3_000);
  }

  @Test
  void soDoesAllThatASenderWasLateBeforeIt() {
    send(GATEWAY, "a", 0);
    comeBackAfter(16_000);

    assertThat(counted("a", run(8_000, () -> send(GATEWAY, "a", 21_000)))).isEqualTo(3_000);
  }

  /// A node that is cut off, and not dead, is reported as an outage for 15 s.
  @ParameterizedTest
  @ValueSource(ints = {3_000, 10_000, 30_000})
  void soTheyDoWhateverTheNumberOfOperatorsThatAGatewayCarries(int operators) {
    carry(GATEWAY, rowsOf("many", operators), false, 0);
    failOver();
    failOver();
    report(Kind.OUTAGE, EVERYONE, 0, 15_001);
    assertThat(counted("many7", run(2_000, () -> {}))).isZero();
    byte[] few = rowsOf("many", 2);
    assertThat(counted("many7", run(5_000, () -> carry(GATEWAY, few, false, 0)))).isEqualTo(5_000);
  }

  @Test
  void aGatewayWhoseOperatorsFitNoRosterHoldsUpThoseThatASuccessorHasYetToSee() {
    carry(GATEWAY, rowsOf("many", 30_000), false, 0);
    byte[] few = rowsOf("many", 2);
    for (int owner = 0; owner < 2; owner++) {
      failOver();
      run(1_000, () -> carry(GATEWAY, few, false, 0));
    }
    long stuckSince = nowMillis;
    Runnable late = () -> carry(GATEWAY, few, false, nowMillis - stuckSince);
    run(2_000, late);
    assertThat(counted("many7", run(5_000, late))).isZero();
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
  void devicesTryInVainInAnOutageButNotInAHiccup() {
    run(1_000, () -> send(HTTP, "a", 0));
    nowMillis += 900;
    assertThat(inVainWithin(3_000, () -> {})).isEmpty();
    report(Kind.OUTAGE, EVERYONE, 0, 3_000);
    assertThat(inVainWithin(3_000, () -> send(GATEWAY, "heard", 0))).containsExactly("a");
    assertThat(inVainWithin(3_000, () -> {})).isEmpty();
  }

  @Test
  void norWhileSavesAreSlowUnlessTheyHang() {
    run(1_000, () -> send(HTTP, "a", 0));
    for (long saveMillis : List.of(700, 2_900, 1_200, 4_000)) {
      assertThat(inVainWithin(5_000, () -> report(Kind.LATE, "a", saveMillis, 101))).isEmpty();
    }
    long began = nowMillis;
    assertThat(inVainWithin(20_000, () -> report(Kind.LATE, "a", nowMillis - began, 101)))
        .containsExactly("a");
    assertThat(inVainWithin(20_000, () -> report(Kind.LATE, "a", 20_000, 101))).isEmpty();
  }

  @Test
  void aQueueBehindALimitStopsOnlyItsOperatorAndNotForEver() {
    Runnable both = () -> List.of("a", "b").forEach(operator -> send(HTTP, operator, 0));
    run(1_000, both);
    report(Kind.LIMITED, "a", 1, 9_001);
    WaitTime time = run(9_000, both);
    assertThat(List.of(counted("a", time), counted("b", time))).containsExactly(0L, 9_000L);
    report(Kind.LIMITED, "a", 0, 9_001);
    assertThat(counted("a", run(9_000, both))).isEqualTo(9_000);
    assertThat(clock.triedInVain()).containsExactly("a");
  }

  @Test
  void norOneWhoseLimitOnlyTheEndOfItsWaitsMayLift() {
    run(1_000, () -> send(HTTP, "a", 0));
    clock.setBarred(Set.of("a"));
    report(Kind.LIMITED, "a", 1, 9_001);
    assertThat(counted("a", run(9_000, () -> {}))).isEqualTo(9_000);
  }

  @Test
  void noWaitFreesASpoolSoAnOperatorThatIsRefusedForItsSinkStands() {
    clock.setBlocked(Set.of("a"));
    WaitTime time = run(900_000, () -> send(HTTP, "b", 0));
    assertThat(counted("a", time)).isZero();
    assertThat(counted("b", time)).isGreaterThan(899_000);
    assertThat(counted("a", run(9_000, () -> {}))).isEqualTo(9_000);
  }

  @Test
  void aLoneRefusedDeviceHidesNoSilenceOnceItsOperatorHasBeenHeard() {
    run(1_000, () -> send(HTTP, "a", 0));
    long began = nowMillis;
    Runnable knock = () -> report(Kind.TURNED_AWAY, "a", nowMillis - began, 101);
    assertThat(counted("a", run(30_000, knock))).isEqualTo(30_000);
    assertThat(clock.triedInVain()).containsExactly("a");
    send(HTTP, "a", 0);
    assertThat(inVainWithin(60_000, knock)).isEmpty();
  }

  private Set<String> inVainWithin(long millis, Runnable eachStep) {
    Set<String> operators = new HashSet<>();
    for (long left = millis; left > 0; left -= 100) {
      run(100, eachStep);
      operators.addAll(clock.triedInVain());
    }
    return operators;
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
  void aThousandLateGatewaysStopWaitsWithoutNamingEachOperator() {
    send(5_000, "quiet", 0);
    List<byte[]> rows = IntStream.range(0, 1_000).mapToObj(i -> rowsOf("of-" + i, 2)).toList();
    run(1_000, () -> {});
    WaitTime time =
        run(
            1_000,
            () -> IntStream.range(0, 1_000).forEach(i -> carry(1 + i, rows.get(i), false, 5_000)));

    assertThat(counted("shared", time)).isZero();
    assertThat(time.delays().keySet()).hasSize(1).containsExactly(EVERYONE);
  }

  @Test
  void sendersThatGatherLengthenEveryWaitOnceAndOnTopOfAnyOtherDelay() {
    Runnable late = () -> send(GATEWAY, "late", 5_000);
    run(6_000, late);
    holdups.add(List.of(Holdup.gathering((nowMillis + 30_000) * MILLI)));

    assertThat(counted("a", run(3_000, late))).as("a wait under way").isEqualTo(2_700);
    WaitTime later = run(20_000, late);
    assertThat(counted("a", later)).isEqualTo(20_000);
    assertThat(lead("a", later)).isEqualTo(Delay.LEAST.leadMillis() + 300);
    assertThat(delayOf("late", later).lagMillis()).isEqualTo(5_300);
    assertThat(delayOf("a", run(10_000, late))).isEqualTo(Delay.NONE);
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
  void butAnOutageStopsThemThoughTheSendersLastBatchWasBacklog() {
    run(1_000, () -> send(GATEWAY, "a", 0));
    var _ = senders.onQueued(GATEWAY, "a", true, nowMillis * MILLI, nowMillis * MILLI);
    report(Kind.OUTAGE, EVERYONE, 0, 15_001);
    assertThat(counted("a", run(15_000, () -> {}))).isLessThanOrEqualTo(500);
  }

  @Test
  void waitsFollowSendersThatAreSteadilyBehind() {
    Runnable late = () -> send(GATEWAY, EVERYONE, 5_000);
    run(6_000, late);
    WaitTime time = run(10_000, late);
    assertThat(time.elapsedMillis()).isEqualTo(10_000);
    assertThat(time.delays().get(EVERYONE)).isEqualTo(new Delay(0, 5_000, 0));
  }

  /// Or each of its waits would last until it had caught up with the present.
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3000})
  void aLateSendersWaitsBeginFromItsOwnBatchesNotFromAnotherOperators(int carried) {
    byte[] rows = rowsOf("slow", carried);
    Runnable both =
        () -> {
          carry(GATEWAY, rows, false, 20_000);
          send(8, "prompt", 0);
          send(9, "late", 30_000);
        };
    run(40_000, both);
    WaitTime time = run(1_000, both);
    assertThat(delayOf("shared", time)).isEqualTo(new Delay(0, 20_000, 0));
    assertThat(delayOf("late", time)).isEqualTo(new Delay(0, 30_000, 0));
  }

  @Test
  void andOneThatFallsSilentWhileFarBehind() {
    run(20_000, () -> send(GATEWAY, "a", 10_000));
    assertThat(counted("a", run(9_000, () -> {}))).isZero();
  }

  /// Its next batch lies in a socket, behind those for other shards.
  @Test
  void aLateSenderStaysLateWhileANodeHoldsRowsAsOldAsItsSilence() {
    run(20_000, () -> send(GATEWAY, "a", 14_000));
    long silentSince = nowMillis;
    Runnable lying = () -> report(Kind.BEHIND, "a", nowMillis - silentSince, 400);
    assertThat(counted("a", run(120_000, lying))).isZero();
  }

  @Test
  void andThroughAFreezeInWhichThatNodeCouldNotSaySo() {
    run(10_000, () -> send(GATEWAY, "a", 5_000));
    long silentSince = nowMillis;
    nowMillis += 8_000;
    run(100, () -> {});
    Runnable lying = () -> report(Kind.BEHIND, "a", nowMillis - silentSince + 1_000, 400);
    run(4_000, lying);
    assertThat(delayOf("a", run(100, lying)).lagMillis())
        .isGreaterThanOrEqualTo(nowMillis - silentSince + 5_000);
  }

  @Test
  void butNotOnceItHasGoneOrHasNothingMoreForThisShard() {
    run(20_000, () -> send(GATEWAY, "a", 14_000));
    assertThat(counted("a", run(60_000, () -> {}))).isGreaterThan(45_000);
    run(40_000, () -> send(GATEWAY, "a", 20_000));
    Runnable lateElsewhere = () -> report(Kind.BEHIND, "a", 20_000, 400);
    assertThat(counted("a", run(60_000, lateElsewhere))).isGreaterThan(39_000);
  }

  /// Its window is full of rows for a slow shard, so the rest reach this one now and then.
  @Test
  void aSenderThatIsBehindElsewhereHoldsUpAShardOnlyWhileItIsSilentThere() {
    Runnable elsewhere = () -> report(Kind.BEHIND, "a", 300_000, 400);
    Runnable prompt =
        () -> List.<Runnable>of(elsewhere, () -> send(GATEWAY, "a", 0)).forEach(Runnable::run);
    run(1_000, prompt);
    WaitTime heard = run(10_000, prompt);
    assertThat(counted("a", heard)).isEqualTo(10_000);
    assertThat(lead("a", heard)).isZero();
    assertThat(counted("a", run(20_000, elsewhere))).isLessThanOrEqualTo(500);
  }

  @ParameterizedTest
  @CsvSource({"LATE", "REFUSED"})
  void soDoesOneWhoseBatchesAnotherShardKeepsOrRefuses(Kind kind) {
    byte[] rows = rowsOf("of", 2);
    run(1_000, () -> carry(GATEWAY, rows, false, 0));
    long stoppedAt = nowMillis;
    Runnable elsewhere = () -> report(kind, GATEWAY, nowMillis - stoppedAt);
    Runnable prompt =
        () -> {
          elsewhere.run();
          carry(GATEWAY, rows, false, 0);
        };
    assertThat(counted("of1", run(30_000, prompt))).isEqualTo(30_000);
    assertThat(counted("of1", run(20_000, elsewhere))).isLessThanOrEqualTo(500);
  }

  /// Its first batch for this shard may be among those that are late.
  @Test
  void butOneThatThisShardHasNeverHeardHoldsUpItsOperator() {
    run(1_000, () -> send(GATEWAY, "a", 0));
    long stoppedAt = nowMillis;
    Runnable stuck =
        () -> {
          long delayNanos = (nowMillis - stoppedAt) * MILLI;
          holdups.add(
              List.of(new Holdup(Kind.LATE, "a", 8, delayNanos, (nowMillis + 400) * MILLI)));
          send(GATEWAY, "a", 0);
        };
    assertThat(counted("a", run(20_000, stuck))).isLessThanOrEqualTo(500);
  }

  /// Two gateways share one operator, and a third operator sends for itself.
  @ParameterizedTest
  @CsvSource({"2,2", "100,100", "3000,2", "3000,1000", "300,3000"})
  void aGatewayHoldsUpOnlyTheOperatorsThatItCarries(int slowOnes, int promptOnes) {
    byte[] slow = rowsOf("slow", slowOnes);
    byte[] prompt = rowsOf("prompt", promptOnes);
    long stuckSince = nowMillis;
    Runnable others =
        () -> {
          carry(8, prompt, false, 0);
          send(HTTP, "alone", 0);
        };
    List<Runnable> troubles =
        List.of(
            () -> carry(GATEWAY, slow, false, nowMillis - stuckSince),
            () -> report(Kind.LATE, GATEWAY, nowMillis - stuckSince),
            () -> report(Kind.REFUSED, GATEWAY, 0));
    for (Runnable trouble : troubles) {
      Runnable all = () -> List.of(trouble, others).forEach(Runnable::run);
      run(2_000, all);
      WaitTime time = run(5_000, all);
      for (String operator : List.of("slow1", "shared")) {
        assertThat(counted(operator, time)).as(operator).isZero();
      }
      for (String operator : List.of("prompt1", "alone")) {
        assertThat(delayOf(operator, time)).as(operator).isEqualTo(Delay.NONE);
        assertThat(counted(operator, time)).as(operator).isEqualTo(5_000);
      }
      run(40_000, others);
    }
  }

  @Test
  @KnownBug("wide-or-unnamed-gateway-holds-up-others")
  void aGatewayOfAnyWidthHoldsUpNoOtherOperator() {
    carry(GATEWAY, rowsOf("slow", 10_000), false, 0);
    Runnable all =
        () -> {
          report(Kind.REFUSED, GATEWAY, 0);
          send(HTTP, "alone", 0);
        };
    run(2_000, all);
    assertThat(counted("alone", run(5_000, all))).isEqualTo(5_000);
  }

  /// Requests and MQTT connections of over 64 operators report under that id.
  @Test
  void anUnnamedGatewayThatIsLateHoldsUpNoOperatorOfAnother() {
    carry(Origin.UNNAMED_GATEWAY, rowsOf("slow", 2), false, 0);
    long stuckSince = nowMillis;
    Runnable all =
        () -> {
          report(Kind.LATE, Origin.UNNAMED_GATEWAY, nowMillis - stuckSince);
          carry(GATEWAY, rowsOf("prompt", 2), false, 0);
        };
    run(2_000, all);
    assertThat(counted("prompt1", run(5_000, all))).isEqualTo(5_000);
  }

  /// The first frame on its new connection waits under no name.
  @Test
  void butAGatewayThatHasFallenSilentMayBeThatOne() {
    run(1_000, () -> carry(GATEWAY, rowsOf("back", 2), false, 0));
    long stuckSince = nowMillis;
    WaitTime time =
        run(5_000, () -> report(Kind.LATE, Origin.UNNAMED_GATEWAY, nowMillis - stuckSince));
    assertThat(counted("back1", time)).isLessThanOrEqualTo(500);
  }

  /// Its readers keep no common order, so a prompt batch of one says nothing of another's lag.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatLagsHoldsUpNoOperatorOfAnotherGateway(boolean afterFailover) {
    long source = Origin.source("slow");
    carry(source, rowsOf("slow", 2), false, 0);
    if (afterFailover) {
      failOver();
    }
    long stuckSince = nowMillis;
    Runnable all =
        () -> {
          report(Kind.LATE, source, nowMillis - stuckSince);
          send(source, "slow0", 0);
          carry(GATEWAY, rowsOf("prompt", 2), false, 0);
          carry(Origin.UNNAMED_GATEWAY, rowsOf("posted", 2), false, 0);
          carry(Origin.source("quick"), rowsOf("quick", 2), false, 0);
        };
    run(2_000, all);
    WaitTime time = run(5_000, all);
    assertThat(counted("slow1", time)).isZero();
    for (String operator : List.of("prompt1", "posted1", "quick1")) {
      assertThat(counted(operator, time)).as(operator).isEqualTo(5_000);
    }
  }

  @Test
  void aSourceThatLagsIsNotForgottenOverAQuietHour() {
    long source = Origin.source("slow");
    carry(source, rowsOf("slow", 2), false, 0);
    run(3_600_000, () -> send(HTTP, "alone", 0));
    WaitTime time = run(5_000, () -> report(Kind.REFUSED, source, 0));
    assertThat(counted("slow1", time)).isZero();
    assertThat(counted("alone", time)).isEqualTo(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3000})
  void aSuccessorKnowsWhatAGatewayCarries(int operators) {
    carry(GATEWAY, rowsOf("slow", operators), false, 0);
    send(HTTP, "alone", 0);
    failOver();
    Runnable late = () -> send(GATEWAY, "slow0", nowMillis + 1_000);
    run(1_000, late);
    WaitTime time = run(5_000, late);
    assertThat(counted("slow1", time)).isZero();
    assertThat(counted("alone", time)).isEqualTo(5_000);
  }

  /// The node that has read them cannot know that they queue as backlog, and reports them as late.
  @Test
  void liveRowsBehindTheirSendersLongBacklogStopNoLiveWait() {
    WaitTime time = whileLiveRowsQueueBehindBacklogOf(5_000);
    assertThat(counted("of1", time)).isEqualTo(2_000);
    assertThat(time.backlogPaused()).isNotEmpty();
  }

  @Test
  void behindAShortOneTheyMayBeWhatALiveWaitIsFor() {
    assertThat(counted("of1", whileLiveRowsQueueBehindBacklogOf(1_000))).isLessThanOrEqualTo(500);
  }

  /// Its rows for another shard are late. This one expects more for as long as the last were old.
  @Test
  void betweenTwoBatchesOfALongBacklogTheSameHolds() {
    byte[] rows = rowsOf("of", 2);
    run(5_000, () -> carry(GATEWAY, rows, true, 4_000));
    Runnable elsewhere = () -> report(Kind.LATE, GATEWAY, 9_000);
    assertThat(counted("of1", run(3_900, elsewhere))).isEqualTo(3_900);
    assertThat(counted("of1", run(3_000, elsewhere))).isZero();
  }

  private WaitTime whileLiveRowsQueueBehindBacklogOf(long millis) {
    byte[] rows = rowsOf("of", 2);
    run(10_000, () -> carry(GATEWAY, rows, false, 0));
    run(millis, () -> carry(GATEWAY, rows, true, 0));
    long since = nowMillis;
    var _ = senders.onQueued(GATEWAY, EVERYONE, true, since * MILLI, since * MILLI);
    return run(
        2_000,
        () -> List.of(Kind.LATE, Kind.BEHIND).forEach(k -> report(k, GATEWAY, nowMillis - since)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3000})
  void aGatewaysBacklogPausesOnlyItsOperators(int operators) {
    send(HTTP, "alone", 0);
    run(1_000, () -> {});
    WaitTime time = run(1_000, () -> carry(GATEWAY, rowsOf("slow", operators), true, 9_000));
    assertThat(time.backlogPaused()).contains("slow1").doesNotContain("alone", EVERYONE);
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

  private static byte[] rowsOf(String prefix, int operators) {
    PositionWriter rows = new PositionWriter();
    for (int i = 0; i <= operators; i++) {
      rows.add(Position.of(i < operators ? prefix + i : "shared", "van", 1, 1, 52, 21));
    }
    return Arrays.copyOf(rows.array(), rows.size());
  }

  private void carry(long id, byte[] rows, boolean backlog, long ageMillis) {
    long closedNanos = (nowMillis - ageMillis) * MILLI;
    var gateway = senders.onQueued(id, EVERYONE, backlog, closedNanos, nowMillis * MILLI);
    gateway.carries(rows);
    if (backlog) {
      gateway.onBacklog(closedNanos);
    }
    gateway.onLogged(backlog, closedNanos, nowMillis * MILLI);
  }

  private void report(Kind kind, long gateway, long delayMillis) {
    long untilNanos = (nowMillis + 400) * MILLI;
    holdups.add(List.of(new Holdup(kind, EVERYONE, gateway, delayMillis * MILLI, untilNanos)));
  }

  private void comeBackAfter(long outMillis) {
    nowMillis += outMillis;
    failOver();
    report(Kind.OUTAGE, EVERYONE, 0, 3_001);
    clock.afterOutage(Duration.ofMillis(outMillis), nowMillis * MILLI);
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

  /// As the engine takes it.
  private static Delay delayOf(String operator, WaitTime time) {
    Delay all = time.delays().getOrDefault(EVERYONE, Delay.NONE);
    Delay own =
        operator.equals(EVERYONE) ? Delay.NONE : time.delays().getOrDefault(operator, Delay.NONE);
    return new Delay(
        all.stoodMillis() + own.stoodMillis(),
        Math.max(all.lagMillis(), own.lagMillis()),
        Math.max(all.leadMillis(), own.leadMillis()));
  }

  private static long counted(String operator, WaitTime time) {
    return time.elapsedMillis() - delayOf(operator, time).stoodMillis();
  }

  private static long lead(String operator, WaitTime time) {
    return delayOf(operator, time).leadMillis();
  }
}
