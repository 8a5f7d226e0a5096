package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.record.Merge.Side;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Retention has dropped the positions from which the live filter learned a receiver's noise.
/// `-Dwaypost.trips=N` tries more trucks.
class ReviewsWithoutThePastTest {
  private static final List<Zone> DOCK =
      List.of(Zone.of(OPERATOR, "dock", Town.box(0, 5_000, 40, 6_000)));

  private static final long CALL_MILLIS = START_MILLIS + HOUR;

  @TempDir Path folder;

  private final Random random = new Random(2);
  private final List<Position> noisy = new ArrayList<>();
  private final List<Position> call = new ArrayList<>();

  /// The van has a poor signal for five minutes. An hour later it stands at the dock, and then
  /// waits 60 m from it, which only the margin that it has learned keeps inside.
  ReviewsWithoutThePastTest() {
    for (int i = 0; i < 300; i++) {
      noisy.add(position(START_MILLIS + SECOND * i, 8 * i - 3_100, 5));
    }
    double east = -60;
    for (int i = 0; i < 105; i++) {
      east += i >= 85 ? 12 : i % 35 < 10 && i < 45 ? 8 : 0;
      call.add(position(CALL_MILLIS + SECOND * i, east, 1));
    }
  }

  private Position position(long millis, double east, double noise) {
    long seq = noisy.size() + call.size() + 1L;
    return Position.of(
            OPERATOR,
            Story.DEVICE,
            seq,
            millis,
            Town.lat(5_500 + noise * random.nextGaussian()),
            Town.lon(east + noise * random.nextGaussian()))
        .withFloor(seq);
  }

  @ParameterizedTest
  @CsvSource({"15, 35", "30, 70", "70, 100"})
  void aBacklogGivesTheVisitOfTheWholeTrack(int from, int to) throws IOException {
    LoneShard shard = afterRetention(Van.without(call, from, to));
    shard.send(call.subList(from, to));
    assertThat(billOf(shard)).isEqualTo(billOf(twin()));
    assertThat(Unjudged.since(shard.record.notes, null, 0)).isEmpty();
  }

  /// The engine has forgotten so small a gap by then, and with it the state of its filter.
  @Test
  void aPositionThatAgreesWithAVisitMovesNeitherEnd() throws IOException {
    LoneShard shard = afterRetention(Van.without(call, 20, 21));
    Visit before = shard.visits().getFirst();
    shard.send(call.subList(20, 21)).settle();
    assertThat(before.unobservedMillis()).isPositive();
    assertThat(billOf(shard)).containsExactly(Trial.times(before) + " less 0");
    assertThat(Unjudged.since(shard.record.notes, null, 0)).isEmpty();
  }

  @Test
  void norDoesARecomputationAfterIt() throws IOException {
    LoneShard shard = afterRetention(Van.without(call, 15, 35));
    shard.send(call.subList(15, 35)).settle();
    assertThat(Jobs.preview(shard, Jobs.begin(shard, CALL_MILLIS, shard.nowMillis())))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void norAnImportThatFillsItsGap() throws IOException {
    LoneShard shard = afterRetention(Van.without(call, 15, 35));
    Visit before = shard.visits().getFirst();
    shard.importHistory(call.subList(15, 35));
    Jobs.apply(shard, Jobs.begin(shard, CALL_MILLIS, shard.nowMillis()));
    assertThat(billOf(shard)).containsExactly(Trial.times(before) + " less 0");
  }

  @Test
  void aRecomputationStillUndoesWhatAnEarlierOneAdded() throws IOException {
    LoneShard shard = afterRetention(call);
    for (int west : new int[] {150, 900}) {
      shard.edit(
          Zone.of(OPERATOR, "gate", Town.box(west, 5_000, west + 50, 6_000))
              .withEffectiveAt(CALL_MILLIS));
      Jobs.apply(shard, Jobs.begin(shard, CALL_MILLIS, shard.nowMillis()));
      assertThat(shard.visits()).hasSize(west == 150 ? 2 : 1);
    }
  }

  /// No run has the gap, since each sweeps a zone's end sooner than a live engine that was held up.
  @Test
  void aTrustedRunGivesAVisitItsUnobservedTimeThoughAllRunsAgree() throws Exception {
    LoneShard shard = afterRetention(Van.without(call, 15, 35));
    Visit published = shard.visits().getFirst();
    List<Visit> run = List.of(Splice.joined(published, published, 0));
    Present present = Reviewer.presentOf(shard, new Reviewer.Case(OPERATOR, Story.DEVICE));
    var merge =
        new Merge(
            Map.of(
                Side.PUBLISHED,
                List.of(published),
                Side.FOUND,
                run,
                Side.EARLIER,
                run,
                Side.CONTROL,
                run),
            CALL_MILLIS,
            Merge.Trust.over(run),
            new UnobservedTime(shard.archive(), present));
    assertThat(published.unobservedMillis()).isPositive();
    assertThat(merge.visits()).map(Visit::unobservedMillis).containsExactly(0L);
  }

  private LoneShard afterRetention(List<Position> heard) throws IOException {
    LoneShard shard = Story.shardWith(folder, DOCK).deliver(Delivery.timely(noisy)).settle();
    shard.history().cut();
    shard.dropPositions(CALL_MILLIS - 10 * MINUTE);
    return shard.deliver(Delivery.timely(heard)).settle();
  }

  private LoneShard twin() throws IOException {
    return Story.shardWith(folder, DOCK)
        .deliver(Delivery.timely(noisy))
        .deliver(Delivery.timely(call));
  }

  static IntStream trucks() {
    return IntStream.range(0, Integer.getInteger("waypost.trips", 20));
  }

  /// Each review goes on from the one before, since the live filter never had the backlogs.
  @ParameterizedTest
  @MethodSource("trucks")
  void aTruckWithManyBacklogsEndsWithItsTwinsVisits(int seed) throws IOException {
    compareWithTwin(seed);
  }

  /// In these a backlog comes before the engine has added its gap to a stay.
  @ParameterizedTest
  @ValueSource(ints = {64, 184, 538})
  void andWithTheUnobservedTimeOfStaysWhoseStartIsGone(int seed) throws IOException {
    compareWithTwin(seed);
  }

  /// In these, the engine and a run have believed other positions after a gap, the engine mends a
  /// gap of a visit that only the record has, or the stay's end is in dispute.
  @ParameterizedTest
  @ValueSource(ints = {52, 524, 210, 489})
  void alsoIfSeveralGapsLieCloseTogether(int seed) throws IOException {
    compareWithTwin(seed);
  }

  private void compareWithTwin(int seed) throws IOException {
    var truck = new Shuttle(seed);
    LoneShard shard = Story.shardWith(folder, Shuttle.zones());
    var byMoment =
        truck.withBacklogs().stream()
            .collect(groupingBy(each -> each.millis() / (10 * SECOND), TreeMap::new, toList()));
    for (List<Delivery> some : byMoment.values()) {
      shard.deliver(some).history().cut();
      shard.dropPositions(shard.nowMillis() - 200 * SECOND);
    }
    LoneShard twin =
        Story.shardWith(folder, Shuttle.zones()).deliver(Delivery.timely(truck.positions));
    assertThat(billOf(shard)).isEqualTo(billOf(twin));
    assertThat(Unjudged.since(shard.record.notes, null, 0)).isEmpty();
  }

  private static List<String> billOf(LoneShard shard) throws IOException {
    return shard.settle().visits().stream()
        .map(visit -> Trial.times(visit) + " less " + visit.unobservedMillis() / SECOND)
        .toList();
  }

  /// The revision is dated 189.5 s, and was saved at 196 s. The control has met it from 191 s.
  @Test
  void aBackDatedRevisionMovesAnExitThoughTheControlHasMetItPartOfTheWay() throws Exception {
    LongFunction<List<Visit>> endingAt =
        millis ->
            List.of(new Visit("van", "yard", 6, "e", 177_000, millis, millis, 0, 0, false, 1, 0));
    List<Visit> found = endingAt.apply(189_500);
    var merge =
        new Merge(
            Map.of(
                Side.PUBLISHED,
                endingAt.apply(196_000),
                Side.FOUND,
                found,
                Side.EARLIER,
                found,
                Side.CONTROL,
                endingAt.apply(191_000)),
            0,
            Merge.Trust.NONE,
            null);

    merge.heedEveryChange();

    assertThat(merge.visits()).extracting(Visit::exitedAtMillis).containsExactly(189_500L);
  }
}
