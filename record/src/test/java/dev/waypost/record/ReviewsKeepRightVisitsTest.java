package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.exported;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static dev.waypost.record.Van.without;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A review changes only what its late positions change.
class ReviewsKeepRightVisitsTest extends WithVan {

  @Test
  void aDatedRevisionWaitsForItsDateInARecordingThatSleeps() throws IOException {
    shard.edit(DOCK.withEffectiveUntil(minute(600)));
    List<Position> rows = Van.asleep(trip(320, 12, 260, 270, 280), 22, 250);
    van.upload(without(rows, 6, 7));
    van.upload(rows.subList(6, 7));
    assertThat(van.visits()).containsExactly("12 to 260", "270 to 280");
  }

  @Test
  void positionsThatWereHeldUpKeepTheBackdatedRevisionThatJudgedThem() throws IOException {
    List<Position> rows = trip(70, 20, 26);
    van.drive(rows.subList(0, 10));
    shard.passUntil(minute(30));
    shard.edit(DOCK.withEffectiveAt(minute(12)));
    shard.send(rows.subList(10, 30));
    van.drive(rows.subList(55, 70));
    shard.send(rows.subList(30, 55)).settle();
    assertThat(van.visits()).containsExactly("20 to 26");
  }

  @Test
  void aRowOfAnOldReleaseMeetsTheEditsOfItsSecond() throws IOException {
    long version = shard.zones.edit(START_MILLIS + 300, List.of(DOCK));
    var saved = new PositionWriter();
    saved.add(trip(1).getFirst().withReceivedAt(START_MILLIS));
    PositionCursor row = saved.cursor();
    row.next();
    assertThat(SavedRow.at(row, 0, shard.zones.catalog()).version()).isEqualTo(version);
  }

  @Test
  void aStuckClockInAnImportTakesNoLiveVisit() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(100, 10, 20, 30, 40);
    van.upload(without(without(rows, 70, 80), 5, 6));
    shard.importHistory(
        IntStream.range(0, 8)
            .mapToObj(
                i ->
                    Position.of(
                        OPERATOR,
                        Story.DEVICE,
                        Position.ABSENT,
                        minute(72),
                        Town.lat(0),
                        Town.lon(500 + 100 * i)))
            .toList());
    van.recompute();
    van.upload(rows.subList(5, 6));
    assertThat(van.visits()).containsExactly("10 to 20", "30 to 40");
  }

  @Test
  void aStayKeepsItsStartInImportedHistory() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(21, 0, 5);
    van.drive(without(rows, 7, 8));
    shard.importHistory(exported(trip(8, 2), millis -> millis - 12 * HOUR));
    van.recompute();
    shard.send(rows.subList(7, 8)).settle();
    assertThat(van.visits()).containsExactly("-718 to 5");
  }

  @Test
  void aZoneThatWasDeletedSinceARecomputationStaysDeleted() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(22, 10);
    van.drive(without(rows, 4, 5));
    van.recompute();
    shard.passUntil(minute(22));
    shard.edit(Zone.deletion(OPERATOR, "dock"));
    shard.settle().send(rows.subList(4, 5)).settle();
    assertThat(van.visits()).containsExactly("10 to 22");
  }

  @Test
  void aBacklogFromBeforeWhatIsKeptIsNamedAndDoublesNothing() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(70, 3, 13, 20, 30, 37, 47);
    van.drive(without(rows, 25, 33));
    shard.passUntil(START_MILLIS + 10 * DAY);
    List<String> before = van.visits();
    shard.dropPositions(START_MILLIS + 3 * DAY);
    shard.send(rows.subList(25, 33)).settle();
    assertThat(van.visits()).hasSameSizeAs(before);
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0))
        .map(Unjudged::cause)
        .containsExactly(Unjudged.Cause.NOT_KEPT);
  }

  @Test
  void anImportedVisitIsNotDoubledWhenItsPositionsComeLive() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(40, 10, 20);
    van.drive(rows.subList(0, 6));
    shard.passUntil(minute(40));
    shard.importHistory(exported(rows.subList(0, 30), millis -> millis));
    van.recompute();
    shard.send(rows.subList(6, 40)).settle().checkFeed();
    assertThat(van.visits()).containsExactly("10 to 20");
  }

  @Test
  void theStayThatBeginsAfterAnErasureIsAVisitLikeAnyOther() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(600, 60, 480, 490, 540);
    van.upload(rows.subList(0, 420));
    shard.erase(Story.DEVICE, minute(60), minute(300));
    van.upload(without(rows.subList(420, 600), 55, 75));
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
    van.upload(rows.subList(475, 495));
    assertThat(van.visits()).containsExactly("420 to 480", "490 to 540");
    assertThat(shard.visits()).allMatch(visit -> visit.unobservedMillis() == 0);
  }

  @Test
  void soIsOneThatBeginsAtTheFirstPositionAfterIt() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = Van.asleep(trip(540, 360, 390, 420, 480), 60, 360);
    van.upload(without(rows, 85, 125));
    shard.erase(Story.DEVICE, minute(-120), minute(240));
    van.upload(rows.subList(85, 125));
    assertThat(van.visits()).containsExactly("360 to 390", "420 to 480");
  }

  @Test
  void anErasureOfTheLastPlaceDoesNotStopIt() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(110, 5, 15, 25, 35);
    van.upload(without(rows.subList(0, 80), 10, 30));
    shard.send(rows.subList(10, 30)).erase(Story.DEVICE, minute(70), minute(85));
    shard.passUntil(shard.nowMillis() + 1_000);
    van.upload(rows.subList(85, 100));
    assertThat(van.visits()).containsExactly("5 to 15", "25 to 35");
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  @Test
  void aClockThatWasSetBackSinceDoesNotStopIt() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(200, 5, 15, 45, 55);
    rows.replaceAll(
        row -> Story.copy(row, row.seq(), row.timeMillis() - (row.seq() > 150 ? 5 * MINUTE : 0)));
    van.upload(without(rows, 12, 48));
    van.upload(rows.subList(12, 48));
    assertThat(van.visits()).containsExactly("5 to 15", "45 to 55");
  }

  @Test
  void latePositionsWithNoTimeAreSpreadOverTheirGap() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(70, 5, 15, 45, 55);
    rows.replaceAll(row -> Story.copy(row, row.seq(), Position.ABSENT));
    shard.deliver(
        without(rows, 12, 48).stream()
            .map(row -> new Delivery(row, minute(row.seq() - 1)))
            .toList());
    shard.send(rows.subList(12, 48)).settle();
    assertThat(van.visits()).containsExactly("5 to 15", "45 to 55");
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void alsoIfTheOperatorWaitsLessLongForThem() throws IOException {
    shard.zones.configure(new OperatorSettings(OPERATOR, false, 0, 0, 5_000));
    shard.edit(DOCK);
    List<Delivery> all = new ArrayList<>();
    for (Position row : trip(62, 5, 20, 27, 42)) {
      long second = row.seq() > 12 && row.seq() <= 34 ? 52 : row.seq() - 1;
      all.add(
          new Delivery(Story.copy(row, row.seq(), Position.ABSENT), START_MILLIS + 1_000 * second));
    }
    assertThat(shard.deliver(all).settle().visits())
        .map(Trial::times)
        .containsExactly("dock 5000-20000", "dock 27000-42000");
  }

  @Test
  void aStayIsSplitThoughItsStartHasMovedWithTheClock() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(2_600, 5, 1_210, 1_240, 2_550);
    shard.deliver(
        without(rows, 1_200, 1_260).stream()
            .map(
                row ->
                    new Delivery(
                        Story.copy(
                            row, row.seq(), row.timeMillis() + (row.seq() > 2_400 ? HOUR : 0)),
                        row.timeMillis()))
            .toList());

    shard.send(rows.subList(1_200, 1_260)).settle();
    assertThat(van.visits()).containsExactly("5 to 1210", "1300 to 2610");
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
    assertThat(Jobs.preview(shard, van.job()).differences()).isEmpty();
  }

  @Test
  void positionsThatShareATimeAreJudgedAsTheyWereLive() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      long millis = minute(i < 30 ? i : 30 + (i - 30) / 4);
      rows.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              Position.ABSENT,
              millis,
              Town.lat(0),
              Town.lon(150.0 * (i - 60))));
    }
    van.upload(without(rows, 20, 26));
    List<Visit> live = shard.visits();
    van.upload(rows.subList(20, 26));
    assertThat(shard.visits()).isEqualTo(live).hasSize(1);
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void aCounterThatSkipsAndRestartsIsNoFaultOfTheClock() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(160, 20, 75, 85, 140);
    rows.replaceAll(
        row ->
            Story.copy(row, (row.seq() - 1) % 55 * 10 + (row.seq() > 55 ? 1 : 10), row.timeMillis())
                .withEpoch((row.seq() - 1) / 55));
    van.upload(without(rows, 70, 90));
    van.upload(rows.subList(70, 90));
    assertThat(van.visits()).containsExactly("20 to 75", "85 to 140");
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void norIsOneThatRestartsWithinARoundedTime() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(160, 20, 140);
    rows.replaceAll(row -> Story.copy(row, (row.seq() - 1) % 82 + 1, minute((row.seq() - 1) / 4)));
    van.upload(rows);
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void bothVisitsOfACountThatIsFoundLateAreAddedWithTheirAlerts() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(95, 35, 42, 50, 57);
    rows.replaceAll(
        row ->
            Story.copy(
                row,
                row.seq() - (row.seq() > 62 ? 62 : row.seq() > 30 ? 30 : 0),
                row.timeMillis()));
    van.drive(rows.subList(0, 30));
    van.drive(rows.subList(73, 95));
    shard.send(rows.subList(30, 73)).settle();
    assertThat(van.visits()).containsExactly("35 to 42", "50 to 57");
    assertThat(shard.alerts()).hasSize(4);
  }

  @Test
  void aVisitFromBeforeADeviceWasFirstHeardIsAddedAfterAnErasureToo() throws IOException {
    sendTheStartAfterAnErasure();
    assertThat(van.visits()).containsOnly("5 to 15", "26 to 28").hasSize(301);
  }

  @Test
  @KnownBug("first-heard-has-no-late-visits")
  void andHasItsAlerts() throws IOException {
    sendTheStartAfterAnErasure();
    assertThat(shard.alerts()).filteredOn(alert -> alert.zone().equals("dock")).hasSize(2);
  }

  /// Had the van called at the dock in the erased minutes, its readers would have had that visit's
  /// alerts, and those of an earlier one would be out of order. Nothing may tell the two apart.
  @Test
  void whichWouldBeOutOfOrderIfTheErasedPositionsHadBeenAtTheDock(@TempDir Path other)
      throws IOException {
    sendTheStartLate(trip(40, 5, 15), false);
    assertThat(shard.alerts()).filteredOn(alert -> alert.has(Alert.LATE)).hasSize(2);
    van = new Van(other);
    shard = van.shard;
    sendTheStartLate(trip(40, 5, 15, 30, 32), false);
    assertThat(shard.alerts()).filteredOn(alert -> alert.has(Alert.LATE)).isEmpty();
  }

  private void sendTheStartAfterAnErasure() throws IOException {
    sendTheStartLate(trip(40, 5, 15), true);
  }

  private void sendTheStartLate(List<Position> rows, boolean erases) throws IOException {
    shard.edit(DOCK);
    // It leaves so many zones that only the log can tell whether the dock is among them.
    shard.zones.edit(
        START_MILLIS,
        IntStream.range(0, 300)
            .boxed()
            .flatMap(
                i ->
                    Zone.of(OPERATOR, "job-" + i, Town.box(400, -100, 600, 100))
                        .withEffectiveAt(minute(26))
                        .withEffectiveUntil(minute(28))
                        .states()
                        .stream())
            .toList());
    van.drive(rows.subList(25, 40));
    if (erases) {
      shard.erase(Story.DEVICE, minute(30), minute(32));
    }
    shard.send(rows.subList(0, 25)).settle();
  }

  @Test
  void twoClocksAreNotMergedThoughTheirIntervalsAreUneven() throws IOException {
    shard.edit(Zone.of(OPERATOR, "road", Town.box(6_000, -100, 9_500, 100)));
    var random = new Random(1);
    List<Delivery> all = new ArrayList<>();
    for (int truck = 0; truck < 60; truck++) {
      for (long seconds = 0; seconds < 2_000; seconds += random.nextInt(10, 50)) {
        long millis = START_MILLIS + 1_000 * seconds;
        Position row =
            Position.of(
                OPERATOR,
                "truck-" + truck,
                Position.ABSENT,
                millis - (seconds > 780 ? 130_000 : 0),
                Town.lat(0),
                Town.lon(12.0 * seconds));
        all.add(new Delivery(row, millis));
      }
    }
    shard.deliver(all).settle();
    assertThat(shard.visits())
        .map(Trial::times)
        .hasSize(60)
        .containsExactlyInAnyOrderElementsOf(
            shard.alerts().stream()
                .filter(alert -> alert.type() == Alert.Type.EXIT)
                .map(exit -> Trial.times(Visit.endedBy(exit)))
                .toList());
  }

  @Test
  void positionsThatWereLostAreNoGapInTheTrack() throws Exception {
    van.upload(trip(120));
    Archive all = shard.archive();
    var lossy =
        new Archive(
            all.history(), all.visits(), all.edits(), all.recomputed(), _ -> minute(80), true);
    Selection period =
        Selection.of(OPERATOR).withDevice(Story.DEVICE).between(minute(60), minute(120));
    assertThat(Window.read(lossy, period, 0).period().fromMillis()).isEqualTo(minute(80));
  }

  @Test
  void aBacklogFromAfterTheLossIsJudgedThoughTheLostTimesAreKnownOnlyToTheHour()
      throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(70, 30, 40, 45, 55);
    van.drive(without(rows, 35, 50));
    shard.dropPositions(minute(20));
    shard.keptFromMillis = minute(60);
    shard.send(rows.subList(35, 50)).settle();
    assertThat(van.visits()).containsExactly("30 to 40", "45 to 55");
    assertThat(Unjudged.since(shard.record.notes, null, 0)).isEmpty();
  }

  @Test
  void aLatePositionThatIsSentManyTimesIsNoStuckClock() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = exported(trip(60, 10, 20), millis -> millis);
    van.drive(without(rows, 20, 21));
    for (int i = 0; i < 5; i++) {
      shard.send(rows.subList(20, 21));
    }
    assertThat(Unjudged.since(shard.settle().record.notes, null, 0)).isEmpty();
    assertThat(van.visits()).containsExactly("10 to 20");
  }

  @Test
  void bootsThatEachBeginAtTheSameTimeKeepTheirVisits() throws IOException {
    shard.edit(DOCK);
    for (int boot = 0; boot < 3; boot++) {
      int epoch = boot;
      van.upload(
          trip(30 + 7 * boot, 10, 19 + 7 * boot).stream()
              .map(
                  row ->
                      Position.of(
                              OPERATOR,
                              Story.DEVICE,
                              row.seq(),
                              row.timeMillis(),
                              Town.lat(epoch),
                              row.lonE7() / 1e7)
                          .withEpoch(epoch))
              .toList());
    }
    assertThat(van.visits()).containsExactly("10 to 19", "10 to 26", "10 to 33");
    assertThat(Jobs.preview(shard, van.job()).differences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 15, 16, 17, 20})
  void aRebootThatSetsTheClockBackAtAnExitKeepsTheVisit(int reboot) throws IOException {
    driveThroughTheDock(reboot);
  }

  /// The van reports every second, and its position 15 is the first beyond the dock.
  private void driveThroughTheDock(int reboot) throws IOException {
    shard.edit(DOCK.withEffectiveAt(minute(-1000)));
    for (int i = 0; i < 30; i++) {
      long millis = minute(1) + 1_000L * i;
      Position row =
          Position.of(
              OPERATOR,
              Story.DEVICE,
              i < reboot ? 5_000L + i : i - reboot + 1L,
              i < reboot ? millis : millis - 2 * HOUR,
              Town.lat(0),
              Town.lon(21 * i - 200));
      shard.passUntil(millis + 500);
      shard.send(List.of(row));
    }
    shard.settle();
    assertThat(shard.alerts()).hasSize(2);
    assertThat(van.visits()).singleElement().asString().doesNotContain("now");
  }

  @Test
  void aRoundedCopyWithNoEpochIsOfNoOtherBoot() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(40, 10, 20).stream().map(row -> row.withEpoch(3)).toList();
    van.drive(without(rows, 5, 25));
    Position was = rows.get(15);
    shard.passUntil(minute(60));

    shard.send(rows.subList(5, 25)).settle();
    shard.send(
        List.of(
            Position.of(
                OPERATOR, Story.DEVICE, was.seq(), was.timeMillis(), Town.lat(1), Town.lon(0))));

    assertThat(Jobs.preview(shard.settle(), van.job())).isEqualTo(Jobs.Preview.NOTHING);
    assertThat(van.visits()).containsExactly("10 to 20");
  }

  @Test
  void aLoneWrongTimeIsNoLatePosition() throws IOException {
    shard.edit(DOCK);
    shard.passUntil(minute(200));
    for (int i = 0; i < 30; i++) {
      long millis = i == 20 ? minute(32) : minute(5L * i);
      shard.send(
          List.of(
              Position.of(
                  OPERATOR,
                  Story.DEVICE,
                  Position.ABSENT,
                  millis,
                  Town.lat(i % 7),
                  Town.lon(Math.max(0, i - 11) * 1500))));
    }
    shard.settle();
    assertThat(van.visits()).containsExactly("0 to 60");
  }
}
