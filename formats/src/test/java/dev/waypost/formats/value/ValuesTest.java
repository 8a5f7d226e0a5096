package dev.waypost.formats.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.FormatException;
import dev.waypost.testing.Seeds;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-05T10:41:05.25Z            |     | 2027-01-05T10:41:05.250Z
          2027-01-05 10:41:05.255000+00:00   |     | 2027-01-05T10:41:05.255Z
          2027-01-05t11:41:05+0100           |     | 2027-01-05T10:41:05Z
          2027-01-05 11:41:05+01             |     | 2027-01-05T10:41:05Z
          2027-01-05T11:41+01:00[Europe/Rome]|     | 2027-01-05T10:41:00Z
          20270105T104105Z                   |     | 2027-01-05T10:41:05Z
          Tue, 5 Jan 2027 10:41:05 GMT       |     | 2027-01-05T10:41:05Z
          January 5, 2027 at 12:41 AM        |     | 2027-01-04T23:41:00Z
          05-Jul-2027 9:41:05 pm             |     | 2027-07-05T19:41:05Z
          5.1.2027 11:41:05                  |     | 2027-01-05T10:41:05Z
          01/02/2027 11:00                   | DMY | 2027-02-01T10:00:00Z
          14/03/2027 11:00                   |     | 2027-03-14T10:00:00Z
          3-14-2027 11:00                    |     | 2027-03-14T10:00:00Z
          03/03/2027 11:00                   |     | 2027-03-03T10:00:00Z
          1/2/27 11:00                       | MDY | 2027-01-02T10:00:00Z
          2027-01-02 11:00                   | DMY | 2027-01-02T10:00:00Z
          2016-12-31T23:59:60Z               |     | 2016-12-31T23:59:59Z
          99999999999                        |     | 5138-11-16T09:46:39Z
          100000000000                       |     | 1973-03-03T09:46:40Z
          1799145665.25                      |     | 2027-01-05T10:41:05.250Z
          1,799,145,665                      |     | 2027-01-05T10:41:05Z
          1.799145665e9                      |     | 2027-01-05T10:41:05Z
          1.799145665E9                      |     | 2027-01-05T10:41:05Z
          """)
  void readsTimes(String text, DateOrder order, Instant expected) {
    assertThat(new TimeReader(ZoneId.of("Europe/Warsaw"), order).millis(text, "time"))
        .isEqualTo(expected.toEpochMilli());
  }

  @Test
  void anHourThatHappensTwiceIsNotGuessed() {
    assertThatThrownBy(
            () ->
                new TimeReader(ZoneId.of("Europe/Warsaw"), null)
                    .millis("2027-10-31 02:30:00", "time"))
        .hasMessageContaining("change of clocks");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          52.5°            | 525000000
          52.5 S           | -525000000
          n 52,5           | 525000000
          52°30'           | 525000000
          52° 30.6′ N      | 525100000
          -52°30'36"       | -525100000
          52 30 36 S       | -525100000
          -0°30'           | -5000000
          .5               | 5000000
          52,229           | 522290000
          '52.5            | 525000000
          """)
  void readsAngles(String text, long e7) {
    assertThat(Numbers.degreesE7(Slice.of(text), "lat", "NS")).isEqualTo(e7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"5230.5N", "52 61 N", "-52 S", "52.5.1", "1e", "-"})
  void refusesOtherAngles(String text) {
    assertThatThrownBy(() -> Numbers.degreesE7(Slice.of(text), "lat", "NS"))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void theFastPathsAgreeWithTheLibraries() {
    long seed = Seeds.ofThisRun();
    var random = new Random(seed);
    for (int i = 0; i < 20_000; i++) {
      var number =
          BigDecimal.valueOf(
              random.nextLong(-1_000_000_000_000L, 1_000_000_000_000L), random.nextInt(2, 16));
      long e7 = number.movePointRight(7).setScale(0, RoundingMode.HALF_UP).longValueExact();
      assertThat(Numbers.plain(Slice.of(number.toPlainString()), 7))
          .as("seed %d", seed)
          .isEqualTo(e7);
      assertThat(Numbers.appendDecimal(new StringBuilder(), e7, 7))
          .hasToString(BigDecimal.valueOf(e7, 7).stripTrailingZeros().toPlainString());
      long millis = random.nextLong(-4_000_000_000_000L, 9_000_000_000_000L) / 500 * 500;
      String iso = Instant.ofEpochMilli(millis).toString();
      assertThat(TimeReader.parseMillis(iso)).as("seed %d", seed).isEqualTo(millis);
      var offset = ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 56));
      var local =
          Instant.ofEpochMilli(millis).plusNanos(random.nextInt(1_000_000)).atOffset(offset);
      assertThat(TimeReader.parseMillis(local.toString())).as("%s", local).isEqualTo(millis);
      assertThat(TimeReader.format(millis)).isEqualTo(iso);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-05-04 06:17:43.000540658 +0000 UTC",
        "2026-05-04 08:17:43 +0200 CEST m=+0.000012345",
        "2026-05-04 12:02:43 +0545 +0545",
        "2026-05-04T06:17:43+00:00Z",
        "2026-05-04T06:17:43.0001234567891Z",
        "Mon May 04 2026 08:17:43 GMT+0200 (Central European Summer Time)",
        "Mon, 4 May 2026 06:17:43 +0000 (UTC)",
        "Mon May  4 06:17:43 UTC 2026",
        "Mon May  4 06:17:43 AM UTC 2026",
        "Mon May 04 06:17:43 +0000 2026",
        "Mon May 4 08:17:43 2026 +0200",
        "2026-05-04 08:17:43 Europe/Warsaw",
        "2026-05-04T08:17:43[Europe/Warsaw]"
      })
  void aTimeIsReadAsEachLanguagePrintsIt(String text) {
    assertThat(TimeReader.format(TimeReader.parseMillis(text))).isEqualTo("2026-05-04T06:17:43Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+0200 UTC", "+0200 +0300", "UTC CEST", "CST"})
  void aZoneWithTwoMeaningsIsRefused(String zone) {
    assertThatThrownBy(() -> TimeReader.parseMillis("2026-05-04 06:17:43 " + zone))
        .hasMessageMatching(".*(names two time zones|add its offset)");
  }
}
