package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A parked van gives a few coarse fixes in the depot. Release 0.5.0 made a visit of them, and
/// today's rules do not. What was decided stays after an upgrade.
class UpgradedTracksTest {
  @TempDir Path folder;

  private final List<Position> track = new ArrayList<>();
  private LoneShard shard;
  private List<Visit> decided;

  @BeforeEach
  void upgrade() throws IOException {
    for (int i = 0; i < 60; i++) {
      boolean isCoarse = i >= 30 && i < 38;
      track.add(
          Position.of(
                  OPERATOR,
                  Story.DEVICE,
                  i + 1L,
                  minute(i),
                  Town.lat(i % 3),
                  Town.lon((isCoarse ? 0 : -300) + i % 2))
              .withAccuracy(isCoarse ? 450 : 5));
    }
    assertThat(judgedBy(Rules.CURRENT).visits()).isEmpty();
    shard = judgedBy(Rules.V5);
    decided = shard.visits();
    assertThat(decided).hasSize(1);
    shard.upgrade();
  }

  private LoneShard judgedBy(Rules rules) throws IOException {
    var judge = new LoneShard(Town.zones(), Files.createTempDirectory(folder, "shard"), rules);
    judge.reviewing = false;
    judge.deliver(Delivery.timely(Van.without(track, 10, 20))).settle();
    judge.reviewing = true;
    return judge;
  }

  @Test
  void aRecomputationFindsNothing() throws IOException {
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(0), minute(60))))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  @Test
  void aBacklogThatAgreesChangesNothing() throws IOException {
    shard.send(track.subList(10, 20)).settle();
    assertThat(shard.verdicts).isNotEmpty();
    assertThat(shard.visits()).isEqualTo(decided);
  }
}
