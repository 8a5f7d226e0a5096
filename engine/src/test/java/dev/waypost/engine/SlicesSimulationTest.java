package dev.waypost.engine;

import static dev.waypost.engine.SimulationTest.assertSamePairs;
import static dev.waypost.engine.SimulationTest.checkPromises;
import static dev.waypost.engine.SimulationTest.forEach;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Slices change no device's alerts, and threads change nothing at all. For a long run, add
/// `-Dseeds=1000`.
class SlicesSimulationTest {
  @Test
  void eachDeviceHasTheAlertsThatOneEngineGivesIt() {
    forEach(Story.seeds(6), seed -> compareWithOneEngine(storyOf(seed, Trouble.NONSENSE), seed));
  }

  @Test
  void replicasAgreeUnderStrainWhateverTheirThreadsDo() {
    forEach(Story.seeds(6), seed -> compareReplicas(storyOf(seed, Trouble.EXTREMES), seed));
  }

  @Test
  void aTimeInOurFutureHoldsUpNoDevice() throws IOException {
    compareWithOneEngine(storyOf(1020, Trouble.NONSENSE), 1020);
  }

  @Test
  void aSilentDeviceThatIsRetiredAndComesBackCanFallSilentAgain() throws IOException {
    compareReplicas(storyOf(1067, Trouble.EXTREMES), 1067);
  }

  private static Story storyOf(long seed, Trouble trouble) {
    var story = new Story(seed, trouble);
    return switch ((int) (seed % 3)) {
      case 0 -> story;
      case 1 -> story.withJobs();
      default -> story.withZoneLimits();
    };
  }

  /// One replica has slices from the start. Another goes over from the plain engine's state at some
  /// second, is compacted with it, and later splits at any slot.
  private static void compareWithOneEngine(Story story, long seed) throws IOException {
    var random = new Random(seed);
    var plain = new Replica(story, IndexOptions.DEFAULT);
    var sliced = new SlicedReplica(new Engine(plain.zones.catalog()), Workers.ALONE);
    List<SlicedReplica> later = new ArrayList<>();
    List<Alert> ofLater = new ArrayList<>();
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    int goesOverAt = random.nextInt(Story.SECONDS / 2);
    int splitsAt = goesOverAt + random.nextInt(Story.SECONDS / 2);
    int compactsAt = Story.SECONDS - random.nextInt(100);
    for (int second = 0; second < Story.SECONDS + 300; second++) {
      long elapsed = second > Story.SECONDS ? 400_000 : 1_000;
      var tick =
          new Tick(
              Story.millis(second) + (second > Story.SECONDS ? second * 400_000L : 0),
              elapsed,
              plain.versionAt(second),
              second % 200 > 190 ? Map.of("filtered", new Delay(elapsed, 3_000, 1_500)) : Map.of(),
              second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
              Tick.Portion.UNMETERED);
      List<Arrival> arrivals = bySecond.getOrDefault(second, List.of());
      List<SlicedReplica> all = new ArrayList<>(later);
      all.add(sliced);
      if (random.nextInt(300) == 0) {
        plain.engine.reclassify(null, tick.catalogVersion());
        all.forEach(each -> each.engine.reclassify(null, tick.catalogVersion()));
      }
      if (random.nextInt(200) == 0) {
        plain.engine.noteRefusals(Set.of("strict"), tick);
        all.forEach(each -> each.engine.noteRefusals(Set.of("strict"), tick));
      }
      plain.apply(tick, arrivals);
      all.forEach(each -> each.apply(tick, arrivals.stream().map(Arrival::sent).toList()));
      if (second == goesOverAt) {
        ofLater.addAll(plain.log.cursor().drain());
        var saved = new ByteArrayInputStream(Replica.bytes(plain.engine.capture()));
        later.add(
            new SlicedReplica(
                Engine.restore(plain.zones.catalog(), Spill.HEAP, saved, SlotRange.ALL),
                SlicedReplica.THREADS));
      }
      if (second == splitsAt) {
        later.add(later.getFirst().splitAt(random.nextInt(1, SlotRange.SLOTS)));
      }
      if (second == compactsAt) {
        Compaction compaction = plain.compact(Story.millis(second - 400), Long.MIN_VALUE);
        for (SlicedReplica each : all) {
          each.compact(compaction);
        }
      }
    }
    assertThat(sliced.engine.slices()).hasSizeGreaterThan(3);
    List<Alert> alerts = plain.finish();
    assertSamePairs(sliced.finish(), alerts);
    later.forEach(each -> ofLater.addAll(each.finish()));
    assertSamePairs(ofLater, alerts);
    for (Counter counter : Counter.values()) {
      assertThat(sliced.engine.count(counter))
          .as("%s", counter)
          .isEqualTo(plain.engine.count(counter));
    }
  }

  /// Ticks are uneven and metered. One replica has a thread for each slice, and another goes on
  /// from saved states. At the split, its upper half is loaded from what the first hands over.
  private static void compareReplicas(Story story, long seed) throws IOException {
    var random = new Random(seed);
    var zones = new Replica(story, IndexOptions.DEFAULT);
    var catalog = zones.zones.catalog();
    var first = new SlicedReplica(new Engine(catalog), Workers.ALONE);
    var threaded = new SlicedReplica(new Engine(catalog), SlicedReplica.THREADS);
    var restless = new SlicedReplica(new Engine(catalog), Workers.ALONE);
    List<List<SlicedReplica>> shards = new ArrayList<>(List.of(List.of(first, threaded, restless)));
    int stride = 1 + random.nextInt(4) * random.nextInt(6);
    Map<Integer, List<Position>> byTick =
        story.arrivals.stream()
            .collect(groupingBy(each -> each.second() / stride, mapping(Arrival::sent, toList())));
    int splitsAt = random.nextInt(Story.SECONDS) / stride * stride;
    int ticksBehind = 0;
    List<String> retirements = new ArrayList<>();
    for (int second = 0; second < Story.SECONDS + 300; second += stride) {
      Tick tick = strained(second, stride, zones.versionAt(second), random);
      Position retired =
          random.nextInt(100) == 0
              ? story.arrivals.get(second % story.arrivals.size()).sent()
              : null;
      if (retired != null) {
        retirements.add(retired.operator() + "/" + retired.device());
      }
      for (List<SlicedReplica> replicas : shards) {
        for (SlicedReplica each : replicas) {
          each.apply(tick, byTick.getOrDefault(second / stride, List.of()));
          if (second % 50 == 0) {
            var audited = new ByteArrayOutputStream();
            each.engine.audit().writeTo(audited);
            assertThat(audited.toByteArray()).isEqualTo(each.saved());
          }
          if (retired != null) {
            each.engine.retire(retired.operator(), retired.device());
          }
        }
        SlicedReplica last = replicas.getLast();
        if (random.nextInt(10) == 0) {
          byte[] saved = replicas.get(random.nextInt(3)).saved();
          assertThat(last.saved()).as("the state at second %d", second).isEqualTo(saved);
          last.restore(catalog, LongPastTest.NO_ROOM, saved, last.slots);
        }
        assertThat(replicas.stream().map(each -> each.engine.digest()).distinct())
            .as("at second %d", second)
            .hasSize(1);
        assertThat(last.engine.count(Counter.HELD))
            .isEqualTo(replicas.getFirst().engine.count(Counter.HELD));
        assertThat(last.engine.operatorsBehind())
            .isEqualTo(replicas.getFirst().engine.operatorsBehind());
      }
      ticksBehind += first.engine.operatorsBehind().isEmpty() ? 0 : 1;
      if (second == splitsAt) {
        int slot = random.nextInt(1, SlotRange.SLOTS);
        List<SlicedReplica> upper =
            List.of(first.splitAt(slot), threaded.splitAt(slot), restless.splitAt(slot));
        SlicedReplica loaded = upper.getLast();
        loaded.restore(catalog, Spill.HEAP, upper.getFirst().saved(), loaded.slots);
        shards.add(upper);
      }
    }
    assertThat(ticksBehind).isPositive();
    List<Alert> alerts = new ArrayList<>();
    for (List<SlicedReplica> replicas : shards) {
      replicas.forEach(SlicedReplica::finish);
      byte[] log = replicas.getFirst().log.toByteArray();
      assertThat(replicas).allSatisfy(each -> assertThat(each.log.toByteArray()).isEqualTo(log));
      alerts.addAll(replicas.getFirst().alerts());
    }
    assertThat(alerts.stream().map(Alert::id)).isNotEmpty().doesNotHaveDuplicates();
    checkPromises(alerts, retirements);
  }

  private static Tick strained(int second, int stride, long version, Random random) {
    long elapsed = second > Story.SECONDS ? 400_000 : random.nextInt(2_000 * stride);
    long lagMillis = second < Story.SECONDS && second % 100 > 90 ? random.nextInt(40_000) : 0;
    var delay = new Delay(random.nextLong(elapsed + 1), lagMillis, lagMillis / 2);
    return new Tick(
        Story.millis(second) + (second > Story.SECONDS ? second * 400_000L : 0),
        elapsed,
        version,
        lagMillis == 0 ? Map.of() : Map.of("filtered", delay),
        second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
        new Tick.Portion(random.nextInt(3) * random.nextInt(200), random.nextInt(3) * 20L),
        new Allowance(
            1 + random.nextInt(random.nextBoolean() ? 10 : 3_000),
            second % 400 > 300 ? Map.of("strict", 1 + random.nextInt(40)) : Map.of(),
            Set.of()));
  }
}
