package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.record.Town.START_MILLIS;
import static java.util.stream.Gatherers.windowFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Holds reviews, recomputations and imports to the visits of a twin, which is told the same
/// [Story] with every dated revision beforehand and every position in time.
///
/// `-Dwaypost.trips=N` and `-Dwaypost.firstTrip=N` choose other stories.
class TwinsTest {
  private static final int TRIPS = Integer.getInteger("waypost.trips", 100);
  private static final int FIRST = Integer.getInteger("waypost.firstTrip", 0);

  /// In these, a zone ends a stay that only the record has, an edit comes just before a recording's
  /// next position, or an import has an uneven step.
  private static final int[] RARE = {195, 654, 411, 666, 384, 402, 742, 665, 465};

  /// In these, a recording is retired or reclassified and goes on, a date follows the last batch,
  /// an import spans a restart or comes live too, or an edit bounds a stay within a sleep.
  private static final int[] RARER = {
    671, 735, 1013, 1033, 1247, 10_001, 10_060, 10_417, 10_467, 10_494, 10_726
  };

  /// In these, a date passes while a batch is on its way or within a long sleep, the filter has
  /// learnt its noise before a night, an import fills a gap that reaches beyond a job's period, or
  /// a recording has no fix after a pause.
  private static final int[] RAREST = {
    11_116, 20_365, 21_238, 21_241, 21_331, 21_341, 21_345, 21_377, 21_626, 22_348, 22_485, 100_080,
    100_341, 21_814, 20_210, 10_518, 102_258, 20_939, 103_092, 103_018, 103_066
  };

  @TempDir Path folder;

  private final AtomicInteger namedAfterAStep = new AtomicInteger();

  @FunctionalInterface
  private interface Law {
    /// What breaks it.
    List<String> check(Story story, LoneShard twin) throws IOException;
  }

  @Test
  void aRecomputationWithNothingNewFindsNothing() {
    hold(
        "idle",
        (story, twin) -> {
          long from = story.random.nextLong(START_MILLIS - HOUR, story.lastMillis());
          return Stream.concat(
                  found(twin, from, from + story.random.nextLong(1, 8 * HOUR)).stream(),
                  found(twin, 0, twin.nowMillis() + DAY).stream())
              .distinct()
              .toList();
        });
  }

  @Test
  void norOnceRetentionHasDroppedSomeOfTheTrack() {
    hold(
        "dropped",
        wider(),
        (story, twin) -> {
          twin.dropPositions(story.random.nextLong(START_MILLIS, story.lastMillis()));
          return found(twin, 0, twin.nowMillis() + DAY);
        });
  }

  @Test
  void norAfterFaultsOfTheClockOrTheCounter() {
    hold("garbled", (story, _) -> afterFaults(story));
  }

  /// In these a counter sticks, and then one time is wrong or the receiver has no fix.
  @ParameterizedTest
  @ValueSource(ints = {10_181, 10_422})
  void andItsRunAgreesWithTheLiveEngine(int seed) {
    hold("stray", IntStream.of(seed), (story, _) -> afterFaults(story));
  }

  @Test
  void latePositionsBesideAStepOfTheClockGiveTheTwinsVisitsOrAreNamed() {
    hold("stepped", IntStream.range(2, 40), (story, _) -> afterStep(story));
    assertThat(namedAfterAStep).hasValueLessThanOrEqualTo(2);
  }

  /// In these the step lies amid the late positions, the counter restarts there, the clock goes
  /// back into a sleep, or it passes a late position's time twice.
  @ParameterizedTest
  @ValueSource(ints = {1, 74, 84, 110, 114, 167, 198, 217, 232, 269, 270, 274, 339, 380})
  void ourOwnClockTellsWhereTheyBelong(int seed) {
    hold("placed", IntStream.of(seed), (story, _) -> afterStep(story));
    assertThat(namedAfterAStep).hasValue(0);
  }

  /// With no `seq`, a backlog has a gap at times that the other clock has had too. The live engine
  /// names its late alerts as a guess, which excuses no visit here.
  @ParameterizedTest
  @ValueSource(ints = {83, 139, 187, 278})
  void alsoWhereTheLiveEngineHasHadToGuess(int seed) {
    hold(
        "placed",
        IntStream.of(seed),
        (story, _) -> afterStep(story, each -> each.cause() != Unjudged.Cause.ORDER));
    assertThat(namedAfterAStep).hasValue(0);
  }

  @Test
  void aStepThatMayLieInEitherOfTwoSleepsIsNamed() {
    hold("hidden", IntStream.of(197), (story, _) -> afterStep(story));
    assertThat(namedAfterAStep).hasValue(1);
  }

  /// They fill a gap that the engine has forgotten, at times that the clock has passed twice.
  @ParameterizedTest
  @ValueSource(ints = {134, 441})
  void aFewFromBeforeAStepBackAreNoRestart(int seed) {
    hold("amid", IntStream.of(seed), (story, _) -> afterStep(story));
    assertThat(namedAfterAStep).hasValue(0);
  }

  private List<String> afterStep(Story story) throws IOException {
    return afterStep(story, _ -> true);
  }

  private List<String> afterStep(Story story, Predicate<Unjudged> counts) throws IOException {
    int from = story.random.nextInt(story.positions.size());
    long stepMillis =
        (story.random.nextBoolean() ? 1 : -1) * story.random.nextLong(4 * MINUTE, 2 * HOUR);
    Set<Position> withheld = Set.copyOf(story.someStretches());
    List<Delivery> all = new ArrayList<>();
    List<Delivery> timely = new ArrayList<>();
    List<Position> late = new ArrayList<>();
    for (Delivery each : Delivery.timely(story.positions)) {
      Position was = each.position();
      Position is =
          Story.copy(was, was.seq(), was.timeMillis() + (all.size() < from ? 0 : stepMillis));
      all.add(new Delivery(is, each.millis()));
      if (withheld.contains(was)) {
        late.add(is);
      } else {
        timely.add(all.getLast());
      }
    }
    LoneShard shard =
        Story.shardWith(folder, List.of()).deliver(timely).settle().send(late).settle();
    LoneShard twin = Story.shardWith(folder, List.of()).deliver(all);
    List<Unjudged> named =
        Unjudged.since(shard.record.notes, null, 0).stream().filter(counts).toList();
    List<String> wrong = butForClocks(differences(shard, twin));
    if (named.isEmpty()) {
      return wrong;
    }
    namedAfterAStep.incrementAndGet();
    return billsOutside(named, shard).equals(billsOutside(named, twin)) ? List.of() : wrong;
  }

  private static List<String> billsOutside(List<Unjudged> named, LoneShard shard)
      throws IOException {
    return shard.visits().stream()
        .filter(
            visit ->
                named.stream()
                    .noneMatch(
                        each ->
                            visit.enteredAtMillis() <= each.toMillis()
                                && visit.endMillis() >= each.fromMillis()))
        .map(TwinsTest::bill)
        .toList();
  }

  private static List<String> butForClocks(List<String> found) {
    return found.stream().filter(each -> !each.startsWith("CLOCK")).toList();
  }

  private List<String> afterFaults(Story story) throws IOException {
    return butForClocks(
        foundAfter(story, Delivery.garbled(Delivery.timely(story.positions), story.random)));
  }

  private List<String> foundAfter(Story story, List<Delivery> deliveries) throws IOException {
    LoneShard shard = Story.shardWith(folder, story.dated).deliver(deliveries).settle();
    return found(shard, START_MILLIS - DAY, shard.nowMillis() + DAY);
  }

  @Test
  void latePositionsGiveTheTwinsVisits() {
    hold(
        "late",
        (story, twin) -> {
          List<Position> late = story.someStretches();
          LoneShard shard = story.tell(folder, story.dated, late);
          if (story.random.nextBoolean()) {
            recompute(shard);
          }
          return differences(shard.send(late), twin);
        });
  }

  @Test
  void soDoBacklogsThatComeAsTheirOutagesEnd() {
    hold(
        "outage",
        wider(),
        (story, twin) -> {
          story.holdUp(story.someStretches());
          return differences(story.tell(folder, story.dated, List.of()), twin);
        });
  }

  @Test
  void soDoLatePositionsThatComeInPiecesAfterRetentionHasDroppedOlderOnes() {
    hold("pieces", IntStream.concat(wider(), IntStream.of(102_258)), this::afterRetention);
  }

  private List<String> afterRetention(Story story, LoneShard twin) throws IOException {
    List<Position> late = story.someStretches();
    LoneShard shard = story.tell(folder, story.dated, late);
    if (!late.isEmpty() && story.kind == Story.Kind.LIVE) {
      shard.dropPositions(late.getFirst().timeMillis() - 15 * HOUR - story.random.nextLong(HOUR));
    }
    List<List<Position>> pieces =
        new ArrayList<>(late.stream().gather(windowFixed(late.size() / 3 + 1)).toList());
    Collections.shuffle(pieces, story.random);
    for (List<Position> piece : pieces) {
      shard.send(piece).passUntil(shard.nowMillis() + story.random.nextLong(10 * MINUTE));
    }
    return differences(shard, twin);
  }

  @Test
  void aReviewThatLacksWhatTheFilterHadLearntChangesOnlyWhatItsPositionChanges() {
    hold(
        "cold",
        IntStream.of(27),
        (story, twin) -> {
          Position late = story.positions.get(story.positions.size() * 2 / 3);
          LoneShard shard = story.tell(folder, story.dated, List.of(late));
          shard.dropPositions(late.timeMillis() - 5 * MINUTE);
          return differences(shard.send(List.of(late)), twin);
        });
  }

  @Test
  void soDoImportsThatOverlapLivePositionsAlsoIfTheyThenComeLive() {
    hold("imported", this::afterImport);
  }

  @Test
  void soDoesHistoryFromBeforeTheFirstLivePosition() {
    hold(
        "history",
        IntStream.concat(wider(), IntStream.of(101_028, 101_098, 102_339)),
        (story, twin) -> {
          List<Position> first = story.someFirst();
          LoneShard shard = Story.shardWith(folder, story.dated);
          shard.importHistory(first);
          recompute(story, story.tellTo(shard, first), twin);
          return differences(shard, twin);
        });
  }

  /// The delay of a batch sender shrinks in a sleep, which is just what a leap of a slow clock
  /// gives. That step is named, as it is for the twin, and the import still corrects what lies
  /// before it.
  @Test
  void alsoBeforeAStepThatMayBeALeapOfTheClock() {
    hold(
        "rarest",
        IntStream.of(102_181),
        (story, twin) -> {
          List<String> named = found(twin, 0, twin.nowMillis());
          assertThat(named).singleElement().asString().startsWith("CLOCK");
          return afterImport(story, twin).equals(named) ? List.of() : List.of("other visits");
        });
  }

  @Test
  void alsoIfTheyHaveNoCounterAndSpanAReboot() {
    var spanning = new AtomicInteger();
    hold(
        "reboot",
        IntStream.range(0, Integer.getInteger("waypost.trips", 120)).filter(TwinsTest::reboots),
        (story, twin) -> {
          int reboot = story.firstReboot();
          List<Position> late = story.clearOfActs(reboot - 1 - story.random.nextInt(20), 40);
          LoneShard shard = story.tell(folder, story.dated, late);
          shard.importHistory(Van.exported(late, millis -> millis));
          recompute(shard);
          spanning.addAndGet(story.restartsAmong(Set.copyOf(late)) ? 1 : 0);
          return differences(shard, twin);
        });
    assertThat(spanning).hasValueGreaterThan(3);
  }

  private static boolean reboots(int seed) {
    return new Story(seed).firstReboot() > 0;
  }

  @Test
  void alsoIfAnImportMovesAStayThatGoesOnToTheNextBay() {
    hold("open", IntStream.of(661), this::afterImport);
  }

  private List<String> afterImport(Story story, LoneShard twin) throws IOException {
    List<Position> late = new ArrayList<>(story.someStretches());
    if (story.isWide) {
      late.remove(story.positions.getFirst()); // What lies before that meets the import's zones.
    }
    LoneShard shard = story.tell(folder, story.dated, late);
    Set<Position> exact = Set.copyOf(late);
    boolean counts = story.isWide && (story.restartsAmong(exact) || story.random.nextInt(4) == 0);
    shard.importHistory(
        story.positions.stream()
            .map(
                each ->
                    Story.copy(
                        each,
                        counts ? each.seq() : Position.ABSENT,
                        exact.contains(each) ? each.timeMillis() : each.timeMillis() / 1000 * 1000))
            .toList());
    recompute(story, shard, twin);
    return differences(story.random.nextBoolean() ? shard.send(late) : shard, twin);
  }

  @Test
  void soDoBackdatedRevisionsOnceTheyAreRecomputed() {
    hold(
        "backdated",
        (story, twin) -> {
          List<Position> late = story.someStretches();
          LoneShard shard = story.tell(folder, List.of(), late);
          for (Zone zone : story.dated) {
            shard.edit(zone);
          }
          shard.passUntil(shard.nowMillis() + 4 * HOUR);
          recompute(story, shard, twin);
          List<String> again = found(shard, 0, shard.nowMillis());
          return again.isEmpty() ? differences(shard.send(late), twin) : again;
        });
  }

  private static void recompute(LoneShard shard) throws IOException {
    Jobs.apply(shard, Jobs.begin(shard, START_MILLIS - DAY, shard.nowMillis() + DAY));
  }

  /// In one job, or in two. A stay that is still going on is left as it is, and named. Both vans
  /// then report from out of town, and it is recomputed again.
  private static void recompute(Story story, LoneShard shard, LoneShard twin) throws IOException {
    if (story.isWide && story.random.nextBoolean()) {
      long cutMillis =
          story.positions.get(story.random.nextInt(story.positions.size())).timeMillis();
      Jobs.apply(shard, Jobs.begin(shard, cutMillis, shard.nowMillis() + DAY));
      Jobs.apply(shard, Jobs.begin(shard, START_MILLIS - DAY, cutMillis));
    } else {
      recompute(shard);
    }
    if (story.isWide
        && found(shard, 0, shard.nowMillis()).stream()
            .anyMatch(each -> each.startsWith("STAY_GOES_ON"))) {
      long nowMillis = shard.nowMillis();
      story.leaveTown(shard, nowMillis);
      story.leaveTown(twin, nowMillis);
      recompute(shard);
    }
  }

  private static List<String> found(LoneShard shard, long from, long to) throws IOException {
    long kept = shard.archive().keptFromMillis().applyAsLong(Town.OPERATOR);
    Jobs.Preview preview = Jobs.preview(shard, Jobs.begin(shard, Math.max(from, kept), to));
    return Stream.concat(
            preview.differences().stream()
                .map(
                    each ->
                        each.change()
                            + " "
                            + bill(each.visit())
                            + (each.before() == null ? "" : " from " + bill(each.before()))),
            preview.unjudged().stream()
                .map(each -> each.cause() + " from " + (each.fromMillis() - START_MILLIS)))
        .toList();
  }

  /// Once both have been silent for so long that every date has passed.
  private static List<String> differences(LoneShard shard, LoneShard twin) throws IOException {
    long endMillis = shard.nowMillis() + 5 * HOUR;
    List<List<String>> both = new ArrayList<>();
    for (LoneShard each : List.of(shard, twin)) {
      each.passUntil(endMillis);
      each.settle().checkFeed();
      both.add(each.visits().stream().map(TwinsTest::bill).toList());
    }
    List<String> extra = new ArrayList<>(both.getFirst());
    List<String> wrong = new ArrayList<>();
    both.getLast().stream()
        .filter(each -> !extra.remove(each))
        .forEach(each -> wrong.add("lacks " + each));
    extra.forEach(each -> wrong.add("has " + each));
    return wrong.isEmpty() ? found(shard, 0, endMillis) : wrong;
  }

  private static String bill(Visit visit) {
    return Trial.times(visit)
        + " less "
        + Math.round(visit.unobservedMillis() / 1000.0)
        + (visit.exitedAtMillis() == null ? "" : " r" + visit.revision());
  }

  private static IntStream wider() {
    int first = Math.max(FIRST, Story.FIRST_WIDER);
    return IntStream.range(first, first + Integer.getInteger("waypost.trips", 50));
  }

  private void hold(String name, Law law) {
    hold(
        name,
        Stream.of(
                IntStream.range(FIRST, FIRST + TRIPS),
                IntStream.of(RARE),
                IntStream.of(RARER),
                IntStream.of(RAREST))
            .flatMapToInt(seeds -> seeds)
            .distinct(),
        law);
  }

  private void hold(String name, IntStream seeds, Law law) {
    assertThat(broken(name, seeds, law)).isEmpty();
  }

  private Set<Integer> broken(String name, IntStream seeds, Law law) {
    SortedMap<Integer, String> broken = new ConcurrentSkipListMap<>();
    seeds
        .parallel()
        .forEach(
            seed -> {
              var story = new Story(seed);

              try {
                List<String> wrong = law.check(story, story.tell(folder, story.dated, List.of()));
                if (!wrong.isEmpty()) {
                  broken.put(seed, wrong + " in " + story);
                }
              } catch (AssertionError e) {
                broken.put(seed, e.getMessage() + " in " + story);
              } catch (IOException | RuntimeException e) {
                throw new AssertionError("story " + seed + " fails", e);
              }
            });
    System.out.println(name + ": " + broken.size() + " stories differ");
    broken.forEach((seed, what) -> System.out.println(name + " " + seed + ": " + what));
    return broken.keySet();
  }
}
