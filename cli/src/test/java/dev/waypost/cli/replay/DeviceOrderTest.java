package dev.waypost.cli.replay;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cli.replay.DeviceOrder.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A device takes 240 positions, one every 30 s, in trips of 20.
class DeviceOrderTest {
  private static final int ROWS = 240;
  private static final int TRIP = 20;
  private static final long HOUR = 3_600_000;
  private static final long ROLLOVER = 1024 * 7 * 24 * HOUR;

  static Stream<Named<List<Row>>> sortable() {
    return Stream.of(
        life("no counter", i -> row(ABSENT, i, 0)),
        life("a stuck counter", i -> row(0, i, 0)),
        life("a counter", i -> row(i, i, 0)),
        life("a counter that skips", i -> row(10L * i, i, 0)),
        life("a counter and no clock", i -> new Row(ABSENT, i, ABSENT, 1, 1)),
        life("a wrap", i -> row((65_436 + i) % 65_536, i, 0)),
        life("two counters", i -> row(i / 2 + (i % 2 == 0 ? 71_200L : 930L), i, 0)),
        life("restarts", i -> row(i % 70, i, 0)),
        life("a wild seq", i -> row(i == 90 ? 1_000_000 : i, i, 0)),
        life("a wild time", i -> row(i, i, i == 90 ? ROLLOVER : 0)),
        life("a wild time and no counter", i -> row(ABSENT, i, i == 90 ? 5 * HOUR : 0)),
        life("a clock set back an hour", i -> row(i, i, i > 130 ? -HOUR : 0)),
        life("a clock set back a day", i -> row(i, i, i > 130 ? -24 * HOUR : 0)));
  }

  static Stream<Named<List<Row>>> unsortable() {
    return Stream.of(
        life("a clock set back and no counter", i -> row(ABSENT, i, i > 130 ? -HOUR - 7_000 : 0)),
        life("a rollover for a while", i -> row(ABSENT, i, i / 50 == 2 ? -ROLLOVER : 0)),
        life("a reboot that sets the clock back", i -> row(i % 130, i, i >= 130 ? -9 * HOUR : 0)),
        life(
            "a clock set back in an outage",
            i -> row(i < 130 ? i : i + 9, i, i < 130 ? 0 : -9 * HOUR)));
  }

  @ParameterizedTest
  @MethodSource({"sortable", "unsortable"})
  void rowsThatAreInOrderStaySo(List<Row> life) {
    assertThat(ordered(life)).isEqualTo(life);
  }

  @ParameterizedTest
  @MethodSource("sortable")
  void tripsInAnyOrderAreSorted(List<Row> life) {
    for (int seed = 0; seed < 50; seed++) {
      List<List<Row>> trips = new ArrayList<>(trips(life));
      Collections.shuffle(trips, new Random(seed));
      assertThat(ordered(trips.stream().flatMap(List::stream).toList()))
          .as("seed %d", seed)
          .isEqualTo(life);
    }
  }

  @ParameterizedTest
  @MethodSource("sortable")
  void soAreAllTheOutwardTripsAndThenAllTheReturns(List<Row> life) {
    List<Row> file =
        IntStream.range(0, 2)
            .flatMap(way -> IntStream.range(0, ROWS).filter(i -> i / TRIP % 2 == way))
            .mapToObj(life::get)
            .toList();
    assertThat(ordered(file)).isEqualTo(life);
  }

  @Test
  void soAreRowsThatAreNewestFirstOrShuffled() {
    List<Row> life = life("no counter", i -> row(ABSENT, i, 0)).getPayload();
    List<Row> shuffled = new ArrayList<>(life);
    Collections.shuffle(shuffled, new Random(1));

    assertThat(ordered(life.reversed())).isEqualTo(life);
    assertThat(ordered(shuffled)).isEqualTo(life);
  }

  private static Row row(long seq, int step, long clockErrorMillis) {
    return new Row(ABSENT, seq, 1_800_000_000_000L + 30_000L * step + clockErrorMillis, 1, 1);
  }

  private static Named<List<Row>> life(String name, IntFunction<Row> row) {
    return Named.of(name, IntStream.range(0, ROWS).mapToObj(row).toList());
  }

  private static List<List<Row>> trips(List<Row> life) {
    return IntStream.range(0, ROWS / TRIP)
        .mapToObj(i -> life.subList(i * TRIP, (i + 1) * TRIP))
        .toList();
  }

  private static List<Row> ordered(List<Row> file) {
    return IntStream.of(DeviceOrder.of(file).order()).mapToObj(file::get).toList();
  }
}
