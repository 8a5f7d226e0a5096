package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.START_MILLIS;
import static dev.waypost.engine.Trip.TRUCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Very many job zones neither hold up a shard nor take memory that is not counted.
class JobLoadTest {
  /// Each step takes under a second, and far longer than this if its work grows with a square.
  private static final Duration MOST_CPU = Duration.ofSeconds(5);

  private static final long HOUR = 3_600_000;
  private static final List<String> TRUCKS =
      IntStream.range(0, 100).mapToObj(i -> "truck-" + i).toList();

  private final Trip trip = new Trip();

  @Test
  void aLongScheduleIsNotedAtOnce() {
    hearAllTrucks();
    save(3_650, i -> job("A", i % 2 == 0 ? A : ELSEWHERE, TRUCKS).withEffectiveAt(hour(i + 1)));

    assertThat(cpuOf(() -> trip.seconds(0))).isLessThan(MOST_CPU);
  }

  @Test
  void aRotaGivesEachTruckOnlyTheDatesOfItsOwnTurn() {
    hearAllTrucks();
    long before = heapBytes();
    save(2_000, i -> job("A", A, List.of("truck-" + i)).withEffectiveAt(hour(i + 1)));
    trip.seconds(0);

    assertThat(heapBytes() - before).isBetween(100L * TRUCKS.size(), 300L * TRUCKS.size());
  }

  @Test
  void theEndsOfJobsTakeAFewBytesEachAndAreCounted() throws IOException {
    hearAllTrucks();
    long before = heapBytes();
    save(500, i -> job("job-" + i, ELSEWHERE, TRUCKS).withEffectiveUntil(hour(1) + 1_000L * i));
    trip.seconds(20).restart();

    long ends = 500L * TRUCKS.size();
    assertThat((long) Replica.bytes(trip.engine.capture()).length).isLessThan(4 * ends);
    assertThat(heapBytes() - before).isBetween(8 * ends, 16 * ends);
  }

  @Test
  void anImportForATruckThatHasAJobIsNotedAtOnce() {
    trip.edit(job("A", A, List.of(TRUCK)));
    trip.stay(FAR, 3);
    save(100_000, i -> job("job-" + i, ELSEWHERE, List.of(TRUCK)));

    assertThat(cpuOf(() -> trip.seconds(0))).isLessThan(MOST_CPU);
    trip.sleep(Duration.ofMinutes(5)).stay(IN, 3).expect("enter A 4");
  }

  @Test
  void aPositionIsNotComparedWithJobsThatAreFarAway() {
    save(
        200_000,
        i -> job("job-" + i, Shape.circle(20 + i % 500 * 0.01, 40 + i * 2e-5, 50), List.of(TRUCK)));
    trip.edit(job("A", A, List.of(TRUCK)));
    List<Position> track = Trip.join(trip.record(FAR, 50_000), trip.record(IN, 5));
    trip.wallMillis = trip.timeMillis;

    assertThat(cpuOf(() -> trip.send(track))).isLessThan(MOST_CPU);
    trip.expect("enter A 50001");
  }

  @Test
  void aTruckThatStandsInALongScheduleIsChargedForIt() {
    save(3_650, i -> job("A", i % 2 == 0 ? A : ELSEWHERE, List.of(TRUCK)).withEffectiveAt(hour(i)));
    trip.stay(IN, 3);
    trip.allowance = new Allowance(20_000, Map.of(), Set.of(), 100);
    List<Position> track = trip.record(IN, 300);
    trip.wallMillis = trip.timeMillis;

    trip.send(track);

    assertThat(trip.engine.isBehind(OPERATOR)).isTrue();
  }

  @Test
  void zonesThatEachNameManyTrucksAreSavedWithLittleGarbage() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    save(2_000, i -> job("job-" + i, Shape.circle(20, 40 + i * 0.01, 50), TRUCKS));

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / (2_000L * TRUCKS.size()))
        .as("bytes for each device that is named, of which reading a zone's list takes 3,000")
        .isLessThan(1_500);
  }

  @Test
  void aFewNewTrucksWithManyJobsAreCountedAtOnce() {
    save(500, i -> job("job-" + i, ELSEWHERE, TRUCKS).withEffectiveUntil(hour(1) + 1_000L * i));
    trip.send(Position.of(OPERATOR, "van", 1, START_MILLIS, 40, 5)).seconds(20);
    assertThat(trip.engine.queries().usageOfLarge(Set.of())).doesNotContainKey(OPERATOR);

    hearAllTrucks();

    assertThat(trip.engine.queries().usageOfLarge(Set.of())).containsKey(OPERATOR);
    assertThat(heapBytes())
        .as("what an owner reserves for them")
        .isLessThan(40L * 500 * TRUCKS.size());
  }

  private void hearAllTrucks() {
    trip.send(
        TRUCKS.stream()
            .map(truck -> Position.of(OPERATOR, truck, 1, START_MILLIS, 40, 5))
            .toList());
    trip.seconds(60);
  }

  private void save(int count, IntFunction<Zone> zone) {
    trip.zones.edit(trip.wallMillis, IntStream.range(0, count).mapToObj(zone).toList());
  }

  private long heapBytes() {
    return trip.engine.queries().usage(OPERATOR).values().iterator().next().heapBytes();
  }

  private static Zone job(String id, Shape shape, List<String> devices) {
    return Trip.zone(id, shape).withRules(ZoneRules.DEFAULT.withOnlyDevices(devices));
  }

  private static long hour(int number) {
    return START_MILLIS + HOUR * number;
  }

  private static Duration cpuOf(Runnable step) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    step.run();
    return Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
  }
}
