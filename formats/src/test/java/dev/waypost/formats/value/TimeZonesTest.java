package dev.waypost.formats.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.zone.OpeningHours;
import java.io.IOException;
import java.net.JarURLConnection;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeZonesTest {
  @Test
  void britishColumbiaKeepsSummerTimeWhateverTheJdk() {
    var hours = OpeningHours.ofStored("America/Vancouver; mon-fri 07:00-17:00");
    assertThat(hours.isOpenAt(millis("2026-12-07T07:55:00-07:00"))).isTrue();
    assertThat(hours.isOpenAt(millis("2026-12-07T17:35:00-07:00"))).isFalse();

    var times = new TimeReader(ZoneId.of("America/Vancouver"), null);
    assertThat(times.boundMillis("2026-12-01", "from")).isEqualTo(millis("2026-12-01T07:00:00Z"));
    assertThat(times.boundMillis("2026-12-01 08:00:00", "from"))
        .isEqualTo(millis("2026-12-01T15:00:00Z"));
  }

  @Test
  void hoursThatWereStoredUnderAnyNameOpen() {
    for (String name : ZoneId.getAvailableZoneIds()) {
      String stored = "{\"timezone\":\"%s\",\"weekly\":[\"daily 00:00-24:00\"]}".formatted(name);
      assertThat(OpeningHours.ofStored(stored).isOpenAt(1_800_000_000_000L)).as(name).isTrue();
    }
  }

  @Test
  void noNameIsNewToANodeThatGoesByItsJdk() {
    assertThat(TimeZones.names()).isSubsetOf(ZoneId.getAvailableZoneIds());
  }

  @Test
  void everyZoneHasTheLibrarysOffsets() {
    for (String name : TimeZones.names()) {
      for (long millis = 0; millis < 4_000_000_000_000L; millis += 9_999_999_999L) {
        int seconds =
            TimeZones.rulesOf(name).getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds();
        assertThat(1000 * seconds).isEqualTo(DateTimeZone.forID(name).getOffset(millis));
      }
    }
  }

  /// Both changed their clocks at midnight.
  @ParameterizedTest
  @ValueSource(strings = {"America/Sao_Paulo", "America/Havana"})
  void aDayBeginsAtItsFirstMoment(String name) {
    ZoneId zone = ZoneId.of(name);
    LocalDate.of(2015, 1, 1)
        .datesUntil(LocalDate.of(2016, 1, 1))
        .forEach(
            day ->
                assertThat(TimeZones.startMillis(day, zone))
                    .isEqualTo(day.atStartOfDay(zone).toInstant().toEpochMilli()));
  }

  @Test
  void theReleaseIsTheLibrarys() throws IOException {
    var jar =
        (JarURLConnection) DateTimeZone.class.getResource("DateTimeZone.class").openConnection();
    assertThat(jar.getMainAttributes().getValue("Time-Zone-Database-Version"))
        .startsWith(TimeZones.RELEASE);
  }

  private static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }
}
