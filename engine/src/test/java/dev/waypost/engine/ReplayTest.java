package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.engine.Trip.timeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The clock that a file gives.
class ReplayTest {
  private final Trip trip = Trip.nearA(LINGER_300.withLingerWhenSilent(true));

  private List<String> replay(List<Position> file) {
    List<String> whole = replay(file, file.size());
    assertThat(replay(file, 1)).as("row by row").isEqualTo(whole);
    return whole;
  }

  private List<String> replay(List<Position> file, int batch) {
    return alerts(file, batch).stream().map(Trip::line).toList();
  }

  private List<Alert> alerts(List<Position> file, int batch) {
    Replay replay = new Replay(trip.zones.catalog());
    AlertWriter out = new AlertWriter();
    for (int from = 0; from < file.size(); from += batch) {
      PositionWriter rows = new PositionWriter();
      file.subList(from, from + batch).forEach(rows::add);
      replay.add(rows.array(), 0, rows.size(), out);
    }
    replay.finish(out);
    return out.cursor().drain();
  }

  @Test
  void allWaitsEndWithTheFile() {
    List<Position> file = trip.record(OUT, 6);
    trip.record(OUT, 10);
    file.addAll(join(trip.record(IN, 6), trip.record(OUT, 1)));
    assertThat(replay(file)).containsExactly("enter A 17", "exit A 23 presumed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soDoesTheWaitForTheThirdPositionOfANewCount(int positions) {
    List<Position> file = trip.strict().record(IN, 9);
    trip.seq = 1;
    file.addAll(trip.record(OUT, positions));
    assertThat(replay(file)).containsExactly("enter A 1 first_seen", "exit A 1:1");
  }

  @Test
  void receivedAtIsTheClock() {
    List<Position> file =
        List.of(
            at(OUT, 1, timeOf(1)).withReceivedAt(timeOf(100)),
            at(IN, 3, timeOf(3)).withReceivedAt(timeOf(100)),
            at(IN, 2, timeOf(2)).withReceivedAt(timeOf(101)));
    assertThat(replay(file)).containsExactly("enter A 3");
  }

  @Test
  void withoutItTheGreatestTimeIs() {
    List<Position> file = trip.record(OUT, 6);
    file.addAll(join(trip.record(IN, 6), trip.record(OUT, 6)).reversed());
    assertThat(replay(file)).containsExactly("enter A 7", "exit A 13");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30 * 24, 3_653 * 24})
  void oneWildTimeDoesNotMoveIt(int hours) {
    List<Position> file = trip.record(IN, 7);
    file.set(6, at(IN, 7, timeOf(7) + Duration.ofHours(hours).toMillis()));
    file.addAll(trip.record(OUT, 6));
    assertThat(replay(file)).containsExactly("enter A 1 first_seen", "exit A 8");
  }

  @Test
  void norDoesOneAmongOtherDevicesRows() {
    List<Position> file = new ArrayList<>();
    for (Position p : join(trip.record(IN, 9), trip.record(OUT, 6))) {
      long wild = p.seq() == 7 ? Duration.ofDays(30).toMillis() : 0;
      file.add(Trip.with(p, p.seq(), p.timeMillis() + wild));
      for (int other = 0; other < 4; other++) {
        file.add(Position.of("acme", "other-" + other, p.seq(), p.timeMillis() + other, 1, 1));
      }
    }
    assertThat(replay(file)).containsExactly("enter A 1 first_seen", "exit A 10");
  }

  @Test
  void aRealSilenceOfYearsKeepsItsTimes() {
    List<Position> file = trip.record(IN, 6);
    long exitMillis = trip.timeMillis += Duration.ofDays(800).toMillis();
    file.addAll(trip.record(OUT, 6));
    assertThat(alerts(file, 1).getLast().timeMillis()).isEqualTo(exitMillis);
  }

  @Test
  void norDoesAWildFirstRow() {
    List<Position> file = trip.record(IN, 6);
    file.addFirst(Position.of("acme", "other", 1, 2 * timeOf(1), 1, 1));
    file.add(Position.of("acme", "other", 2, timeOf(100), 1, 1));
    assertThat(replay(file)).containsExactly("enter A 1 first_seen", "linger A 6 presumed");
  }

  @Test
  void whatFallsDueInOneLongSilenceHappensInOrder() {
    trip.edit(Zone.deletion(Trip.OPERATOR, "A").withEffectiveAt(timeOf(7)));
    trip.edit(Trip.zone("A", Trip.A).withEffectiveAt(timeOf(7) + 600_000));
    List<Position> file = trip.record(IN, 6);
    trip.timeMillis += 601_000;
    file.addAll(trip.record(IN, 6));
    assertThat(replay(file))
        .containsExactly(
            "enter A 1 first_seen", "exit A 6 r2 zone_edit presumed", "enter A 6 r3 zone_edit");
  }
}
