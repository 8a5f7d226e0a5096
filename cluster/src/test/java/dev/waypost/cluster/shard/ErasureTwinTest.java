package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static dev.waypost.cluster.shard.VanShard.timeOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Erases a random period at a random moment of disordered trips. For a long run, add
/// `-Dseeds=5000`.
class ErasureTwinTest {
  private static final int POSITIONS = 150;

  /// The van is parked outside every zone for the last so many.
  private static final int PARKED = 12;

  private static final long NEAR_MILLIS = 120_000;

  /// So many other ways through the period may show that the erased positions decide a visit.
  private static final int OTHER_TWINS = 100;

  /// The town has limits that are never reached, so that the engine keeps speeds and signs of life.
  private static final List<Zone> ZONES =
      List.of(
          Zone.of(OPERATOR, "depot", Shape.circle(21, 52, 80)),
          Zone.of(OPERATOR, "town", Shape.circle(21, 52, 400))
              .withRules(new ZoneRules(null, null, null, false, null, 86_400_000L, 500.0)));

  /// The seeds with a visit that the erased positions decide.
  private static final Set<Long> UNLIKE = new ConcurrentSkipListSet<>();

  @TempDir Path folder;

  /// The positions from `from` up to `to` are erased before the batch numbered `moment` comes.
  private record Trip(
      double[] lats, List<List<Integer>> batches, int[] pauses, int moment, int from, int to) {
    static Trip of(long seed) {
      var random = new SplittableRandom(seed);
      double[] lats = new double[POSITIONS + 1];
      int ring = 3;
      for (int seq = 1; seq <= POSITIONS; seq++) {
        int step =
            seq > POSITIONS - PARKED ? 1 : random.nextInt(3) == 0 ? random.nextInt(-1, 2) : 0;
        ring = Math.clamp(ring + step, 0, 3);
        lats[seq] = 52 + ring * 0.0015 + random.nextInt(100) * 1e-7;
      }
      List<List<Integer>> batches = new ArrayList<>();
      for (int seq = 1; seq <= POSITIONS; seq = batches.getLast().getLast() + 1) {
        batches.add(
            IntStream.rangeClosed(seq, Math.min(POSITIONS, seq + random.nextInt(12)))
                .boxed()
                .toList());
      }
      for (int left = random.nextInt(6); left > 0; left--) {
        int index = random.nextInt(1, batches.size() - 3);
        List<Integer> delayed = random.nextInt(4) == 0 ? batches.get(index) : batches.remove(index);
        batches.add(random.nextInt(index, batches.size() + 1), delayed);
      }
      int[] pauses = random.ints(batches.size(), 0, 5).map(n -> n == 0 ? 70_000 : 0).toArray();
      int from = random.nextInt(1, POSITIONS - 2 * PARKED - 30);
      return new Trip(
          lats,
          batches,
          pauses,
          random.nextInt(batches.size()),
          from,
          from + random.nextInt(1, 30));
    }

    Trip anotherWayThroughThePeriod(long seed) {
      double[] others = lats.clone();
      System.arraycopy(Trip.of(seed).lats, 50, others, from, to - from);
      return new Trip(others, batches, pauses, moment, from, to);
    }

    Erasure order(long nowMillis) {
      return new Erasure("1", OPERATOR, "van", timeOf(from), timeOf(to), nowMillis);
    }

    boolean overlaps(long firstMillis, long lastMillis) {
      return firstMillis < timeOf(to) && lastMillis >= timeOf(from);
    }

    /// @param shift how far east the positions of the period are moved, in degrees
    void send(VanShard shard, int firstBatch, int endBatch, double shift) throws IOException {
      for (int i = firstBatch; i < endBatch; i++) {
        shard.nowMillis += pauses[i];
        shard.send(
            batches.get(i).stream()
                .map(
                    seq ->
                        Position.of(
                            OPERATOR,
                            "van",
                            seq,
                            timeOf(seq),
                            lats[seq],
                            21 + (seq >= from && seq < to ? shift : 0)))
                .toList());
      }
    }
  }

  @AfterAll
  static void fewTripsHaveAVisitThatErasedPositionsDecide() {
    assertThat(UNLIKE).hasSizeLessThanOrEqualTo(Math.ceilDiv((int) seeds().count(), 250));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thePeriodGoesAndTheRestIsAsWithNoErasure(long seed) throws IOException {
    compareWithTwin(seed, OTHER_TWINS);
  }

  @Test
  void theFilterKeepsItsNoiseThoughTheLastPlaceIsErased() throws IOException {
    compareWithTwin(2872, 0);
  }

  @Test
  void alsoBehindTheTrackFilter() throws IOException {
    compareWithTwin(56, 0);
  }

  /// The erased positions are those that had overtaken the backlog, so no run finds it late. An
  /// earlier erasure keeps the review from knowing all that the live engine did.
  @Test
  void aVisitThatWasCorrectedOutOfThePeriodComesBack() throws IOException {
    var shard = new VanShard(folder, 1);
    shard.erase(new Erasure("0", OPERATOR, "van", timeOf(1), timeOf(2), shard.nowMillis));
    shard.log(List.of(), IntStream.concat(IntStream.rangeClosed(1, 6), IntStream.of(18, 19, 20)));
    shard.log(List.of(), IntStream.rangeClosed(7, 12));
    shard.settle();
    assertThat(spansOf(shard.closedVisits())).contains("depot-0 5-10");

    shard.erase(new Erasure("1", OPERATOR, "van", timeOf(17), timeOf(21), shard.nowMillis));
    shard.log(List.of(), IntStream.rangeClosed(21, 24));
    shard.settle();

    assertThat(spansOf(shard.closedVisits())).containsExactly("depot-0 5-10");
  }

  /// A shard that erases the period before it comes cannot tell these trips apart.
  @Test
  void thePeriodsPositionsDecideVisitsMinutesLater() throws IOException {
    Trip trip = Trip.of(56);
    Set<List<String>> outcomes = new HashSet<>();
    for (int i = 0; i < OTHER_TWINS && outcomes.size() < 2; i++) {
      outcomes.add(
          spansOf(
              twinsVisits(trip.anotherWayThroughThePeriod(i), false).stream()
                  .filter(visit -> visit.enteredAtMillis() > timeOf(trip.to) + NEAR_MILLIS)
                  .toList()));
    }

    assertThat(outcomes).hasSize(2);
  }

  private void compareWithTwin(long seed, int otherTwins) throws IOException {
    Trip trip = Trip.of(seed);
    boolean strict = seed % 4 != 0;
    var shard = new VanShard(folder.resolve("erased"), strict, ZONES);

    trip.send(shard, 0, trip.moment, 0);
    shard.erase(trip.order(shard.nowMillis));
    var usage = shard.engine().queries().usage(OPERATOR);
    shard.reopen();
    assertThat(shard.engine().queries().usage(OPERATOR))
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*Bytes")
        .isEqualTo(usage);
    for (int batch = trip.moment; batch < trip.batches.size(); batch++) {
      trip.send(shard, batch, batch + 1, 0);
      assertThat(shard.engine().queries().openEpisodes(OPERATOR, "van", null))
          .noneMatch(open -> trip.overlaps(open.enteredAtMillis(), open.lastInsideAtMillis()));
    }
    shard.settle();

    assertThat(shard.engine().count(Counter.FAULTS)).isZero();
    List<Alert> alerts = shard.alerts();
    List<Visit> visits = shard.closedVisits();
    assertThat(alerts)
        .noneMatch(alert -> trip.overlaps(alert.enteredAtMillis(), alert.timeMillis()));
    assertThat(alerts.stream().collect(Collectors.groupingBy(Alert::episode)).values())
        .allSatisfy(
            stay ->
                assertThat(stay)
                    .map(Alert::type)
                    .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT));
    assertThat(visits)
        .noneMatch(visit -> trip.overlaps(visit.enteredAtMillis(), visit.endMillis()));
    assertThat(spansOf(visits)).doesNotHaveDuplicates();

    // The track filter learns from every position, so erased ones decide the visits near them.
    Predicate<Visit> isCompared =
        visit ->
            strict
                || !trip.overlaps(
                    visit.enteredAtMillis() - NEAR_MILLIS, visit.endMillis() + NEAR_MILLIS);
    // Only an erased position can show that a visit begins at the first one after the period.
    Map<Boolean, List<Visit>> isTouched =
        twinsVisits(trip, strict).stream()
            .collect(
                Collectors.partitioningBy(
                    visit -> trip.overlaps(visit.enteredAtMillis() - 1, visit.endMillis())));
    List<Visit> touched = requireNonNull(isTouched.get(true));
    List<String> ours =
        spansOf(
            visits.stream()
                .filter(isCompared)
                .filter(visit -> touched.stream().noneMatch(whole -> isPartOf(visit, whole)))
                .toList());
    List<String> theirs =
        spansOf(requireNonNull(isTouched.get(false)).stream().filter(isCompared).toList());
    List<String> added = new ArrayList<>(ours);
    added.removeAll(theirs);
    List<String> missed = new ArrayList<>(theirs);
    missed.removeAll(ours);
    if (otherTwins > 0 && added.size() + missed.size() > 0) {
      UNLIKE.add(seed);
    }
    for (int i = 0; !strict && i < otherTwins && added.size() + missed.size() > 0; i++) {
      List<String> others = spansOf(twinsVisits(trip.anotherWayThroughThePeriod(i), false));
      added.removeAll(others);
      missed.retainAll(others);
    }
    assertThat(List.of(added, missed))
        .as(
            "seed %d: %d to %d erased before batch %d of %s, pauses %s",
            seed,
            trip.from,
            trip.to,
            trip.moment,
            trip.batches.stream().map(some -> some.getFirst() + "-" + some.getLast()).toList(),
            Arrays.toString(trip.pauses))
        .containsOnly(List.of());
  }

  private List<Visit> twinsVisits(Trip trip, boolean strict) throws IOException {
    var twin = new VanShard(Files.createTempDirectory(folder, "twin"), strict, ZONES);
    trip.send(twin, 0, trip.batches.size(), 0);
    twin.settle();
    return twin.closedVisits();
  }

  /// Any state that keeps an erased place, or a hash of it, makes the two differ.
  @ParameterizedTest
  @MethodSource("seeds")
  void theEngineIsTheSameWhereverTheErasedPositionsWere(long seed) throws IOException {
    assertThat(stateAfterErasure(Trip.of(seed), 1e-5))
        .isEqualTo(stateAfterErasure(Trip.of(seed), 0));
  }

  private String stateAfterErasure(Trip trip, double shift) throws IOException {
    var shard = new VanShard(folder.resolve("shifted-" + shift), true, ZONES);
    trip.send(shard, 0, trip.moment, shift);
    shard.erase(trip.order(shard.nowMillis));
    var state = new ByteArrayOutputStream();
    shard.engine().capture().writeTo(state);
    byte[] digest = new ByteWriter().i64(shard.engine().digest()).toByteArray();
    return HexFormat.of()
        .formatHex(state.toByteArray())
        .replace(HexFormat.of().formatHex(digest), "");
  }

  private static boolean isPartOf(Visit part, Visit whole) {
    return part.zone().equals(whole.zone())
        && part.enteredAtMillis() >= whole.enteredAtMillis()
        && part.endMillis() == whole.endMillis();
  }

  private static List<String> spansOf(List<Visit> visits) {
    return visits.stream()
        .map(
            visit ->
                "%s %d-%d"
                    .formatted(
                        visit.zone(),
                        (visit.enteredAtMillis() - timeOf(0)) / 10_000,
                        (visit.endMillis() - timeOf(0)) / 10_000))
        .toList();
  }
}
