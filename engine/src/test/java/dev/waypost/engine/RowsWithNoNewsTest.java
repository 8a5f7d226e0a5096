package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.START_MILLIS;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.zone;
import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Trip.Place;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Rows with no fix, and heartbeats that repeat the last fix under a new number.
class RowsWithNoNewsTest {
  private static final Place NOWHERE = new Place(0, 0);
  private static final String ENTERED = "enter A 1 first_seen";

  @ParameterizedTest
  @CsvSource({"1, 100", "5, 100", "30, 100", "30, 900", "300, 900"})
  void anEditReachesAVanOnHeartbeats(int everySeconds, int parkedSeconds) {
    Trip trip = Trip.nearA().stay(IN, 6);
    beat(trip, parkedSeconds / everySeconds, everySeconds);
    trip.seconds(everySeconds - 1).edit(Zone.deletion(OPERATOR, "A"));
    beat(trip, 1, 1);
    beat(trip, 1 + 20 / everySeconds, everySeconds);

    assertThat(trip.seconds(4).alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void butNotOneWhoseUploadOnlyBeginsWithThem() {
    Trip trip = Trip.nearA().stay(IN, 6).pass(Duration.ofMinutes(20));
    trip.edit(zone("B", Trip.A));
    trip.pass(Duration.ofMinutes(10));
    beat(trip, 1, 0);
    trip.timeMillis += 60_000;
    trip.seconds(1).send(trip.record(OUT, 6)).seconds(30).expect(ENTERED, "exit A 8");
  }

  @Test
  void aSilentLingerFiresAmidHeartbeats() {
    Trip trip = Trip.nearA(Trip.LINGER_300.withLingerWhenSilent(true)).stay(IN, 6);
    beat(trip, 8, 30);
    assertThat(trip.alerts()).hasSize(1);
    beat(trip, 4, 30);

    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.LINGER);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5, 6, 14, 15})
  void aRowWithNoFixAndNoTimeDoesNotDateABacklog(int blind) {
    List<List<Long>> times = new ArrayList<>();
    for (boolean hasTime : List.of(true, false)) {
      Trip trip = Trip.nearA().stay(OUT, 8);
      List<Position> backlog =
          new ArrayList<>(Trip.join(trip.record(OUT, 6), trip.record(IN, 10), trip.record(OUT, 9)));
      Position lost = backlog.get(blind);
      backlog.set(blind, at(NOWHERE, lost.seq(), hasTime ? lost.timeMillis() : ABSENT));
      trip.seconds(130).send(backlog).stay(OUT, 6);
      times.add(trip.alerts().stream().map(Alert::timeMillis).toList());
    }

    assertThat(times.getFirst()).hasSize(2).isEqualTo(times.getLast());
  }

  @Test
  void aHelloWithNoFixDoesNotHideARecordingFromTheZones() {
    Trip trip = Trip.nearA().send(at(NOWHERE, 1, START_MILLIS)).seconds(1);
    trip.seq = 2;
    trip.timeMillis = START_MILLIS - Duration.ofDays(1).toMillis();
    trip.send(Trip.join(trip.record(OUT, 6), trip.record(IN, 6), trip.record(OUT, 6)));

    trip.seconds(10).expect("enter A 8", "exit A 14");
  }

  private static void beat(Trip trip, int count, int everySeconds) {
    for (int i = 0; i < count; i++) {
      trip.seconds(everySeconds).send(at(IN, trip.seq++, timeOf(6)));
    }
  }
}
