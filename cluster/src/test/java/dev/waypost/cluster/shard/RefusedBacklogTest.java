package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.limit.Limit;
import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedBacklogTest {
  @TempDir Path folder;

  /// The wait for it runs on, since its end is what lifts the limit.
  @Test
  @KnownBug("refusal-at-a-limit-raises-false-silent")
  void aBacklogThatWouldFreeHeldPositionsIsTakenAtTheirLimit() throws IOException {
    var shard = new VanShard(folder, 1);
    shard.log(List.of(), IntStream.range(0, 10));
    shard.send(IntStream.range(40, 50).mapToObj(RefusedBacklogTest::position).toList());
    var verdicts = new Verdicts(new MemoryBudget(1L << 30));
    var full =
        new LimitVerdict(
            LimitVerdict.Action.REFUSE_POSITIONS, Limit.HELD_POSITIONS.key(), "it is full");
    verdicts.set(Map.of(OPERATOR, full));
    var backlog = new PositionWriter();
    IntStream.range(10, 40).mapToObj(RefusedBacklogTest::position).forEach(backlog::add);

    assertThat(verdicts.refusal(backlog.toByteArray(), shard.engine())).isNull();
  }

  private static Position position(int seq) {
    return Position.of(OPERATOR, "van", seq, VanShard.timeOf(seq), 52, 21);
  }
}
