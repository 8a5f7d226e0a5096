package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.EditIndex;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Retention;
import dev.waypost.store.Visit;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A late backlog corrects visits amid lost fixes, edits, very many zones and a compaction. One van
/// reports every 10 s, and times are seconds from the start.
class AwkwardCorrectionTest {
  private static final double IN = 0;
  private static final double OUT = 400;
  private static final int STEP_S = 10;
  private static final Zone DEPOT = Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100));
  private static final Zone WIDER = Zone.of(OPERATOR, "depot", Town.box(-100, -100, 600, 100));

  @TempDir Path folder;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final List<Position> live = new ArrayList<>();
  private final List<Position> backlog = new ArrayList<>();
  private LoneShard shard;
  private long taken;

  @BeforeEach
  void openTheShard() throws IOException {
    shard = new LoneShard(zones, folder);
  }

  @AfterEach
  void theFeedAddsUpAndNothingWasGivenUp() throws IOException {
    shard.checkFeed();
    assertThat(shard.reviews).doesNotContainKey(Reviewer.Outcome.GIVEN_UP);
  }

  @Test
  void positionsWithNoFixBeforeAnOutageDoNotBlockItsCorrection() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stay(live, IN, 60);
    take(live, 0, 0, 100);
    stay(backlog, IN, 200);
    stay(backlog, OUT, 300);
    stay(live, OUT, 500);
    send(live).settle();
    assertThat(visits()).containsExactly("0-300");

    send(backlog).settle();
    assertThat(visits()).containsExactly("0-200");
  }

  /// The depot grows over the place where the van was last heard, and shrinks again. In truth the
  /// van was in the depot throughout.
  @Test
  void aVisitThatBeginsEarlierDoesNotOverlapOneThatAnEditEnded() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stay(live, OUT, 100);
    stay(backlog, IN, 9_000);
    send(live).passUntil(START_MILLIS + 200_000);
    zones.edit(shard.nowMillis(), List.of(WIDER));
    shard.passUntil(START_MILLIS + 4_500_000);
    zones.edit(shard.nowMillis(), List.of(DEPOT));
    stay(live, IN, 9_200);
    stay(live, OUT, 9_300);
    send(live).settle();
    assertThat(visits()).containsExactly("200-4500", "9000-9200");

    send(backlog).settle();
    assertThat(visits()).containsExactly("100-9200");
  }

  @Test
  void visitsToTwentyThousandZonesAreAllCorrected() throws IOException {
    enterStackedZonesInAnOutage(20_000);
    stay(live, OUT, 400);
    send(live).settle();
    assertThat(visits()).hasSize(20_000).containsOnly("200-300");

    send(backlog).settle();
    assertThat(visits()).hasSize(20_000).containsOnly("140-300");
  }

  @Test
  void soAreVeryManyThatAreStillOpen() throws IOException {
    enterStackedZonesInAnOutage(13_000);
    send(live).settle();
    send(backlog).settle();
    assertThat(shard.visits())
        .hasSize(13_000)
        .allMatch(visit -> second(visit.enteredAtMillis()) == 140);
  }

  /// The first outage is never made up, and lies further back than a review reads.
  @Test
  void eachOfVeryManyLongStaysLosesAFilledGapOnce() throws IOException {
    enterStackedZonesInAnOutage(4_000);
    backlog.clear();
    stay(new ArrayList<>(), IN, 1_300);
    stay(live, IN, 70_000);
    stay(backlog, IN, 70_200);
    stay(live, IN, 70_400);
    stay(live, OUT, 70_500);
    send(live).settle();
    assertThat(shard.visits()).extracting(Visit::unobservedMillis).containsOnly(1_220_000L);

    send(backlog).settle();
    assertThat(shard.visits().stream().map(Visit::unobservedMillis).distinct())
        .containsExactly(1_010_000L);
  }

  /// Two outages are never made up, and lie further off than a review reads.
  @Test
  void eachPartOfALongStayThatIsSplitHasItsOwnUnobservedTime() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stayWithAnOutage(live, 1_000, 2_000, 70_000);
    stay(backlog, IN, 70_100);
    stay(backlog, OUT, 70_500);
    stay(backlog, IN, 70_600);
    stayWithAnOutage(live, 110_000, 110_300, 120_000);
    send(live).settle();
    send(backlog).settle();
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(1_010_000L, 310_000L);
  }

  @Test
  void aStayKeepsItsUnobservedTimeThroughABacklogThatIsJudgedInParts() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stayWithAnOutage(live, 1_000, 2_000, 70_000);
    stayWithAnOutage(backlog, 500_000, 500_300, 2_600_000);
    stay(live, IN, 2_601_000);
    send(live).settle();
    send(backlog).settle();
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(1_320_000L);
  }

  @Test
  void aStayKeepsTheUnobservedTimeOfATrackThatHasExpired() throws IOException {
    stayUntilAnOutageHasExpired();
    fillTwoGaps();
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(1_010_000L);
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  @Test
  void soItDoesThroughABacklogThatIsJudgedInParts() throws IOException {
    stayUntilAnOutageHasExpired();
    stayWithAnOutage(backlog, 500_000, 500_300, 2_600_000);
    stay(live, IN, 2_601_000);
    send(live).settle();
    send(backlog).settle();
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(1_320_000L);
  }

  /// Amid a backlog of many entries, one position is overtaken and yet in time, and one is late.
  @Test
  void orItIsNamedIfTheReviewCannotTellWhichPositionsCameLate() throws IOException {
    stayUntilAnOutageHasExpired();
    stay(backlog, IN, 70_400);
    stay(live, IN, 72_000);
    send(live);
    shard.reviewing = false;
    for (Position row : backlog) {
      shard.deliver(List.of(new Delivery(row, shard.nowMillis() + 10)));
    }
    stay(live, IN, 72_100);
    List<Delivery> next = new ArrayList<>(Delivery.timely(live));
    next.set(1, new Delivery(live.get(1), next.get(2).millis() + 1_000));
    next.set(4, new Delivery(live.get(4), next.getLast().millis() + 1_000));
    live.clear();
    stay(live, OUT, 72_500);
    shard.deliver(next).reviewing = true;
    send(live).settle();
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0))
        .singleElement()
        .matches(named -> named.cause() == Unjudged.Cause.NOT_KEPT)
        .matches(
            named -> second(named.fromMillis()) <= 70_000 && second(named.toMillis()) > 72_010);
  }

  @Test
  void aStayKeepsItsUnobservedTimeFromBeforeAClockFault() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stayWithAnOutage(live, 1_000, 2_000, 10_000);
    stayWithAWrongClock(_ -> 9_990, 10_200);
    stay(live, IN, 70_000);
    long before = send(live).visits().getFirst().unobservedMillis();
    assertThat(before).isGreaterThanOrEqualTo(1_010_000);
    fillTwoGaps();
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(before);
  }

  @Test
  void soDoesTheLaterPartOfAStayThatIsSplit() throws IOException {
    splitAStayBeforeAClockFault(_ -> 119_990);
  }

  /// After a clock was set back, the engine holds a backlog before it finds that it is late.
  @Test
  void aBacklogThatWasHeldFirstHasItsGapTakenOffToo() throws IOException {
    splitAStayBeforeAClockFault(second -> second - 3_005);
    shard.reviews.remove(Reviewer.Outcome.GIVEN_UP); // Those of the fault itself.
  }

  @Test
  void aStayThatIsCutOnBothSidesIsSharedOutRightly() throws IOException {
    stayUntilAnOutageHasExpired();
    splitItBeforeAClockFault(second -> second - 3_005);
    shard.reviews.remove(Reviewer.Outcome.GIVEN_UP); // Those of the fault itself.
  }

  @Test
  void alsoIfItsClockStuck() throws IOException {
    stayUntilAnOutageHasExpired();
    splitItBeforeAClockFault(_ -> 119_990);
  }

  private void splitAStayBeforeAClockFault(LongUnaryOperator clock) throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stayWithAnOutage(live, 1_000, 2_000, 70_000);
    splitItBeforeAClockFault(clock);
  }

  private void splitItBeforeAClockFault(LongUnaryOperator clock) throws IOException {
    stay(backlog, IN, 70_100);
    stay(backlog, OUT, 70_500);
    stay(backlog, IN, 70_600);
    stayWithAnOutage(live, 110_000, 110_300, 120_000);
    stayWithAWrongClock(clock, 120_200);
    stay(live, IN, 300_000);
    long all = send(live).settle().visits().getFirst().unobservedMillis();
    send(backlog).settle();
    assertThat(shard.visits())
        .map(Visit::unobservedMillis)
        .containsExactly(1_010_000L, all - 1_010_000 - 610_000);
  }

  private void stayUntilAnOutageHasExpired() throws IOException {
    zones.edit(START_MILLIS - 1000, List.of(DEPOT));
    stayWithAnOutage(live, 1_000, 2_000, 70_000);
    var retention = new Retention((START_MILLIS + 10_000_000) * 1000, 0, 0, Map.of());
    send(live);
    assertThat(shard.history().retain(shard.history().lastStamp() + 1, retention)).isTrue();
  }

  private void stayWithAWrongClock(LongUnaryOperator clock, int untilS) throws IOException {
    send(live);
    for (; taken * STEP_S < untilS; taken++) {
      long millis = START_MILLIS + 1000 * clock.applyAsLong(taken * STEP_S);
      var row = Position.of(OPERATOR, "van", taken + 1, millis, Town.lat(0), Town.lon(IN));
      shard.deliver(List.of(new Delivery(row, START_MILLIS + 1000 * taken * STEP_S)));
    }
  }

  /// The backlog comes in more entries than a dossier keeps the times of.
  private void fillTwoGaps() throws IOException {
    stay(backlog, IN, 70_300);
    stay(live, IN, 71_000);
    stay(backlog, IN, 71_300);
    stay(live, IN, 72_000);
    stay(live, OUT, 72_500);
    send(live).settle();
    for (Position row : backlog) {
      shard.deliver(List.of(new Delivery(row, shard.nowMillis() + 10)));
    }
    shard.settle();
  }

  private void stayWithAnOutage(List<Position> into, int fromS, int toS, int untilS) {
    stay(into, IN, fromS);
    stay(new ArrayList<>(), IN, toS);
    stay(into, IN, untilS);
  }

  private void enterStackedZonesInAnOutage(int count) {
    zones.edit(
        START_MILLIS - 1000,
        IntStream.range(0, count)
            .mapToObj(i -> Zone.of(OPERATOR, "z" + i, DEPOT.shape()))
            .toList());
    stay(live, OUT, 60);
    stay(backlog, OUT, 140);
    stay(backlog, IN, 200);
    stay(live, IN, 300);
  }

  /// The shard judged under the first generation, and the review meets the next, in which the depot
  /// has another handle and no first revision.
  @Test
  void aVisitFromBeforeACompactionIsCorrectedAfterIt() throws IOException {
    zones.edit(START_MILLIS - 900_000, List.of(Zone.of(OPERATOR, "job", WIDER.shape()), WIDER));
    zones.edit(START_MILLIS - 800_000, List.of(Zone.deletion(OPERATOR, "job"), DEPOT));
    stay(live, OUT, 100);
    stay(live, IN, 250);
    stay(backlog, IN, 300);
    stay(backlog, OUT, 500);
    stay(backlog, IN, 600);
    stay(live, IN, 800);
    stay(live, OUT, 1000);
    send(live).settle();
    assertThat(visits()).containsExactly("100-800");
    String episode = shard.visits().getFirst().episode();

    var horizon = new Horizon(1, 2, START_MILLIS - 700_000, START_MILLIS - 700_000);
    var kept = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    kept.carry(2, START_MILLIS - 800_000, kept.store(List.of(DEPOT)), IntList.of(2), List.of());
    shard.reviewer = new Reviewer(new Compacted(shard.record, new EditIndex(kept.catalog())));
    send(backlog).settle();

    assertThat(visits()).containsExactly("100-300", "500-800");
    assertThat(shard.visits().getFirst().episode()).isEqualTo(episode);
    assertThat(shard.visits()).extracting(Visit::revision).containsOnly(2);
  }

  @Test
  void aJobFromBeforeACompactionFindsTheSameAfterIt() throws IOException {
    zones.edit(START_MILLIS - 900_000, List.of(Zone.of(OPERATOR, "job", WIDER.shape())));
    zones.edit(START_MILLIS - 800_000, List.of(Zone.deletion(OPERATOR, "job"), DEPOT));
    stay(live, OUT, 100);
    stay(live, IN, 800);
    stay(live, OUT, 1000);
    send(live).settle();
    var horizon = new Horizon(1, 2, START_MILLIS - 700_000, START_MILLIS - 700_000);
    var kept = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    kept.carry(2, START_MILLIS - 800_000, kept.store(List.of(DEPOT)), IntList.of(1), List.of());
    Zone yard = Zone.of(OPERATOR, "yard", DEPOT.shape()).withEffectiveAt(START_MILLIS);
    var job =
        new Recomputation(
            OPERATOR, START_MILLIS, shard.nowMillis(), Set.of(), Set.of(), 3, shard.nowMillis());

    List<List<Difference>> found = new ArrayList<>();
    for (CatalogWriter catalog : List.of(zones, kept)) {
      catalog.edit(shard.nowMillis(), List.of(yard));
      var host = new Compacted(shard.record, new EditIndex(catalog.catalog()));
      found.add(
          RecomputingTest.differences(
              new Rejudging(
                  job,
                  host,
                  SlotRange.ALL,
                  catalog.catalog().horizon().timeMillis(),
                  shard.nowMillis(),
                  Rejudging.Room.in(folder, () -> false))));
    }
    assertThat(found.getLast()).hasSize(1).isEqualTo(found.getFirst());
  }

  private record Compacted(LocalRecord record, EditIndex edits) implements Reviewer.Host {
    @Override
    public Archive archive() {
      var history = record.archive().history();
      return new Archive(
          history,
          history.visits(),
          edits,
          record.archive().recomputed(),
          _ -> Long.MIN_VALUE,
          true);
    }

    @Override
    public Dossiers dossiers() {
      return record.dossiers();
    }

    @Override
    public <T> T betweenEntries(Function<Reviewer.Moment, T> question) {
      return record.betweenEntries(question);
    }
  }

  /// The van is so many metres east of the depot's centre until a second.
  private void stay(List<Position> into, double east, int untilS) {
    take(into, Town.lat(0), Town.lon(east), untilS);
  }

  private void take(List<Position> into, double lat, double lon, int untilS) {
    for (; taken * STEP_S < untilS; taken++) {
      long millis = START_MILLIS + 1000 * taken * STEP_S;
      into.add(Position.of(OPERATOR, "van", taken + 1, millis, lat, lon));
    }
  }

  /// Empties the list. Each comes when it is taken, or at once if that has passed.
  private LoneShard send(List<Position> positions) throws IOException {
    shard.deliver(Delivery.timely(positions));
    positions.clear();
    return shard;
  }

  private List<String> visits() throws IOException {
    return shard.visits().stream()
        .map(visit -> second(visit.enteredAtMillis()) + "-" + second(visit.endMillis()))
        .toList();
  }

  private static long second(long millis) {
    return (millis - START_MILLIS) / 1000;
  }
}
