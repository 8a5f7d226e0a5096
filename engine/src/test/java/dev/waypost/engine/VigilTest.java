package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// `silent`, `resumed` and an operator's own wait for an outage.
class VigilTest {
  private final Trip trip = new Trip();

  private Trip silentAfter(int seconds) {
    trip.zones.configure(new OperatorSettings(OPERATOR, false, 0, seconds * 1_000L, 60_000));
    return trip.seconds(0);
  }

  private void limitInA(String id, int seconds) {
    trip.edit(
        Trip.zone(id, Trip.A).withRules(ZoneRules.DEFAULT.withSilentAfterMillis(seconds * 1_000L)));
  }

  private static List<Position> shifted(List<Position> positions, long millis) {
    return positions.stream().map(p -> Trip.with(p, p.seq(), p.timeMillis() + millis)).toList();
  }

  @Test
  void eachSilenceAlertsOnceAndOnTimeThroughRestarts() throws IOException {
    trip.edit(Trip.zone("A", Trip.A));
    silentAfter(30).stay(IN, 20).restart().seconds(29).expect("enter A 1 first_seen");
    trip.seconds(1).restart().sleep(Duration.ofHours(2)).stay(IN, 2).restart().seconds(30);
    trip.expect(
        "enter A 1 first_seen", "silent 20 presumed", "resumed 21 presumed", "silent 22 presumed");
    List<Alert> alerts = trip.alerts();
    assertThat(alerts.get(1).timeMillis()).isEqualTo(Trip.timeOf(20) + 30_000);
    assertThat(alerts.get(1).notice())
        .isEqualTo(
            new Notice.Silence(
                false, Trip.timeOf(20), false, List.of(new Notice.OpenZone("A", 1))));
    assertThat(alerts.get(2).episode()).isEqualTo(alerts.get(1).episode());
    assertThat(alerts).extracting(Alert::id).doesNotHaveDuplicates();
  }

  @Test
  void anOrdinaryPositionMovesNoTimer() {
    var pipeline = new Pipeline(trip.zones.catalog(), Spill.HEAP);
    trip.engine = new Engine(pipeline);
    silentAfter(600).stay(OUT, 100);
    assertThat(new Device(pipeline.world).moveTo(0).wakeAt()).isEqualTo(600_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void theReasonIsNoFixWhileSuchMessagesKeepComing(int blind) {
    silentAfter(30)
        .stay(OUT, 5)
        .stay(new Trip.Place(0, 0), blind)
        .seconds(60)
        .expect("silent 5 presumed");
    assertThat(trip.alerts().getFirst().notice())
        .isEqualTo(new Notice.Silence(false, Trip.timeOf(5), blind > 1, List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"both", "no seq", "no time"})
  void repeatsAreNoSignOfLife(String fields) {
    List<Position> sent =
        trip.record(OUT, 5).stream()
            .map(
                p ->
                    Trip.with(
                        p,
                        fields.equals("no seq") ? Position.ABSENT : p.seq(),
                        fields.equals("no time") ? Position.ABSENT : p.timeMillis()))
            .toList();
    silentAfter(12).send(sent.getFirst()).trickle(sent.subList(1, 5), 5);
    for (int second = 1; second < 20; second++) {
      assertThat(trip.seconds(1).send(sent).alerts()).hasSize(second < 12 ? 0 : 1);
    }
    assertThat(trip.alerts().getFirst().notice()).hasFieldOrPropertyWithValue("noFix", false);
  }

  @Test
  void norIsBacklog() {
    silentAfter(600).stay(OUT, 5);
    List<Position> backlog = trip.record(OUT, 100);
    trip.seconds(590).send(backlog.subList(0, 50)).seconds(10).expect("silent 55 presumed");
    trip.send(backlog.subList(50, 100)).seconds(5).expect("silent 55 presumed");
    trip.send(Trip.at(OUT, 106, trip.wallMillis))
        .expect("silent 55 presumed", "resumed 106 presumed");
  }

  @Test
  void positionsThatWaitForAnOutageAreOne() {
    silentAfter(20).stay(OUT, 5).record(OUT, 30);
    trip.stay(OUT, 1).expect("silent 5 presumed", "resumed 36 presumed");
    trip.stay(OUT, 30).expect("silent 5 presumed", "resumed 36 presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {-8, 8})
  void aWrongClockIsNoSilence(int hours) {
    silentAfter(30).trickle(shifted(trip.record(OUT, 30), hours * 3_600_000L), 5);
    trip.trickle(trip.record(OUT, 30), 5)
        .trickle(shifted(trip.record(OUT, 30), hours * 3_600_000L), 5)
        .expect();
  }

  @Test
  void norIsAReboot() {
    silentAfter(8).stay(OUT, 50).seq = 1;
    trip.stay(OUT, 50).expect();
  }

  @Test
  void afterOurOutageADeviceHasAnotherTurn() {
    silentAfter(6).stay(OUT, 10).seconds(4).outage(Duration.ofMinutes(5));
    trip.seconds(12).expect();
    trip.trickle(trip.record(OUT, 60), 1).expect();
    trip.seconds(6).expect("silent 70 presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 10})
  void butNotAfterSlowSavesHoweverTheyAddUp(int delays) {
    silentAfter(10).stay(OUT, 10);
    for (int second = 0; second < 14; second++) {
      trip.pass(Duration.ofMillis(300), second < delays ? Set.of(OPERATOR) : Set.of(), Set.of());
      trip.pass(Duration.ofMillis(700));
    }

    trip.expect("silent 10 presumed");
  }

  @Test
  void thatTurnBeginsAtTheOutagesEnd() {
    silentAfter(6).stay(OUT, 10).seconds(4).outage(Duration.ofMinutes(5));
    trip.seconds(14).expect().seconds(3).expect("silent 10 presumed");
  }

  @Test
  void noneIsSilentWhileWeKeepBacklogWaiting() {
    silentAfter(20).stay(OUT, 10).pass(Duration.ofMinutes(5), Set.of(), Set.of(OPERATOR));
    trip.seconds(14).expect().seconds(2).expect("silent 10 presumed");
  }

  @Test
  void aNewSettingReachesDevicesThatSayNoMore() throws IOException {
    trip.stay(OUT, 5).seconds(10);
    silentAfter(3_600).seconds(1);
    silentAfter(30).restart().seconds(18).expect().seconds(1).expect("silent 5 presumed");
    silentAfter(0).stay(OUT, 9).seconds(9_000).expect("silent 5 presumed", "resumed 6 presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_600})
  void theShortestOfItsZonesHolds(int operators) throws IOException {
    silentAfter(operators);
    limitInA("A", 20);
    limitInA("B", 0);
    trip.stay(OUT, 1)
        .stay(IN, 9)
        .compact(trip.wallMillis)
        .seconds(19)
        .expect("enter A 2", "enter B 2");
    trip.seconds(1).expect("enter A 2", "enter B 2", "silent 10 presumed");
  }

  @Test
  void aZoneMayAllowAnySilenceUntilItIsEdited() {
    limitInA("A", 0);
    silentAfter(20).stay(IN, 5).seconds(300).expect("enter A 1 first_seen");
    limitInA("A", 60);
    trip.seconds(11).expect("enter A 1 first_seen", "silent 5 presumed");
  }

  @Test
  void anEditReachesADeviceThatReportsOnceMore() {
    limitInA("A", 3_600);
    trip.stay(IN, 5);
    limitInA("A", 20);
    trip.stay(IN, 1).seconds(19).expect("enter A 1 first_seen");
    trip.seconds(1).expect("enter A 1 first_seen", "silent 6 presumed");
  }

  /// A restart drops the clearance, so that the same position takes the longer way.
  @Test
  void replicasSetTheSameTimerWhicheverWayAPositionTakes() throws IOException {
    Trip restarted = new Trip();
    for (Trip each : List.of(trip, restarted)) {
      each.zones.configure(new OperatorSettings(OPERATOR, true, 0, 600_000, 60_000));
      each.edit(Trip.zone("A", Trip.A));
      each.drive(IN, 1, 10);
    }
    for (Trip each : List.of(trip, restarted.restart())) {
      each.zones.configure(new OperatorSettings(OPERATOR, true, 0, 20_000, 60_000));
      each.send(each.record(IN.east(10), 1));
    }
    assertThat(restarted.engine.digest()).isEqualTo(trip.engine.digest());
  }

  @Test
  void aRetiredDeviceIsNotMissed() {
    silentAfter(20).stay(OUT, 5).engine.retire(OPERATOR, Trip.TRUCK);
    trip.seconds(1).send(Trip.at(OUT, 5, Trip.timeOf(5))).seconds(100).expect();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300})
  void anOperatorChoosesHowLongAnOutageIsAwaited(int seconds) {
    trip.edit(Trip.zone("A", Trip.A));
    trip.zones.configure(new OperatorSettings(OPERATOR, true, 0, 0, seconds * 1_000L));
    trip.stay(OUT, 10).record(OUT, 20);
    trip.stay(IN, 1).seconds(seconds - 1).expect().seconds(1).expect("enter A 31");
  }

  @Test
  void aSilenceNamesTheRevisionWhoseLimitRaisedIt() {
    trip.edit(Trip.zone("A", Trip.A));
    trip.stay(IN, 5);
    limitInA("A", 8);
    trip.seconds(9);

    assertThat(((Notice.Silence) requireNonNull(trip.alerts().getLast().notice())).zones())
        .containsExactly(new Notice.OpenZone("A", 2));
  }
}
