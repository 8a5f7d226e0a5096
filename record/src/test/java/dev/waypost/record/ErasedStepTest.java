package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A truck stands for a minute and then drives north, through a zone.
class ErasedStepTest {
  private static final Zone GATE = Zone.of(OPERATOR, "gate", Town.box(-80, 2_000, 80, 2_210));

  @TempDir Path folder;

  @Test
  void theFirstStepAfterAnErasedPlaceIsNotTakenForNoise() throws IOException {
    var random = new Random(1);
    List<Delivery> trip =
        Delivery.timely(IntStream.range(0, 200).mapToObj(i -> at(i, random)).toList());
    LoneShard shard = Story.shardWith(folder, List.of(GATE)).deliver(trip.subList(0, 100));

    shard.erase(Story.DEVICE, START_MILLIS + 95 * SECOND, START_MILLIS + 100 * SECOND);
    shard.deliver(trip.subList(100, 200));

    assertThat(atTheGate(shard))
        .hasSize(1)
        .isEqualTo(atTheGate(Story.shardWith(folder, List.of(GATE)).deliver(trip)));
  }

  private static Position at(int second, Random random) {
    double north = 20 * Math.max(0, second - 60) + random.nextGaussian(0, 1.5);
    return Position.of(
        OPERATOR,
        Story.DEVICE,
        second + 1,
        START_MILLIS + SECOND * second,
        Town.lat(north),
        Town.lon(0));
  }

  private static List<String> atTheGate(LoneShard shard) throws IOException {
    return shard.settle().visits().stream()
        .filter(visit -> visit.zone().equals(GATE.id()))
        .map(Trial::times)
        .toList();
  }
}
