package dev.waypost.engine;

import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.model.Alert.Type.ENTER;
import static dev.waypost.model.Alert.Type.EXIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A truck stays in a zone during an outage, and is heard again within the exit margin. Its backlog
/// comes late.
class OpenEndsTest {
  private static final String[] VISIT = {"enter A 17 late", "exit A 34 late"};

  private final Random random = new Random(1);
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

  /// Its turn is held as a possible glitch, and believed together with its way back in.
  @Test
  void alsoIfItTurnsRoundBeyondTheMarginAndComesBackIn() {
    noisy(0.3, 60, -8);
    trip.live(along(way(-8, -30, 8), 0.3)).live(along(List.of(-30.0), 0.3));
    trip.live(along(way(-30, 80, 8), 0.3)).live(along(Collections.nCopies(4, 80.0), 0.3));
    assertThat(trip.alerts()).map(Alert::type).containsExactly(ENTER, EXIT, ENTER);
  }

  /// After its stop, the average of its positions is still inside when the backlog ends.
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8})
  void soItIsIfItHadStoppedJustInsideTheGate(int outside) {
    noisy(2, 12, -outside);
    trip.live(along(way(-outside, -300, 6), 2)).seconds(100);
    assertThat(trip.alerts()).map(Alert::type).containsExactly(ENTER, EXIT);
  }

  /// Unheard, it drives so far into the zone, stands for two minutes, and pulls out to the gate. It
  /// has stood there for some time when its backlog comes.
  private void noisy(double noiseMeters, double inside, double gate) {
    trip.live(along(Collections.nCopies(40, -260.0), noiseMeters));
    List<Position> backlog =
        join(
            along(way(-260, inside, 6), noiseMeters),
            along(Collections.nCopies(24, inside), noiseMeters),
            along(way(inside, gate, 5), noiseMeters));
    Position heard = backlog.removeLast();
    trip.send(heard.withFloor(heard.seq()));
    trip.live(along(Collections.nCopies(5, gate), noiseMeters)).send(backlog);
  }

  /// Metres inside the edge, every 5 s.
  private static List<Double> way(double from, double to, double mps) {
    double step = Math.copySign(5 * mps, to - from);
    return Stream.concat(
            Stream.iterate(from + step, at -> (to - at) * step > 0, at -> at + step), Stream.of(to))
        .toList();
  }

  private List<Position> along(List<Double> way, double noiseMeters) {
    return way.stream()
        .map(inside -> EDGE.east(random.nextGaussian(-inside, noiseMeters)))
        .flatMap(place -> trip.record(place, 1).stream())
        .toList();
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
