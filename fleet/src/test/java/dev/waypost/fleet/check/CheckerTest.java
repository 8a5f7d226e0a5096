package dev.waypost.fleet.check;

import static dev.waypost.model.Alert.Type.ENTER;
import static dev.waypost.model.Alert.Type.EXIT;
import static dev.waypost.model.Alert.Type.LINGER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.fleet.check.Evidence.Role;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.RadioLink;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.fleet.world.Workload;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.Alert;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Starts from a record that keeps every promise, and plants one fault at a time.
class CheckerTest {
  private static final Alert ENTERS = alert(ENTER, "a", 1, 10);
  private static final Alert LINGERS = alert(LINGER, "a", 1, 20);
  private static final Alert EXITS = alert(EXIT, "a", 2, 30);
  private static final Alert RETURNS = alert(ENTER, "b", 2, 40);
  private static final String LOG = lines(ENTERS, LINGERS, EXITS, RETURNS);
  private static final String POSITIONS =
      """
      operator,device,seq,time,lat,lon,received_at
      acme,truck,10,1800000010,52.1,21.1,1800000010
      acme,truck,20,1800000020,52.2,21.2,1800000020
      """;

  private final Map<Role, String> record = new EnumMap<>(Map.of(Role.LOG, LOG));
  private RunRecipe truth;

  @Test
  void aSoundRecordKeepsEveryPromise() throws IOException {
    record.putAll(
        Map.of(
            Role.REREAD,
            LOG,
            Role.REFERENCE,
            LOG,
            Role.SEEN,
            readAt(ENTERS, 1_800_000_011) + lines(ENTERS, EXITS),
            Role.ACKNOWLEDGED,
            POSITIONS,
            Role.SAVED,
            POSITIONS));
    PromiseFindings findings = check();

    assertThat(findings.held()).isTrue();
    assertThat(Promise.values()).allMatch(promise -> findings.cases(promise) > 0);
  }

  @Test
  void aPromiseWithNoEvidenceIsNotCalledHeld() throws IOException {
    assertThat(check().report())
        .contains("untested  promise 1", "held      promise 3", "untested  promise 6");
  }

  @Test
  void aLostOrChangedPosition() throws IOException {
    record.put(Role.ACKNOWLEDGED, POSITIONS);
    assertBreaks(Promise.SAVED, Role.SAVED, POSITIONS.replaceAll("acme,truck,20.*\n", ""));
    assertBreaks(Promise.SAVED, Role.SAVED, POSITIONS.replace("52.2", "52.2000001"));
    assertBreaks(Promise.SAVED, Role.SAVED, POSITIONS.replace("20,1800000020", "20,1800000021"));
    assertBreaks(Promise.SAVED, Role.SAVED, POSITIONS.replace("acme", "other"));
  }

  @Test
  void aRepeatedAlertOrReusedEpisodeOrFalseId() throws IOException {
    assertBreaks(Promise.ONCE, Role.LOG, lines(ENTERS, ENTERS, EXITS));
    assertBreaks(Promise.ONCE, Role.LOG, lines(ENTERS, EXITS, alert(ENTER, "a", 2, 40)));
    assertBreaks(Promise.ONCE, Role.LOG, LOG.replace(EXITS.id(), "0".repeat(32)));
  }

  @Test
  void anAlertInJsonEqualsItsBinaryForm() {
    assertThat(AlertSighting.parse(lines(EXITS)).alert()).isEqualTo(EXITS);
  }

  @Test
  void anAlertThatAReaderSawButTheLogLacks() throws IOException {
    assertBreaks(Promise.ONCE, Role.SEEN, lines(alert(LINGER, "b", 2, 50)));
    assertBreaks(Promise.ONCE, Role.SEEN, lines(alert(EXIT, "a", 2, 31)));
  }

  @Test
  void aLogThatChangesWhenReadAgain() throws IOException {
    assertBreaks(Promise.ONCE, Role.REREAD, lines(ENTERS, LINGERS, EXITS));
  }

  @Test
  void transitionsOutOfTurn() throws IOException {
    assertBreaks(Promise.ORDER, Role.LOG, lines(ENTERS, RETURNS));
    assertBreaks(Promise.ORDER, Role.LOG, lines(EXITS));
    assertBreaks(Promise.ORDER, Role.LOG, lines(ENTERS, alert(EXIT, "b", 1, 30)));
    assertBreaks(Promise.ORDER, Role.LOG, lines(ENTERS, alert(EXIT, "a", 1, 9)));
    assertBreaks(Promise.ORDER, Role.LOG, lines(ENTERS, EXITS, alert(ENTER, "b", 1, 40)));
  }

  @Test
  void lingersTwiceOrOutsideTheirEpisode() throws IOException {
    assertBreaks(Promise.LINGER, Role.LOG, lines(ENTERS, LINGERS, alert(LINGER, "a", 2, 25)));
    assertBreaks(Promise.LINGER, Role.LOG, lines(ENTERS, EXITS, alert(LINGER, "a", 2, 35)));
    assertBreaks(Promise.LINGER, Role.LOG, lines(ENTERS, alert(LINGER, "a", 1, 35), EXITS));
  }

  @Test
  void aSlowAlert() throws IOException {
    record.put(Role.ACKNOWLEDGED, POSITIONS);
    assertBreaks(
        Promise.TIMELY, Role.SEEN, readAt(ENTERS, 1_800_000_011) + readAt(LINGERS, 1_800_000_026));
  }

  @Test
  void alertsThatDifferFromACalmRun() throws IOException {
    assertBreaks(Promise.SAME, Role.REFERENCE, lines(ENTERS, EXITS, RETURNS));
    assertBreaks(Promise.SAME, Role.REFERENCE, lines(ENTERS, LINGERS, EXITS));
    assertBreaks(Promise.SAME, Role.REFERENCE, "");
  }

  @Test
  void aPresumedAlertExcusesOnlyWhatFollowsIt() throws IOException {
    String presumedExit = lines(EXITS).replace("}", ",\"presumed\":true}");
    record.put(Role.REFERENCE, lines(ENTERS, LINGERS) + presumedExit);
    assertThat(check().held()).isTrue();
    assertBreaks(
        Promise.SAME, Role.REFERENCE, lines(alert(ENTER, "a", 1, 11), LINGERS) + presumedExit);
  }

  @Test
  void aPresumptionAboutADeviceThatKeptReporting() throws IOException {
    Scenario scenario = Scenario.of(Workload.DAY, 1, 0.000001, 600_000);
    Vehicle device = new Territory(scenario).devices().findFirst().orElseThrow();
    RadioLink link = new RadioLink(device);
    truth = RunRecipe.of(scenario, 0, FleetSlice.WHOLE);
    record.put(Role.REFERENCE, "");

    record.put(Role.LOG, presumedEnter(device, device.lastSeq()));
    assertThat(check().held()).isTrue();
    int steady =
        IntStream.range(1, 100).filter(seq -> !link.faltersAfter(seq)).findFirst().orElseThrow();
    assertBreaks(Promise.SAME, Role.LOG, presumedEnter(device, steady));
  }

  @Test
  void aLogSavedByAnEditorReadsTheSame() throws IOException {
    record.put(Role.REFERENCE, "\uFEFF" + LOG.replace("\n", "\r\n\r\n"));
    assertThat(check().held()).isTrue();
  }

  @Test
  void aLineThatIsNoAlertIsNamed() {
    record.put(Role.LOG, LOG + lines(ENTERS).replace("\"truck\"", "7"));
    assertThatThrownBy(this::check)
        .hasMessage("LOG, line 5, is not an alert: device is missing or not a string");
  }

  private void assertBreaks(Promise promise, Role role, String text) throws IOException {
    record.put(role, text);
    assertThat(check().brokenPromises()).containsExactly(promise);
  }

  private PromiseFindings check() throws IOException {
    try (Evidence evidence = new Evidence(_ -> true)) {
      for (var part : record.entrySet()) {
        var in = new ByteArrayInputStream(part.getValue().getBytes(UTF_8));
        if (part.getKey() == Role.ACKNOWLEDGED || part.getKey() == Role.SAVED) {
          evidence.addPositionFile(part.getKey(), in, PositionOptions.DEFAULT);
        } else {
          evidence.addAlertLines(part.getKey(), in, part.getKey().name());
        }
      }
      return Checker.check(evidence, truth).findings();
    }
  }

  private static Alert alert(Alert.Type type, String episode, int revision, long seq) {
    long millis = (1_800_000_000 + seq) * 1000;
    return new Alert(
        type,
        "acme",
        "truck",
        "dock",
        revision,
        episode,
        0,
        seq,
        seq,
        millis,
        521_000_000,
        211_000_000,
        0,
        millis,
        millis,
        0,
        /* noiseMeters= */ type == EXIT ? 12 : 0,
        0);
  }

  private static String presumedEnter(Vehicle device, long seq) {
    return lines(
        new Alert(
            ENTER,
            device.operator(),
            device.name(),
            "dock",
            1,
            "a",
            0,
            seq,
            seq,
            0,
            0,
            0,
            Alert.PRESUMED,
            0,
            0,
            0,
            /* noiseMeters= */ 0,
            0));
  }

  private static String lines(Alert... alerts) {
    return Stream.of(alerts)
        .map(alert -> new String(AlertJson.toBytes(alert), UTF_8) + "\n")
        .collect(joining());
  }

  private static String readAt(Alert alert, long seconds) {
    return lines(alert).replace("}", ",\"read_at\":" + seconds + "}");
  }
}
