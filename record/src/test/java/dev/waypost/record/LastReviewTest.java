package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A noisy van leaves a yard during an outage, parks just outside, and is soon switched off.
/// Someone waits for its visits all the while, so a review comes straight after its last position.
class LastReviewTest {
  private static final List<Zone> YARD =
      List.of(Zone.of(OPERATOR, "yard", Town.box(0, 5_000, 430, 6_000)));

  @TempDir Path folder;

  /// In these, only the track with the backlog leaves an exit in doubt at its end.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void anExitThatOnlyTheSilenceDecidesIsStillAdded(int seed) throws IOException {
    List<Position> track = drive(new Random(seed));
    LoneShard shard = Story.shardWith(folder, YARD);
    List<Position> heard = Van.without(track, 62, 75);
    shard.deliver(Delivery.timely(heard.subList(0, 68))).send(track.subList(62, 75));
    shard.deliver(Delivery.timely(heard.subList(68, heard.size())));
    for (int second = 0; !shard.reviewer.unsettled(null).isEmpty(); second++) {
      assertThat(second).isLessThan(400);
      shard.passUntil(shard.nowMillis() + SECOND);
    }
    shard.passUntil(shard.nowMillis() + MINUTE);

    LoneShard twin = Story.shardWith(folder, YARD).deliver(Delivery.timely(track));
    twin.passUntil(shard.nowMillis());
    assertThat(shard.visits().stream().map(Trial::times))
        .containsExactlyElementsOf(twin.visits().stream().map(Trial::times).toList());
  }

  private static List<Position> drive(Random random) {
    List<Position> track = new ArrayList<>();
    double parked = 430 + random.nextInt(30, 70);
    for (int i = 0; i < 88; i++) {
      double east = Math.min(parked, 430 + 30 * (i - 66));
      track.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              i + 1L,
              START_MILLIS + 2 * SECOND * i,
              Town.lat(5_500 + random.nextGaussian(0, 5)),
              Town.lon(east + random.nextGaussian(0, 5))));
    }
    return track;
  }
}
