package dev.waypost.formats.position;

import static dev.waypost.formats.Inputs.positions;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.Inputs;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.Seeds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionReaderTest {
  private static final long NOON = 1_799_150_400_000L;
  private static final List<Position> TRIP =
      List.of(
          Position.of("default", "żuk 7", 1, NOON, 52.2297, -21.5),
          Position.of("default", "żuk 7", 2, NOON + 5000, -52.25, 21));
  private static final String CSV =
      "device,seq,time,lat,lon\nżuk 7,1,2027-01-05T12:00:00Z,52.2297,-21.5\nżuk 7,2,2027-01-05T12:00:05Z,-52.25,21\n";
  private static final String ONE =
      "{\"device\":\"żuk 7\",\"seq\":1,\"time\":1799150400,\"lat\":52.2297,\"lon\":-21.5}";
  private static final String TWO =
      "{\"lon\":\"21\",\"lat\":-52.25,\"time\":1799150405000,\"seq\":2,\"x2\":{\"lat\":[1]},\"device\":\"żuk 7\"}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        CSV,
        "\ufeff" + CSV + "\n\n,,,,\n",
        "Fleet report\nExported 5 January, by hand\n\n" + CSV,
        "# a comment\n" + CSV + "# another\ndevice,seq,time,lat,lon\n",
        "sep=;\r\nDevice ID;Sequence;Timestamp;Latitude;Longitude\r\nżuk 7;1;05.01.2027 13:00:00 +01:00;52,2297;-21,5\r\nżuk 7;2;05.01.2027 12:00:05 UTC;\u221252,25;21",
        "lng\tlat\tvehicle\tseq\tdate\ttime\r21.5W\t52.2297N\tżuk 7\t1.0\t2027-01-05\t12:00:00Z\rE21\t52°15'00\"S\tżuk 7\t2\t2027/01/05\t12:00:05Z\r",
        "\"note\", \"device\" , seq, time, lat, lon,\n\"two\nlines, \"\"quoted\"\"\", \"żuk 7\", 1, 1799150400, 52.2297, -21.5,\n, żuk 7\u00a0, 2, 1799150405.0, -5.225e1, +21,",
        ONE + "\n" + TWO,
        "\n" + ONE + ",\r\n\r\n  " + TWO + "\r\n",
        ONE + TWO,
        "[" + ONE + "," + TWO + "]",
        "// trip\n[\n  " + ONE + ",\n  " + TWO + ",\n]\n",
        "{\"positions\":[" + ONE + "," + TWO + "],\"page\":{\"n\":1}}",
        "{\n \"page\": 1,\n \"positions\": [\n" + ONE + ",\n" + TWO + "\n]}",
        "{\n\"device\":\"żuk 7\",\"seq\":1,\n\"time\":1799150400,\"lat\":52.2297,\"lon\":-21.5\n}\n"
            + TWO,
      })
  void everySpellingGivesTheSameTrip(String text) {
    assertThat(positions(text)).isEqualTo(new Inputs.Positions(TRIP, List.of()));

    var out = new PositionWriter();
    PositionReader.readMessage(text.getBytes(UTF_8), PositionOptions.DEFAULT, out, _ -> {});
    assertThat(Inputs.decode(out)).isEqualTo(TRIP);
  }

  @Test
  void readsGzipAndUtf16() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(CSV.getBytes(UTF_16));
    }
    assertThat(
            positions(new ByteArrayInputStream(packed.toByteArray()), PositionOptions.DEFAULT)
                .rows())
        .isEqualTo(TRIP);
  }

  @Test
  void aNameInAnotherEncodingIsRefusedRatherThanChanged() {
    byte[] latin = "device,seq,lat,lon\nMüller,1,1,2\n".getBytes(ISO_8859_1);
    var read = positions(new ByteArrayInputStream(latin), PositionOptions.DEFAULT);
    assertThat(read.rows()).isEmpty();
    assertThat(read.refused().getFirst().cause()).contains("save the file as UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a,2,,91,2                   | lat must be from -90 to 90
          a,2,,1,1e300                | lon must be from -180 to 180
          a,2,,1,429.4967296          | lon must be from -180 to 180
          a,2,,north,2                | lat "north" is not a number
          a,2,,1W,2                   | takes a sign, N or S
          a,2,,NaN,2                  | lat is missing
          a,2,,1                      | lon is missing
          ,2,,1,2                     | device is missing
          a,,,1,2                     | needs seq or time
          a,-2,,1,2                   | is negative
          a,2.5,,1,2                  | not a whole number
          a,1.000,,1,2                | could be a fraction or thousands
          a,2,,52,2,21,5              | 7 values under 5 column names
          "a,2,,1,2                   | starts with a quote
          3.56938E+14,2,,1,2          | lost digits in a spreadsheet
          a,2,1.79915E+12,1,2         | lost digits in a spreadsheet
          a,2,2027-02-30T00:00:00Z,1,2| is not a time
          a,2,2027-01-05,1,2          | not a date with a time of day
          a,2,2027-01-05 10:00:00,1,2 | --timezone
          a,2,01/02/2027 10:00Z,1,2   | --date-order
          """)
  void aBadCsvRowIsNamedAndCostsNoOther(String row, String cause) {
    var read =
        positions("device,seq,time,lat,lon\na,1,,1,2\n" + row + "\na,3,,1,2\n\"a\",4,,1,2\n");
    assertThat(read.seqs()).containsExactly(1L, 3L, 4L);
    assertThat(read.refusedLines()).containsExactly(3L);
    assertThat(read.refused().getFirst().cause()).contains(cause);
  }

  @Test
  void aDateWithOneReadingShowsTheOrderOfThoseAfterIt() {
    var read =
        positions(
            "device,date,time,lat,lon\na,14/03/26,10:00Z,1,2\na,31/03/2026,10:00Z,1,2\na,01/04/2026,10:00Z,1,2\na,04/13/2026,10:00Z,1,2");
    assertThat(read.rows())
        .extracting(row -> TimeReader.format(row.timeMillis()))
        .containsExactly("2026-03-31T10:00:00Z", "2026-04-01T10:00:00Z");
    assertThat(read.refusedLines()).containsExactly(2L, 5L);
  }

  @ParameterizedTest
  @CsvSource({
    "false,true",
    "FALSE,true",
    "0,true",
    "0.0,true",
    "No,true",
    "true,false",
    "1,false",
    "SPS,false",
    "DGPS,false",
    "'',false"
  })
  void onlyAPlainNoMakesAPositionInvalid(String word, boolean invalid) {
    for (String text :
        List.of(
            "device,seq,lat,lon,accuracy,Valid\na,1,1,2,5," + word,
            "{\"device\":\"a\",\"seq\":1,\"lat\":1,\"lon\":2,\"accuracy\":5,\"valid\":%s}"
                .formatted(word.matches("true|false|[\\d.]+") ? word : '"' + word + '"'))) {
      assertThat(positions(text).rows())
          .extracting(Position::accuracyDm)
          .containsExactly(invalid ? Position.NO_FIX_DM : 50);
    }
  }

  @Test
  void anInvalidPositionNeedsNoPlace() {
    assertThat(positions("device,seq,lat,lon,valid\na,1,,,no\na,2,,,yes").seqs())
        .containsExactly(1L);
  }

  @Test
  void idsThatLookTheSameAreOneDeviceInAFileButNotInAMessage() {
    String text = CSV.replaceFirst("żuk 7", "z\u0307uk\u00a07");
    assertThat(positions(text, PositionOptions.DEFAULT.asFile((_, _) -> false)).rows())
        .isEqualTo(TRIP);
    assertThat(positions(text).rows().getFirst().device()).isEqualTo("z\u0307uk\u00a07");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-05 12:00:00+00, 21.5, true",
    "2027-01-05 12:00:00+00, 2027-01-05T13:00Z, false",
    "2027-01-05 12:00:00, 21.5, false",
    "1799150400, 21.5, false"
  })
  void aFilesOneColumnOfPlainTimesIsItsTime(String one, String other, boolean found) {
    String text = "device,seq,lat,lon,t,u\na,1,1,2,%s,%s".formatted(one, other);
    assertThat(positions(text, PositionOptions.DEFAULT.asFile((_, _) -> false)).rows())
        .extracting(Position::timeMillis)
        .containsExactly(found ? NOON : Position.ABSENT);
  }

  @Test
  void aRowOfTotalsIsNotAPosition() {
    var read =
        positions(
            "device,seq,time,lat,lon,accuracy_m\nTotal,1,,1,2,5 m\nTotal,2,,1,2,\nTotal,3,,2,4,5\n");
    assertThat(read.rows()).extracting(Position::accuracyDm).containsExactly(50, Position.UNKNOWN);
    assertThat(read.refused().getFirst().toString()).contains("line 4", "totals");
  }

  @Test
  void linesAreCountedThroughTitlesAndQuotedBreaks() {
    var read = positions("Title\n\nnote,device,seq,lat,lon\r\n\"a\r\nb\nc\",a,1,1,2\n\n,a,x,1,2\n");
    assertThat(read.refusedLines()).containsExactly(8L);
  }

  @Test
  void brokenJsonCostsItsOwnLine() {
    String overlong = "{\"device\":\"" + "x".repeat(PositionReader.MAX_ROW_CHARS) + "\"}";
    var read =
        positions(
            String.join(
                "\n",
                "{\"device\":\"a\",",
                ONE,
                "oops",
                "",
                "7",
                overlong,
                "[".repeat(1000),
                "{\"lat\":{}}",
                TWO));
    assertThat(read.rows()).isEqualTo(TRIP);
    assertThat(read.refusedLines()).containsExactly(1L, 3L, 5L, 6L, 7L, 8L);
  }

  @Test
  void aBadItemOfAnArrayIsNamedByItsPlace() {
    var read = positions("[" + ONE + ",{\"device\":\"a\"},\nnull," + TWO + "]");
    assertThat(read.rows()).isEqualTo(TRIP);
    assertThat(read.refused())
        .containsExactly(
            new BadRow(1, "item 2: lat is missing"),
            new BadRow(2, "item 3: a position must be a JSON object"));
  }

  @Test
  void anArrayThatIsCutShortIsAnError() {
    assertThatThrownBy(() -> positions("\n[" + ONE + ",\n" + TWO))
        .hasMessageStartingWith("line 3: malformed JSON");
  }

  @Test
  void aHeaderThatLacksAFieldSaysWhichFlagSuppliesIt() {
    assertThatThrownBy(() -> positions("id,time,lat,lon\n"))
        .hasMessageContainingAll("--column device=NAME", "--device", "\"id\"");
    assertThatThrownBy(() -> positions("device,lat,lon\n"))
        .hasMessageContaining("--column time=NAME");
    assertThatThrownBy(() -> positions("device;north;east\n"))
        .hasMessageContainingAll("--column lat=NAME", "\"north\"");
    assertThatThrownBy(
            () ->
                positions(
                    CSV, PositionOptions.DEFAULT.withColumns(Map.of(PositionField.DEVICE, "van"))))
        .hasMessageContaining("no column is named \"van\"");
  }

  @Test
  void chosenColumnsReplaceTheUsualOnes() {
    var options =
        PositionOptions.DEFAULT.withColumns(
            Map.of(
                PositionField.DEVICE,
                "ID",
                PositionField.SPEED_KMH,
                "speed",
                PositionField.FLOOR,
                ""));
    var expected = Position.of("default", "7", 1, NOON, 1, 2).withSpeed(10);
    assertThat(
            positions(
                    "device,id,seq,time,lat,lon,speed,floor\nx,7,1,1799150400,1,2,36,ground",
                    options)
                .rows())
        .containsExactly(expected);
    assertThat(
            positions(
                    "{\"device\":\"x\",\"id\":7,\"seq\":1,\"time\":1799150400,\"lat\":1,\"lon\":2,\"speed\":36}",
                    options)
                .rows())
        .containsExactly(expected);
  }

  @Test
  void aKeyAdmitsOnlyItsOwnOperator() {
    String rows = "operator,device,seq,lat,lon\n,a,1,1,2\nacme,a,2,1,2\nother,a,3,1,2\n";
    assertThat(positions(rows, PositionOptions.forOperator("acme")).refusedLines())
        .containsExactly(4L);
    assertThat(positions(rows, PositionOptions.withDefaultOperator("x")).rows())
        .extracting(Position::operator)
        .containsExactly("x", "acme", "other");
  }

  @Test
  void gpxTracksAreDevices() {
    String gpx =
        """
        <?xml version="1.0"?><gpx><metadata><name>day</name></metadata><wpt lat="9" lon="9"><time>2027-01-05T01:00:00Z</time></wpt>
        <trk><name>van</name><trkseg>
        <trkpt lat="1" lon="2"><name>start</name><time>2027-01-05T12:00:00</time><extensions><x:speed>3</x:speed></extensions></trkpt>
        <trkpt lat="1" lon="2"/></trkseg></trk>
        <trk><name>car</name><trkseg><trkpt lat="3" lon="4"><time>2027-01-05T13:00:00+01:00</time></trkpt></trkseg></trk></gpx>
        """;
    var read = positions(gpx);
    assertThat(read.rows())
        .containsExactly(
            Position.of("default", "van", Position.ABSENT, NOON, 1, 2).withSpeed(3),
            Position.of("default", "car", Position.ABSENT, NOON, 3, 4));
    assertThat(read.refusedLines()).containsExactly(4L);
    assertThat(positions(gpx, PositionOptions.DEFAULT.withDevice("7")).rows())
        .extracting(Position::device)
        .containsOnly("7");
  }

  @Test
  void xmlEntitiesAreNeverExpanded() {
    assertThatThrownBy(
            () ->
                positions(
                    "<!DOCTYPE gpx [<!ENTITY e \"van\">]><gpx><trk><name>&e;</name></trk></gpx>"))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("malformed XML");
  }

  @Test
  void anExportTellsReplayThatASpeedsUnitIsAGuess() throws IOException {
    var saved = new PositionWriter();
    new PositionBuilder(PositionOptions.DEFAULT)
        .set(PositionField.DEVICE, "van")
        .set(PositionField.SEQ, "1")
        .set(PositionField.LAT, "52")
        .set(PositionField.LON, "21")
        .set(PositionField.SPEED_MPS, "20")
        .set(PositionField.CLUSTER_GUESSED_SPEED, "knots")
        .writeTo(saved);
    var bytes = new ByteArrayOutputStream();
    var csv = new PositionCsvWriter(bytes, true);
    PositionCursor row = PositionCursor.over(saved.toByteArray());
    row.next();
    csv.write(row, Position.ABSENT);
    csv.flush();
    PositionOptions file = PositionOptions.DEFAULT.asFile((_, _) -> false);
    var replayed = new PositionWriter();
    try (var reader = PositionReader.open(bytes.toByteArray(), file, _ -> {})) {
      reader.forReplay().next(replayed);
    }

    assertThat(GuessedSpeed.isMarked(row.speedDmps())).isTrue();
    assertThat(replayed.toByteArray()).isEqualTo(saved.toByteArray());
    assertThat(positions(bytes.toString(UTF_8), file).rows().getFirst().speedDmps()).isEqualTo(200);
  }

  @Test
  void anExportKeepsIdsThatAnotherFileWouldTidy() throws IOException {
    List<Position> rows =
        Stream.of("VAN 7   ", " =1", "\ufeffvan", "no\u00a0break", "e\u0301")
            .map(device -> Position.of("acme", device, 1, NOON, 52, 21))
            .toList();
    var bytes = new ByteArrayOutputStream();
    var csv = new PositionCsvWriter(bytes);
    for (Position row : rows) {
      csv.write(row);
    }
    csv.flush();
    PositionOptions file = PositionOptions.DEFAULT.asFile((_, _) -> false);

    assertThat(positions(bytes.toString(UTF_8), file).rows()).isEqualTo(rows);
    assertThat(positions("device,seq,lat,lon\n\"VAN 7   \",1,52,21", file).rows())
        .extracting(Position::device)
        .containsExactly("VAN 7");
  }

  /// A spreadsheet has changed the space, or the tracker's id holds it.
  @ParameterizedTest
  @CsvSource({"false, no break, 1", "true, no\u00a0break, 0"})
  void aNewIdIsRespelledWithAWarningUnlessIdsAreExact(boolean exact, String device, int warnings)
      throws IOException {
    byte[] csv = "device,seq,lat,lon\nno\u00a0break,1,52,21\nno\u00a0break,2,52,21".getBytes(UTF_8);
    PositionOptions file = PositionOptions.DEFAULT.asFile((_, _) -> false).withExactIds(exact);
    var out = new PositionWriter();
    try (var reader = PositionReader.open(csv, file, _ -> {})) {
      reader.fill(out, Integer.MAX_VALUE);
      assertThat(reader.warnings())
          .hasSize(warnings)
          .allMatch(text -> text.contains("no<U+00A0>break") && text.contains("--exact-ids"));
    }
    assertThat(Inputs.decode(out)).extracting(Position::device).containsExactly(device, device);
  }

  @Test
  void whatIsWrittenReadsBackWhereverTheReadsAreCut() throws IOException {
    long seed = Seeds.ofThisRun();
    var random = new Random(seed);
    String[] devices = {
      "a", "=1+1", "'=x", "'q", "-7", "say \"hi\", ok;", "007", "#1", "🚚", "NULL"
    };
    List<Position> rows = new ArrayList<>();
    var bytes = new ByteArrayOutputStream();
    var csv = new PositionCsvWriter(bytes);
    for (int i = 0; i < 5000; i++) {
      var row =
          Position.of(
              "op" + i % 3,
              devices[random.nextInt(devices.length)],
              i,
              random.nextLong(-NOON, 2 * NOON),
              random.nextDouble(-90, 90),
              random.nextDouble(-180, 180));
      rows.add(
          random.nextBoolean()
              ? row
              : row.withAccuracy(random.nextDouble(99))
                  .withSpeed(i % 40)
                  .withEpoch(2)
                  .withFloor(i)
                  .withReceivedAt(NOON));
      csv.write(rows.getLast());
    }
    csv.flush();
    var trickle =
        new FilterInputStream(new ByteArrayInputStream(bytes.toByteArray())) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            return super.read(into, offset, Math.min(length, 1 + random.nextInt(200)));
          }

          @Override
          public int available() {
            return 0;
          }
        };
    assertThat(positions(trickle, PositionOptions.DEFAULT).rows())
        .as("seed %d", seed)
        .isEqualTo(rows);
    assertThat(bytes.toString(UTF_8)).contains(",'=1+1,").doesNotContain(",=");
  }

  @Test
  void rowsAboveTheFirstHeaderAreNoTitles() {
    assertThatThrownBy(() -> positions("żuk 7,0,2027-01-05T11:59:55Z,52.2,-21.5\n" + CSV))
        .hasMessageContaining("line 1 looks like a row, but the first header is on line 2");
    assertThatThrownBy(() -> positions("v,0,52.2,21.5,,,,,\ndevice,seq,lat,lon,a,b,c,d,e\n"))
        .hasMessageContaining("line 1 looks like a row");
    assertThat(positions("Vehicle,WX 123,Period,01.01.2027,31.01.2027\n" + CSV).rows())
        .isEqualTo(TRIP);
    assertThat(positions("Fleet 7,,,2027-01-05,\n" + CSV).rows()).isEqualTo(TRIP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"lat\":null,\"lon\":null,\"x\":0.02,\"y\":0.01",
        "\"x\":0.02,\"y\":0.01,\"Latitude\":\"\",\"Longitude\":\"\"",
        "\"x\":0.02,\"y\":0.01,\"lat\":null,\"lon\":null,\"more\":{}"
      })
  void coordinatesThatAreLeftEmptyAreNotTakenFromOtherMembers(String members) {
    String row = "{\"device\":\"van\",\"seq\":2," + members + "}\n";
    Inputs.Positions read = positions(ONE + "\n" + row + row + TWO);

    assertThat(read.rows()).isEqualTo(TRIP);
    assertThat(read.refusedLines()).containsExactly(2L, 3L);
  }

  @Test
  void butFromAnotherSpellingOfTheirName() {
    String one = ONE.replace("\"lat\"", "\"lat\":null,\"latitude\"");
    assertThat(positions(one + "\n" + TWO).rows()).isEqualTo(TRIP);
  }

  @Test
  void onlyAReplayDatesARowByItsReceivedAt() throws IOException {
    byte[] file =
        "device,seq,server_time,lat,lon\nvan,1,2027-01-05T12:00:00Z,52,21".getBytes(UTF_8);
    for (boolean isReplay : new boolean[] {true, false}) {
      try (var reader = PositionReader.open(file, PositionOptions.DEFAULT, _ -> {})) {
        (isReplay ? reader.forReplay() : reader).fill(new PositionWriter(), Integer.MAX_VALUE);
        assertThat(reader.untimedRows()).isEqualTo(isReplay ? 0 : 1);
      }
    }
  }
}
