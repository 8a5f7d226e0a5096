package dev.waypost.formats;

import static dev.waypost.formats.Inputs.positions;
import static dev.waypost.formats.Inputs.zones;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.zone.ZoneField;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Parts of a file that a reader must neither drop nor mistake.
class OverlookedTest {
  private static final String MERCATOR = "'crs':{'type':'name','properties':{'name':'EPSG:3857'}}";
  private static final String PLACEMARK =
      "<Placemark><name>dock</name><Polygon><coordinates>1,2 3,4 5,2</coordinates></Polygon></Placemark>";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "radius_m,wkt\n100,\"GEOMETRYCOLLECTION(POINT(10 51),LINESTRING(10 50,11 50))\"",
        "{'properties':{'radius_m':100},'geometry':{'type':'GeometryCollection','geometries':["
            + "{'type':'LineString','coordinates':[[10,50],[11,50]]},{'type':'MultiPoint','coordinates':[[10,51]]}]}}"
      })
  void aCircleBesideACorridorIsPartOfTheZone(String text) {
    Shape shape = zones(text).zones().getFirst().shape();
    assertThat(shape.contains(105_000_000, 500_005_000)).isTrue();
    assertThat(shape.contains(100_000_000, 510_005_000)).isTrue();
    assertThat(shape.contains(100_000_000, 510_010_000)).isFalse();
    assertThat(shape.contains(100_000_000, 505_000_000)).isFalse();
    String again = "radius_m,wkt\n100,\"" + shape.toGeometry().toText() + "\"";
    assertThat(zones(again).zones().getFirst().shape()).isEqualTo(shape);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'properties':{'radius_m':9},'geometry':{'type':'Point','coordinates':[80,60],%s}}",
        "{'properties':{'radius_m':9},'geometry':{'type':'GeometryCollection','geometries':[{%s,'type':'Point','coordinates':[80,60]}]}}",
        "radius_m,geometry\n9,\"{'type':'Point',%s,'coordinates':[80,60]}\""
      })
  void aGeometrysOwnCrsIsChecked(String text) {
    assertThatThrownBy(() -> zones(text.replace("%s", MERCATOR))).hasMessageContaining("EPSG:3857");
    assertThat(zones(text.replace("%s", MERCATOR.replace("3857", "4326"))).zones()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\"\"x\"\",\"\"y, z\"\"]", "['x', 'y, z']"})
  void tagsInACellMayBeAnArray(String cell) {
    assertThat(properties("tags,lat,lon,radius\n\"" + cell + "\",1,2,3", ZoneOptions.DEFAULT))
        .isEqualTo("{\"tags\":[\"x\",\"y, z\"]}");
    assertThat(properties("tags,lat,lon,radius\n[a] b;[c],1,2,3", ZoneOptions.DEFAULT))
        .isEqualTo("{\"tags\":[\"[a] b\",\"[c]\"]}");
  }

  @Test
  void aChosenNameOrTagsReplaceTheFilesOwnWhichAreKept() {
    var usual = ZoneOptions.DEFAULT;
    var chosen =
        new ZoneOptions(
            usual.operator(),
            false,
            null,
            Map.of(ZoneField.NAME, "title", ZoneField.TAGS, "kind"),
            Map.of(),
            usual.times(),
            false,
            usual.spelling());
    String kept = properties("name,title,tags,kind,lat,lon,radius\nL1,Dock,a,b,1,2,3", chosen);
    assertThat(kept)
        .isEqualTo(
            """
            {"kind":"b","name":"Dock","own_name":"L1","own_tags":"a","tags":["b"],"title":"Dock"}""");
    String export =
        "{'properties':%s,'geometry':{'type':'Polygon','coordinates':[[[1,2],[3,4],[5,2]]]}}"
            .formatted(kept);
    assertThat(properties(export, chosen)).isEqualTo(properties(export, usual)).isEqualTo(kept);
  }

  @Test
  void anOperatorMayBeCalledTotal() {
    String header = "operator,device,seq,lat,lon,accuracy_m\n";
    assertThat(positions(header + "Total,van,1,1,2,\n").rows())
        .extracting(Position::operator)
        .containsExactly("Total");
    assertThat(positions(header + "Total,,3,2,4,\n").refused().toString()).contains("totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "device,seq,lat,lon\nvan,1,1,2\n",
        "Longitude;Latitude;Device;Seq\r\n2;1;van;1\r\n",
        "{ \"device\": \"van\", \"seq\": 1, \"lat\": 1, \"lon\": 2}\n"
      })
  void aPipesFirstRowDoesNotWaitForLaterOnes(String sent) throws IOException {
    var notYet =
        new InputStream() {
          @Override
          public int read() {
            throw new AssertionError("a pipe would block here");
          }

          @Override
          public int read(byte[] into, int offset, int length) {
            return read();
          }
        };
    var pipe = new SequenceInputStream(new ByteArrayInputStream(sent.getBytes(UTF_8)), notYet);
    try (var reader = PositionReader.open(pipe, PositionOptions.DEFAULT, _ -> {})) {
      assertThat(reader.next(new PositionWriter())).isTrue();
    }
  }

  @Test
  void aLinkThatLeavesTheFileIsNamed() throws IOException {
    String kml =
        "<kml>" + link("layers/b.kml") + link("https://example.com/b.kml") + PLACEMARK + "</kml>";
    assertThat(zones(kml).warnings()).hasSize(2);

    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(kml.getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("layers/b.kml"));
      zip.write("<kml/>".getBytes(UTF_8));
    }
    var read = zones(new ByteArrayInputStream(kmz.toByteArray()), ZoneOptions.DEFAULT);
    assertThat(read.ids()).containsExactly("dock");
    assertThat(read.warnings()).singleElement().asString().contains("https://example.com/b.kml");
  }

  @Test
  void anIdHoldsNoCharacterBelowASpace() {
    assertThat(
            positions("device,seq,lat,lon\na\u007fb,1,1,2\na\u009bb,1,1,2\na\u001bb,1,1,2")
                .refusedLines())
        .containsExactly(4L);
  }

  @Test
  void anHdopInGpxIsTheLeastErrorInMetres() {
    String point =
        "<trkpt lat='1' lon='2'><time>2026-03-01T08:00:00Z</time><hdop>%s</hdop></trkpt>";
    String points = point.formatted("1900") + point.formatted("0.9");

    assertThat(
            positions("<gpx><trk><name>van</name><trkseg>" + points + "</trkseg></trk></gpx>")
                .rows())
        .extracting(row -> row.accuracyDm())
        .containsExactly(19_000, -1);
  }

  private static String link(String href) {
    return "<NetworkLink><Link><href>" + href + "</href></Link></NetworkLink>";
  }

  private static String properties(String text, ZoneOptions options) {
    return zones(text, options).zones().getFirst().propertiesJson();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'device':'van','seq':2,'lat':1,'lon':2,'positions':[%s]}",
        "{'device':'van','lat':1,'positions':[%s],'seq':2,'lon':2}",
        "{\n'device':'van',\n'positions':[\n%s\n],\n'seq':2,'lat':1,'lon':2\n}"
      })
  void aMessagesOwnFixIsSavedWithThoseThatItWraps(String form) {
    String text = form.replace("%s", "{'seq':1,'lat':3,'lon':4}").replace('\'', '"');
    assertThat(positions(text).seqs()).containsExactly(1L, 2L);
    assertThat(positions(text).refused()).isEmpty();

    String sentAt = text.replace("\"seq\":2,", "\"seq\":2,\"epoch\":1772352000,");
    assertThat(positions(sentAt).rows()).isEqualTo(positions(text).rows());

    var undated = positions(text.replace("\"seq\":2,", ""));
    assertThat(undated.seqs()).containsExactly(1L);
    assertThat(undated.refused()).singleElement().asString().contains("may be no fix");
  }

  @Test
  void filesOfOtherKindsAreRefusedForWhatTheyAre() {
    assertThatThrownBy(
            () ->
                positions(
                    "2026-03-01T08:00:00Z\t*     \t{\"_type\":\"location\",\"lat\":1,\"lon\":2,\"tst\":1772352000}\n"))
        .hasMessageContaining("OwnTracks Recorder");
    assertThat(
            positions("{\n\"locations\": [{\n\"latitudeE7\": 1,\n\"longitudeE7\": 2\n}]\n}")
                .refused())
        .singleElement()
        .asString()
        .contains("Google's location history");
  }

  @Test
  void gpsdsReportsOfOtherShipsArePassedOver() {
    var read =
        positions(
            """
        {"class":"AIS","device":"/dev/ttyUSB0","type":1,"mmsi":257802800,"accuracy":true,"lat":65.01,"lon":11.61}
        {"class":"AIS","device":"stdin","type":27,"scaled":true,"mmsi":257802800,"lat":65.01,"lon":11.61}
        {"class":"ERROR","message":"Unrecognized request"}
        {"class":"POLL","time":"2026-03-01T08:00:00Z","active":0,"tpv":[]}
        {"class":"AIS","device":"tug","seq":1,"lat":1,"lon":2}
        """,
            PositionOptions.DEFAULT.withDevice("boat"));
    assertThat(read.refused()).isEmpty();
    assertThat(read.rows()).extracting(Position::device).containsExactly("tug");
  }
}
