package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.value.DateOrder;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Inputs that have a tempting wrong reading. Each is read as its author meant it, or refused.
class MisreadTest {
  private static final PositionOptions FILE =
      PositionOptions.DEFAULT
          .asFile((_, _) -> false)
          .withTimes(new TimeReader(ZoneOffset.UTC, null));
  private static final String FIX = "\"seq\": 1, \"lat\": 52, \"lon\": 21";

  private static List<Position> rows(String text, PositionOptions options) {
    Inputs.Positions read = Inputs.positions(text, options);
    assertThat(read.refused()).isEmpty();
    return read.rows();
  }

  private static List<String> times(String text, PositionOptions options) {
    return rows(text, options).stream().map(row -> TimeReader.format(row.timeMillis())).toList();
  }

  private static List<String> names(String text, PositionOptions options) {
    return rows(text, options).stream().map(row -> row.operator() + "/" + row.device()).toList();
  }

  private static Inputs.Zones zones(String text) {
    return Inputs.zones(new ByteArrayInputStream(text.getBytes(UTF_8)), ZoneOptions.DEFAULT);
  }

  @Test
  void aDateThatNeedsItsOrderEndsAFileBeforeLaterRowsOvertakeIt() {
    String march = "device,time,lat,lon\nv,01/03/2026 08:00,52,21\nv,13/03/2026 08:00,52,21\n";

    assertThatThrownBy(() -> Inputs.positions(march, FILE))
        .hasMessageContainingAll("line 2", "--date-order");
  }

  @ParameterizedTest
  @CsvSource({"95000.00,09:50:00", "95000.5,09:50:00.500", "95000,09:50:00", "101000.00,10:10:00"})
  void aTimeOfDayGoesWithItsDate(String clock, String meant) {
    assertThat(times("device,date,time,lat,lon\nv,2026-03-02," + clock + ",52,21", FILE))
        .containsExactly("2026-03-02T" + meant + "Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.41", "0.4452", "1041", "10410500"})
  void oneOfNoKnownFormIsRefused(String clock) {
    assertThatThrownBy(
            () ->
                Inputs.positions("device,date,time,lat,lon\nv,2026-03-02," + clock + ",5,2", FILE))
        .hasMessageContainingAll("line 2", clock, "10:41:05");
  }

  @ParameterizedTest
  @CsvSource({
    "time,315965000000,1772439000000,3",
    "time,00/00/00 00:00:00,2026-03-02T08:10:00Z,2",
    "'date,time','2026-03-02,0','2026-03-02,10:41:05',3"
  })
  void aReceiversBlankTimeCostsNoOtherRow(String columns, String blank, String good, int kept) {
    String csv =
        "device,lat,lon,%s\nv,5,2,%s\nv,5,2,%s\nv,5,2,%3$s".formatted(columns, blank, good);

    assertThat(Inputs.positions(csv, FILE).rows()).hasSize(kept);
  }

  @Test
  void norDoesOneOddTimeAmongPlainOnes() {
    String csv =
        "device,lat,lon,time\nv,5,2,2026-03-02T08:10:00Z\nv,5,2,06/01/80 00:00\nv,5,2,1772439000";

    assertThat(Inputs.positions(csv, FILE).refusedLines()).containsExactly(3L);
  }

  @Test
  void aLoggersDigitsGoOnPastMidnight() {
    assertThat(times("device,date,time,lat,lon\nv,2026-03-02,235959,5,2\nv,2026-03-03,4,5,2", FILE))
        .endsWith("2026-03-03T00:00:04Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"20260302081000", "260302081000", "1772439000", "1772439000000"})
  void digitsThatSpellADateAreThatDate(String time) {
    PositionOptions options = FILE.withTimes(new TimeReader(ZoneOffset.UTC, DateOrder.YMD));

    assertThat(times("device,time,lat,lon\nv," + time + ",52,21", options))
        .containsExactly("2026-03-02T08:10:00Z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"46083.34027778", "46083.375", "20990301"})
  void aDayIsNotTakenForSeconds(String time) {
    assertThatThrownBy(() -> Inputs.positions("device,time,lat,lon\nv," + time + ",52,21", FILE))
        .hasMessageContaining(time);
    assertThatThrownBy(() -> zones("id,lat,lon,radius_m,effective_at\nz,52,21,9," + time))
        .hasMessageContaining(time);
    assertThat(rows("device,time,lat,lon\nv,0,52,21\nv," + time + ",52,21", FILE)).hasSize(2);
    assertThat(rows("device,time,lat,lon\nv," + time + ",5,2", PositionOptions.DEFAULT)).hasSize(1);
  }

  @Test
  void aRoundedTimeIsRefusedInEitherCase() {
    assertThat(Inputs.positions("device,time,lat,lon\nv,1.79915e+12,52,21", FILE).refused())
        .hasSize(1);
  }

  @Test
  void gpxTakesTheZoneThatIsGivenAndKnowsALostFix() {
    String gpx =
        "<gpx><trk><name>v</name><trkpt lat='52' lon='21'><time>2026-07-01T08:10:00</time><fix>none</fix></trkpt></trk></gpx>";

    assertThat(times(gpx, FILE.withTimes(new TimeReader(ZoneId.of("Europe/Warsaw"), null))))
        .containsExactly("2026-07-01T06:10:00Z");
    assertThat(rows(gpx, FILE).getFirst().accuracyDm()).isEqualTo(Position.NO_FIX_DM);
  }

  @ParameterizedTest
  @CsvSource({
    "t,f",
    "Y,N",
    "A,V",
    "SPS,NO FIX",
    "valid,invalid",
    "WAHR,FALSCH",
    "3d,no_fix",
    "None,none"
  })
  void aFixThatIsMarkedInvalidIsNotBelieved(String good, String bad) {
    assertThat(rows("device,seq,lat,lon,valid\nv,1,5,2," + good + "\nv,2,5,2," + bad, FILE))
        .extracting(row -> row.accuracyDm() == Position.NO_FIX_DM)
        .containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "device,seq,LATITUDE,N/S,LONGITUDE,E/W\nv,1,33.5,S,70.6,W",
        "device,seq,lat,lon,lat_ref,lon_ref\nv,1,33.5,70.6,south,w",
        "device,seq,lat,,lon,\nv,1,33.5,S,70.6,W",
        "device,seq,lat,ns,lon,ew\nv,1,-33.5,S,-70.6,W",
        "device,seq,lat,ns,lon,heading\nv,1,-33.5,123,-70.6,E"
      })
  void aHemisphereMayStandInAColumnOfItsOwn(String csv) {
    Position row = rows(csv, FILE).getFirst();

    assertThat(List.of(row.latE7(), row.lonE7())).containsExactly(-335_000_000, -706_000_000);
    assertThat(zones(csv.replace("seq", "radius_m")).zones().getFirst().shape())
        .matches(shape -> shape.contains(-706_000_000, -335_000_000));
  }

  @Test
  void aWrappersOperatorAndDeviceHoldForItsRows() {
    PositionOptions topic = PositionOptions.DEFAULT.withDevice("gateway");
    String rows = "\"positions\": [{" + FIX + "}, {\"device\": \"own\", " + FIX + "}]";

    assertThat(
            names(
                "{\"operator\": \"acme\", \"device\": \"trailer\", " + rows + "}\n{" + FIX + "}",
                topic))
        .containsExactly("acme/trailer", "acme/own", "default/gateway");
    assertThat(
            Inputs.positions(
                    "{\"operator\": \"globex\", " + rows + "}", PositionOptions.forOperator("acme"))
                .rows())
        .isEmpty();
    assertThatThrownBy(() -> Inputs.positions("{" + rows + ", \"operator\": \"acme\"}", topic))
        .hasMessageContaining("before \"positions\"");
    assertThat(names("{" + rows + ", \"operator\": \"default\"}", topic)).hasSize(2);
    assertThat(names("{\"positions\": [], " + FIX + "}\n{\"positions\": []}", topic)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'device': 'van', 'positions': [|@,|@|]}",
        "{'device': 'van', 'positions': [@,|@]}",
        "{'device': 'van',|'positions': [|@,|@]}",
        "{'device': 'van', 'sent': {'by': 1},|'positions': [@, @]}",
        "{'device': 'van', 'positions': [@]|}|{'device': 'van', 'positions': [|@|]}"
      })
  void aWrapperMayBeBrokenIntoLinesAnywhere(String layout) {
    String json = layout.replace('\'', '"').replace("@", "{" + FIX + "}");
    for (String lineEnd : List.of("\n", "\r\n")) {
      assertThat(names(json.replace("|", lineEnd), PositionOptions.DEFAULT.withDevice("gateway")))
          .containsExactly("default/van", "default/van");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{|'a': 1,|'b': 1,|'device': 'van',|'positions': [|@,|@|]|}",
        "{|'device': 'van',|'positions':|[|@,|@|]|}",
        "{'sent':|{'by': 1},|'device': 'van', 'positions': [@, @]}",
        "{'sent': {'by': 1}|,|'device': 'van'|,|'positions': [@, @]}",
        "<@|,@]}"
      })
  void aWrapperOfManyLinesMayStandAmongRowsOfOneLine(String layout) {
    for (String lineEnd : List.of("\n", "\r\n")) {
      Inputs.Positions read = underTopic("@|" + layout + "|@", lineEnd);

      assertThat(read.refused()).isEmpty();
      assertThat(read.rows())
          .extracting(Position::device)
          .containsExactly("topic", "van", "van", "topic");
    }
  }

  /// For some lengths of the head, a row ends just where the look at the first line does.
  @Test
  void aWrapperOfOneLineMayBeLongerThanAnyRow() {
    String rows = "'positions': [" + "@,".repeat(35_000) + "@]}";
    int rowChars = FIX.length() + "{},".length();
    int shortOfARowEnd = (LenientJson.SNIFFED_CHARS - "{'a': 1,'positions': [".length()) % rowChars;

    assertThat(underTopic("{'a': 1," + " ".repeat(shortOfARowEnd) + rows, "\n").rows())
        .hasSize(35_001);
  }

  @Test
  void amongWrappersOfOneLineEachBrokenSyntaxCostsOneLine() {
    String whole = "{\"device\": \"van\", \"positions\": [{" + FIX + "}]}\n";
    String cut = "{\"device\": \"van\", \"positions\": [{\"la\n";

    assertThat(Inputs.positions(whole + cut + whole).rows()).hasSize(2);
    assertThat(Inputs.positions(cut + whole + whole).rows()).hasSize(2);
  }

  /// In a layout, `<` begins the van's wrapper, `@` is a row and `|` a line end.
  private static String jsonOf(String layout, String lineEnd) {
    return layout
        .replace("<", "{'device': 'van', 'positions': [")
        .replace('\'', '"')
        .replace("@", "{" + FIX + "}")
        .replace("|", lineEnd);
  }

  private static Inputs.Positions underTopic(String layout, String lineEnd) {
    return Inputs.positions(jsonOf(layout, lineEnd), PositionOptions.DEFAULT.withDevice("topic"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          <|@,|{'seq': oops},|@,|@|]};                     van van van;       3
          <|@,|{'seq': 1, 'la|@]};                         van van;           3
          <|@,|{'seq':|@,|@|]}|@;                          van van van topic; 3
          <|@,||{'seq': 1,||@||]};                         van van;           4
          <|oops|@,|@|]};                                  van van;           2
          <@,|@,|oops,|oops,|@]};                          van van van;       3 4
          <{'la|@,|@]};                                    van van;           1
          <|@|@|@|]};                                      van van van;
          <|@,|@,|{'se;                                    van van;           4
          <|@,|@,|;                                        van van;           1
          <|@,|@;                                          van van;           1
          <|@,|@|{'device': 'bus', 'positions': [|@|]};    van van bus;       1
          <@,|{'device': 'bus', 'positions': [@]}|@;       van bus topic;     1
          <|@,|{'device': 'bus', 'positions': [oops]},|@|]}; van van;         3
          <|@,| {'device': 'bus', 'positions': [{'la|@|]}; van;               3 4
          <|@,|oops,|{'positions': [@]},|@|]};             van van van;       3
          <|@,|oops,|{'positions': [@]}|]};                van van;           3
          <|@,|@,|{'positions': [|@|]};                    van van topic;     1
          <@,|@|@|@;                                       van topic topic topic; 1
          @|{'device': 'bus',|'positions': [|@,|@]}|@;     topic bus bus topic;
          <@]}|{'device': 'bus'|,'positions':|[@, @]};    van bus bus;
          <@]}|<{'seq': 1,|'lat': 5, 'lon': 2}, @]};       van van van;
          @|<{'seq':|@|@;                                  topic topic topic; 2
          @|<|{|'seq': 1,|'lat': 5,|'lon': 2|},;           topic van;         7
          @|<|@,|{|'a': 1,|'b': 1,|'c': 1,|'d': 1,|'e': 1,|'la; topic van;    4
          {'positions': [@], 'vin': ''};                   topic;
          @|<|{'cells': [|@,|@,|@,|@,|@,|@,;               topic;             3 4 5 6 7 8 9
          <{'la|@|@;                                       topic topic;       1
          @|<@,{'seq':|<|@,|@,|@,|@,|@|]}|@;               topic van van van van van van topic; 2
          <|@|]}|@|{'la|@;                                 van topic topic;   5
          """)
  void brokenSyntaxInAWrapperOfManyLinesCostsOneLine(String layout, String devices, String lost) {
    for (String lineEnd : List.of("\n", "\r\n")) {
      Inputs.Positions read = underTopic(layout, lineEnd);

      assertThat(read.rows()).extracting(Position::device).containsExactly(devices.split(" "));
      assertThat(read.refusedLines().stream().map(String::valueOf))
          .containsExactly(lost == null ? new String[0] : lost.split(" "));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"<|@,|{'la|@|@|", "<|@,|@|@|", "<@,|@"})
  void aRowThatMayLieOutsideABrokenWrapperMustNameItsDevice(String layout) {
    assertThat(underTopic(layout, "\n").rows()).extracting(Position::device).containsExactly("van");

    String own = layout.replace("@", "{'device': 'own', " + FIX + "}");
    assertThat(underTopic(own, "\n").rows()).hasSize(layout.replaceAll("[^@]", "").length());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<|@,|{'seq': 1, 'tags': [|@,|@,|@,|@,|@,|@|]}",
        "<|@|]}|{'device': 'bu|@,|@|]}",
        "{'positions': [|@,|oops,|@|], 'device': 'van'}",
        "{'page': 1, 'positions': [|@,|oops,|@|], 'device': 'van'}"
      })
  void aBrokenWrapperIsRefusedIfRowsWouldBeLostUnseenOrMisnamed(String layout) {
    assertThatThrownBy(() -> underTopic(layout, "\n")).isInstanceOf(FormatException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          {'positions': [@, @], 'device_id': 'van'};                     default/van default/van
          {'positions': [|@|],|'device': 'van', 'operator': 'acme'};     acme/van
          {'positions': [{'device': 'own', 'seq': 1, 'lat': 5, 'lon': 2}], 'device': 'van'}; default/own
          {'a': 1, 'positions': [@]}|{'positions': [@], 'device': 7}|@;  default/topic default/7 default/topic
          {'positions': [@], 'unit': 'km/h'};                            default/topic
          {'positions': [@], 'plate': 'WX1'}|@;                          default/WX1 default/topic
          """)
  void aMessagesWrapperMayNameItsDeviceAfterItsRows(String layout, String names)
      throws IOException {
    String json = layout.replace('\'', '"').replace("@", "{" + FIX + "}").replace('|', '\n');
    PositionOptions topic = PositionOptions.DEFAULT.withDevice("topic");
    var out = new PositionWriter();
    try (var reader =
        PositionReader.openMessage(json.getBytes(UTF_8), topic, bad -> fail(bad.toString()))) {
      reader.fill(out, Integer.MAX_VALUE);
    }

    assertThat(Inputs.decode(out))
        .extracting(row -> row.operator() + "/" + row.device())
        .containsExactly(names.split(" "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'vehicle': 'trailer'", "'operator': 'globex'", "'unit': 'km/h'"})
  void aWrappersMemberMeansTheSameBeforeAndAfterItsRows(String member) throws IOException {
    PositionOptions topic = PositionOptions.forOperator("acme").withDevice("van");
    String rows = "'positions': [{" + FIX + "}]";
    List<List<Position>> readings = new ArrayList<>();
    for (String members : List.of(member + ", " + rows, rows + ", " + member)) {
      byte[] json = ("{" + members + "}").replace('\'', '"').getBytes(UTF_8);
      for (PositionReader reader :
          List.of(
              PositionReader.openMessage(json, topic, _ -> {}),
              PositionReader.open(json, topic, _ -> {}))) {
        var out = new PositionWriter();
        reader.fill(out, Integer.MAX_VALUE);
        readings.add(Inputs.decode(out));
      }
    }
    assertThat(readings).containsOnly(readings.getFirst());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'device': 'van', 'positions': [|@,|@,|@|]}",
        "{'device': 'van', 'positions': [|@|]}",
        "{'device': 'van', 'positions': [@,|@,|@]}",
        "{'device': 'van',|'positions': [|@,|@|]}",
        "{'device': 'van',|'positions':|[|@,|@|]}"
      })
  void aWrappersBrokenHeadNeverGivesItsRowsToTheTopic(String layout) {
    for (int at = 1; at < layout.indexOf('@'); at++) {
      if ("':,".indexOf(layout.charAt(at)) >= 0) {
        String broken = layout.substring(0, at) + layout.substring(at + 1);
        try {
          assertThat(underTopic(broken, "\n").rows())
              .as(broken)
              .noneMatch(row -> row.device().equals("topic"));
        } catch (FormatException _) {
          // To refuse the whole is right too.
        }
      }
    }
  }

  @Test
  void aWrapperMayHaveAVeryLongLine() {
    assertThat(underTopic("<|@,|" + "@,".repeat(40_000) + "|@|]}", "\n").rows()).hasSize(40_002);
  }

  /// Another customer's rows under the wrong key would be the same bytes.
  @Test
  void aWrappersOperatorIsAMobileNetworkOnlyIfTheSenderSaysSo() {
    String json = "{\"operator\": \"Vodafone\", \"positions\": [{" + FIX + "}]}";

    assertThat(
            Inputs.positions(json, PositionOptions.forOperator("acme").withDevice("van")).refused())
        .singleElement()
        .asString()
        .contains("Vodafone", "--ignore-operator");
    assertThat(names(json, PositionOptions.actingFor("acme", true).withDevice("van")))
        .containsExactly("acme/van");
  }

  @ParameterizedTest
  @CsvSource({"7, 7", "1799145665, ", "\"unix\", "})
  void aWrappersEpochHoldsForItsRowsIfItCountsBoots(String epoch, Long expected) {
    String json =
        "{\"device\": \"van\", \"epoch\": %s, \"positions\": [{%s}, {\"epoch\": 8, %s}]}"
            .formatted(epoch, FIX, FIX);

    assertThat(rows(json, PositionOptions.DEFAULT))
        .extracting(Position::epoch)
        .containsExactly(expected == null ? Position.ABSENT : expected, 8L);
  }

  @Test
  void aPaddedIdIsKeptApartAndNotedSinceItMayBeAnOldDeviceOrASecondOne() {
    // Release 0.2.0 stored the first tracker's id as the second's is, so a cluster that has "van"
    // gets the same message next from the old tracker as from a new one.
    String upgraded = "{\"device\": \"van  \", " + FIX + "}";
    String ordinary = "{\"device\": \"van\", " + FIX + "}";
    List<String> noted = new ArrayList<>();
    var options =
        PositionOptions.DEFAULT.notingPaddedIds(
            (operator, id, trimmed) -> noted.add(operator + "/" + id + "/" + trimmed));

    assertThat(names(ordinary + "\n" + upgraded, options))
        .containsExactly("default/van", "default/van  ");
    assertThat(noted).containsExactly("default/van  /van");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n"})
  void aWrapperWithinAnotherHasWhatThatOneNames(String lineEnd) {
    String json =
        """
        {"operator": "acme", "device": "trailer", "positions": [
        {FIX},
        {"device": "van", "positions": [{FIX}]},
        {"seq": 1, "lat": 1, "lon": 2, "positions": [{"unit": "km/h", FIX}]},
        {"positions": [{FIX}], "device": "trailer"},
        {FIX}
        ]}"""
            .replace("FIX", FIX)
            .replace("\n", lineEnd);

    assertThat(names(json, PositionOptions.DEFAULT.withDevice("truck")))
        .hasSize(6)
        .containsOnlyOnce("acme/van")
        .containsOnly("acme/van", "acme/trailer");
    assertThatThrownBy(
            () -> names(json.replace("\"trailer\"}", "\"bus\"}"), PositionOptions.DEFAULT))
        .hasMessageContaining("before \"positions\"");
  }

  @Test
  void soHasOneOfManyLinesThatIsNotIndented() throws IOException {
    String json =
        "{\"operator\": \"acme\", \"positions\": [\n{\"positions\": [\n{" + FIX + "}\n]}\n]}";
    var rows = new PositionWriter();
    var options = PositionOptions.DEFAULT.withDevice("van");
    try (var reader = PositionReader.openMessage(json.getBytes(UTF_8), options, _ -> {})) {
      reader.fill(rows, Integer.MAX_VALUE);
    }
    assertThat(Inputs.decode(rows)).extracting(Position::operator).containsExactly("acme");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<|{'page': 1, 'positions': [|@|]},|{'positions': [|@|]}|]}",
        "<|{'page': 1,|'positions': [|@|]|}|,|@]}",
        "<@,|{'positions': [|@]}]}"
      })
  void alsoInASmallRequestAndInAPipe(String layout) {
    var rows = new PositionWriter();
    var topic = PositionOptions.DEFAULT.withDevice("topic");
    PositionReader.readMessage(jsonOf(layout, "\n").getBytes(UTF_8), topic, rows, _ -> {});

    assertThat(Inputs.decode(rows)).extracting(Position::device).containsExactly("van", "van");
    assertThat(underTopic(layout, "\n").rows()).isEqualTo(Inputs.decode(rows));
  }

  @Test
  void aBundleThatIsCutAnywhereGivesNoRowToTheTopic() {
    String batch = "{'page': 1, 'positions': [|@,|@|]}";
    String json = jsonOf("<|" + batch + ",|" + batch + "|]}", "\n");
    var topic = PositionOptions.DEFAULT.withDevice("topic");
    for (int length = json.indexOf('}') + 1; length < json.length(); length++) {
      String cut = json.substring(0, length);
      var rows = new PositionWriter();
      PositionReader.readMessage(cut.getBytes(UTF_8), topic, rows, _ -> {});

      assertThat(Inputs.decode(rows)).as(cut).extracting(Position::device).containsOnly("van");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 35_000})
  void aBatchAfterACutOneIsItsOwnThoughItIsCutTooOrIsLong(int count) {
    String json = jsonOf("<|@,|{'page': 1, 'positions': [|" + "@,|".repeat(count), "\n");
    var rows = new PositionWriter();
    var topic = PositionOptions.DEFAULT.withDevice("topic");
    PositionReader.readMessage(json.getBytes(UTF_8), topic, rows, _ -> {});

    assertThat(Inputs.decode(rows))
        .extracting(Position::device)
        .hasSize(1 + count)
        .containsOnlyOnce("van");
  }

  @Test
  void theTextIsNotSearchedAgainForEachOfManyWrappersThatNeverEnd() {
    String layout = "<|@,|{'page': 1, 'positions': [|oops|".repeat(2_000);

    assertThatThrownBy(() -> underTopic(layout, "\n")).hasMessageContaining("indent it");
  }

  @Test
  void aBrokenRowInABundleGivesNoLaterRowToTheTopic() {
    String batch = "{'page': 1, 'positions': [@,|@,|@,|@,|@]}";
    String bundle = "<" + batch + ",|" + batch + ",|" + batch + "]}";
    for (int at = bundle.indexOf('@'); at >= 0; at = bundle.indexOf('@', at + 1)) {
      String broken = bundle.substring(0, at) + "{'lat': , 'lon': 2}" + bundle.substring(at + 1);
      var rows = new PositionWriter();
      var topic = PositionOptions.DEFAULT.withDevice("topic");
      try {
        PositionReader.readMessage(jsonOf(broken, "\n").getBytes(UTF_8), topic, rows, _ -> {});
      } catch (FormatException _) {
        // To end the reading is right too.
      }
      assertThat(Inputs.decode(rows)).as(broken).noneMatch(row -> row.device().equals("topic"));
    }
  }

  @Test
  void aPipeKeepsTheOuterWrapperHoweverItsLinesAreBroken() {
    String row = "{'seq': 1,|'lat': 5, 'lon': 2}";
    String layout =
        "@|<|{|'positions': [|@,{|'seq': 1|,'lat': 5, 'lon': 2}|]},{'a':|{'b': 1},'positions': ["
            + row
            + "]}]}";

    assertThat(underTopic(layout, "\n").rows())
        .extracting(Position::device)
        .containsExactly("topic", "van", "van", "van");
  }

  @Test
  void aPipeGivesNoRowOfASoundBundleToAnybodyElse() {
    var topic = PositionOptions.DEFAULT.withDevice("topic");
    int read = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var dice = new Random(seed);
      String bundle = "@|<" + itemsOf(dice, 2) + "~]~}";
      int breaks = dice.nextInt(1, 9);
      String layout =
          Pattern.compile("~")
              .matcher(bundle)
              .replaceAll(_ -> dice.nextInt(10) < breaks ? "|" : "");
      Inputs.Positions whole = underTopic(bundle.replace("~", ""), "\n");
      try {
        Inputs.Positions piped = Inputs.positions(jsonOf(layout, "\n"), topic);
        assertThat(piped.rows()).as(layout).isEqualTo(whole.rows());
        read++;
      } catch (FormatException refusal) {
        assertThat(refusal).as(layout).hasMessageContaining("indent it");
      }
    }
    assertThat(read).isGreaterThan(10_000);
  }

  /// Rows and wrappers, with `~` wherever a line may end.
  private static String itemsOf(Random dice, int depth) {
    List<String> members =
        List.of("'a':~{~'b': 1~}", "'c':~[~{'d': '}]'}~,~{}~]", "'page': 1", "'device': 'bus'");
    List<String> items = new ArrayList<>();
    for (int left = dice.nextInt(1, 4); left > 0; left--) {
      String head = dice.nextBoolean() ? members.get(dice.nextInt(4)) + "~,~" : "";
      String tail = dice.nextInt(3) == 0 ? "~,~" + members.get(dice.nextInt(3)) : "";
      items.add(
          depth > 0 && dice.nextBoolean()
              ? "{~" + head + "'positions':~[" + itemsOf(dice, depth - 1) + "~]" + tail + "~}"
              : dice.nextBoolean() ? "@" : "{~'seq': 1~,~'lat': 5, 'lon': 2" + tail + "~}");
    }
    return "~" + String.join("~,~", items);
  }

  @Test
  void aPipeEndsWhereItCannotTellWhetherAWrapperLiesWithinAnother() {
    for (String layout :
        List.of(
            "{|'device': 'van',|'positions': [|{|'positions': [|@|]|}|]|}",
            "<|@,|{'positions': [|" + "@,|".repeat(35_000) + "@]}]}")) {
      assertThatThrownBy(() -> underTopic(layout, "\n")).hasMessageContaining("indent it");
    }
  }

  @Test
  void positionsDeeperInAnObjectMakeNoWrapper() {
    String nested = "{\"data\": {\"positions\": [\n{" + FIX + "},\n{" + FIX + "}\n]}}";

    assertThat(Inputs.positions(nested, PositionOptions.DEFAULT.withDevice("van")).rows())
        .hasSize(2);
  }

  @Test
  void aVagueNameDoesNotReplaceAWrappersDevice() {
    PositionOptions none = PositionOptions.DEFAULT;
    String rows =
        "\"positions\": [{\"unit\": \"km/h\", %s}, {\"tracker\": \"FMB\", \"plate\": \"W1\", %s}]"
            .formatted(FIX, FIX);

    assertThat(names("{\"device\": \"van\", " + rows + "}", none))
        .containsExactly("default/van", "default/W1");
    assertThatThrownBy(() -> names("{" + rows + ", \"device\": \"van\"}", none))
        .hasMessageContaining("before \"positions\"");

    String tracked = "\"positions\": [{\"tracker\": \"t7\", " + FIX + "}]";
    assertThat(names("{\"unit\": \"km/h\", " + tracked + "}", none)).containsExactly("default/t7");
    assertThat(names("{" + tracked + ", \"unit\": \"km/h\"}", none)).containsExactly("default/t7");
    assertThat(names("{" + tracked + ", \"device\": \"t7\"}", none)).containsExactly("default/t7");
  }

  @Test
  void aVagueNameDoesNotReplaceTheDeviceThatIsGiven() {
    PositionOptions topic = PositionOptions.DEFAULT.withDevice("van");

    assertThat(names("{\"unit\": \"km/h\", \"Tracker\": \"gps\", " + FIX + "}", topic))
        .containsExactly("default/van");
    assertThat(names("{\"imei\": \"7\", " + FIX + "}", topic)).containsExactly("default/7");
    assertThat(names("{\"unit\": \"7\", " + FIX + "}", FILE)).containsExactly("default/7");
  }

  @Test
  void aProgramsIdThatEndsInAControlCharacterIsTrimmed() {
    for (String id : List.of("van\\r\\n", "\\tvan", " van\\n ", "van\\u0000")) {
      String row = "{\"device\": \"" + id + "\", " + FIX + "}";
      assertThat(names(row, PositionOptions.DEFAULT)).as(id).containsExactly("default/van");
    }
    assertThat(names("{" + FIX + "}", PositionOptions.DEFAULT.withDevice("van\n")))
        .containsExactly("default/van");
  }

  @Test
  void aSpreadsheetsDayNumberIsADateUnlessItMayBeSixDigitsWithoutTheirZero() {
    var read =
        Inputs.positions(
            "device,Date,Time,lat,lon\nvan,46095,08:00:00,52,21\nvan,41225,08:00:00,52,21",
            FILE.withTimes(new TimeReader(ZoneOffset.UTC, null)));

    assertThat(read.rows())
        .extracting(Position::timeMillis)
        .containsExactly(Instant.parse("2026-03-14T08:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        ",UTC,deg,deg; a row of units",
        "id,[s],[°],[°]; a row of units",
        "Total,,,; a row of totals",
        "van,1772352000,,21; Only one of its lat and lon",
        "van,1772352000,,; if the receiver had no fix"
      })
  void aRowThatIsNoPositionIsNamedForWhatItSeems(String row, String hint) {
    var read = Inputs.positions("device,time,lat,lon\n" + row + "\nvan,1772352001,52,21", FILE);

    assertThat(read.rows()).hasSize(1);
    assertThat(read.refused()).singleElement().asString().contains(hint);
  }

  @Test
  void aProgramsIdKeepsItsBlanks() {
    String row = "{\"device\": \"van \", " + FIX + "}";

    assertThat(names(row + "\n[" + row + "]", PositionOptions.DEFAULT))
        .containsOnly("default/van ");
    assertThat(names(row, FILE)).containsExactly("default/van");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POLYGON((0 0,1 0,0 1,0 0)), POLYGON((2 2,3 2,2 3,2 2))",
        "POLYGON((0 0,9 0,0 9,0 0)),((1 1,2 1,1 2,1 1))",
        "{'type':'Polygon','coordinates':[[[0,0],[1,0],[0,1],[0,0]]]} {'type':'Polygon'}"
      })
  void nothingMayFollowTheShapeInACell(String cell) {
    assertThatThrownBy(() -> zones("id,wkt\nz,\"" + cell + "\"")).hasMessageContaining("follows");
  }

  @Test
  void twoPlacesWithOneIdDoNotReplaceEachOther() {
    String place =
        "<Placemark id='%s'><name>%s</name><LinearRing><coordinates>0,0 1,0 0,1</coordinates></LinearRing></Placemark>";
    String north = "<kml>" + place.formatted("7", "North");

    assertThatThrownBy(
            () -> zones(north + place.formatted("7", "Dock").replace("1,0", "2,0") + "</kml>"))
        .hasMessageContaining("another name and shape has this id");
    assertThat(zones(north + place.formatted("", "7") + "</kml>").ids())
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(zones(north + place.formatted("7", "Renamed") + "</kml>").ids())
        .containsExactly("7", "7");
  }

  @Test
  void besideDecimalCommasADotMayGroup() {
    assertThatThrownBy(() -> zones("id\tlat\tlon\tradius_m\nHafen\t52,2297\t21,0122\t1.500"))
        .hasMessageContaining("fraction or thousands");
    assertThat(Inputs.positions("device;seq;lat;lon;accuracy\nv;1;52,2;21,1;1.500", FILE).refused())
        .hasSize(1);
  }
}
