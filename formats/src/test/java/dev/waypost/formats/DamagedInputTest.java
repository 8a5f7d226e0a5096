package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.testing.Seeds;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// However a file is damaged, reading it gives valid rows or a refusal, and never crashes.
class DamagedInputTest {
  private static final int TRIES = Integer.getInteger("waypost.tries", 1500);
  private static final String[] PIECES = {
    "\"",
    ",",
    ";",
    "\n",
    "\r",
    "{",
    "}",
    "[",
    "]",
    "<",
    ">",
    "-",
    ".",
    ":",
    " ",
    "null",
    "9".repeat(20),
    "e99",
    "°",
    "\0",
    "&",
    "\\",
    "()",
    "T",
    "/"
  };

  @ParameterizedTest
  @ValueSource(
      strings = {
        "device,seq,date,time,lat,lon,accuracy\n\"a\"\"b\",1,5 Jan 2027,10:00:00+01,52°30'N,21.5,\"1,5\"\nb,2,,2027-01-05T10:41:05Z,1,2,3\n",
        "{\"device\":\"a\",\"time\":1799150400.5,\"lat\":1,\"lon\":2}\n{\"positions\":[{\"device\":\"a\",\"seq\":1,\"lat\":1,\"lon\":2}]}",
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?><gpx><trk><name>a</name><trkpt lat=\"1\" lon=\"2\"><time>2027-01-05T10:41:05Z</time></trkpt></trk></gpx>",
      })
  void positions(String sample) {
    damage(
        sample,
        bytes -> Inputs.positions(new ByteArrayInputStream(bytes), PositionOptions.DEFAULT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"features\":[{\"id\":1,\"properties\":{\"tags\":\"a\",\"radius_m\":5,\"effective_at\":7},\"geometry\":{\"type\":\"MultiLineString\",\"coordinates\":[[[1,2],[3,4]]]}},"
            + "{\"type\":\"GeometryCollection\",\"geometries\":[{\"type\":\"Polygon\",\"coordinates\":[[[1,2],[3,4],[5,2]]]}]}]}",
        "<kml><Placemark><name>a</name><Polygon><outerBoundaryIs><coordinates>1,2 3,4 5,2</coordinates></outerBoundaryIs></Polygon></Placemark></kml>",
        "name,wkt,lat,lon,radius\na,\"MULTIPOLYGON(((1 2,3 4,5 2)))\",,,\nb,,1,2,3\nc,POINT EMPTY,,,3",
      })
  void zones(String sample) {
    damage(sample, bytes -> Inputs.zones(new ByteArrayInputStream(bytes), ZoneOptions.DEFAULT));
  }

  private static void damage(String sample, Consumer<byte[]> read) {
    var random = new Random(Seeds.ofThisRun());
    for (int i = 0; i < TRIES; i++) {
      var text = new StringBuilder(sample);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(text.length() + 1);
        int cut = random.nextInt(20) == 0 ? text.length() : random.nextInt(4);
        text.replace(
            at, at + cut, random.nextBoolean() ? "" : PIECES[random.nextInt(PIECES.length)]);
      }
      try {
        read.accept(text.toString().getBytes(UTF_8));
      } catch (RuntimeException e) {
        assertThat(e)
            .as("reading %s", text)
            .isInstanceOfAny(FormatException.class, UncheckedIOException.class);
      }
    }
  }
}
