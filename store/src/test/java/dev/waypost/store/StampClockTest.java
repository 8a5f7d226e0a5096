package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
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

    log(NOON + 9 * SECOND);
    assertThat(clock.micros(wrong)).isBetween(NOON + 8 * SECOND, NOON + 9 * SECOND - 1);

    for (long now = NOON + 10 * SECOND; now < NOON + 11 * HOUR; now += 7_001_000) {
      long stamp = log(now);
      assertThat(clock.micros(stamp)).isEqualTo(now);
      assertThat(clock.stampAt(now)).isEqualTo(stamp);
    }

    assertThat(clock).isEqualTo(StampClock.PLAIN);
    assertThat(clock.micros(before)).isEqualTo(NOON);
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

  /// Retention may ask at any moment, also between a step and the entry that tells of it.
  @Test
  void noSequenceOfWrongClocksAgesAnEntryOrHidesItFromAReader() {
    long[] errors = {60 * SECOND, HOUR, 10 * HOUR, 2_160 * HOUR, 400_000 * HOUR};
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      clock = StampClock.PLAIN;
      last = 0;
      var trueMicros = new TreeMap<Long, Long>();
      var rightMicros = new TreeMap<Long, Long>();
      long age = random.nextLong(20, 400) * SECOND;
      long now = NOON;
      long error = 0;
      long highest = 0;
      for (int run = 0; run < 9; run++) {
        long wrong = errors[random.nextInt(errors.length)];
        // A stale date comes again at the next boot. The first and last runs are right.
        error =
            switch (run % 8 == 0 ? 0 : random.nextInt(6)) {
              case 0 -> 0;
              case 1 -> wrong;
              case 2 -> error - random.nextLong(20, 90) * SECOND;
              default -> -wrong;
            };
        now += 20 * SECOND;
        for (int left = random.nextInt(1, 40); left > 0; left--) {
          now += 4 * SECOND;
          long expired = now + error - age;
          long aged = clock.agedBefore(expired, age, last);
          assertThat(trueMicros.subMap(expired, aged).values())
              .as("seed %d", seed)
              .allMatch(isBefore(now - age + StampClock.LONGEST_PAUSE_MICROS));

          trueMicros.put(log(now + error), now);
          highest = Math.max(highest, now + error);
          if (error == 0) {
            rightMicros.put(last, now);
          }
        }
      }
      assertThat(clock.micros(last)).as("seed %d", seed).isEqualTo(now);
      assertThat(last - highest).as("seed %d", seed).isLessThan(now - NOON);
      rightMicros.forEach(
          (stamp, micros) -> assertThat(clock.placeAt(micros, last)).isLessThanOrEqualTo(stamp));
    }
  }

  private static Predicate<Long> isBefore(long micros) {
    return each -> each < micros;
  }

  @Test
  void twoBootsWithOneStaleDateLeaveNothingBehind() {
    log(NOON);
    log(NOON - 2_160 * HOUR);
    log(NOON - 2_160 * HOUR + 10 * SECOND);
    log(NOON - 2_160 * HOUR);

    assertThat(log(NOON + 60 * SECOND)).isEqualTo(NOON + 60 * SECOND);
    assertThat(clock).isEqualTo(StampClock.PLAIN);
  }

  @Test
  void historyAgesWhileTheStampsAreAhead() {
    long wrong = log(NOON + 10 * HOUR);
    for (int second = 0; second <= 60; second++) {
      log(NOON + second * SECOND);
    }

    assertThat(clock.agedBefore(NOON + 10 * SECOND, 50 * SECOND, last)).isGreaterThan(wrong);
  }

  @Test
  @KnownBug("stops-while-stamps-are-ahead")
  void andKeepsItsAgeOverAStop() {
    long wrong = log(NOON + 10 * HOUR);
    log(NOON);
    log(NOON + HOUR);

    assertThat(clock.agedBefore(NOON + HOUR / 2, HOUR / 2, last)).isGreaterThan(wrong);
  }

  private long log(long micros) {
    clock = clock.next(last, micros);
    last = Math.max(last + 1, clock.stampAt(micros));
    return last;
  }
}
