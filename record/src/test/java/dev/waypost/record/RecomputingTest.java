package dev.waypost.record;

import static dev.waypost.record.Jobs.claim;
import static dev.waypost.record.Jobs.note;
import static dev.waypost.record.Jobs.offer;
import static dev.waypost.record.Jobs.publish;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Erased;
import dev.waypost.store.Selection;
import dev.waypost.store.StampClock;
import dev.waypost.store.Visit;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A recomputed period has the visits of a shard that had the right zones and all positions in
/// time.
class RecomputingTest {
  private static final int TRIPS = Integer.getInteger("waypost.trips", 40);
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;

  /// It holds one stop that the wrong one lacks, and lacks one that it has.
  private static final Zone RIGHT_DOCK =
      Zone.of(OPERATOR, "dock", Town.box(960, -40, 1040, 52)).withEffectiveAt(START_MILLIS - HOUR);

  @TempDir Path folder;
  private int shards;
  private boolean isDiskFull;

  @Test
  void aFullDiskGetsNoScratchFile() throws IOException {
    LoneShard shard = shard().deliver(trips()).settle();
    isDiskFull = true;
    assertThatThrownBy(() -> judge(shard, job(shard, START_MILLIS, START_MILLIS + DAY)))
        .hasMessageContaining("no room");
  }

  @Test
  void aWrongDockIsPutRightAndTheFeedAddsUp() throws IOException {
    LoneShard wrong = shard().deliver(trips()).settle();
    LoneShard right = shard(RIGHT_DOCK).deliver(trips()).settle();
    edit(wrong, RIGHT_DOCK);
    leave(wrong, right);
    List<Visit> before = wrong.visits();
    List<Alert> alerts = wrong.alerts();
    Recomputation job = job(wrong, START_MILLIS, START_MILLIS + DAY);

    List<Difference> differences = differences(wrong, job);
    assertThat(differences).extracting(Difference::change).contains(Difference.Change.values());
    assertThat(differences(wrong, job)).isEqualTo(differences);
    assertThat(wrong.visits()).isEqualTo(before);

    apply(wrong, job);
    assertThat(times(wrong)).containsExactlyElementsOf(times(right));
    assertThat(wrong.visits())
        .containsAll(
            differences.stream()
                .filter(each -> each.change() != Difference.Change.REMOVED)
                .map(Difference::visit)
                .toList());
    assertThat(wrong.alerts()).isEqualTo(alerts);
    assertThat(differences(wrong, job)).isEmpty();
    wrong.checkFeed();
  }

  @Test
  void undatedEditsKeepTheirMomentsSoNothingDiffers() throws IOException {
    LoneShard shard = shard();
    List<Zone> edits =
        List.of(
            Zone.of(OPERATOR, "depot", Town.box(50, -100, 300, 100)),
            Zone.of(OPERATOR, "yard", Town.box(200, 200, 400, 400)),
            Zone.of(OPERATOR, "customer", Town.box(1400, -1000, 1600, -800)));
    long from = START_MILLIS;
    for (Zone edit : edits) {
      shard.deliver(between(trips(), from, from + HOUR / 2));
      from += HOUR / 2;
      shard.passUntil(from);
      edit(shard, edit);
    }
    shard.deliver(between(trips(), from, Long.MAX_VALUE)).settle();
    leave(shard);
    assertThat(differences(shard, job(shard, START_MILLIS, START_MILLIS + DAY))).isEmpty();
    assertThat(differences(shard, job(shard, START_MILLIS + HOUR, START_MILLIS + 2 * HOUR)))
        .isEmpty();
  }

  @Test
  void importedHistoryChangesNothingUntilItIsRecomputed() throws IOException {
    LoneShard right = shard().deliver(trips()).settle();
    List<Position> rows = new ArrayList<>(leave(right));
    trips().forEach(each -> rows.add(each.position()));
    rows.addAll(List.copyOf(rows.subList(0, 500)));
    Collections.shuffle(rows, new Random(1));
    LoneShard later = shard();
    later.passUntil(START_MILLIS + 400 * DAY);
    for (List<Position> some : rows.stream().gather(Gatherers.windowFixed(5_000)).toList()) {
      var batch = new PositionWriter();
      some.forEach(batch::add);
      later
          .history()
          .addImported(
              later.history().lastStamp() + 1,
              later.zones.catalog().version(),
              batch.toByteArray());
      later.passUntil(later.nowMillis() + HOUR);
    }
    assertThat(later.visits()).isEmpty();
    assertThat(
            later
                .history()
                .positions()
                .forEachSince(OPERATOR, rows.getFirst().device(), 0, _ -> false))
        .as("hidden from reviews")
        .isTrue();

    apply(later, job(later, START_MILLIS, START_MILLIS + DAY));
    assertThat(times(later)).containsExactlyElementsOf(times(right));
    assertThat(later.alerts()).isEmpty();
    later.checkFeed();
  }

  @Test
  void aStayIsFollowedToItsStartAndEndFarOutsideThePeriod() throws IOException {
    List<Position> track = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      track.add(at(i, START_MILLIS + i * 600_000L, i < 10 || i > 990 ? -2_000 : 0));
    }
    LoneShard wrong = shard().deliver(Delivery.timely(track)).settle();
    edit(wrong, RIGHT_DOCK);
    apply(wrong, job(wrong, START_MILLIS + 3 * DAY, START_MILLIS + 3 * DAY + HOUR));
    assertThat(times(wrong))
        .anyMatch(visit -> visit.contains("dock"))
        .isEqualTo(times(shard(RIGHT_DOCK).deliver(Delivery.timely(track)).settle()));
  }

  @Test
  void otherPeriodsZonesAndDevicesAreLeftAlone() throws IOException {
    LoneShard shard = shard().deliver(Delivery.timely(shuttle())).settle();
    edit(shard, RIGHT_DOCK);
    assertThat(differences(shard, job(shard, Set.of("dock"), Set.of("van")))).hasSize(3);
    assertThat(differences(shard, job(shard, Set.of("depot"), Set.of()))).isEmpty();
    assertThat(differences(shard, job(shard, Set.of(), Set.of("other")))).isEmpty();
    assertThat(differences(shard, job(shard, START_MILLIS, START_MILLIS + HOUR / 2))).hasSize(1);
  }

  @Test
  void aLaterReviewDoesNotUndoIt() throws IOException {
    List<Position> track = new ArrayList<>(shuttle());
    Position straggler = track.remove(75);
    LoneShard shard = shard().deliver(Delivery.timely(track)).settle();
    edit(shard, RIGHT_DOCK);
    apply(shard, job(shard, START_MILLIS, START_MILLIS + DAY));
    List<String> recomputed = times(shard);
    shard.deliver(List.of(new Delivery(straggler, shard.nowMillis() + 1_000))).settle();
    assertThat(shard.reviews).containsKey(Reviewer.Outcome.JUDGED);
    assertThat(times(shard)).isEqualTo(recomputed).anyMatch(visit -> visit.contains("dock"));
  }

  @Test
  void latePositionsCorrectARecomputedPeriodByItsZones() throws IOException {
    LoneShard right = shard(RIGHT_DOCK).deliver(trips()).settle();
    LoneShard shard =
        shard().deliver(trips().stream().filter(not(RecomputingTest::isHeldUp)).toList()).settle();
    edit(shard, RIGHT_DOCK);
    leave(shard, right);
    apply(shard, job(shard, START_MILLIS, START_MILLIS + DAY));
    assertThat(times(shard)).isNotEqualTo(times(right));

    deliverNow(
        shard, trips().stream().filter(RecomputingTest::isHeldUp).map(Delivery::position).toList());

    assertThat(times(shard)).containsExactlyElementsOf(times(right));
    shard.checkFeed();
  }

  private static boolean isHeldUp(Delivery delivery) {
    return (delivery.millis() - START_MILLIS) / (HOUR / 6) % 4 == 1;
  }

  @Test
  void latePositionsOutsideThePeriodMeetTheZonesThatTheyWouldHaveMetLive() throws IOException {
    LoneShard timely = shard().deliver(Delivery.timely(shuttle())).settle();
    LoneShard shard = withoutMiddleStay();
    edit(timely, RIGHT_DOCK);
    for (LoneShard each : List.of(timely, shard)) {
      apply(each, job(each, START_MILLIS, START_MILLIS + HOUR / 3));
    }

    deliverNow(shard, middleStay());

    assertThat(docks(shard)).isEqualTo(docks(timely)).hasSize(1);
  }

  @Test
  void anOldJobIsAppliedWithTheLatePositionsThatHaveComeSince() throws IOException {
    LoneShard shard = withoutMiddleStay();
    Recomputation job = job(shard, START_MILLIS, START_MILLIS + DAY);
    deliverNow(shard, middleStay());

    apply(shard, job);

    assertThat(docks(shard)).hasSize(3).isEqualTo(rightShuttle());
  }

  @Test
  void aCorrectionThatIsMadeWhileAJobIsAppliedStays() throws IOException {
    LoneShard shard = withoutMiddleStay();
    Recomputation job = job(shard, START_MILLIS, START_MILLIS + DAY);
    note(shard, job);
    try (Rejudging judged = judge(shard, job)) {
      deliverNow(shard, middleStay());
      List<String> corrected = times(shard);

      Set<String> outdated = publish(shard, judged);
      assertThat(times(shard)).isNotEmpty().isEqualTo(corrected);
      try (Rejudging again = judge(shard, job.only(outdated))) {
        assertThat(publish(shard, again)).isEmpty();
      }
    }

    assertThat(docks(shard)).isEqualTo(rightShuttle());
    shard.checkFeed();
  }

  @Test
  void anOldJobLeavesThePeriodOfANewerOneAlone() throws IOException {
    LoneShard shard = shard().deliver(Delivery.timely(shuttle())).settle();
    edit(shard, RIGHT_DOCK);
    Recomputation old = job(shard, START_MILLIS, START_MILLIS + DAY);
    shard.settle();
    edit(shard, Zone.deletion(OPERATOR, "dock").withEffectiveAt(START_MILLIS - HOUR));
    apply(shard, job(shard, START_MILLIS + 2 * HOUR / 3, START_MILLIS + 7 * HOUR / 6));

    apply(shard, old);

    assertThat(docks(shard)).containsExactly(rightShuttle().getFirst(), rightShuttle().getLast());
  }

  @Test
  void anErasedVisitDoesNotComeBack() throws IOException {
    LoneShard shard = shard().deliver(Delivery.timely(shuttle())).settle();
    edit(shard, RIGHT_DOCK);
    long from = shuttle().get(100).timeMillis();
    var order = new Erasure("1", OPERATOR, "van", from, from + 60_000, shard.nowMillis());
    long stamp = shard.history().lastStamp();
    shard
        .history()
        .setErased(new Erased(List.of(new Erased.Logged(order, stamp, stamp, Set.of()))));
    Recomputation job = job(shard, START_MILLIS, START_MILLIS + DAY);

    try (Rejudging judged = judge(shard, job)) {
      assertThat(judged.counts().positions()).isEqualTo(shuttle().size() - 2);
    }
    apply(shard, job);

    assertThat(docks(shard)).containsExactly(rightShuttle().getFirst(), rightShuttle().getLast());
  }

  @Test
  void norIfTheLastPositionThatIsLeftIsAGlitch(@TempDir Path other) throws IOException {
    var van = new Van(other);
    van.shard.edit(Van.DOCK);
    van.upload(Van.trip(90, 5, 49, 50, 60));
    assertThat(van.visits()).containsExactly("5 to 60");

    van.shard.erase(Story.DEVICE, Van.minute(50), Van.minute(70));

    assertThat(Jobs.preview(van.shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
  }

  private List<String> rightShuttle() throws IOException {
    return docks(shard(RIGHT_DOCK).deliver(Delivery.timely(shuttle())).settle());
  }

  private static List<Position> middleStay() {
    return shuttle().subList(80, 130);
  }

  /// Its dock has just been corrected.
  private LoneShard withoutMiddleStay() throws IOException {
    List<Position> track = new ArrayList<>(shuttle());
    track.removeAll(middleStay());
    LoneShard shard = shard().deliver(Delivery.timely(track)).settle();
    edit(shard, RIGHT_DOCK);
    return shard;
  }

  private static void deliverNow(LoneShard shard, List<Position> late) throws IOException {
    long millis = shard.nowMillis() + 1_000;
    shard.deliver(late.stream().map(each -> new Delivery(each, millis)).toList()).settle();
  }

  @Test
  void aVerdictLapsesIfItsDeviceRaisesAnAlertFirstAndHoldsOnlyOnce() throws IOException {
    LoneShard shard = shard().deliver(Delivery.timely(shuttle())).settle();
    edit(shard, RIGHT_DOCK);
    Recomputation job = job(shard, START_MILLIS, START_MILLIS + DAY);
    try (Rejudging judged = judge(shard, job)) {
      var publishing = new Publishing(judged);
      List<Claims.Offer> overtaken = claim(shard, publishing);
      long now = shard.nowMillis();
      shard.deliver(
          Delivery.timely(
              IntStream.range(0, 9).mapToObj(i -> at(210 + i, now + i * 30_000L, -65)).toList()));
      offer(shard, overtaken);
      assertThat(times(shard)).noneMatch(visit -> visit.contains("dock"));

      List<Claims.Offer> fresh = claim(shard, publishing);
      offer(shard, fresh);
      offer(shard, fresh);
    }
    assertThat(times(shard)).filteredOn(visit -> visit.contains("dock")).hasSize(3);
    shard.checkFeed();
  }

  @Test
  void historyThatWasImportedByAFastClockCountsOnceThatIsSetBack() throws IOException {
    LoneShard shard = shard(RIGHT_DOCK);
    shard.passUntil(START_MILLIS + DAY);
    shard.importHistory(shuttle());
    long rightMillis = shard.nowMillis() - 10 * HOUR;
    shard.history().cut();
    shard.history().setClock(new StampClock(shard.history().lastStamp(), rightMillis * 1000));

    try (Rejudging run = judge(shard, jobAt(shard, rightMillis))) {
      assertThat(run.counts().positions()).isEqualTo(shuttle().size());
    }
  }

  @Test
  void aJobThatWasAppliedByAFastClockIsKnownByItsDate() throws IOException {
    LoneShard shard = shard();
    Recomputation job = jobAt(shard, START_MILLIS + DAY);
    note(shard, jobAt(shard, START_MILLIS + 2 * DAY));

    assertThat(shard.archive().recomputed().hasLaterThan(job, START_MILLIS + DAY)).isTrue();
    assertThat(shard.archive().recomputed().hasLaterThan(job, START_MILLIS + 2 * DAY)).isFalse();
  }

  @Test
  @KnownBug("recomputation-by-a-fast-clock")
  void andGivesWayToOneThatBeginsAfterIt() throws IOException {
    LoneShard shard = shard();
    note(shard, jobAt(shard, START_MILLIS + 2 * DAY));
    Recomputation next = jobAt(shard, START_MILLIS + DAY);
    note(shard, next);

    assertThat(shard.archive().recomputed().overlapping(Selection.of(OPERATOR).withDevice("van")))
        .endsWith(next);
  }

  private static Recomputation jobAt(LoneShard shard, long millis) {
    long version = shard.zones.catalog().version();
    return new Recomputation(
        OPERATOR, START_MILLIS, START_MILLIS + 3 * HOUR, Set.of(), Set.of(), version, millis);
  }

  private LoneShard shard(Zone... corrections) throws IOException {
    CatalogWriter zones = Town.zones();
    zones.edit(START_MILLIS - 1_000, List.of(corrections));
    return new LoneShard(zones, folder.resolve("shard-" + shards++));
  }

  private static void edit(LoneShard shard, Zone zone) throws IOException {
    shard.zones.edit(shard.nowMillis(), List.of(zone));
    shard.deliver(List.of());
  }

  private static List<Delivery> trips() {
    return IntStream.range(0, TRIPS)
        .mapToObj(trip -> Town.trip("truck-" + trip, new SplittableRandom(trip)))
        .filter(trip -> trip.getFirst().operator().equals(OPERATOR))
        .flatMap(trip -> Delivery.timely(trip).stream())
        .toList();
  }

  private static List<Delivery> between(List<Delivery> all, long from, long to) {
    return all.stream().filter(each -> each.millis() >= from && each.millis() < to).toList();
  }

  /// Two hours later every truck is far from all zones, so that no stay is open.
  private static List<Position> leave(LoneShard... shards) throws IOException {
    Map<String, Position> last = new TreeMap<>();
    trips().forEach(each -> last.put(each.position().device(), each.position()));
    List<Position> away = new ArrayList<>();
    for (Position was : last.values()) {
      for (int i = 1; i <= 20; i++) {
        long seq = was.seq() == Position.ABSENT ? was.seq() : was.seq() + i;
        long millis = shards[0].nowMillis() + 2 * HOUR + i * 30_000L;
        away.add(Position.of(OPERATOR, was.device(), seq, millis, Town.lat(-5_000 - 100 * i), 10));
      }
    }
    for (LoneShard shard : shards) {
      shard.deliver(Delivery.timely(away)).settle();
    }
    return away;
  }

  /// Three stays of a quarter of an hour at the right dock.
  private static List<Position> shuttle() {
    return IntStream.range(0, 210)
        .mapToObj(i -> at(i, START_MILLIS + i * 30_000L, i / 30 % 2 == 0 ? -300 : 0))
        .toList();
  }

  private static Position at(int index, long millis, double north) {
    return Position.of(OPERATOR, "van", index + 1L, millis, Town.lat(north), Town.lon(1_000));
  }

  private static Recomputation job(LoneShard shard, long from, long to) {
    return new Recomputation(
        OPERATOR, from, to, Set.of(), Set.of(), shard.zones.catalog().version(), shard.nowMillis());
  }

  private static Recomputation job(LoneShard shard, Set<String> zones, Set<String> devices) {
    return new Recomputation(
        OPERATOR,
        0,
        START_MILLIS + DAY,
        zones,
        devices,
        shard.zones.catalog().version(),
        shard.nowMillis());
  }

  /// With so little room that tracks go to disk, and are judged in parts.
  private Rejudging judge(LoneShard shard, Recomputation job) throws IOException {
    return finish(
        new Rejudging(
            job,
            shard.record,
            SlotRange.ALL,
            Long.MIN_VALUE,
            shard.nowMillis(),
            new Rejudging.Room(folder, () -> isDiskFull, 4_096, 700)));
  }

  private static Rejudging finish(Rejudging run) throws IOException {
    boolean more = true;
    while (more) {
      more = run.step();
    }
    assertThat(run.counts().unjudgedDevices()).isZero();
    return run;
  }

  private List<Difference> differences(LoneShard shard, Recomputation job) throws IOException {
    return differences(judge(shard, job));
  }

  static List<Difference> differences(Rejudging begun) throws IOException {
    try (Rejudging run = finish(begun)) {
      return run.proposals()
          .read(Selection.of(OPERATOR), SlotRange.ALL, "", Integer.MAX_VALUE)
          .differences();
    }
  }

  private void apply(LoneShard shard, Recomputation job) throws IOException {
    note(shard, job);
    try (Rejudging run = judge(shard, job)) {
      assertThat(publish(shard, run)).isEmpty();
    }
  }

  private static List<String> docks(LoneShard shard) throws IOException {
    return times(shard).stream().filter(visit -> visit.contains("dock")).toList();
  }

  private static List<String> times(LoneShard shard) throws IOException {
    return shard.visits().stream().map(visit -> visit.device() + " " + Trial.times(visit)).toList();
  }
}
