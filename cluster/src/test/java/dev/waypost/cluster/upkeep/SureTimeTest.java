package dev.waypost.cluster.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.MemoryControl;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SureTimeTest {
  private static final long MINUTE = Duration.ofMinutes(1).toMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final MemoryControl control = new MemoryControl();
  private long trueMillis = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
  private long aheadMillis;
  private long nanos;
  private boolean trackersReport;
  private SureTime time = start();

  @BeforeEach
  void runForAWhile() {
    keepFor(Duration.ofDays(1));
    run(10 * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreNoOlderBecauseAllClocksLeapt(boolean restarts) {
    trackersReport = true;
    aheadMillis = 2 * DAY;
    time = restarts ? start() : time;

    for (int hour = 0; hour < 5; hour++) {
      assertThat(sureMillis()).isBetween(trueMillis - MINUTE, trueMillis);
      assertThat(time.reason()).isPresent();
      run(60 * MINUTE);
    }
    time = start();
    assertThat(sureMillis()).isBetween(trueMillis - 2 * MINUTE, trueMillis);

    aheadMillis = 0;
    assertIsBelieved();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongStopCountsOnceTrackersOrAnAdministratorBearItOut(boolean trackers) {
    long stopped = trueMillis;
    trueMillis += 2 * DAY;
    time = start();
    run(10 * MINUTE);
    assertThat(sureMillis()).isBetween(stopped + 9 * MINUTE, stopped + 10 * MINUTE);

    trackersReport = trackers;
    if (!trackers) {
      time.confirm();
    }
    run(MINUTE / 6);

    assertIsBelieved();
  }

  @ParameterizedTest
  @CsvSource({
    "P30D, 58, true",
    "P30D, 62, false",
    "PT2H, 13, true",
    "PT2H, 17, false",
    "PT1M, 3, true",
    "PT1M, 6, false"
  })
  void aLeapIsBelievedIfItIsSmallBesideTheAge(Duration age, int minutes, boolean believed) {
    keepFor(age);
    aheadMillis = minutes * MINUTE;
    time = start();

    assertThat(time.reason().isEmpty()).isEqualTo(believed);
  }

  /// Most clocks of one shard can be wrong while the cluster's are right.
  @Test
  void aShardsLogIsNotBelievedBeyondTheClustersTime() {
    assertThat(time.surely((trueMillis + DAY) * 1000)).isEqualTo(trueMillis * 1000);
  }

  @Test
  void aBootIn1970LeavesNoDoubtOnceTheClockIsSet() {
    aheadMillis = -trueMillis;
    time = start();
    run(3 * MINUTE);

    aheadMillis = 0;
    assertIsBelieved();
  }

  @Test
  void hoursWithoutANoteAreNoLeapToANodeThatRuns() {
    time.keep(false, _ -> false);
    trueMillis += DAY;
    nanos += Duration.ofDays(1).toNanos();

    assertIsBelieved();
  }

  @Test
  void nothingIsNotedOrAskedWhileHistoryHasNoAge() {
    new RetentionPolicy(null, null, null, null, null, null, null).saveTo(control);
    run(MINUTE);
    long version = control.view().version();

    aheadMillis = DAY;
    run(10 * MINUTE);

    assertIsBelieved();
    assertThat(control.view().version()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAreTheyAtTheFirstStartAfterAnUpgrade(boolean trackers) {
    forgetTheNote();
    keepFor(Duration.ofDays(1));
    long stopped = trueMillis;
    trackersReport = trackers;
    aheadMillis = 2 * DAY;

    for (int starts = 0; starts < 3; starts++) {
      time = start().upgradedAt(stopped);
      assertThat(sureMillis()).isBetween(stopped, trueMillis);
      assertThat(time.reason()).isPresent();
      run(starts * 10L * MINUTE);
    }
    assertThat(sureMillis()).isBetween(trueMillis - MINUTE, trueMillis);

    aheadMillis = 0;
    assertIsBelieved();
  }

  @Test
  void aPromptUpgradeLeavesNoDoubt() {
    forgetTheNote();
    keepFor(Duration.ofDays(1));
    time = start().upgradedAt(trueMillis - 30 * MINUTE);

    assertIsBelieved();
  }

  @Test
  void norDoesOneLongBeforeHistoryGotAnAge() {
    forgetTheNote();
    time = start().upgradedAt(trueMillis - 30 * DAY);
    keepFor(Duration.ofDays(1));

    assertIsBelieved();
  }

  private void forgetTheNote() {
    RetentionPolicy.NONE.saveTo(control);
    run(MINUTE);
  }

  private void assertIsBelieved() {
    assertThat(sureMillis()).isEqualTo(trueMillis + aheadMillis);
    assertThat(time.reason()).isEmpty();
  }

  private void keepFor(Duration age) {
    new RetentionPolicy(age.toSeconds(), null, null, null, null, null, null).saveTo(control);
  }

  private SureTime start() {
    return new SureTime(control, () -> trueMillis + aheadMillis, () -> nanos);
  }

  private long sureMillis() {
    return time.surely((trueMillis + aheadMillis) * 1000) / 1000;
  }

  private void run(long millis) {
    for (long end = trueMillis + millis; trueMillis < end; trueMillis += 1000) {
      time.keep(true, clock -> trackersReport && clock == trueMillis);
      var _ = time.reason(); // It sees its own note.
      nanos += 1_000_000_000;
    }
  }
}
