package dev.waypost.server.tracker;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.problem.Problem;
import dev.waypost.testing.KnownBug;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KafkaSaverTest {
  @Test
  @KnownBug("kafka-source-stops-with-one-shard")
  void aShardWithNoQuorumStopsOnlyItsOwnDevices() {
    var rows = new PositionWriter();
    rows.add(Position.of("acme", "stranded", 1, 1, 52, 21));
    rows.add(Position.of("acme", "van", 1, 1, 52, 21));
    var saver = new KafkaSaver(KafkaSaverTest::save, new WayIn("kafka", new SimpleMeterRegistry()));
    assertThatCode(() -> saver.save(rows, false, () -> {})).doesNotThrowAnyException();
  }

  private static CompletableFuture<Void> save(PositionWriter rows) {
    var first = rows.cursor();
    return first.next() && first.device().equals("stranded")
        ? CompletableFuture.failedFuture(Problem.unavailable("its shard has no quorum"))
        : CompletableFuture.completedFuture(null);
  }
}
