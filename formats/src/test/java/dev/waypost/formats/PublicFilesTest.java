package dev.waypost.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.value.DateOrder;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReaderTest;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Files as others published them, with the counts that GDAL gives. They are not ours to ship, so
/// these tests run only where they lie beside the repository.
class PublicFilesTest {
  private static final Path FOLDER = Path.of("../../shared/data/formats");

  @ParameterizedTest
  @CsvSource({
    "frankfurt-districts.geojson, 46",
    "silicon-valley-cities.geojson, 36",
    "kaiserslautern-districts.geojson, 10",
    "south-america-countries.geojson, 14",
    "world-countries.geojson, 177",
    "colorado-ranges-mymaps.kml, 9",
    "campus-buildings.kml, 4",
    "sf-neighborhoods-wkt.csv, 117"
  })
  void zoneFilesLoadAndSurviveAnExport(String name, int count) throws IOException {
    var read = Inputs.zones(open(name), ZoneOptions.DEFAULT);
    assertThat(read.ids()).hasSize(count).doesNotHaveDuplicates();
    assertThat(ZoneReaderTest.roundTrip(read.zones()))
        .isEqualTo(read.zones().stream().map(Zone::wound).toList());
  }

  @Test
  void garminTrack() throws IOException {
    var read =
        Inputs.positions(open("car-drive-garmin.gpx"), PositionOptions.DEFAULT.withDevice("car"));
    assertThat(read.rows())
        .hasSize(104)
        .startsWith(at("car", "2020-12-18T06:15:50Z", 45.2735189, 13.71421));
  }

  @Test
  void tramFeed() throws IOException {
    var read = Inputs.positions(open("helsinki-tram-positions.csv"), PositionOptions.DEFAULT);
    assertThat(read.rows())
        .hasSize(110)
        .startsWith(at("601", "2025-03-01T08:03:37.255Z", 60.223619, 25.021717));
  }

  @Test
  void loggerNeedsItsDeviceDateOrderAndTimeZone() throws IOException {
    InputStream bare = open("columbus-logger.csv");
    assertThatThrownBy(() -> Inputs.positions(bare, PositionOptions.DEFAULT))
        .hasMessageContaining("--device");

    var named = PositionOptions.DEFAULT.withDevice("p1");
    var ambiguous = Inputs.positions(open("columbus-logger.csv"), named);
    assertThat(ambiguous.rows()).isEmpty();
    assertThat(ambiguous.refused().getFirst().cause()).contains("--date-order", "--timezone");

    var read =
        Inputs.positions(
            open("columbus-logger.csv"),
            named.withTimes(new TimeReader(ZoneOffset.ofHours(-7), DateOrder.YMD)));
    assertThat(read.rows())
        .hasSize(742)
        .startsWith(at("p1", "2025-07-25T00:34:18Z", 49.0733336, -125.7648551));
  }

  private static Position at(String device, String time, double lat, double lon) {
    return Position.of("default", device, Position.ABSENT, TimeReader.parseMillis(time), lat, lon);
  }

  private static InputStream open(String name) throws IOException {
    assumeTrue(Files.isDirectory(FOLDER), "the public files are not beside the repository");
    return Files.newInputStream(FOLDER.resolve(name));
  }
}
