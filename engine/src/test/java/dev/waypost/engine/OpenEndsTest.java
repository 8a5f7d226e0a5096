package dev.waypost.engine;

import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A truck stays in a zone during an outage, and is heard again within the exit margin. Its backlog
/// comes late.
class OpenEndsTest {
  private static final String[] VISIT = {"enter A 17 late", "exit A 34 late"};

  private Trip trip = Trip.nearA();

  private List<Position> stayUnheard() {
    trip.stay(OUT, 6);
    List<Position> backlog = join(trip.record(OUT, 10), trip.record(IN, 10));
    for (int meters = -60; meters < 10; meters += 10) {
      backlog.addAll(trip.record(EDGE.east(meters - 5), 1));
    }
    return backlog;
  }

  private Trip parkOutside(double meters) {
    List<Position> backlog = stayUnheard();
    return trip.stay(EDGE.east(meters), 20).send(backlog);
  }

  @Test
  void theVisitIsLoggedAtOnceIfTheTruckHasDrivenOn() {
    List<Position> backlog = stayUnheard();
    trip.drive(EDGE.east(5), 10, 20).send(backlog).expect(VISIT);
  }

  @Test
  void orHasParkedWellOutside() {
    parkOutside(12).expect(VISIT);
  }

  @Test
  void ifItHasOnlyJustStoppedThereAMinutesSilenceWillDo() {
    List<Position> backlog = stayUnheard();
    trip.live(trip.record(EDGE.east(12), 6).stream().map(p -> p.withFloor(p.seq())).toList());
    trip.send(backlog).seconds(55).expect();
    trip.seconds(5).expect(VISIT);
  }

  @Test
  void ifItGoesBackInTheStayIsOne() {
    parkOutside(5).stay(EDGE.east(5), 400).drive(EDGE.east(-15), -10, 5).drive(IN, 15, 12);
    trip.pass(Duration.ofDays(3)).expect("enter A 454", "exit A 465");
  }

  @Test
  void soItIsAnywhereInAMarginOfTheZonesOwn() {
    trip = Trip.nearA(ZoneRules.DEFAULT.withExitMarginMeters(50));
    parkOutside(25).stay(EDGE.east(25), 40).seconds(100).expect();
    trip.drive(EDGE.east(15), -15, 6).expect("enter A 95");
  }

  @Test
  void otherwiseItIsLoggedWhenTheTruckLeaves() throws IOException {
    parkOutside(5).seconds(100).expect();
    assertThat(trip.count(Counter.DEVICES_WAITING)).isZero();
    trip.restart().compact(Trip.START_MILLIS).drive(EDGE.east(15), 10, 6).expect(VISIT);
  }

  /// One position is lost, so the round trip is held, and then judged all at once.
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 40, 1_000_000})
  void alsoIfItIsBackInsideBeforeAnyOfItsTripIsJudged(int work) throws IOException {
    parkOutside(5).record(EDGE.east(5), 1);
    List<Position> held = join(trip.record(OUT, 10), trip.record(IN, 10));
    trip.seconds(100).allowance = new Allowance(work, Map.of(), Set.of());
    trip.send(held);
    for (int second = 0; second < 400; second++) {
      trip.seconds(1).restart();
    }
    trip.expect(VISIT[0], VISIT[1], "enter A 65");
  }

  @Test
  void orAfterADay() {
    parkOutside(5).pass(Duration.ofHours(23)).expect();
    trip.pass(Duration.ofHours(2)).expect(VISIT);
  }

  @Test
  void orAtTheEndOfAFile() {
    AlertWriter last = new AlertWriter();
    parkOutside(5).expect().engine.finish(last);
    assertThat(last.cursor().drain()).map(Trip::line).containsExactly(VISIT);
  }
}
