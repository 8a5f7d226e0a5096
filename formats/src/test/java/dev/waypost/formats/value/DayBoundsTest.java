package dev.waypost.formats.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
