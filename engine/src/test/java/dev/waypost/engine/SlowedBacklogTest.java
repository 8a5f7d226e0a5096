package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Usage;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Devices go on past their gaps while we hold up their operator's backlog, so that no wait ends.
class SlowedBacklogTest {
  private static final int DEVICES = 100;
  private static final int ROUNDS = 400;
  private static final long BEAT_MILLIS = 30_000;
  private static final long FIRST_MILLIS = Trip.START_MILLIS - 2 * ROUNDS * BEAT_MILLIS;

  enum Count {
    BY_ONE,
    BY_CHANCE,
    NONE
  }

  /// A run for each gap would take over 50 KB a device.
  @ParameterizedTest
  @EnumSource
  void whatADeviceHoldsTakesLittleHeap(Count count) {
    Trip trip = Trip.nearA();
    Random random = new Random(1);
    long[] seqs = new long[DEVICES];
    for (int round = 0; round < ROUNDS; round++) {
      List<Position> rows = new ArrayList<>();
      for (int device = 0; device < DEVICES; device++) {
        long millis = FIRST_MILLIS + round * BEAT_MILLIS;
        if (round < 8 || round % 4 != 3) {
          seqs[device] = count == Count.BY_CHANCE ? seqs[device] + 5 + random.nextInt(50) : round;
          rows.add(row("d" + device, count, seqs[device], millis, OUT));
        } else if (count == Count.BY_CHANCE) {
          rows.add(row("d" + device, count, seqs[device] - 1, millis - BEAT_MILLIS - 1_000, OUT));
        }
      }
      (round < 8 ? trip.seconds(1) : trip.storm(1)).send(rows, true);
    }

    Usage usage = trip.engine.queries().usage(OPERATOR).values().iterator().next();
    assertThat(usage.heapBytes() / DEVICES).isLessThan(20_000);
    assertThat(trip.seconds(61).count(Counter.HELD)).isZero();
    assertThat(trip.count(Counter.LATE)).isZero();
  }

  /// Every third position is in the zone, and in a request that we let in only minutes later.
  @ParameterizedTest
  @EnumSource(names = {"BY_ONE", "NONE"})
  void noGapLosesItsWait(Count count) throws IOException {
    List<Position> all =
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                n ->
                    row(
                        Trip.TRUCK,
                        count,
                        n,
                        FIRST_MILLIS + n * BEAT_MILLIS,
                        n > 8 && n % 3 == 0 ? IN : OUT))
            .toList();
    List<Position> inside = IntStream.range(2, 33).mapToObj(n -> all.get(3 * n + 2)).toList();
    Trip trip = Trip.nearA().strict().send(all.subList(0, 8)).seconds(4);

    for (Position row : all.subList(8, all.size())) {
      if (!inside.contains(row)) {
        trip.storm(1).send(List.of(row), true);
      }
    }
    trip.restart();
    inside.forEach(row -> trip.storm(5).send(List.of(row), true));

    assertThat(trip.seconds(61).alerts().stream().map(Trip::line))
        .hasSize(2 * inside.size())
        .isEqualTo(
            Trip.nearA().strict().send(all).seconds(4).alerts().stream().map(Trip::line).toList());
  }

  private static Position row(String device, Count count, long seq, long millis, Trip.Place place) {
    return Position.of(
        OPERATOR,
        device,
        count == Count.NONE ? Position.ABSENT : seq,
        millis,
        place.lat(),
        place.lon());
  }
}
