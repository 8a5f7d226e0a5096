package dev.waypost.formats.zone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneTerms;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// `opening_hours` and `locked` in files, and what the hours mean.
class OpeningHoursTest {
  private static final String STORED =
      """
      {"timezone":"Europe/Warsaw","weekly":["mon-fri 07:00-17:00","sat 22:00-06:00"],"closed":["2026-12-25"]}""";
  private static final OpeningHours YARD = OpeningHours.ofStored(STORED);

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          2026-03-02T05:59:59.999Z, false
          2026-03-02T06:00:00Z,     true
          2026-03-02T15:59:59.999Z, true
          2026-03-02T16:00:00Z,     false
          2026-07-06T05:00:00Z,     true
          2026-07-06T15:00:00Z,     false
          2026-03-07T12:00:00Z,     false
          2026-03-08T04:00:00Z,     true
          2026-03-08T22:00:00Z,     false
          2026-12-24T10:00:00Z,     true
          2026-12-25T10:00:00Z,     false
          """)
  void aMomentGoesByTheLocalClock(Instant time, boolean isOpen) {
    assertThat(YARD.isOpenAt(time.toEpochMilli())).isEqualTo(isOpen);
  }

  @ParameterizedTest
  @CsvSource({"2026-03-21, 8", "2026-03-28, 7", "2026-10-24, 9"})
  void aNightCountsRealTimeAcrossChangesOfTheClocks(String saturday, int hours) {
    long noon = Instant.parse(saturday + "T12:00:00Z").toEpochMilli();
    assertThat(Duration.ofMillis(YARD.openMillis(noon, noon + 86_400_000))).hasHours(hours);
  }

  @Test
  void aWindowOverMidnightIsClosedWithItsFirstDay() {
    var nights = OpeningHours.ofStored("UTC; daily 22:00-06:00; closed 2026-12-25");
    assertThat(nights.isOpenAt(Instant.parse("2026-12-25T03:00:00Z").toEpochMilli())).isTrue();
    assertThat(nights.isOpenAt(Instant.parse("2026-12-26T03:00:00Z").toEpochMilli())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Europe/Warsaw", "America/Sao_Paulo", "Australia/Lord_Howe", "Pacific/Apia"})
  void aPeriodHasTheMinutesThatAClockOnTheWallWouldCount(String timezone) {
    var hours = OpeningHours.ofStored(timezone + "; daily 01:30-02:45; fri-sun 23:00-02:00");
    var random = new Random(7);
    for (int i = 0; i < 20; i++) {
      long from =
          Instant.parse("2011-01-01T00:00:00Z").getEpochSecond() / 60
              + i * 30_000L
              + random.nextInt(2_000);
      long to = from + 32_000;
      long open =
          LongStream.range(from, to)
              .mapToObj(minute -> Instant.ofEpochSecond(60 * minute).atZone(ZoneId.of(timezone)))
              .filter(OpeningHoursTest::isLateOpening)
              .count();
      assertThat(hours.openMillis(60_000 * from, 60_000 * to)).isEqualTo(60_000 * open);
    }
  }

  private static boolean isLateOpening(ZonedDateTime time) {
    int minute = 60 * time.getHour() + time.getMinute();
    int day = time.getDayOfWeek().getValue();
    return (minute >= 90 && minute < 165)
        || (minute >= 23 * 60 && day >= 5)
        || (minute < 120 && (day >= 6 || day == 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        STORED,
        "Europe/Warsaw; mon-fri 07:00-17:00; sat 22:00-06:00; closed 2026-12-25",
        " europe/warsaw;Monday – Friday: 7:00 – 17:00;Sat\u00a022.00-6.00; Closed: 2026-12-25;",
        "Europe/Warsaw; mon-fri 7:00-17:00; sat 22:00-6:00; Closed - 2026-12-25",
        "Europe/Warsaw; mon-fri 7:00-17:00; sat 22:00-6:00; Closed \u2013 2026-12-25,",
        "Europe/Warsaw; mon-fri 7:00-17:00; sat 22:00-6:00; closed=2026-12-25",
        "Europe/Warsaw; mon-fri 7:00-17:00; sat 22:00-6:00; closed2026-12-25",
        "Europe/Warsaw\r\nmon,tue,wed-fri 07:00-17:00\r\nsat 22:00-06:00\r\nclosed 2026-12-25"
      })
  void aCellHoldsThemAsTheyAreTyped(String cell) throws IOException {
    Zone zone =
        read("id,lat,lon,radius_m,Opening hours\na,52,21,9,\"" + cell.replace("\"", "\"\"") + "\"");
    assertThat(OpeningHours.ofStored(String.valueOf(zone.rules().terms().openingHours())))
        .isEqualTo(YARD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "mon-fri 07:00-17:00"                                  | needs a timezone
          "Europe/Warszawa; mon 07:00-17:00"                     | Europe/Warszawa
          "UTC; mon-fry 07:00-17:00"                             | no day from mon to sun
          "UTC; mon 07:00-25:00"                                 | no time from 00:00 to 24:00
          "UTC; mon 07:00-07:00"                                 | no time or all day
          "UTC; mon 07:00"                                       | not two times
          "UTC; mon 07:00-17:00; closed 25.12.2026"              | no date such as
          "UTC; mon 07:00-17:00; Closed - Sunday"                | no date such as
          "UTC; mon-fri 8:00-5:00"                               | 12-hour clock
          "UTC; mon-fri 08:00-5:30"                              | 12-hour clock
          "UTC; mon-fri 12:30-11:00"                             | 12-hour clock
          "UTC; mon-fri 8:00-12:00, 6:00-9:00"                   | 12-hour clock
          "UTC; mon-fri 8:00-12:00; mon-fri 1:00-5:00"           | 12-hour clock
          "UTC; Mo-Fr 07:00-18:00; Fr 07:00-13:00"               | add to it or replace it
          "UTC; Mo-Fr 08:00-18:00; Fr 07:00-13:00"               | add to it or replace it
          "UTC; Fr 07:00-13:00; Mo-Fr 07:00-18:00"               | add to it or replace it
          "UTC; Mo-Fr 07:00-18:00; Fr 07:00-18:00"               | add to it or replace it
          {"timezone": "UTC", "weekly": [7]}                     | a list of texts
          {"timezone": "UTC", "weekly": [], "holidays": ["x"]}   | holidays
          """)
  void aMistakeIsRefusedByZoneAndCause(String hours, String cause) {
    assertThatThrownBy(() -> read(feature("\"opening_hours\": " + hours)))
        .hasMessageContainingAll("depot", "opening_hours", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mon 08:00-05:00                       | 21
          mon 22:00-24:00, 01:00-05:00          | 6
          mon 7:00-11:00, 13:00-2:00            | 17
          mon 5:00-13:00                        | 8
          mon-tue 07:00-12:00; tue 13:00-17:00  | 14
          mon-tue 08:00-17:00; tue 08:00-20:00  | 21
          mon-tue 08:00-17:00; tue-wed 8:00-17:00 | 27
          """)
  void hoursWithOneMeaningAreRead(String weekly, int hoursInAWeek) {
    OpeningHours hours = HoursReader.read("UTC; " + weekly).hours();
    assertThat(Duration.ofMillis(hours.openMillis(0, 7 * 86_400_000L))).hasHours(hoursInAWeek);
  }

  @Test
  void savedHoursOfTwoMeaningsKeepTheOneThatTheyGot() throws IOException {
    String saved = "{\"timezone\":\"UTC\",\"weekly\":[\"thu 8:00-5:00\",\"thu 9:00-13:00\"]}";
    assertThat(OpeningHours.ofStored(saved).openMillis(0, 2 * 86_400_000L))
        .isEqualTo(21 * 3_600_000);

    String revision = "{\"revision\": 2, \"edited_at\": \"2026-03-01T00:00:00Z\", ";
    Zone zone = read(revision + feature("\"opening_hours\": " + saved).substring(1));
    assertThat(zone.rules().terms().openingHours()).isEqualTo(saved);
  }

  @Test
  void anExportIsReadBack() throws IOException {
    Zone zone = read(feature("\"locked\": true, \"opening_hours\": " + STORED));
    assertThat(zone.rules().terms()).isEqualTo(new ZoneTerms(STORED, true));
    assertThat(zone.propertiesJson()).isEqualTo(Zone.NO_PROPERTIES);
    assertThat(read(history(zone))).isEqualTo(zone);
  }

  @Test
  void whatAnEarlierReleaseKeptStaysPlainInAHistory() throws IOException {
    String kept = "{\"locked\":true,\"opening_hours\":\"ask Anna\"}";
    Zone old = new Zone("acme", "a", Shape.circle(21, 52, 9), ZoneRules.DEFAULT, null, kept);
    assertThat(read(history(old))).isEqualTo(old);
  }

  @Test
  void anObjectThatListsClosedDaysTwiceIsRefused() throws IOException {
    String twice = STORED.replace("]}", "],\"closed\":[\"2026-12-26\"]}");
    assertThatThrownBy(() -> read(feature("\"opening_hours\":" + twice)))
        .hasMessageContaining("opening_hours has closed twice");
    assertThat(read(feature("\"own\":" + twice))).isNotNull();
  }

  private static String feature(String properties) {
    return """
        {"type": "Feature", "id": "depot", "geometry": {"type": "Point", "coordinates": [21, 52]},
         "properties": {"radius_m": 9, %s}}"""
        .formatted(properties);
  }

  private static String history(Zone zone) throws IOException {
    var out = new ByteArrayOutputStream();
    try (JsonGenerator json = GeoJson.generator(out)) {
      GeoJson.writeLine(new ZoneReader.Entry(zone, 1, null, false, null), json);
    }
    return out.toString(UTF_8);
  }

  private static Zone read(String file) throws IOException {
    return ZoneReader.readAll(
            new ByteArrayInputStream(file.getBytes(UTF_8)),
            ZoneOptions.forOperator("acme"),
            _ -> {})
        .getFirst();
  }
}
