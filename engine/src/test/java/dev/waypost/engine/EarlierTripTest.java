package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Round trips from a depot are uploaded, so each begins where any other ends.
class EarlierTripTest {
  private static final int POSITIONS = 80;

  @ParameterizedTest
  @CsvSource({"true, 10", "true, 20", "true, 021", "false, 10", "false, 021"})
  void anEarlierOneIsLateAndNoNewClock(boolean counted, String order) {
    Trip trip = Trip.nearA();
    for (char number : order.substring(0, order.length() - 1).toCharArray()) {
      trip.send(roundTrip(counted, number - '0')).seconds(70);
    }
    List<Alert> before = trip.alerts();
    trip.send(roundTrip(counted, order.charAt(order.length() - 1) - '0')).seconds(4).seconds(200);
    assertThat(trip.alerts().stream().filter(alert -> !alert.has(Alert.LATE))).isEqualTo(before);
    assertThat(trip.count(Counter.LATE)).isEqualTo(POSITIONS);
  }

  /// The van is first heard as it comes back. Its buffer begins where it stands by then.
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void soIsTheFirstBatchOfItsBuffer(boolean givesEpoch) {
    checkBuffer(givesEpoch, 12, 4, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 6, 0",
    "true, 1, 0",
    "true, 6, 900",
    "false, 6, 0",
    "false, 1, 0",
    "false, 6, 900"
  })
  void evenIfThatBatchIsLongerThanWhatWasHeard(boolean givesEpoch, int heard, int sleptSeconds) {
    checkBuffer(givesEpoch, heard, 8, sleptSeconds);
  }

  @Test
  void butLiveBatchesAreJudgedAfterTheCounterAndTheClockWentBack() {
    Trip trip = Trip.nearA().strict();
    for (int first = 0; first < 60; first += 3) {
      List<Position> batch = new ArrayList<>();
      for (int i = first; i < first + 3; i++) {
        long millis = Trip.START_MILLIS + 1_000L * i - (i < 15 ? 0 : 2 * Limits.HOUR);
        batch.add(Trip.at(Trip.IN.east(20 * i), i < 15 ? 500 + i : i - 14, millis).withEpoch(1));
      }
      trip.seconds(3).send(batch);
    }
    assertThat(trip.seconds(4).seconds(200).count(Counter.LATE)).isZero();
  }

  private static void checkBuffer(boolean givesEpoch, int heard, int batch, int sleptSeconds) {
    List<Position> rows = new ArrayList<>();
    for (int i = 0; i < 42; i++) {
      long millis = Trip.START_MILLIS + 10_000L * (i - 42) - (i < 20 ? 1_000L * sleptSeconds : 0);
      Position row = Trip.at(Trip.IN.east(143 * Math.min(10, Math.min(i, 41 - i))), i + 1, millis);
      rows.add(givesEpoch ? row.withEpoch(1) : row);
    }
    Trip trip = Trip.nearA().strict();
    List<Alert> before = trip.send(rows.subList(42 - heard, 42)).seconds(7).alerts();
    trip.send(rows.subList(0, batch)).seconds(1).seconds(6);
    trip.send(rows.subList(batch, 42 - heard)).seconds(4).seconds(200);
    assertThat(trip.alerts().stream().filter(alert -> !alert.has(Alert.LATE))).isEqualTo(before);
    assertThat(trip.count(Counter.LATE)).isEqualTo(42 - heard);
  }

  @ParameterizedTest
  @CsvSource({"1", "200"})
  void tripsThatEachCountFromOneAreJudgedByTheirClock(int secondsApart) {
    Trip trip = Trip.nearA().strict();
    for (int number = -2; number < 3; number++) {
      trip.send(fromOne(roundTrip(true, number))).seconds(secondsApart);
    }
    List<Alert> alerts = trip.seconds(4).seconds(200).alerts();
    assertThat(alerts).hasSize(11).noneMatch(alert -> alert.has(Alert.LATE));
    assertThat(alerts.stream().map(Alert::timeMillis).toList()).isSorted();
  }

  @Test
  void oneThatIsSentAgainAfterFortyMoreIsHarmless() {
    Trip trip = Trip.nearA().strict();
    for (int epoch = 0; epoch < 42; epoch++) {
      trip.send(ofEpoch(epoch)).seconds(70);
    }
    List<Alert> before = trip.alerts();
    assertThat(trip.send(ofEpoch(1)).seconds(4).seconds(200).alerts()).isEqualTo(before);
  }

  @Test
  void anHourlyPositionThatFillsItsGapIsNotHeldForHours() {
    Trip trip = Trip.nearA();
    trip.stepMillis = Limits.HOUR;
    List<Position> taken = new ArrayList<>(trip.record(Trip.IN, 12));
    taken.replaceAll(Trip::withoutSeq);
    Position late = taken.remove(7);
    trip.live(taken).seconds(30).send(late).seconds(4).seconds(60);
    assertThat(trip.waits()).isEmpty();
    assertThat(trip.count(Counter.LATE)).isOne();
  }

  @Test
  void aTripThatDrivesOnToAnotherPlaceIsByANewClock() {
    Trip trip = Trip.nearA().strict();
    List<Position> round = roundTrip(false, 0);
    trip.send(round.subList(0, POSITIONS / 2)).seconds(5);
    trip.send(
        round.subList(POSITIONS / 2, POSITIONS).stream()
            .map(p -> Trip.with(p, ABSENT, p.timeMillis() - 3 * Limits.HOUR))
            .toList());
    assertThat(trip.seconds(4).seconds(200).alerts()).hasSize(3);
  }

  /// Each trip is longer than the last, and begins 7 s later by its clock.
  @ParameterizedTest
  @CsvSource({"2", "5"})
  void aClockThatStartsAfreshWithEachEpochMakesNoTripLate(int secondsApart) {
    Trip trip = Trip.nearA();
    for (int epoch = 0; epoch < 3; epoch++) {
      List<Position> rows = new ArrayList<>();
      int far = 9 + 7 * epoch;
      for (int i = 0; i < 2 * far + 15; i++) {
        double steps = Math.clamp(far + 2.5 - Math.abs(i - far - 5.5), 0, far);
        long millis = Trip.START_MILLIS - Limits.DAY + 7_000L * epoch + 10_000L * i;
        rows.add(
            Trip.at(Trip.IN.east(100 * steps + (i + epoch) % 13 / 9.0), i + 1, millis)
                .withEpoch(epoch));
      }
      trip.send(rows).seconds(secondsApart);
    }
    assertThat(trip.seconds(4).seconds(200).count(Counter.LATE)).isZero();
    assertThat(trip.alerts()).hasSize(7);
  }

  private static List<Position> fromOne(List<Position> positions) {
    long before = positions.getFirst().seq() - 1;
    return positions.stream().map(p -> Trip.with(p, p.seq() - before, p.timeMillis())).toList();
  }

  /// These follow each other with no pause.
  private static List<Position> ofEpoch(int epoch) {
    long shiftMillis = (epoch - 42) * 30_000L * POSITIONS;
    return roundTrip(true, 0).stream()
        .map(p -> Trip.with(p, p.seq(), p.timeMillis() + shiftMillis).withEpoch(epoch))
        .toList();
  }

  private static List<Position> roundTrip(boolean counted, int number) {
    long startMillis = Trip.START_MILLIS + (number - 3) * 5L * Limits.HOUR;
    return IntStream.range(0, POSITIONS)
        .mapToObj(
            i ->
                Trip.at(
                    Trip.IN.east(
                        300 * Math.max(0, 30 - Math.abs(i - 40)) + (i + number + 2) % 13 / 9.0),
                    counted ? POSITIONS * Math.max(0L, number) + i + 1 : ABSENT,
                    startMillis + 30_000L * i))
        .toList();
  }

  /// A review would otherwise add the visit first, and it would be listed twice.
  @Test
  void aDeviceShowsAWaitUntilTheLateAlertsOfItsRecordingAreLogged() {
    Trip late = Trip.nearA();
    late.timeMillis -= 100 * Limits.DAY;
    List<Position> sent =
        Trip.join(late.record(Trip.FAR, 1), late.record(Trip.IN, 1), late.record(Trip.FAR, 2));
    late.send(List.of(sent.getFirst(), sent.getLast())).seconds(10).send(sent.get(1)).expect();

    assertThat(late.engine.queries().device(Trip.OPERATOR, Trip.TRUCK).orElseThrow().waits())
        .extracting(DeviceStatus.Wait::reason)
        .contains("late_backlog");
    late.seconds(61).expect("enter A 2 late", "exit A 4 late");
  }
}
