package dev.waypost.cluster.clock;

import static dev.waypost.cluster.clock.MajorityClockTest.at;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A shard of three voters that logs an entry whenever it may, ten times a second.
class LogClockTest {
  private static final long SECOND = 1_000_000;
  private static final long DAY = 86_400 * SECOND;
  private static final long NOON = 1_800_000_000 * SECOND;

  private final Map<String, byte[]> notes = new HashMap<>();
  private long trueMicros = NOON;
  private long stamp = NOON - 2 * DAY;
  private LogClock clock = newOwner();

  @Test
  void rowsThatASlowClockDatedAreNoOlderThanTheyMayBe() {
    long before = stamp;
    run(10, 0, -2 * DAY);
    long doubtful = stamp;
    assertThat(doubtful).isLessThan(NOON - DAY);
    clock = newOwner();
    run(10, 0, 0, -2 * DAY);
    assertThat(surelyBy(trueMicros - DAY)).isBetween(before - 1, before + SECOND);
    assertThat(surelyBy(NOON + 9 * SECOND)).isLessThan(doubtful);
    assertThat(surelyBy(trueMicros)).isEqualTo(trueMicros);
  }

  @Test
  void norAreThoseThatCameBeforeALeapWasHeardOf() {
    run(10, 0, 0, 0);
    long old = stamp;
    run(10, 0, 0, 0);
    run(1, 2 * DAY, 0, 0);
    long doubtful = stamp;
    run(10, 2 * DAY, 2 * DAY, 2 * DAY);
    assertThat(stamp).isGreaterThan(NOON + 2 * DAY);
    assertThat(surelyBy(stamp - DAY)).isBetween(old, doubtful - SECOND);
  }

  /// The next owner's clock leapt or did not, and it hears one other or both.
  @ParameterizedTest
  @CsvSource({"2, 2, 1", "2, 0, 1", "0, 2, 1", "0, 2, 2"})
  void evenIfTheirOwnerGoesBeforeItBelievesTheLeap(int ownDays, int othersDays, int others) {
    run(10, 0, 0, 0);
    long old = stamp;
    run(10, 0, 0, 0);
    run(1, 2 * DAY, 0, 0);
    long doubtful = stamp;
    clock = newOwner();
    run(1, ownDays * DAY, LongStream.generate(() -> othersDays * DAY).limit(others).toArray());
    run(10, 2 * DAY, 2 * DAY, 2 * DAY);
    assertThat(surelyBy(stamp - DAY)).isBetween(old, doubtful - SECOND);
  }

  @Test
  void aSmallDoubtThatLastsDelaysExpiryByNoMoreThanItself() {
    stamp = NOON;
    clock = newOwner();
    run(600, 0, 5 * SECOND);
    assertThat(surelyBy(stamp - 60 * SECOND)).isEqualTo(stamp - 65 * SECOND);
  }

  @Test
  void aClockThatIsOutvotedOrANodeThatIsDownRaisesNone() {
    run(10, 60 * DAY, 0, 0);
    run(10, 0, 0);
    assertThat(notes).isEmpty();
  }

  @Test
  void doubtsStayFewAndOutliveAnEntryThatFailed() {
    run(1, 0, 0, 0);
    long first = stamp;
    for (int i = 0; i < 100; i++) {
      run(5, 0, DAY);
      run(1, 0, DAY, 0);
    }
    notes.clear();
    clock.onEntryLost();
    run(1, 0, 0, 0);
    assertThat(DoubtfulStamps.in(notes).spans()).hasSize(16);
    assertThat(surelyBy(first + 3 * SECOND)).isLessThan(first + SECOND);
  }

  /// After the outage the old rows must go, and after the leap they must stay. So ages count from
  /// the `SureTime`.
  @Test
  void aLeapDuringARestartLooksLikeAnOutage() {
    long afterOutage = new LogClockTest().expiredAfterRestart(2 * DAY, 0);

    assertThat(afterOutage).isGreaterThan(NOON + 10 * SECOND);
    assertThat(expiredAfterRestart(0, 2 * DAY)).isEqualTo(afterOutage);
  }

  /// The last stamp that a retention of a day drops.
  private long expiredAfterRestart(long downMicros, long ahead) {
    run(10, 0, 0, 0);
    trueMicros += downMicros;
    clock = new LogClock(stamp, notes, at(trueMicros + ahead, nanos()), nanos());
    run(10, ahead, ahead, ahead);
    return surelyBy(stamp - DAY);
  }

  private LogClock newOwner() {
    return new LogClock(stamp, notes, at(NOON, 0), nanos());
  }

  /// Takes how far ahead the owner's clock is, and those of the followers that answer.
  private void run(int seconds, long own, long... others) {
    for (int i = 0; i < 10 * seconds; i++) {
      trueMicros += SECOND / 10;
      var heard = LongStream.of(others).mapToObj(ahead -> at(trueMicros + ahead, nanos())).toList();
      if (clock.vote(at(trueMicros + own, nanos()), heard, 3, nanos())) {
        LogClock.Date date = clock.date(nanos());
        stamp = Math.max(stamp + 1, date.micros());
        notes.putAll(date.notes());
      }
    }
  }

  private long surelyBy(long micros) {
    return DoubtfulStamps.in(notes).surelyBy(micros);
  }

  private long nanos() {
    return (trueMicros - NOON) * 1000;
  }
}
