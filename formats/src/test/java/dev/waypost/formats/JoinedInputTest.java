package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.model.Position;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Several files in one input are read to the end, or refused.
class JoinedInputTest {
  private static String gpx(String device, int points) {
    return "<gpx><trk><name>%s</name>%s</trk></gpx>"
        .formatted(
            device,
            "<trkpt lat='5' lon='2'><time>2026-03-02T08:00:00Z</time></trkpt>".repeat(points));
  }

  private static String kml(String name) {
    return "<?xml version='1.0'?><kml><Placemark><name>%s</name><LinearRing><coordinates>0,0 1,0 0,1</coordinates></LinearRing></Placemark></kml>"
        .formatted(name);
  }

  private static List<String> zoneIds(byte[] file) {
    return Inputs.zones(new ByteArrayInputStream(file), ZoneOptions.DEFAULT).ids();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n<!-- end -->\n\ufeff<?xml version='1.0'?>\n"})
  void everyGpxDocumentIsRead(String between) {
    for (int points = 1; points < 300; points += 7) {
      assertThat(Inputs.positions(gpx("a", points) + between + gpx("b", 2)).rows())
          .hasSize(points + 2);
    }
  }

  @Test
  void whatIsNoDocumentIsRefusedByItsLine() {
    assertThatThrownBy(() -> Inputs.positions(gpx("a", 1) + "\n" + gpx("b", 1) + "\nv,1,5,2"))
        .hasMessageContaining("line 3");
    assertThatThrownBy(() -> Inputs.positions(gpx("a", 1) + kml("z")))
        .hasMessageContaining("not GPX");
  }

  @Test
  void everyKmlDocumentIsRead() {
    assertThat(zoneIds((kml("a") + "\n" + kml("b")).getBytes(UTF_8))).containsExactly("a", "b");
  }

  @Test
  void soIsEveryLayerOfAKmz() throws IOException {
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz, ISO_8859_1)) {
      for (String name : List.of("süd.png", "doc.kml", "__MACOSX/._doc.kml", "layers/b.KML")) {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(kml(name).getBytes(UTF_8));
      }
    }

    assertThat(zoneIds(kmz.toByteArray())).containsExactly("doc.kml", "layers/b.KML");
  }

  @Test
  void aBackupInAKmzAddsNoSecondZone() throws IOException {
    String redrawn = kml("dock").replace("1,0", "2,0");
    String elsewhere = kml("dock").replace("0,0 1,0 0,1", "5,5 6,5 5,6");
    String linking =
        kml("dock")
            .replace("<kml>", "<kml><NetworkLink><Link><href>./1.kml</href></Link></NetworkLink>");

    Inputs.Zones read = kmz(kml("dock"), kml("dock"), kml("dock").replace("1,0", "1.1,0"));
    assertThat(read.ids()).containsExactly("dock");
    assertThat(read.warnings()).hasSize(2).allMatch(text -> text.contains("is taken for a copy"));
    assertThat(kmz(kml("dock"), elsewhere).ids()).hasSize(2);
    assertThat(kmz(linking, redrawn).ids()).hasSize(2);
  }

  /// The zone before it was redrawn, and a neighbour of the same name.
  @ParameterizedTest
  @ValueSource(strings = {"0,0 9,0 0,1", "1,0 2,0 1,1"})
  void aNamesakeThatMeetsAZoneInAnotherShapeIsRefusedByName(String ring) {
    assertThatThrownBy(() -> kmz(kml("dock"), kml("dock").replace("0,0 1,0 0,1", ring)))
        .hasMessageContainingAll("dock", "1.kml", "backup");
  }

  @Test
  void aZoneThatOnlySharesItsNameWithEarlierOnesIsNoCopy() throws IOException {
    IntFunction<String> depot =
        x ->
            "<Placemark><name>depot</name><LinearRing><coordinates>%d,0 %d,0 %d,1</coordinates></LinearRing></Placemark>"
                .formatted(x, x + 1, x);
    String first =
        IntStream.range(0, 30)
            .map(i -> 4 * i)
            .mapToObj(depot)
            .collect(joining("", "<kml>", "</kml>"));

    assertThat(kmz(first, "<kml>" + depot.apply(2) + "</kml>").ids()).as("between").hasSize(31);
    assertThat(kmz(first, first).ids()).hasSize(30);

    String withId = kml("dock").replace("<Placemark>", "<Placemark id='%s'>");
    for (String neighbour : List.of("1,1 1,0 0,1", "0,0 0.5,0 0,0.5", "1,0 2,0 1,1")) {
      String other = withId.formatted("b").replace("0,0 1,0 0,1", neighbour);
      assertThat(kmz(withId.formatted("a"), other).ids()).containsExactly("a", "b");
    }
    String wider =
        withId
            .formatted("b")
            .replace("</name>", "</name><Data name='linger_s'><value>9</value></Data>");
    assertThat(kmz(withId.formatted("a"), wider).ids()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,0 1,0 0,1", "0,0 1.2,0 0,1"})
  void aBackupMayGiveItsPlacemarksOtherIds(String ring) throws IOException {
    String withId = kml("dock").replace("<Placemark>", "<Placemark id='%s'>");

    Inputs.Zones read =
        kmz(withId.formatted("a"), withId.formatted("b").replace("0,0 1,0 0,1", ring));
    assertThat(read.ids()).containsExactly("a");
    assertThat(read.warnings()).singleElement().asString().contains("is taken for a copy");
    assertThat(kmz(kml("dock"), withId.formatted("b")).ids()).containsExactly("dock");
  }

  @Test
  void aKmzWithinAKmzIsReadAfterItsOwnLayers() throws IOException {
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      zip.putNextEntry(new ZipEntry("files/south.kmz"));
      zip.write(storedKmz(kml("south")));
      zip.putNextEntry(new ZipEntry("backup.KMZ"));
      zip.write(storedKmz(kml("north").replace("1,0", "2,0")));
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(kml("north").getBytes(UTF_8));
    }

    assertThat(zoneIds(kmz.toByteArray())).containsExactly("north", "south");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2,0 0.3,0 9.3,9 9.2,9", "9,0 9.1,0 0.1,9 0,9"})
  void aSlantedZoneIsNoCopyOfOneThatOnlySharesItsBounds(String ring) throws IOException {
    String road =
        kml("A2").replace("<Placemark>", "<Placemark id='%s'>").replace("0,0 1,0 0,1", "%s");

    assertThat(
            kmz(road.formatted("east", "0,0 0.1,0 9.1,9 9,9"), road.formatted("west", ring)).ids())
        .containsExactly("east", "west");
  }

  @Test
  void aPinInAnInnerKmzCostsOnlyItself() throws IOException {
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(kml("dock").getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("pin.kmz"));
      zip.write(storedKmz(kml("pin").replace("LinearRing", "Point").replace(" 1,0 0,1", "")));
    }

    Inputs.Zones read =
        Inputs.zones(new ByteArrayInputStream(kmz.toByteArray()), ZoneOptions.DEFAULT);
    assertThat(read.ids()).containsExactly("dock");
    assertThat(read.warnings()).singleElement().asString().contains("pin", "skipped");
  }

  @Test
  void aJoinedKmzThatIsCutIsRefused() throws IOException {
    byte[] north = storedKmz(kml("north"));
    byte[] south = storedKmz(kml("south"));
    for (int kept = 2; kept < south.length; kept += 17) {
      var joined = new ByteArrayOutputStream();
      joined.write(north);
      joined.write(south, 0, kept);

      assertThatThrownBy(() -> zoneIds(joined.toByteArray()))
          .hasCauseInstanceOf(ZipException.class);
    }
  }

  @Test
  void whatElseAKmzHoldsIsPassedOver() throws IOException {
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(kml("a").getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("overlay.tif"));
      zip.write(new byte[40 << 20]);
      zip.putNextEntry(new ZipEntry("styles.kml"));
      zip.write("<Style id='a'/>".getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("b.kml"));
      zip.write(kml("b").getBytes(UTF_8));
    }

    assertThat(zoneIds(kmz.toByteArray())).containsExactly("a", "b");
  }

  @Test
  void aKmzThatWasStreamedMayStoreAnEntryAsItIs() throws IOException {
    byte[] kmz = storedKmz(kml("a"));
    int flags = 6;
    int sizesFollow = 8;
    kmz[flags] |= (byte) sizesFollow;

    assertThat(zoneIds(kmz)).containsExactly("a");
  }

  @Test
  void joinedKmzFilesAreAllRead() throws IOException {
    var joined = new ByteArrayOutputStream();
    for (String name : List.of("north", "mid", "south")) {
      joined.write(storedKmz(kml(name)));
      joined.write(new byte[name.length() % 5]);
    }

    assertThat(zoneIds(joined.toByteArray())).containsExactly("north", "mid", "south");
  }

  @Test
  void aKmzThatIsDamagedOrCutIsRefused() throws IOException {
    byte[] kmz = storedKmz(kml("dock"));
    byte[] damaged = new String(kmz, ISO_8859_1).replace("dock", "duck").getBytes(ISO_8859_1);

    assertThatThrownBy(() -> zoneIds(damaged)).hasCauseInstanceOf(ZipException.class);
    assertThatThrownBy(() -> zoneIds(Arrays.copyOf(kmz, kmz.length - 30)))
        .hasCauseInstanceOf(ZipException.class);
  }

  @Test
  void eachLayerOfAKmzHasItsOwnEncoding() throws IOException {
    String latin =
        "<?xml version='1.0' encoding='ISO-8859-1'?>" + kml("a").replaceFirst("<\\?xml.*?>", "");

    assertThat(kmz(latin, kml("Łódź")).ids()).containsExactly("a", "Łódź");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0\0\0", "\r\n\u001a", "\0\n\0"})
  void zerosOrControlZMayPadXml(String padding) {
    assertThat(zoneIds((kml("a") + padding + kml("b") + padding).getBytes(UTF_8)))
        .containsExactly("a", "b");
    assertThat(Inputs.positions(gpx("van", 2) + padding).rows()).hasSize(2);
    assertThatThrownBy(() -> Inputs.zones(kml("a") + padding + "more"))
        .hasMessageContaining("malformed XML");
  }

  private static byte[] storedKmz(String kml) throws IOException {
    byte[] bytes = kml.getBytes(UTF_8);
    var sum = new CRC32();
    sum.update(bytes);
    var entry = new ZipEntry("doc.kml");
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(bytes.length);
    entry.setCrc(sum.getValue());
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      zip.putNextEntry(entry);
      zip.write(bytes);
    }
    return kmz.toByteArray();
  }

  private static Inputs.Zones kmz(String... layers) throws IOException {
    var kmz = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(kmz)) {
      for (int i = 0; i < layers.length; i++) {
        zip.putNextEntry(new ZipEntry(i + ".kml"));
        zip.write(layers[i].getBytes(UTF_8));
      }
    }
    return Inputs.zones(new ByteArrayInputStream(kmz.toByteArray()), ZoneOptions.DEFAULT);
  }

  @Test
  void aCrsMayBeCalledWgs84() {
    String zone =
        "{'type':'Polygon','crs':{'type':'name','properties':{'name':'%s'}},'coordinates':[[[1,1],[2,1],[2,2]]]}"
            .replace('\'', '"');

    assertThat(Inputs.zones(zone.formatted("WGS84")).ids()).hasSize(1);
    assertThatThrownBy(() -> Inputs.zones(zone.formatted("WGS 84 / Pseudo-Mercator")))
        .hasMessageContaining("not WGS 84 degrees");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 512, 200_000})
  void zerosMayPadAGzipMember(int zeros) throws IOException {
    var file = new ByteArrayOutputStream();
    for (String text : List.of("device,seq,lat,lon\nv,1,5,2\n", "", "v,2,5,2\n")) {
      try (var member = new GZIPOutputStream(file)) {
        member.write(text.getBytes(UTF_8));
      }
      file.write(new byte[zeros]);
    }

    var padded = new ByteArrayInputStream(file.toByteArray());
    assertThat(Inputs.positions(padded, PositionOptions.DEFAULT).seqs()).containsExactly(1L, 2L);
  }

  @Test
  void whatFollowsAGzipMemberMustBeAnother() throws IOException {
    var file = new ByteArrayOutputStream();
    for (String text : List.of("device,seq,lat,lon\nv,1,5,2\n", "v,2,5,2\n")) {
      try (var member = new GZIPOutputStream(file)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    assertThat(
            Inputs.positions(new ByteArrayInputStream(file.toByteArray()), PositionOptions.DEFAULT)
                .seqs())
        .containsExactly(1L, 2L);

    file.write("v,3,5,2\n".getBytes(UTF_8));
    var damaged = new ByteArrayInputStream(file.toByteArray());
    assertThatThrownBy(() -> Inputs.positions(damaged, PositionOptions.DEFAULT))
        .hasCauseInstanceOf(ZipException.class);
  }

  @Test
  void aSecondHeaderIsFollowed() {
    assertThat(
            Inputs.positions("device,seq,lat,lon\na,1,5,2\nlon,lat,x1,seq,device\n2,5,,1,b").rows())
        .extracting(Position::latE7)
        .containsExactly(50_000_000, 50_000_000);
    assertThatThrownBy(() -> Inputs.positions("device,seq,lat,lon\na,1,5,2\nlon,lat\n2,5"))
        .hasMessageContaining("no device column");
    assertThat(
            zoneIds("id,lat,lon,radius_m\na,5,2,9\nradius_m,lon,lat,id\n9,2,5,b".getBytes(UTF_8)))
        .containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Fahrzeug,Datum,Zeit,Latitude,Longitude",
        "Fahrzeug,Date,Time,Latitude,Longitude",
        ",UTC,UTC,lat,lon",
        ",,,deg,deg\n,,,latitude,longitude"
      })
  void labelsUnderAHeaderCostOnlyTheirLines(String labels) {
    String page = "device,date,time,lat,lon\n" + labels + "\nvan,2027-01-05,10:41:05Z,5,2\n";

    for (String given : new String[] {null, "unknown"}) {
      var read = Inputs.positions(page + page, PositionOptions.DEFAULT.withDevice(given));
      assertThat(read.rows()).extracting(Position::device).containsExactly("van", "van");
      assertThat(read.refused()).hasSize(2 * (int) labels.lines().count());
    }
  }

  @Test
  void labelsUnderAHeaderOfZonesAreABadZone() {
    String file = "id,lat,lon,radius_m\nKennung,Latitude,Longitude,Radius\ndock,5,2,9";

    assertThatThrownBy(() -> Inputs.zones(file)).hasMessageContaining("line 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seq,device,lat,lon\n1,van,5,2",
        "device,seq,lat,lon,altitude\nvan,1,5,2,900",
        "Vehicle,Counter,Latitude,Longitude,Heading\nvan,1,5,2,90",
        "Vehicle,Counter,Longitude,Latitude\nvan,1,2,5",
        "device,seq,lat,lon,a,b\nvan,1,5,2,x,y"
      })
  void aHeaderIsFollowedAfterAFileWithNoRows(String second) {
    var read = Inputs.positions("device,seq,lat,lon,floor\n" + second);

    assertThat(read.refused()).isEmpty();
    assertThat(read.rows())
        .containsExactly(Position.of("default", "van", 1, Position.ABSENT, 5, 2));
  }

  @Test
  void aZoneIsNoHeaderForACellThatCouldNameAShape() {
    String rows = "id,type,wkt\na,Polygon,\"POLYGON((0 0,1 0,0 1,0 0))\"\n";

    assertThat(zoneIds((rows + "WKT,id\n\"POLYGON((0 0,1 0,0 1,0 0))\",b").getBytes(UTF_8)))
        .containsExactly("a", "b");
  }

  @Test
  void aCommentMayHoldSeparatorsAndQuotes() {
    Inputs.Positions read =
        Inputs.positions(
            "device,seq,lat,lon\n# by hand, \"on Monday\n# v,1,5,2\n#7,1,5,2\n\"# 8\",1,5,2",
            PositionOptions.DEFAULT.asFile((_, _) -> false));

    assertThat(read.refusedLines()).containsExactly(3L);
    assertThat(read.rows()).extracting(Position::device).containsExactly("#7", "# 8");
  }

  @Test
  void aRowIsNoCommentIfAProgramSentItOrItsDeviceIsKnown() {
    String csv =
        "device,seq,lat,lon\n# by hand, \"on Monday\n# id, count, N, E\n# 7,1,5,2\n# 8,1,5,2";
    PositionOptions file = PositionOptions.DEFAULT.asFile((_, id) -> id.equals("# 8"));

    assertThat(Inputs.positions(csv).refused()).isEmpty();
    assertThat(Inputs.positions(csv).rows())
        .extracting(Position::device)
        .containsExactly("# 7", "# 8");
    assertThat(Inputs.positions(csv, file).rows())
        .extracting(Position::device)
        .containsExactly("# 8");
  }

  /// `# 7` is a new id, or the row of `7` was commented out.
  @Test
  void aRowThatMayBeACommentIsNeitherSavedNorDroppedUnseen() {
    PositionOptions file = PositionOptions.DEFAULT.asFile((_, _) -> false);
    String csv = "device,seq,lat,lon\n# note\n# 7,1,5,2\nvan,1,5,2";

    assertThat(Inputs.positions(csv, file).refusedLines()).containsExactly(3L);
    assertThat(Inputs.positions(csv, file).rows())
        .extracting(Position::device)
        .containsExactly("van");
    assertThat(Inputs.positions(csv, file.withExactIds(true)).rows())
        .extracting(Position::device)
        .containsExactly("# 7", "van");
    assertThatThrownBy(() -> Inputs.zones("name,lat,lon,radius_m\n# note\n# 7,5,2,50\ngate,5,2,50"))
        .hasMessageContainingAll("line 3", "commented out");
  }
}
