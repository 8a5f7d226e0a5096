package dev.waypost.formats.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.FormatException;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DayBoundsTest {
  @ParameterizedTest(name = "{3}")
  @CsvSource({
    "Europe/Warsaw,    2026-03-29, 2026-03-28T23:00:00Z, clocks change at night",
    "America/Santiago, 2026-09-06, 2026-09-06T04:00:00Z, no midnight",
    "America/Santiago, 20260906,   2026-09-06T04:00:00Z, in digits",
    "America/Santiago, 2026-04-05, 2026-04-05T04:00:00Z, the hour before it comes twice",
    "America/Havana,   2026-11-01, 2026-11-01T04:00:00Z, two midnights",
    "Pacific/Apia,     2011-12-30, 2011-12-30T10:00:00Z, the whole day was skipped"
  })
  void aDayStartsAtItsFirstMoment(ZoneId zone, String day, String start, String what) {
    assertThat(TimeReader.format(new TimeReader(zone, null).boundMillis(day, "--from")))
        .as(what)
        .isEqualTo(start);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026",
        "202603",
        " 202603",
        "260301",
        "01032026",
        "20261301",
        "19991231",
        "46082",
        "46082.5",
        "1.3",
        "-7",
        "30",
        "2026030112",
        "2603011200",
        "202603011200",
        "177232320",
        "17723232000",
        "1772323200000000",
        "1.7e9"
      })
  void aNumberThatIsNoPlainTimeIsRefused(String typed) {
    assertThatThrownBy(() -> new TimeReader(ZoneId.of("UTC"), null).boundMillis(typed, "--from"))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("--from");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1772323200", "1772323200.000", "1772323200000", "20260301000000", " 20260301 "})
  void aNumberWithOneMeaningIsRead(String typed) {
    assertThat(new TimeReader(ZoneId.of("UTC"), null).boundMillis(typed, "--from"))
        .isEqualTo(1_772_323_200_000L);
  }
}
