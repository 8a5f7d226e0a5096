package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;

import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DebtTest {
  private static final int ZONES = 10_000;

  /// An allowance grows with the cores, and these cost some twenty entries' worth.
  private static final int DEVICES = 8 * Runtime.getRuntime().availableProcessors();

  @Test
  void aCrowdedOperatorsDebtIsPaidOffThoughNothingElseWantsAnEntry(@TempDir Path directory)
      throws IOException {
    var rows = new PositionWriter();
    for (int i = 0; i < DEVICES; i++) {
      rows.add(Position.of(OPERATOR, "van " + i, 1, 1_700_000_000_000L, 52.5, 21.5));
    }
    try (var cluster = new TestShards(directory)) {
      cluster.verdicts.setShare(0.01);
      List<String> yards = IntStream.range(0, ZONES).mapToObj(i -> "yard " + i).toList();
      IDS.forEach(id -> cluster.zones(id).add(yards, 22));
      cluster.any().awaitCatalog(2, Duration.ofMinutes(1)).join();
      await()
          .ignoreExceptions()
          .until(
              () ->
                  cluster
                          .any()
                          .append(SlotRange.ALL, 1, 0, Origin.anonymous(0), rows.toByteArray())
                          .join()
                      != null);

      await()
          .atMost(Duration.ofMinutes(2))
          .ignoreExceptions()
          .until(() -> cluster.replica(cluster.owner(FIRST), FIRST).withEngine(DebtTest::isDone));
    }
  }

  private static boolean isDone(ShardEngine engine) {
    return engine.count(Counter.ALERTS) == (long) DEVICES * ZONES && !engine.isBehind(OPERATOR);
  }
}
