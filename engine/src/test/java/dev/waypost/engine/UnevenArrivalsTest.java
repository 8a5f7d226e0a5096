package dev.waypost.engine;

import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Delay;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A sound truck with no `seq` reports every second, to a cluster that is having trouble.
class UnevenArrivalsTest {
  private final Trip trip = Trip.nearA();

  @BeforeEach
  void awaitOutagesBriefly() {
    trip.zones.configure(new OperatorSettings(OPERATOR, false, 0, 0, 5_000));
  }

  /// How far our delay dates an arrival ahead varies, so arrivals can seem to go back.
  @Test
  void ourOwnDelayNamesNothing() {
    trip.live(taken(0, 46)).seconds(14);
    for (int second = 59; second < 62; second++) {
      long leadMillis = new long[] {1_200, 5_300, 0}[second - 59];
      trip.delays = Map.of(OPERATOR, new Delay(0, leadMillis, leadMillis));
      trip.send(taken(second, second + 1));
      trip.delays = Trip.standstill(Set.of(OPERATOR), 1_000);
      trip.seconds(1);
    }
    trip.delays = Map.of();
    trip.live(taken(62, 90)).seconds(100);

    assertThat(trip.engine.outcome().guesses()).isEmpty();
  }

  @Test
  void norDoesARequestThatComesAgainBeforeAnOutage() {
    sendAt(4_400, 0, 576, 561, 540, 513, 488).sendAt(5_200, 5, 460).sendAt(8_200, 6, 435);
    sendAt(8_400, 7, 405, 377).sendAt(9_200, 9, 353).sendAt(10_600, 7, 405, 377);
    sendAt(53_200, 52, 608, 636).sendAt(101_400, 98, 325, 339, 361);

    assertThat(trip.seconds(100).seconds(100).engine.outcome().guesses()).isEmpty();
  }

  private UnevenArrivalsTest sendAt(long millis, int firstSecond, int... meters) {
    while (trip.wallMillis < START_MILLIS + millis) {
      trip.pass(Duration.ofMillis(200));
    }
    trip.send(
        IntStream.range(0, meters.length).mapToObj(i -> at(firstSecond + i, meters[i])).toList());
    return this;
  }

  private static List<Position> taken(int from, int to) {
    return IntStream.range(from, to).mapToObj(second -> at(second, 25 * second)).toList();
  }

  private static Position at(int second, int meters) {
    return Trip.at(OUT.east(meters), Position.ABSENT, START_MILLIS + 1_000L * second);
  }
}
