package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StampClockTest {
  private static final long SECOND = 1_000_000;
  private static final long HOUR = 3_600 * SECOND;
  private static final long NOON = 1_800_000_000 * SECOND;

  private StampClock clock = StampClock.PLAIN;
  private long last;

  @Test
  void entriesHaveTheirOwnTimesUntilTheStampsAreCaughtUpWith() {
    long before = log(NOON);
    long wrong = log(NOON + 10 * HOUR);

    for (long now = NOON + 9 * SECOND; now < NOON + 11 * HOUR; now += 7_001_000) {
      long stamp = log(now);
      assertThat(clock.micros(stamp)).isEqualTo(now);
      assertThat(clock.stampAt(now)).isEqualTo(stamp);
    }

    assertThat(clock.isAhead(last)).isFalse();
    assertThat(clock.micros(before)).isEqualTo(NOON);
    assertThat(clock.micros(wrong)).isBetween(NOON + 8 * SECOND, NOON + 9 * SECOND - 1);
  }

  @Test
  void clocksThatWereWronglyBehindLeaveHistoryItsAge() {
    long before = log(NOON);
    log(SECOND);
    log(2 * SECOND);
    log(NOON - 10 * HOUR);
    log(NOON + 9 * SECOND);

    assertThat(clock).isEqualTo(StampClock.PLAIN);
    assertThat(clock.micros(before)).isEqualTo(NOON);
  }

  @Test
  void timesRiseWithStampsWhateverTheClocksDo() {
    var random = new Random(1);
    List<Long> stamps = new ArrayList<>();
    long now = NOON;
    for (int i = 0; i < 500; i++) {
      now += random.nextInt(9) == 0 ? random.nextLong(-20, 20) * HOUR : SECOND;
      stamps.add(log(now));
      assertThat(clock.micros(last)).isBetween(now, now + StampClock.TOLERATED_MICROS + 100);
      assertThat(stamps.stream().map(clock::micros).toList()).isSorted();
      assertThat(stamps).allMatch(stamp -> clock.stampAt(clock.micros(stamp)) <= stamp);
      Map<String, byte[]> notes = new HashMap<>();
      clock.noteIn(notes);
      assertThat(StampClock.in(notes)).isEqualTo(clock);
    }
  }

  private long log(long micros) {
    clock = clock.next(last, micros);
    last = Math.max(last + 1, clock.stampAt(micros));
    return last;
  }
}
