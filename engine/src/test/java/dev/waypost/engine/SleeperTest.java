package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A trailer parks and sleeps, a zone begins round it, and it is towed away within the hour.
class SleeperTest {
  private final Trip trip = new Trip();

  @ParameterizedTest
  @CsvSource({
    "2, 5, 15, 30, true, false",
    "2, 5, 3, 0, false, false",
    "1, 5, 15, 30, false, true",
    "20, 5, 58, 1, true, true",
    "20, 1, 10, 10, false, false",
    "6, 60, 15, 30, true, false",
    "6, 600, 5, 4, false, false"
  })
  void itEntersWhereItStoodAndThenExits(
      int positions, int seconds, int before, int after, boolean dated, boolean strict)
      throws IOException {
    trip.stepMillis = 1_000L * seconds;
    (strict ? trip.strict() : trip).stay(IN, positions);
    long editMillis = trip.wallMillis + ofMinutes(before).toMillis();
    if (dated) {
      trip.edit(zone("A", A).withEffectiveAt(editMillis));
    }
    trip.pass(ofMinutes(before));
    if (!dated) {
      trip.edit(zone("A", A));
    }
    trip.restart().pass(ofMinutes(after)).expect();
    trip.timeMillis = trip.wallMillis + 1_000;
    trip.drive(OUT.east(1_000), 10, 6)
        .expect("enter A " + positions + " zone_edit", "exit A " + (positions + 1));
    assertThat(trip.alerts().getFirst().timeMillis()).isEqualTo(editMillis);
    assertThat(trip.alerts().getLast().dwellMillis())
        .isEqualTo(ofMinutes(after).toMillis() + 1_000);
  }

  @Test
  void itsAlertsAreThoseThatAnOrderToReclassifyGives() {
    Trip asked = asleepInNewZone(new Trip().stay(IN, 10));
    asked.engine.reclassify(Trip.OPERATOR, asked.zones.catalog().version());
    assertThat(asleepInNewZone(trip.stay(IN, 10)).stay(FAR, 6).alerts())
        .hasSize(2)
        .usingRecursiveFieldByFieldElementComparatorOnFields(
            "episode", "type", "timeMillis", "unobservedMillis")
        .isEqualTo(asked.pass(ofMinutes(0)).stay(FAR, 6).alerts());
  }

  @Test
  void positionsWithNoFixAreNotMissing() {
    asleepInNewZone(trip.stay(IN, 10)).stay(new Trip.Place(0, 0), 40).stay(FAR, 6);
    trip.expect("enter A 10 zone_edit", "exit A 51");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void missingPositionsMayShowThatItLeftBefore(int withNoFix) {
    asleepInNewZone(trip.stay(IN, 10)).record(OUT, 2);
    trip.stay(new Trip.Place(0, 0), withNoFix).stay(FAR, 30).expect();
  }

  @Test
  void soMayThoseThatComeWhileItsFirstPositionIsHeld() {
    List<Position> late = asleepInNewZone(trip.stay(IN, 10)).record(OUT, 2);
    trip.stay(OUT, 1).seconds(62).send(late).stay(OUT, 10).expect();
  }

  @Test
  void oneThatWasMovingHasNotStoodThere() {
    asleepInNewZone(trip.drive(IN.east(-450), 50, 10)).stay(FAR, 6).expect();
  }

  @Test
  void oneThatBrakedAndSleptAtOnceHas() {
    Courier van = new Courier(-1_000, 5, true).driveTo(0).stand(1).sleep(900);
    van.road.play().seconds(600);
    van.zone("night", 0, 60).report(1_100, 5, p -> p);
    assertThat(van.log()).containsExactly("enter night", "exit night");
  }

  @Test
  void withNoSeqTheSleepIsPresumed() {
    asleepInNewZone(trip.live(withoutSeq(trip.record(IN, 10))));
    assertThat(trip.live(withoutSeq(trip.record(FAR, 10))).alerts())
        .extracting(alert -> alert.type().label() + " " + alert.has(Alert.PRESUMED))
        .containsExactly("enter true", "exit false");
  }

  @Test
  void soItIsIfTheCounterRestarts() {
    asleepInNewZone(trip.stay(IN, 100)).seq = 1;
    trip.stay(FAR, 30).expect("enter A 100 zone_edit presumed", "exit A 1:1");
  }

  @Test
  void alsoIfItsNewCountBeginsWithNoFix() {
    asleepInNewZone(trip.stay(IN, 100)).seq = 1;
    trip.stay(new Trip.Place(0, 0), 8).stay(FAR, 30);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_430})
  void butNotIfTheCountShowsAGapAfterARestartOrAWrap(int firstSeq) {
    trip.seq = firstSeq;
    asleepInNewZone(trip.stay(IN, 100)).seq = 21;
    trip.stay(FAR, 30).expect();
  }

  @Test
  void aZoneThatIsMovedAwayEndsTheStayThoughItIsTowedThere() {
    trip.edit(zone("A", A));
    trip.stay(IN, 10).sleep(ofMinutes(15)).edit(zone("A", ELSEWHERE));
    trip.sleep(ofMinutes(40))
        .stay(new Trip.Place(11.001, 50.001), 6)
        .expect("enter A 1 first_seen", "exit A 10 r2 zone_edit", "enter A 11 r2");
  }

  @Test
  void aBacklogGivesTheSameAlerts() {
    trip.edit(zone("A", A).withEffectiveAt(trip.wallMillis + ofMinutes(15).toMillis()));
    List<Position> parked = trip.record(IN, 10);
    List<Position> towed = trip.sleep(ofMinutes(45)).record(FAR, 6);
    trip.seconds(100)
        .send(Trip.join(parked, towed))
        .seconds(100)
        .expect("enter A 10 zone_edit", "exit A 11");
  }

  /// One could be a glitch, but these are the start of a drive into a tunnel.
  @Test
  void twoLastPositionsThatLeadAwayPutAnEditOffForTheHour() {
    trip.edit(zone("A", A));
    trip.stay(IN.east(-50), 19).stay(IN, 1).stay(IN.east(50), 1).seconds(6);
    trip.edit(Zone.deletion(Trip.OPERATOR, "A"));
    trip.seconds(20).pass(ofMinutes(58)).expect("enter A 1 first_seen");
    trip.pass(ofMinutes(2)).expect("enter A 1 first_seen", "exit A 21 r2 zone_edit presumed");
  }

  private static Trip asleepInNewZone(Trip parked) {
    parked.sleep(ofMinutes(15)).edit(zone("A", A));
    return parked.sleep(ofMinutes(30));
  }

  private static List<Position> withoutSeq(List<Position> positions) {
    return positions.stream().map(Trip::withoutSeq).toList();
  }
}
