package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.store.Visit;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @TempDir Path folder;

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
  @KnownBug("recomputing-beside-clock-faults")
  void norAfterFaultsOfTheClockOrTheCounter() {
    hold("garbled", IntStream.of(10, 34, 40, 57, 63, 70), (story, _) -> afterFaults(story));
  }

  @Test
  void butForAFewOfThoseStories() {
    assertThat(broken("garbled", IntStream.range(0, 100), (story, _) -> afterFaults(story)))
        .isSubsetOf(10, 34, 40, 57, 63, 70);
  }

  private List<String> afterFaults(Story story) throws IOException {
    return foundAfter(story, Delivery.garbled(Delivery.timely(story.positions), story.random))
        .stream()
        .filter(each -> !each.startsWith("CLOCK"))
        .toList();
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
  void soDoImportsThatOverlapLivePositionsAlsoIfTheyThenComeLive() {
    hold("imported", this::afterImport);
  }

  @Test
  @KnownBug("rare-stories-differ-from-their-twins")
  void alsoInTheRarestStories() {
    hold("rarest", IntStream.of(661, 671, 735), this::afterImport);
  }

  private List<String> afterImport(Story story, LoneShard twin) throws IOException {
    List<Position> late = story.someStretches();
    LoneShard shard = story.tell(folder, story.dated, late);
    Set<Position> exact = Set.copyOf(late);
    shard.importHistory(
        story.positions.stream()
            .map(
                each ->
                    Story.copy(
                        each,
                        Position.ABSENT,
                        exact.contains(each) ? each.timeMillis() : each.timeMillis() / 1000 * 1000))
            .toList());
    recompute(shard);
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
          recompute(shard);
          List<String> again = found(shard, 0, shard.nowMillis());
          return again.isEmpty() ? differences(shard.send(late), twin) : again;
        });
  }

  private static void recompute(LoneShard shard) throws IOException {
    Jobs.apply(shard, Jobs.begin(shard, START_MILLIS - DAY, shard.nowMillis() + DAY));
  }

  private static List<String> found(LoneShard shard, long from, long to) throws IOException {
    Jobs.Preview preview = Jobs.preview(shard, Jobs.begin(shard, from, to));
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

  private void hold(String name, Law law) {
    hold(
        name,
        IntStream.concat(IntStream.range(FIRST, FIRST + TRIPS), IntStream.of(RARE)).distinct(),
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
              } catch (IOException | RuntimeException | AssertionError e) {
                throw new AssertionError("story " + seed + " fails", e);
              }
            });
    System.out.println(name + ": " + broken.size() + " stories differ");
    broken.forEach((seed, what) -> System.out.println(name + " " + seed + ": " + what));
    return broken.keySet();
  }
}
