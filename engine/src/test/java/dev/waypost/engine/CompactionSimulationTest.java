package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.pipeline.UndecidedPositions;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Seeded [Story] runs in which the catalog is compacted every minute or so. For a long run, add
/// `-Dseeds=5000`.
class CompactionSimulationTest {
  private static final int LAST_SECOND = Story.SECONDS + 300;
  private static final long BACKLOG_MILLIS = 300_000;

  /// Job zones far from the yard come and go, so that every compaction changes the handles.
  private static Story story(long seed, Trouble trouble) {
    Story story = seed % 3 == 1 ? new Story(seed, trouble).withJobs() : new Story(seed, trouble);
    for (int second = -500; second < LAST_SECOND; second += 20) {
      String id = "job" + second;
      story.edits.add(new Story.Edit(Zone.of("strict", id, Shape.circle(20, 20, 50)), second));
      story.edits.add(new Story.Edit(Zone.deletion("strict", id), second + 5));
    }
    story.edits.sort((one, other) -> Integer.compare(one.second(), other.second()));
    return story;
  }

  @Test
  void aHorizonThatEveryDeviceHasPassedChangesNoAlert() {
    SimulationTest.forEach(Story.seeds(20), seed -> compareWithUncompacted(seed, true));
  }

  /// In these stories, no position is undecided for longer than the horizon's age.
  @Test
  void norDoesOneThatWaitsForNobody() {
    SimulationTest.forEach(
        LongStream.rangeClosed(1, 20), seed -> compareWithUncompacted(seed, false));
  }

  @Test
  void aSuspectFromBeforeTheHorizonMeetsNoLaterZone() {
    SimulationTest.forEach(LongStream.of(336), seed -> compareWithUncompacted(seed, false));
  }

  @Test
  void aDeviceThatIsNewAfterACompactionHasMetNoEdit() {
    SimulationTest.forEach(LongStream.of(501), seed -> compareWithUncompacted(seed, false));
  }

  @Test
  void norDoesItChangeLongWaitsStragglersOrUndecidedLateVisits() {
    SimulationTest.forEach(
        LongStream.of(974, 1_023, 1_408, 1_981, 2_202), seed -> compareWithUncompacted(seed, true));
  }

  @Test
  void anyHorizonLeavesReplicasAlikeAndThePromisesKept() {
    SimulationTest.forEach(Story.seeds(10), seed -> compareReplicas(seed, Trouble.LATENESS));
    SimulationTest.forEach(Story.seeds(10), seed -> compareReplicas(seed, Trouble.NONSENSE));
    SimulationTest.forEach(Story.seeds(10), seed -> compareReplicas(seed, Trouble.EXTREMES));
  }

  /// Devices report to the end, and are then silent for hours, in which the zones are redrawn
  /// twice. If `waits`, the horizon stays a backlog before any undecided position, as on a cluster.
  private static void compareWithUncompacted(long seed, boolean waits) throws IOException {
    Story story = story(seed, Trouble.LATENESS);
    Set<String> lasting =
        story.arrivals.stream()
            .filter(arrival -> arrival.position().timeMillis() > Story.millis(Story.SECONDS - 60))
            .map(CompactionSimulationTest::device)
            .collect(toSet());
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream()
            .filter(arrival -> lasting.contains(device(arrival)))
            .collect(groupingBy(Arrival::second));
    for (int hour = 2; hour <= 3; hour++) {
      for (Story.Edit edit : new Story(seed + hour, Trouble.LATENESS).edits) {
        if (edit.zone().effectiveAtMillis() == null) {
          story.edits.add(new Story.Edit(edit.zone(), hour * 3_600 + 100));
        }
      }
    }
    Random random = new Random(seed);
    Replica plain = new Replica(story, IndexOptions.DEFAULT);
    Replica compacted = new Replica(story, IndexOptions.DEFAULT);
    // In about one story of a thousand, a late visit holds the last compactions back. That story
    // goes on until the visit is decided, and must then have shrunk like any other.
    boolean isHeldBack = false;
    for (int second = 0, step = 1; second < 4 * 3_600 || isHeldBack; second += step) {
      assertThat(1_000L * (second - LAST_SECOND)).isLessThan(UndecidedPositions.LONGEST_MILLIS);
      for (Replica replica : List.of(plain, compacted)) {
        replica.apply(
            Tick.of(Story.millis(second), 1_000L * step, replica.versionAt(second)),
            bySecond.getOrDefault(second, List.of()));
      }
      assertThat(takeMended(compacted)).isEqualTo(takeMended(plain));
      step = second < LAST_SECOND ? 1 : 100;
      if (second < LAST_SECOND - 100 && random.nextInt(60) == 0) {
        compact(compacted, second, 450_000, waits);
      } else if (second >= 7_200 && second % 3_600 == 0) {
        isHeldBack = waits && compacted.engine.undecidedSinceMillis() < Long.MAX_VALUE;
        compact(compacted, second, 0, waits);
      }
    }
    List<Alert> alerts = compacted.finish();
    SimulationTest.checkPromises(alerts);
    SimulationTest.assertSamePairs(alerts, plain.finish());
    assertThat(compacted.zones.catalog().revisions().count())
        .isLessThan(plain.zones.catalog().revisions().count() / 2);
  }

  private static Set<String> takeMended(Replica replica) {
    return replica.engine.takeOutcome().mended().stream()
        .map(each -> DeviceKey.operator(each.key(), 0) + "/" + DeviceKey.device(each.key(), 0))
        .collect(toSet());
  }

  private static void compact(Replica replica, int second, long ageMillis, boolean waits)
      throws IOException {
    long undecided = waits ? replica.engine.undecidedSinceMillis() : Long.MAX_VALUE;
    long horizonMillis = Math.min(Story.millis(second) - ageMillis, undecided - BACKLOG_MILLIS);
    if (horizonMillis >= replica.zones.catalog().horizon().timeMillis()) {
      replica.compact(horizonMillis, horizonMillis);
    }
  }

  private static String device(Arrival arrival) {
    return arrival.position().operator() + "/" + arrival.position().device();
  }

  /// The horizon is often but seconds old, and backlogs are read a few positions at a time. One
  /// replica also restarts from the other's snapshots.
  private static void compareReplicas(long seed, Trouble trouble) throws IOException {
    Story story = story(seed, trouble);
    Random random = new Random(seed);
    List<Replica> all =
        Stream.generate(() -> new Replica(story, IndexOptions.DEFAULT)).limit(3).toList();
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    Replica cramped = all.get(1);
    cramped.spill = LongPastTest.NO_ROOM;
    int horizon = -400;
    for (int second = 0; second < LAST_SECOND; second++) {
      boolean compacts = random.nextInt(40) == 0;
      horizon = compacts ? random.nextInt(horizon, second + 1) : horizon;
      var allowance = new Allowance(1 + random.nextInt(10), Map.of("filtered", 1), Set.of());
      for (Replica replica : all) {
        replica.apply(
            Tick.of(Story.millis(second), 1_000, replica.versionAt(second)).within(allowance),
            bySecond.getOrDefault(second, List.of()));
        if (compacts) {
          replica.compact(Story.millis(horizon), Story.millis(0));
        }
      }
      Replica.assertAgree(second, all.getFirst(), all.getLast(), cramped);
      if (random.nextInt(50) == 0) {
        cramped.restore(Replica.bytes(cramped.engine.capture()), SlotRange.ALL);
        all.getLast().restore(Replica.bytes(all.getFirst().engine.capture()), SlotRange.ALL);
      }
    }
    List<Alert> alerts = all.getFirst().finish();
    SimulationTest.checkPromises(alerts);
    assertThat(all.getLast().finish()).isEqualTo(alerts);
    assertThat(cramped.finish()).isEqualTo(alerts);
  }
}
