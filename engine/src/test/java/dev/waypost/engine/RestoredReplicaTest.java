package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// One replica is restored before every tick, so whatever the other remembers outside its snapshots
/// shows as a difference.
class RestoredReplicaTest {
  @Test
  void aStragglerAmongJobZonesIsMendedAlike() {
    SimulationTest.forEach(LongStream.of(416, 421), RestoredReplicaTest::compare);
  }

  private static void compare(long seed) throws IOException {
    Story story = new Story(seed, Trouble.LATENESS).withJobs();
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    Replica running = new Replica(story, IndexOptions.DEFAULT);
    Replica restored = new Replica(story, IndexOptions.DEFAULT);
    for (int second = 0; second < Story.SECONDS; second++) {
      restored.restore(Replica.bytes(restored.engine.capture()), SlotRange.ALL);
      for (Replica replica : List.of(running, restored)) {
        replica.apply(
            Tick.of(Story.millis(second), 1_000, replica.versionAt(second)),
            bySecond.getOrDefault(second, List.of()));
      }
      Replica.assertAgree(second, running, restored);
    }
  }
}
