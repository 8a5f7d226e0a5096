package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// Retention has dropped a van's first positions, so a review goes on from the state that the live
/// filter had before a gap.
class ResumedFilterTest extends WithVan {
  private static final int DRIVES_OFF = 236;

  /// Its first steps, in metres. It then goes on at the last one's speed.
  private static final int[] STEPS = {2, 11, 14, 14, 21, 21, 28};

  private static List<Position> track() {
    var random = new Random(1);
    List<Position> rows = new ArrayList<>();
    double east = 0;
    for (int second = 0; second < 320; second++) {
      east += second < DRIVES_OFF ? 0 : STEPS[Math.min(second - DRIVES_OFF, STEPS.length - 1)];
      rows.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              second + 1L,
              START_MILLIS + second * SECOND,
              Town.lat(0),
              Town.lon(east + (second < DRIVES_OFF ? random.nextGaussian(0, 1.5) : 0))));
    }
    return rows;
  }

  /// The live engine has believed them for the silence after them. The review has no such silence.
  @Test
  void thePositionsThatItStillSuspectsThereAreJudged() throws IOException {
    List<Position> rows = track();
    int gap = DRIVES_OFF + 5;
    shard.edit(Zone.of(OPERATOR, "yard", Town.box(-100, -100, 17, 100)));
    van.drive(rows.subList(0, 80));
    shard.history().cut();
    van.drive(rows.subList(80, gap));
    shard.dropPositions(START_MILLIS + 85 * SECOND);
    van.drive(Van.without(rows, gap, gap + 30).subList(gap, gap + 20));
    assertThat(shard.alerts().getLast().has(Alert.PRESUMED)).isTrue();
    assertThat(shard.visits()).map(Trial::times).containsExactly("yard 0-239000");

    shard.send(rows.subList(gap, gap + 30));
    van.drive(rows.subList(gap + 50, rows.size()));

    assertThat(shard.settle().visits()).map(Trial::times).containsExactly("yard 0-239000");
  }
}
