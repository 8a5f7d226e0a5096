package dev.waypost.cluster.shard;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Replay;
import dev.waypost.engine.pipeline.ExitRecalls;
import dev.waypost.engine.pipeline.Recalls;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.record.ArchiveLookUp;
import dev.waypost.record.ExitLookUp;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A replay of what a shard saved waits for gaps as that shard did. The truck's only positions
/// inside the zone are the ones that come after a later one.
class ReplayedWaitsTest {
  private static final String OPERATOR = "acme";
  private static final double IN = 50;
  private static final double OUT = 50.002;

  @TempDir Path folder;
  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final AlertWriter replayed = new AlertWriter();
  private ShardState shard;
  private long nowMillis = 1_800_000_000_900L;
  private long nextSeq = 1;
  private List<Command> commands = List.of();

  @BeforeEach
  void driveOutside() throws IOException {
    zones.configure(new OperatorSettings(OPERATOR, true));
    zones.edit(0, List.of(Zone.of(OPERATOR, "A", Shape.circle(10, IN, 100))));
    open(ShardState.empty(SlotRange.ALL, zones.catalog()));
    IntStream.range(0, 8).forEach(_ -> arrive(take(OUT, 1)));
  }

  @Test
  void aGapThatIsFilledJustInTime() throws IOException {
    List<Position> overtaken = overtake(1);
    pass(2_990);
    arrive(overtaken);
    assertReplayedAlike(2);
  }

  @Test
  void evenIfThePositionThenWaitsForItsEntry() throws IOException {
    List<Position> overtaken = overtake(1);
    pass(2_990);
    log(150, calm(150), overtaken);
    assertReplayedAlike(2);
  }

  @Test
  void evenIfTheClocksDriftMeanwhile() throws IOException {
    for (int i = 0; i < 100; i++) {
      log(50, calm(i % 2 == 0 ? 30 : 70), List.of());
    }
    List<Position> overtaken = overtake(1);
    log(3_010, calm(2_990), overtaken);

    assertReplayedAlike(2);
    for (var row = PositionCursor.over(saved()); row.next(); ) {
      assertThat(row.hindrance()).isEqualTo(Hindrance.NONE);
    }
  }

  @Test
  void andOneThatJustIsNot() throws IOException {
    assertOneThatMissesItsWaitIsReplayedAlike(60);
  }

  @Test
  void andOneThatMissesItsWaitByTenMilliseconds() throws IOException {
    assertOneThatMissesItsWaitIsReplayedAlike(10);
  }

  /// The owner is starved now and then, so that an entry is stamped late and the next has the time.
  @ParameterizedTest
  @ValueSource(ints = {15, 40, 300})
  void andEveryOneNearTheEndOfItsWaitWhileTheClocksDrift(int mostDriftMillis) throws IOException {
    var random = new Random(mostDriftMillis);
    for (int round = 0, late = 0; round < 60; round++) {
      List<Position> overtaken = overtake(1);
      for (int step = 0; step < 8; step++) {
        int before = late;
        late = random.nextInt(4) == 0 ? random.nextInt(mostDriftMillis) : 0;
        int millis = step < 7 ? 400 : 370 + round;
        log(millis + late - before, calm(millis), step < 7 ? List.of() : overtaken);
      }
      IntStream.range(0, 3).forEach(_ -> arrive(take(OUT, 1)));
    }
    pass(100_000);

    assertThat(logged()).map(alert -> alert.has(Alert.LATE)).contains(true, false);
    assertThat(replayed()).isEqualTo(logged());
  }

  @Test
  void waitsStillEndWhileTheWallClockIsSetBack() throws IOException {
    List<Position> inside = take(IN, 2);
    arrive(inside.subList(1, 2));
    nowMillis -= 60_000;
    IntStream.range(0, 25).forEach(_ -> pass(200));

    assertThat(logged()).hasSize(1);
  }

  private void assertOneThatMissesItsWaitIsReplayedAlike(long byMillis) throws IOException {
    nowMillis += 150;
    List<Position> overtaken = overtake(1);
    pass(3_000 + byMillis + Delay.LEAST.leadMillis());
    arrive(overtaken);
    pass(Delay.LEAST.leadMillis());
    assertThat(replayed()).hasSize(2).isEqualTo(logged()).allMatch(alert -> alert.has(Alert.LATE));
  }

  @Test
  void oneWhoseWaitStoodInAFailoverWithACutAndRestarts() throws IOException {
    List<Position> overtaken = overtake(1);
    shard.history().cut();
    open(shard.capture());
    log(40_000, calm(2_000), List.of());
    open(shard.capture());
    arrive(overtaken);
    open(shard.capture());
    assertReplayedAlike(2);
  }

  @Test
  void oneWhoseOperatorWasHeldUp() throws IOException {
    List<Position> overtaken = overtake(1);
    log(10_000, delayed(10_000, new Delay(9_000, 9_000, 0)), List.of());
    arrive(overtaken);
    assertReplayedAlike(2);
  }

  @Test
  void oneThatOpenedWhileItsSenderWasBehind() throws IOException {
    List<Position> overtaken = take(IN, 1);
    log(0, delayed(0, new Delay(0, 4_000, 4_000)), take(OUT, 1));
    pass(6_000);
    arrive(overtaken);
    assertReplayedAlike(2);
  }

  @Test
  void anOutageWhoseBacklogWasRefused() throws IOException {
    List<Position> backlog = overtake(20);
    for (int i = 0; i < 20; i++) {
      log(5_000, new WaitTime(5_000, Map.of(), Set.of(OPERATOR)), List.of(next(OUT, 5_000)));
    }
    pass(50_000);
    arrive(backlog);
    assertReplayedAlike(2);
  }

  @Test
  void aPositionWithNoTimeIsDatedAlike() throws IOException {
    pass(5_000);
    arrive(List.of(Position.of(OPERATOR, "truck", nextSeq, ABSENT, IN, 10)));
    assertReplayedAlike(1);
  }

  @Test
  void soIsWhatAnEditBringsASilentDeviceWhoseClockIsBehind() throws IOException {
    assertAnEditIsDatedAlike(1, 0);
  }

  @Test
  void alsoIfItsFirstPositionWaitedWhileTheClocksDrifted() throws IOException {
    nowMillis += 90;
    assertAnEditIsDatedAlike(7, -20);
  }

  private void assertAnEditIsDatedAlike(int firstSeq, long driftMillis) throws IOException {
    for (int seq = firstSeq; seq < firstSeq + 5; seq++) {
      log(5_000, calm(5_000 - (seq == firstSeq + 1 ? driftMillis : 0)), List.of());
      arrive(List.of(Position.of(OPERATOR, "slow", seq, nowMillis - 3_600_000, 51, 10)));
    }
    pass(3_700_000);
    long editMillis = nowMillis;
    Replay replay = replayOfSaved();
    replay.advanceTo(editMillis, replayed);
    zones.edit(editMillis, List.of(Zone.of(OPERATOR, "B", Shape.circle(10, 51, 100))));
    pass(40);
    replay.advanceTo(editMillis, replayed);
    pass(4_000_000);
    replay.advanceTo(nowMillis, replayed);

    assertThat(replayed.cursor().drain()).isNotEmpty().isEqualTo(logged());
  }

  @Test
  void aCalmSpellLeavesNothingToSave() throws IOException {
    log(40_000, calm(0), List.of());
    arrive(take(OUT, 1));
    pass(20 * 60_000);
    arrive(take(OUT, 1));

    var row = PositionCursor.over(saved());
    assertThat(IntStream.range(0, 10).mapToObj(_ -> row.next() ? row.hindrance() : Hindrance.NONE))
        .endsWith(Hindrance.NONE, new Hindrance(40_000, 0, false), Hindrance.NONE);
    assertThat(shard.notes()).containsOnlyKeys("lineage");
  }

  /// Every row is retried, so those by a new clock are saved twice too.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLookUpThatTheNextOwnerAnswersLateAndTwice(boolean setBack) throws IOException {
    long startMillis = nowMillis + 5_000;
    for (int i = 0; i < 52; i++) {
      int step = i < 40 ? i : i - 25;
      double lat = (step >= 20 && step < 25 ? IN : OUT) + (setBack ? i : step) * 1e-6;
      var position = Position.of(OPERATOR, "van", ABSENT, startMillis + step * 5_000L, lat, 10);
      pass(5_000);
      arrive(List.of(position));
      arrive(List.of(position));
    }
    shard.history().cut();
    open(shard.capture());
    assertThat(logged()).hasSize(2);

    answerLookUp();
    assertReplayedAlike(setBack ? 4 : 2);
  }

  /// The van starts its counter and its clock afresh from the same values, and drives elsewhere.
  @Test
  void soItDoesForCountedPositionsThatSeemToBeCopies() throws IOException {
    long startMillis = nowMillis;
    for (int round = 0; round < 2; round++) {
      int count = round == 0 ? 40 : 15;
      double shift = round * 1e-5;
      pass(300_000);
      arrive(
          IntStream.range(0, count)
              .mapToObj(
                  i -> {
                    double lat = (i >= 5 && i < 10 ? IN : OUT) + shift;
                    return Position.of(OPERATOR, "van", i + 1, startMillis + i * 5_000L, lat, 10);
                  })
              .toList());
    }
    shard.history().cut();
    open(shard.capture());
    assertThat(logged()).hasSize(2);

    answerLookUp();
    assertReplayedAlike(4);
  }

  private void answerLookUp() throws IOException {
    Recalls recalls = ((CurrentEngine) shard.engine()).slices().getFirst().recalls();
    var lookUp = recalls.lookUpOf(recalls.askers(1).getFirst()).orElseThrow();
    var answer = ArchiveLookUp.answer(lookUp, shard.history().positions());
    commands = List.of(new Command.Answer(List.of(answer)));
    pass(100);
    pass(100_000);

    assertThat(recalls.areAwaited()).isFalse();
  }

  /// The van has left 40 zones since it was first heard, so its row can rule out none.
  @ParameterizedTest
  @ValueSource(strings = {"never", "before it asks", "before the answer is logged"})
  void aVisitFromBeforeTheFirstPositionUnlessTheDeviceComesBack(String back) throws IOException {
    for (int i = 0; i < 40; i++) {
      zones.edit(0, List.of(Zone.of(OPERATOR, "z" + i, Shape.circle(10, OUT + 0.002, 100))));
    }
    double second = back.equals("before it asks") ? IN : OUT;
    double third = back.equals("before the answer is logged") ? IN : OUT;
    double[] lats = {OUT, OUT, IN, IN, OUT, OUT, OUT, OUT + 0.002, OUT, second, OUT, third, OUT};
    List<Position> track =
        IntStream.range(0, lats.length)
            .mapToObj(
                i -> Position.of(OPERATOR, "van", i + 1, nowMillis + 5_000L * (i - 5), lats[i], 10))
            .toList();
    live(track.subList(6, 11));
    arrive(track.subList(0, 6));
    pass(1_000);
    shard.history().cut();
    open(shard.capture());

    ExitRecalls recalls = ((CurrentEngine) shard.engine()).slices().getFirst().exitRecalls();
    var question = recalls.questionOf(recalls.askers().first(1).getFirst()).orElseThrow();
    var answer = new Command.RuleOut(ExitLookUp.answer(question, shard.history()));
    live(track.subList(11, 13));
    commands = List.of(answer);
    pass(100);
    pass(100_000);

    assertThat(recalls.askers().isEmpty()).isTrue();
    assertThat(logged())
        .filteredOn(alert -> alert.zone().equals("A"))
        .hasSize(2)
        .allMatch(alert -> alert.has(Alert.LATE) == back.equals("never"));
    if (third == OUT) {
      assertThat(replayed()).isEqualTo(logged());
    }
  }

  private void live(List<Position> positions) {
    for (Position position : positions) {
      pass(position.timeMillis() - nowMillis);
      arrive(List.of(position));
    }
  }

  private List<Position> overtake(int count) {
    List<Position> inside = take(IN, count);
    arrive(take(OUT, 1));
    return inside;
  }

  /// Positions that the truck takes, 5 s apart, and does not send.
  private List<Position> take(double lat, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              pass(5_000);
              return next(lat, 0);
            })
        .toList();
  }

  private Position next(double lat, long inMillis) {
    return Position.of(OPERATOR, "truck", nextSeq++, nowMillis + inMillis, lat, 10);
  }

  private static WaitTime calm(long elapsedMillis) {
    return new WaitTime(elapsedMillis, Map.of(), Set.of());
  }

  private static WaitTime delayed(long elapsedMillis, Delay delay) {
    return new WaitTime(elapsedMillis, Map.of(OPERATOR, delay), Set.of());
  }

  private void pass(long millis) {
    log(millis, calm(millis), List.of());
  }

  private void arrive(List<Position> positions) {
    log(0, calm(0), positions);
  }

  private void log(long afterMillis, WaitTime waits, List<Position> positions) {
    nowMillis += afterMillis;
    var rows = new PositionWriter();
    positions.forEach(rows::add);
    long version = zones.catalog().version();
    var entry =
        new Entry(
            1,
            0,
            SlotRange.ALL,
            nowMillis * 1000,
            version,
            waits,
            Tick.Portion.UNMETERED,
            commands,
            Rules.CURRENT);
    assertDoesNotThrow(() -> shard.apply(entry, new ByteReader(rows.toByteArray())));
  }

  private void open(ShardState.Image image) throws IOException {
    var bytes = new ByteArrayOutputStream();
    image.writeTo(bytes);
    var in = new ByteArrayInputStream(bytes.toByteArray());
    Preamble preamble = Preamble.readFrom(in);
    ShardHistory history =
        ShardHistory.open(
            new SegmentFolder(folder), SlotRange.ALL, preamble.manifest(), Runnable::run);
    shard = new ShardState(preamble, history, _ -> zones.catalog(), Spill.HEAP);
    shard.loadEngine(in);
  }

  private void assertReplayedAlike(int alerts) throws IOException {
    assertThat(logged()).hasSize(alerts).noneMatch(alert -> alert.has(Alert.LATE));
    assertThat(replayed()).isEqualTo(logged());
  }

  private List<Alert> logged() throws IOException {
    return AlertCursor.over(
            shard
                .history()
                .alerts()
                .read(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 1_000)
                .groups())
        .drain();
  }

  private byte[] saved() throws IOException {
    return shard
        .history()
        .positions()
        .read(Selection.of(OPERATOR), SlotRange.ALL, PositionArchive.Place.START, 1_000)
        .rows();
  }

  private Replay replayOfSaved() throws IOException {
    byte[] rows = saved();
    Replay replay = new Replay(zones.catalog());
    for (var row = PositionCursor.over(rows); row.next(); ) {
      replay.waits().note(row);
    }
    replay.add(rows, 0, rows.length, replayed);
    return replay;
  }

  private List<Alert> replayed() throws IOException {
    replayOfSaved().finish(replayed);
    return replayed.cursor().drain();
  }
}
