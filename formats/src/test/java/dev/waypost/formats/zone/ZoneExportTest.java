package dev.waypost.formats.zone;

import static dev.waypost.formats.Inputs.zones;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.geo.zone.Zone;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// What exports write, and what files that have been through other programs read as.
class ZoneExportTest {
  private static final String CIRCLE =
      "'properties':{'radius_m':9},'geometry':{'type':'Point','coordinates':[1,2]}";

  @Test
  void outlinesRunCounterclockwiseAndHolesClockwise() throws IOException {
    var out = new ByteArrayOutputStream();
    try (var json = GeoJson.generator(out)) {
      GeoJson.write(
          zones("wkt\n\"POLYGON((0 0,0 4,4 4,4 0,0 0),(1 1,2 1,2 2,1 1))\"").zones().getFirst(),
          0,
          json);
    }
    assertThat(out.toString(UTF_8))
        .contains("[[[0,0],[4,0],[4,4],[0,4],[0,0]],[[1,1],[2,2],[2,1],[1,1]]]");
  }

  @Test
  void pendingRevisionsFollowTheirZoneWhereverTheMemberStands() {
    String pending = "'pending':[{'id':'a','properties':{'effective_at':5000},'geometry':null}]";
    String other = "{'id':'b'," + CIRCLE + "}";
    List<Zone> last = zones("{'id':'a'," + CIRCLE + "," + pending + "}\n" + other).zones();

    assertThat(last).extracting(Zone::id).containsExactly("a", "a", "b");
    assertThat(last.get(1)).isEqualTo(Zone.deletion("default", "a").withEffectiveAt(5_000_000));
    assertThat(zones("{" + pending + ",'id':'a'," + CIRCLE + "}\n" + other).zones())
        .isEqualTo(last);
  }

  @Test
  void idsThatLookTheSameAreOneZoneInTheSpellingThatIsStored() {
    String file = "id,lat,lon,radius\nCafe\u0301\u00a02,1,2,3\nCaf\u00e9 2,1,2,4";
    assertThat(zones(file).zones()).extracting(Zone::id).containsOnly("Caf\u00e9 2");
    ZoneOptions options = ZoneOptions.DEFAULT.withSpelling((_, id) -> "Cafe\u0301 2".equals(id));
    assertThat(zones(file, options).zones()).extracting(Zone::id).containsOnly("Cafe\u0301 2");
    assertThat(zones(file.replace("id,", "name,")).zones())
        .extracting(Zone::id)
        .doesNotHaveDuplicates();
  }

  @Test
  void aRefusalSaysHowToGoOnWithTheRest() {
    String empty = "{'id':'a','geometry':{'type':'Polygon','coordinates':[]}}\n";
    assertThatThrownBy(() -> zones(empty + empty)).hasMessageContaining("--skip-invalid");
  }

  @Test
  void whatIsFarOverALimitIsRefusedBeforeItIsBuilt() {
    String many =
        IntStream.range(0, 300_000)
            .mapToObj(i -> "'p" + i + "':0")
            .collect(Collectors.joining(","));
    String large = "x".repeat(2_100_000);
    Map.of(
            "{\"properties\":{" + many + "}}",
            "1.8 MB",
            "{\"properties\":{'a':'" + large + "'}}",
            "1.8 MB",
            "lat,lon,radius,note\n1,2,3," + large,
            "1.8 MB",
            "wkt\n\"LINESTRING(" + "1 2,".repeat(300_000) + "1 2)\"",
            "300001 vertices",
            "wkt\n\"LINESTRING(" + "1 2,".repeat(2_200_000) + "1 2)\"",
            "100000 vertices",
            "<kml><Placemark><LineString><coordinates>"
                + "1,2 ".repeat(300_000)
                + "</coordinates></LineString></Placemark></kml>",
            "300000 vertices",
            "<kml><!--" + large.repeat(5) + "--></kml>",
            "8 MiB")
        .forEach(
            (text, cause) -> assertThatThrownBy(() -> zones(text)).hasMessageContaining(cause));
  }
}
