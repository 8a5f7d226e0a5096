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

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A recomputation gives what the live engine would have, with the right zones and all positions.
class RecomputingAsLiveTest extends WithVan {

  @Test
  void oneWildDateChangesNothing() throws IOException {
    List<Position> rows = trip(200, 120, 150);
    rows.set(30, Story.copy(rows.get(30), 31, minute(30) + 1024 * 7 * DAY));
    van.upload(rows.subList(0, 80));
    shard.edit(DOCK);
    van.upload(rows.subList(80, 200));
    findsNothing("120 to 150");
  }

  @Test
  void aBacklogThatCameAfterALivePositionKeepsTheZonesOfItsTime() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(40, 10, 20);
    van.drive(rows.subList(0, 5));
    shard.passUntil(minute(25));
    shard.edit(Zone.deletion(OPERATOR, "dock"));
    van.drive(rows.subList(30, 31));
    shard.send(rows.subList(5, 30));
    van.drive(rows.subList(31, 40));
    findsNothing("10 to 20");
  }

  @Test
  void aRetirementKeepsItsMoment() throws IOException {
    shard.edit(DOCK.withEffectiveUntil(minute(20)));
    van.drive(trip(20, 5));
    shard.settle().retire(Story.DEVICE);
    findsNothing("5 to 20");
  }

  @Test
  void anEditBetweenTwoUploadsKeepsItsExit() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = Van.asleep(trip(1100, 2, 1080), 12, 1080);
    shard.passUntil(START_MILLIS + 3 * DAY);
    shard.send(rows.subList(0, 12)).edit(Zone.deletion(OPERATOR, "dock"));
    findsNothing("2 to 11");
    van.upload(rows.subList(12, rows.size()));
    findsNothing("2 to 11");
  }

  @Test
  void aReclassificationIsRepeated() throws IOException {
    List<Position> rows = Van.asleep(trip(60, 5, 40), 20, 40);
    van.drive(rows.subList(0, 20));
    shard.passUntil(minute(30));
    shard.edit(DOCK);
    shard.reclassify();
    van.drive(rows.subList(20, 40));
    findsNothing("30 to 40");
  }

  @Test
  void aDeviceThatWasRetiredSinceThePreviewKeepsItsVisit() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(60, 5, 40);
    van.drive(rows.subList(0, 20));
    Recomputation job = van.job();
    van.drive(rows.subList(20, 60));
    shard.retire(Story.DEVICE);
    Jobs.apply(shard, job);
    assertThat(van.visits()).containsExactly("5 to 40");
  }

  @Test
  void theLastMinutesOfADeviceThatGoesOnReportingAreApplied() throws IOException {
    List<Position> rows = trip(22, 16, 18);
    van.drive(rows.subList(0, 21));
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    Recomputation job = van.job();
    van.drive(rows.subList(21, 22));
    Jobs.apply(shard, job);
    assertThat(van.visits()).containsExactly("16 to 18");
  }

  @Test
  void aVisitWhoseTimesStayGetsTheCorrectedRevision() throws IOException {
    shard.edit(DOCK);
    van.upload(trip(30, 5, 15));
    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(-150, -150, 150, 150)).withEffectiveAt(minute(0)));
    van.recompute();
    assertThat(shard.visits()).map(Visit::revision).containsExactly(2);
    findsNothing("5 to 15");
  }

  @Test
  void aDeviceThatSleptThroughThePeriodIsJudged() throws IOException {
    van.drive(Van.asleep(trip(14_420, 5, 14_410), 20, 14_400));
    shard.edit(DOCK.withEffectiveAt(minute(7_000)).withEffectiveUntil(minute(7_100)));
    Jobs.apply(shard, Jobs.begin(shard, minute(6_900), minute(7_200)));
    assertThat(van.visits()).containsExactly("7000 to 7100");
  }

  @Test
  void soIsOneThatIsStillAsleep() throws IOException {
    shard.edit(DOCK.withEffectiveAt(minute(70_000)).withEffectiveUntil(minute(70_100)));
    van.drive(trip(20, 5));
    shard.passUntil(minute(70_050));
    shard.passUntil(minute(71_000));
    assertThat(van.visits()).containsExactly("70000 to 70100");
    shard.edit(Zone.of(OPERATOR, "dock", Town.box(900, 900, 950, 950)).withEffectiveAt(minute(0)));
    Jobs.apply(shard, Jobs.begin(shard, minute(69_000), minute(71_000)));
    assertThat(van.visits()).isEmpty();
  }

  @Test
  void soIsOneThatSendsNoTime() throws IOException {
    shard.deliver(
        trip(30, 5, 15).stream()
            .map(row -> new Delivery(Story.copy(row, row.seq(), Position.ABSENT), row.timeMillis()))
            .toList());
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    gives("5 to 15");
  }

  @Test
  void historyMeetsTheZonesOfItsImportAndLivePositionsKeepTheirs() throws IOException {
    van.drive(trip(30, 5, 15));
    shard.edit(DOCK);
    shard.importHistory(exported(trip(30, 5, 15), millis -> millis - 30 * MINUTE));
    gives("-25 to -15");
  }

  @Test
  void historyThatIsImportedAgainMeetsTheNewZones() throws IOException {
    shard.passUntil(START_MILLIS + DAY);
    shard.importHistory(trip(30, 5, 15));
    shard.edit(DOCK);
    shard.importHistory(trip(30, 5, 15));
    gives("5 to 15");
  }

  @Test
  void twoFixesInOneSecondAreNoFaultHoweverOftenTheyAreImported() throws IOException {
    shard.edit(DOCK);
    shard.passUntil(START_MILLIS + DAY);
    for (int imports = 0; imports < 3; imports++) {
      shard.importHistory(exported(trip(60, 5, 15, 30, 50), millis -> millis + 7_000));
      shard.importHistory(
          List.of(
              Position.of(
                      OPERATOR,
                      Story.DEVICE,
                      Position.ABSENT,
                      minute(40) + 7_000,
                      Town.lat(60),
                      Town.lon(0))
                  .withAccuracy(120)));
      gives("5 to 15", "30 to 50");
    }
  }

  @Test
  void norAreTimesInWholeMinutes() throws IOException {
    shard.edit(DOCK);
    shard.passUntil(START_MILLIS + DAY);
    shard.importHistory(
        IntStream.range(0, 360)
            .mapToObj(
                i ->
                    Position.of(
                        OPERATOR,
                        Story.DEVICE,
                        Position.ABSENT,
                        minute(i / 6),
                        Town.lat(i % 7),
                        Town.lon(120 * Math.max(0, Math.max(60 - i, i - 179)))))
            .toList());
    gives("10 to 30");
  }

  @Test
  void norIsAnExportOfLivePositionsInWholeSeconds() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(120, 5, 15, 70, 100);
    rows.replaceAll(row -> Story.copy(row, row.seq(), row.timeMillis() + 400));
    van.upload(without(rows.subList(60, 120), 20, 21));
    shard.importHistory(exported(rows, millis -> millis - 400));
    gives("5 to 15", "70 to 100");
    assertThat(shard.visits()).allMatch(visit -> visit.unobservedMillis() == 0);
  }

  @Test
  void bothSidesOfAClockThatWasSetBackAreJudgedAndTheFaultIsNamed() throws IOException {
    List<Position> rows = trip(200, 5, 15, 150, 160);
    rows.replaceAll(
        row -> Story.copy(row, row.seq(), row.timeMillis() - (row.seq() > 100 ? 5 * MINUTE : 0)));
    van.upload(rows);
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    assertThat(van.recompute())
        .containsExactly(
            new Unjudged(OPERATOR, Story.DEVICE, minute(95), minute(99), Unjudged.Cause.CLOCK));
    assertThat(van.visits()).containsExactly("5 to 15", "145 to 155");
  }

  @Test
  void anErasedVisitOfARetiredDeviceDoesNotComeBack() throws IOException {
    van.upload(trip(50, 5, 40));
    shard.retire(Story.DEVICE);
    shard.erase(Story.DEVICE, minute(30), minute(60));
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    gives();
  }

  @Test
  void rowsWithNoFixAndNoDateStillFillTheirPlaces() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(50, 5, 40);
    rows.subList(20, 28)
        .replaceAll(row -> Position.of(OPERATOR, Story.DEVICE, row.seq(), 1_000, 0, 0));
    shard.deliver(
        rows.stream()
            .map(
                row ->
                    new Delivery(
                        row.latE7() == 0
                            ? row
                            : Story.copy(row, row.seq(), START_MILLIS + 5_000 * row.seq()),
                        START_MILLIS + 5_000 * row.seq()))
            .toList());
    findsNothing("0 to 3");
  }

  @Test
  void oneCopyWithAnotherPlaceIsNoFault() throws IOException {
    shard.edit(DOCK);
    van.drive(exported(trip(50, 5, 40), millis -> millis + 7_000));
    shard.send(exported(trip(21).subList(20, 21), millis -> millis + 7_000));
    findsNothing("5 to 40");
  }

  @Test
  void norAreTwoThatCameApartThoughTheirTimesAreNeighbours() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = exported(trip(50, 5, 40), millis -> millis + 7_000);
    List<Position> copies = exported(trip(22), millis -> millis + 7_000);
    van.drive(rows.subList(0, 30));
    shard.send(copies.subList(20, 21));
    van.drive(rows.subList(30, 50));
    shard.send(copies.subList(21, 22));
    findsNothing("5 to 40");
  }

  @Test
  void aRecordingThatGoesOnAfterItsRetirementMeetsTheZonesOfItsTime() throws IOException {
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    shard.edit(Zone.of(OPERATOR, "dock", Town.box(-50, -50, 600, 50)).withEffectiveAt(minute(100)));
    List<Position> rows = trip(60, 5, 15, 30, 40);
    van.upload(rows.subList(0, 10));
    shard.retire(Story.DEVICE);
    van.upload(rows.subList(10, 60));
    findsNothing("5 to 9", "10 to 15", "30 to 40");
  }

  @Test
  void anImportFillsTheGapOfAStayThatGoesOnLongAfterThePeriod() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(900, 5, 890);
    van.drive(without(without(rows, 800, 809), 20, 50));
    shard.importHistory(exported(rows.subList(20, 50), millis -> millis));
    Jobs.apply(shard, Jobs.begin(shard, minute(0), minute(60)));
    assertThat(shard.visits()).map(Visit::unobservedMillis).containsExactly(10 * MINUTE);
  }

  @Test
  void aDeviceThatSleepsForLongerThanItsTrackIsKeptIsJudgedWhereItStands() throws IOException {
    sleepThroughAWrongJob();
    Jobs.apply(shard, Jobs.begin(shard, minute(200), minute(400)));
    assertThat(van.visits()).isEmpty();
  }

  @Test
  void onceItHasMovedOnItsSleepIsNamed() throws IOException {
    sleepThroughAWrongJob();
    van.drive(trip(420).subList(410, 420));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(200), minute(500))).unjudged())
        .map(Unjudged::cause)
        .containsExactly(Unjudged.Cause.NOT_KEPT);
  }

  @Test
  void soIsASleepThatOnlyLacksAVisit() throws IOException {
    van.drive(trip(10, 0));
    shard.passUntil(minute(100));
    shard.dropPositions(minute(90));
    van.drive(trip(420).subList(410, 420));
    shard.edit(DOCK.withEffectiveAt(minute(210)).withEffectiveUntil(minute(330)));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(200), minute(500))))
        .isNotEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void aBacklogThatWasAwaitedAfterARetirementStaysAfterIt() throws IOException {
    List<Position> rows = retireInAnOutage();
    van.drive(rows.subList(40, 41));
    shard.send(rows.subList(14, 40));
    van.drive(rows.subList(41, 56));
    assertThat(van.visits()).containsExactly("0 to 13", "14 to 40");
    assertThat(Jobs.preview(shard.settle(), van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void oneThatCameLateGoesBeforeIt() throws IOException {
    List<Position> rows = retireInAnOutage();
    van.drive(rows.subList(40, 56));
    shard.send(rows.subList(14, 40)).settle();
    assertThat(van.visits()).containsExactly("0 to 30", "31 to 40");
  }

  private List<Position> retireInAnOutage() throws IOException {
    shard.edit(DOCK);
    List<Position> rows = trip(56, 0, 40);
    van.drive(rows.subList(0, 14));
    shard.passUntil(minute(30) + 5_000);
    shard.retire(Story.DEVICE);
    return rows;
  }

  @Test
  void aClockThatLeapsAheadDoesNotVoidTheHoursBefore() throws IOException {
    shard.deliver(
        trip(200, 10, 20, 150, 160).stream()
            .map(
                row ->
                    new Delivery(
                        Story.copy(row, row.seq(), row.timeMillis() + (row.seq() > 100 ? HOUR : 0)),
                        row.timeMillis()))
            .toList());
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    shard.passUntil(minute(300));
    assertThat(van.recompute()).map(Unjudged::cause).containsExactly(Unjudged.Cause.CLOCK);
    assertThat(van.visits()).containsExactly("10 to 20", "210 to 220");
  }

  @Test
  void aNewDeviceIsNoSleeper() throws IOException {
    shard.send(List.of(Position.of(OPERATOR, "other", 1, minute(0), 10, 10)));
    shard.passUntil(minute(100));
    shard.dropPositions(minute(90));
    van.drive(trip(420).subList(410, 420));
    shard.edit(DOCK.withEffectiveAt(minute(210)).withEffectiveUntil(minute(330)));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(200), minute(500))))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void aVisitFromBeforeThePeriodAndTheKeptTrackNamesNobody() throws IOException {
    shard.edit(DOCK);
    shard.edit(Zone.of(OPERATOR, "gate", Town.box(-50, -50, 50, 50)));
    van.drive(trip(120, 5, 15));
    // A visit that was lengthened into the period is looked up at its old times, with the gate's.
    Zone wide = Zone.of(OPERATOR, "dock", Town.box(-100, -100, 600, 100));
    shard.edit(wide.withEffectiveAt(minute(10)).withEffectiveUntil(minute(100)));
    assertThat(van.recompute()).isEmpty();
    assertThat(van.visits()).containsExactly("5 to 100", "5 to 15");
    shard.dropPositions(minute(40));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(50), minute(200))))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void aDeviceWhoseClockIsFarBehindIsNoSleeper() throws IOException {
    shard.send(List.of(Position.of(OPERATOR, "other", 1, minute(0), 10, 10)));
    shard.passUntil(minute(100));
    shard.dropPositions(minute(90));
    shard.deliver(
        trip(300, 280).subList(150, 300).stream()
            .map(
                row ->
                    new Delivery(
                        Story.copy(row, row.seq(), row.timeMillis() - 1024 * 7 * DAY),
                        row.timeMillis()))
            .toList());
    shard.edit(DOCK.withEffectiveAt(minute(160)).withEffectiveUntil(minute(270)));
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(150), minute(300))).differences())
        .isEmpty();
  }

  @Test
  void aStragglerOfACounterThatSkipsIsNoFault() throws IOException {
    List<Delivery> all = new ArrayList<>();
    for (Position row : trip(640)) {
      long millis = START_MILLIS + 2_000 * row.seq();
      long delayMillis = row.seq() % 32 == 12 ? 7_000 + row.seq() / 32 * 500 : 0;
      all.add(new Delivery(Story.copy(row, 10 * row.seq(), millis), millis + delayMillis));
    }
    shard.deliver(all);
    findsNothing();
  }

  @Test
  void aRetirementWithNoRowIsFoundByItsExit() throws Exception {
    shard.edit(DOCK);
    van.upload(trip(10, 5));
    shard.retire(Story.DEVICE);
    van.upload(trip(20).subList(10, 20));
    Selection all = Selection.of(OPERATOR).withDevice(Story.DEVICE).between(minute(0), minute(30));
    List<SavedRow> saved = Window.read(shard.archive(), all, 0).positions(false);
    Present present = Reviewer.presentOf(shard, new Reviewer.Case(OPERATOR, Story.DEVICE));
    assertThat(UnsavedRows.withRetirements(saved, van.job(), all, shard.archive(), present))
        .filteredOn(row -> !row.isPosition())
        .map(SavedRow::timeMillis)
        .containsExactly(minute(9));
  }

  private void sleepThroughAWrongJob() throws IOException {
    van.drive(trip(10, 0));
    shard.passUntil(minute(100));
    shard.dropPositions(minute(90));
    shard.edit(DOCK.withEffectiveAt(minute(210)).withEffectiveUntil(minute(330)));
    shard.passUntil(minute(400));
    assertThat(van.visits()).containsExactly("210 to 330");
    shard.edit(
        Zone.of(OPERATOR, "dock", Town.box(0, 5_000, 100, 5_100))
            .withEffectiveAt(minute(210))
            .withEffectiveUntil(minute(330)));
  }

  @Test
  void noZoneReachesADeviceAtItsLastPlaceBeforeAnErasedPeriod() throws IOException {
    List<Position> rows = Van.asleep(trip(200, 0, 12), 30, 180);
    van.drive(rows.subList(0, 30));
    shard.erase(Story.DEVICE, minute(11), Long.MAX_VALUE);
    shard.passUntil(minute(31));
    shard.edit(DOCK);
    van.drive(rows.subList(30, 50));
    findsNothing();
  }

  @Test
  void repeatsOfPositionsThatCameAfterTheJobDoNotMakeItStartAgain() throws IOException {
    List<Position> rows = trip(40, 5, 15);
    van.drive(rows.subList(0, 30));
    shard.edit(DOCK.withEffectiveAt(minute(0)));
    Recomputation job = van.job();
    van.drive(rows.subList(30, 40));
    try (Rejudging judged = Jobs.judged(shard, job, shard.nowMillis())) {
      shard.send(rows.subList(38, 40));
      assertThat(Jobs.publish(shard, judged)).isEmpty();
    }
    findsNothing("5 to 15");
  }

  @Test
  void aVisitThatADateEndsBeforeAnErasedPeriodIsAdded() throws IOException {
    van.upload(Van.asleep(trip(130, 5, 100), 20, 100));
    shard.erase(Story.DEVICE, minute(100), minute(110));
    shard.edit(DOCK.withEffectiveAt(minute(0)).withEffectiveUntil(minute(40)));
    gives("5 to 40");
  }

  @Test
  void aStayIsWholeWhereverHistoryMeetsLivePositions() throws IOException {
    for (int seed = 0; seed < 150; seed++) {
      var random = new SplittableRandom(seed);
      List<Position> rows = new ArrayList<>();
      for (int i = 0, stop = random.nextInt(1, 5); i < 48; i++) {
        stop += i >= 36 ? 1 : random.nextInt(5) > 0 ? 0 : 2 * random.nextInt(2) - 1;
        rows.add(
            Position.of(
                OPERATOR,
                Story.DEVICE,
                i + 1L,
                START_MILLIS + 1_000L * i,
                Town.lat(i % 7 / 14.0),
                Town.lon(44 * stop)));
      }
      List<List<String>> both = new ArrayList<>();
      for (int first : new int[] {0, random.nextInt(3, 20)}) {
        LoneShard own = new Van(Files.createTempDirectory(folder, "shard")).shard;
        own.edit(DOCK);
        own.deliver(Delivery.timely(rows.subList(first, 48))).edit(Zone.deletion(OPERATOR, "far"));
        own.settle().importHistory(rows.subList(0, first));
        Jobs.apply(own, Jobs.begin(own, minute(-1), minute(1)));
        both.add(own.visits().stream().map(Trial::times).toList());
      }
      assertThat(both.getLast()).as("walk %d", seed).isEqualTo(both.getFirst());
    }
  }

  @Test
  void historyThatIsImportedAgainKeepsItsVisitToAZoneThatWasDeletedSince() throws IOException {
    shard.edit(DOCK);
    shard.passUntil(START_MILLIS + DAY);
    shard.importHistory(trip(30, 5, 15));
    gives("5 to 15");
    shard.edit(Zone.deletion(OPERATOR, "dock"));
    shard.importHistory(trip(30, 5, 15));
    findsNothing("5 to 15");
  }

  private void gives(String... visits) throws IOException {
    van.recompute();
    findsNothing(visits);
  }

  private void findsNothing(String... visits) throws IOException {
    shard.settle();
    assertThat(van.visits()).containsExactly(visits);
    assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }
}
