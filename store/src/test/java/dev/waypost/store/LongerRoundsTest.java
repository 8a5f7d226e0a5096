package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongerRoundsTest {
  /// Replicas of release 0.5.0 and of this one must cut at the same entry.
  @ParameterizedTest
  @CsvSource({"V5, 5", "V6, 15"})
  void aHeadIsCutByTheRulesOfItsEntries(Rules rules, long left, @TempDir Path folder)
      throws IOException {
    ShardHistory history =
        ShardHistory.open(
            new SegmentFolder(folder),
            SlotRange.ALL,
            Manifest.empty(SlotRange.ALL),
            Runnable::run,
            new SegmentSizes(10, 1 << 20, 20));
    var context = new ShardHistory.Context(0, 0, List.of(), List.of(), Map.of(), rules);
    for (int seq = 1; seq <= 35; seq++) {
      var rows = new PositionWriter();
      rows.add(Position.of("acme", "van", seq, seq, 52, 21));
      var batch = new PositionBatch().decode(rows.array(), 0, rows.size());
      history.append(1_000L * seq, batch, new byte[0], 0, context);
    }

    assertThat(history.openPositions()).isEqualTo(left);
  }
}
