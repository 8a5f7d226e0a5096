package dev.waypost.formats.zone;

import static dev.waypost.formats.Inputs.zones;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class ZoneReaderTest {
  private static final String BOX =
      "{\"type\":\"Polygon\",\"coordinates\":[[[10,50],[11,50],[11,51],[10,51],[10,50]]]}";
  private static final String DOCK =
      "{\"type\":\"Feature\",\"id\":\"dock\",\"properties\":{\"linger_s\":300},\"geometry\":"
          + BOX
          + "}";
  private static final String KML =
      """
      <kml xmlns="http://www.opengis.net/kml/2.2"><Document><name>all</name><Folder><Placemark id="dock">
      <ExtendedData><Data name="linger_s"><displayName>x</displayName><value>300</value></Data></ExtendedData>
      <MultiGeometry><Point><coordinates>10.5,50.5</coordinates></Point>
      <Polygon><outerBoundaryIs><LinearRing><coordinates>10,50,0 11, 50, 0
      11,51 10,51</coordinates></LinearRing></outerBoundaryIs></Polygon></MultiGeometry>
      </Placemark></Folder></Document></kml>
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        DOCK,
        "\ufeff\u001e" + DOCK + "\n",
        "[" + DOCK + "]",
        "{\"features\":["
            + DOCK
            + "],\"type\":\"FeatureCollection\",\"bbox\":[1,2,3,4],\"crs\":{\"properties\":{\"name\":\"EPSG:4326\"}}}",
        "{\"geometry\":{\"coordinates\":[[[[10,50,7],[11,50,7],[11,51,7],[10,51,7]]]],\"type\":\"MultiPolygon\"},\"properties\":{\"Linger_S\":\"300\"},\"id\":\"dock\"}",
        "{\"id\":\"dock\",\"properties\":{\"linger_s\":3e2},\"geometry\":{\"type\":\"GeometryCollection\",\"geometries\":["
            + BOX
            + "]}}",
        KML,
      })
  void everyFormGivesTheSameZone(String text) {
    Zone dock = zones(text).zones().getFirst();
    assertThat(dock).isEqualTo(zones(DOCK).zones().getFirst());
    assertThat(dock.rules()).isEqualTo(ZoneRules.DEFAULT.withLingerMillis(300_000));
    assertThat(dock.shape().toGeometry().equalsTopo(Shape.box(10, 50, 11, 51).toGeometry()))
        .isTrue();
  }

  @Test
  void theOrderOfColumnsMakesNoNewRevision() {
    assertThat(zones("NAME,b,a,lat,lon,radius\nx,2,1,3,4,5 m"))
        .isEqualTo(zones("a,b,name,lon,lat,radius_m\n1,2,x,4,3,5"));
  }

  @Test
  void readsKmz() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(KML.getBytes(UTF_8));
    }
    assertThat(zones(new ByteArrayInputStream(bytes.toByteArray()), ZoneOptions.DEFAULT))
        .isEqualTo(zones(DOCK));
  }

  @Test
  void readsCsvOfShapesAndCentres() {
    var read =
        zones(
            """
            Our depots
            Zone ID;Name;WKT;Latitude;Longitude;Radius (m);Tags;Crossings
            007;Yard;"SRID=4326;POLYGON Z ((10 50 0, 11 50 0, 11 51 0, 10 51 0))";;;;;
            8;Gate;;52,5;21,25;40,5;a, b;yes
            """);
    assertThat(read.ids()).containsExactly("007", "8");
    assertThat(read.zones().getFirst().shape()).isEqualTo(zones(DOCK).zones().getFirst().shape());
    Zone gate = read.zones().getLast();
    assertThat(gate.shape()).isEqualTo(Shape.circle(21.25, 52.5, 40.5));
    assertThat(gate.rules().crossings()).isTrue();
    assertThat(gate.propertiesJson()).contains("\"name\":\"Gate\"", "\"tags\":[\"a\",\"b\"]");
  }

  @Test
  void zonesWithoutAnIdGetStableAndDistinctOnes() {
    String csv = "name,lat,lon,radius\nDepot,1,2,30\nDepot,3,4,30\n,5,6,30\n,5,6,40\n";
    List<String> ids = zones(csv).ids();
    assertThat(ids).doesNotHaveDuplicates().hasSize(4).startsWith("Depot");
    assertThat(zones(csv.replace("Depot,1,2", "New,7,7,9\nDepot,1.5,2")).ids()).containsAll(ids);
  }

  @Test
  void aRepeatedIdInATableIsPointedOut() {
    assertThat(zones("id,lat,lon,radius\n0,1,2,30\n0,3,4,30\n").warnings())
        .singleElement()
        .asString()
        .contains("line 3", "--property id=NAME");
  }

  @Test
  void aLaterFeatureRevisesAndANullGeometryDeletes() {
    var read =
        zones(
            DOCK
                + "\n{\"type\":\"Feature\",\"id\":\"dock\",\"properties\":{\"effective_at\":\"1970-01-01T00:00:07Z\"},\"geometry\":null}");
    assertThat(read.zones().getLast())
        .isEqualTo(Zone.deletion("default", "dock").withEffectiveAt(7000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "geometry":{"type":"Point","coordinates":[1,2]}                        | --radius
          "geometry":{"type":"Polygon","coordinates":[[1,2],[3,4],[5,2]]}        | check the brackets
          "geometry":{"type":"Polygon","coordinates":[[[1,2],[3,4]]]}            | no area
          "geometry":{"type":"Polygon","coordinates":[[[1,2],[3,null],[5,2]]]}   | not a finite number
          "geometry":{"type":"Polygon","coordinates":[[[5e5,6e6],[6e5,6e6],[5e5,7e6]]]} | projected
          "geometry":{"type":"Circle","coordinates":[1,2]}                       | "Circle"
          "properties":{}                                                        | no geometry
          "geometry":null,"properties":{"linger_s":"soon"}                       | linger_s "soon" is not a number
          "geometry":null,"properties":{"crossings":3}                           | --property crossings=
          "geometry":null,"properties":{"operator":"other"}                      | is not the one acted for
          "geometry":null,"linger_s":5                                           | belongs inside
          """)
  void aBadZoneIsNamedWithItsCause(String members, String cause) {
    String text = DOCK + "\n{\"type\":\"Feature\",\"id\":\"bad\"," + members + "}\n" + DOCK;
    assertThatThrownBy(() -> zones(text, ZoneOptions.forOperator("acme")))
        .hasMessageStartingWith("line 2: zone \"bad\": ")
        .hasMessageContaining(cause);

    var skipped =
        zones(
            text,
            new ZoneOptions(
                "acme",
                true,
                null,
                Map.of(),
                Map.of(),
                TimeReader.UNAMBIGUOUS,
                true,
                ZoneSpelling.USUAL));
    assertThat(skipped.ids()).containsExactly("dock", "dock");
    assertThat(skipped.warnings()).singleElement().asString().contains(cause);
  }

  @Test
  void refusesANumberThatNoDecimalCanHold() {
    assertThatThrownBy(() -> zones("{\"features\":[{\"properties\":{\"a\":1e99999999999}}]}"))
        .isInstanceOf(FormatException.class)
        .hasMessageContainingAll("line 1", "1e99999999999");
  }

  @Test
  void refusesWhatWouldBeMisread() {
    assertThatThrownBy(
            () ->
                zones(
                    "{\"crs\":{\"properties\":{\"name\":\"urn:ogc:def:crs:EPSG::2180\"}},\"features\":[]}"))
        .hasMessageContainingAll("2180", "EPSG:4326");
    assertThatThrownBy(() -> zones("name;lat;lon;radius\na;1;2;1.500"))
        .hasMessageContaining("fraction or thousands");
    assertThatThrownBy(() -> zones("{\"features\":[" + DOCK + ",\n"))
        .hasMessageContaining("line 2: malformed JSON");
    assertThatThrownBy(() -> zones("wkt\n" + "GEOMETRYCOLLECTION(".repeat(50_000)))
        .hasMessageContaining("nested");
    assertThatThrownBy(() -> zones("{\"coordinates\":" + "[".repeat(50_000)))
        .hasMessageContaining("nesting");
    assertThatThrownBy(
            () ->
                zones(
                    "{\"type\":\"Polygon\",\"id\":7,\"coordinates\":[["
                        + "[1,2],".repeat(250_000)
                        + "]]}"))
        .hasMessageContainingAll("\"7\"", "250000 vertices", "100000");
  }

  @Test
  void aRepairIsReportedByName() {
    var read =
        zones(
            "{\"id\":\"tie\",\"geometry\":{\"type\":\"Polygon\",\"coordinates\":[[[10,50],[12,52],[12,50],[10,52]]]}}");
    assertThat(read.warnings()).singleElement().asString().contains("\"tie\"");
  }

  @Test
  void defaultsFillOnlyWhatIsMissing() {
    var options =
        new ZoneOptions(
            "x",
            false,
            null,
            Map.of(ZoneField.ID, "code"),
            Map.of(ZoneField.RADIUS_M, "25", ZoneField.LINGER_S, "60"),
            TimeReader.UNAMBIGUOUS,
            false,
            ZoneSpelling.USUAL);
    var read =
        zones(
            "id,code,wkt,radius_km,linger_s\n1,a,POINT(1 2),,\n2,b,POINT(1 2),2,5\n3,c,\"POLYGON((0 0,1 0,1 1))\",,",
            options);
    assertThat(read.ids()).containsExactly("a", "b", "c");
    assertThat(read.zones())
        .extracting(zone -> zone.shape().radiusMeters())
        .containsExactly(25.0, 2000.0, Double.NaN);
    assertThat(read.zones())
        .extracting(zone -> zone.rules().lingerMillis())
        .containsExactly(60_000L, 5_000L, 60_000L);
  }

  @Test
  void whatIsWrittenReadsBackUnchanged() throws IOException {
    List<Zone> original =
        zones(
                """
                {"id":"a \\"b\\"","properties":{"operator":"ó","Title":"🚚","tags":"x","revision":9,"id":4,"big":12345678901234567890.125,
                  "deep":{"a":[1,null]},"radius_m":12.5,"linger_s":0.5,"exit_margin_m":0,"crossings":false,"linger_when_silent":true,
                  "effective_at":1799150400.5},"geometry":{"type":"LineString","coordinates":[[179.5,1],[-179.5,1.0000001]]}}
                {"id":2,"properties":{"radius":7,"Operator":"b","operator":"a","linger_s":null},"geometry":{"type":"Polygon","coordinates":[[[0,0],[9,0],[9,9],[0,9]],[[1,1],[2,1],[2,2]]]}}
                {"id":3,"properties":{"radius":7,"radius_m":8},"geometry":{"type":"MultiPoint","coordinates":[[-0.0000001,0],[9,0]]}}
                {"id":2,"geometry":null}
                """)
            .zones();
    assertThat(original.getFirst().propertiesJson()).contains("12345678901234567890.125");
    assertThat(roundTrip(original)).isEqualTo(original.stream().map(Zone::wound).toList());
  }

  @Test
  void anIgnoredPropertyStaysIgnoredOnItsWayToTheCluster() throws IOException {
    var options =
        new ZoneOptions(
            "acme",
            true,
            null,
            Map.of(ZoneField.OPERATOR, ""),
            Map.of(),
            TimeReader.UNAMBIGUOUS,
            false,
            ZoneSpelling.USUAL);
    List<Zone> read = zones("name,operator,lat,lon,radius\nPump,Shell,1,2,30", options).zones();
    assertThat(read.getFirst().operator()).isEqualTo("acme");
    assertThat(read.getFirst().propertiesJson()).contains("\"own_operator\":\"Shell\"");
    assertThat(roundTrip(read)).isEqualTo(read);
  }

  public static List<Zone> roundTrip(List<Zone> zones) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var json = GeoJson.generator(bytes)) {
      for (Zone zone : zones) {
        GeoJson.writeLine(zone, 3, json);
      }
    }
    assertThat(bytes.toString(UTF_8).lines()).hasSameSizeAs(zones);
    return zones(bytes.toString(UTF_8)).zones();
  }
}
