package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A truck sends many small backlogs while retention follows 200 s behind it, so each review knows
/// less of the older visits than the one before. `-Dwaypost.trips=N` tries more trucks.
class ShortRetentionTest {
  private static final int SECONDS = 300;
  private static final int FIRST_SEED = 85;

  @TempDir Path folder;

  @Test
  void aReviewLeavesWhatEarlierOnesHaveSettled() throws IOException {
    List<Integer> wrong = new ArrayList<>();
    for (int seed = FIRST_SEED;
        seed < FIRST_SEED + Integer.getInteger("waypost.trips", 10);
        seed++) {
      var random = new Random(new SplittableRandom(seed).nextLong());
      List<Position> track = drive(random, seed % 3 > 0);
      LoneShard shard = shardWithStops();
      var byMoment =
          someLate(track, random).stream()
              .collect(groupingBy(each -> each.millis() / (10 * SECOND), TreeMap::new, toList()));
      for (List<Delivery> some : byMoment.values()) {
        shard.deliver(some).history().cut();
        shard.dropPositions(shard.nowMillis() - 200 * SECOND);
      }
      if (!billOf(shard).equals(billOf(shardWithStops().deliver(Delivery.timely(track))))) {
        wrong.add(seed);
      }
    }
    assertThat(wrong).isEmpty();
  }

  private static List<String> billOf(LoneShard shard) throws IOException {
    return shard.settle().visits().stream().map(Trial::times).toList();
  }

  private LoneShard shardWithStops() throws IOException {
    List<Zone> zones = new ArrayList<>();
    for (int stop = 0; stop < 4; stop++) {
      double north = 323 * stop - 46;
      zones.add(Zone.of(OPERATOR, "stop-" + stop, Town.box(-80, north - 80, 80, north + 80)));
    }
    zones.add(Zone.of(OPERATOR, "town", Town.box(-300, 150, 300, 750)));
    return Story.shardWith(folder, zones);
  }

  private static List<Position> drive(Random random, boolean counts) {
    List<Position> track = new ArrayList<>();
    double north = 300 * random.nextInt(4);
    double goal = north;
    double speed = 0;
    for (int second = 0; second < SECONDS; second++) {
      goal = north == goal && random.nextInt(8) == 0 ? 300 * random.nextInt(4) : goal;
      double left = Math.abs(goal - north);
      speed = Math.min(Math.min(speed + 4, 28), Math.sqrt(8 * left));
      north = speed >= left ? goal : north + Math.copySign(speed, goal - north);
      track.add(
          Position.of(
              OPERATOR,
              Story.DEVICE,
              counts ? second + 1 : Position.ABSENT,
              START_MILLIS + SECOND * second,
              Town.lat(north + random.nextGaussian(0, 1.5)),
              Town.lon(0)));
    }
    return track;
  }

  private static List<Delivery> someLate(List<Position> track, Random random) {
    List<Delivery> all = new ArrayList<>(Delivery.timely(track));
    for (int i = 9; i < SECONDS - 25; i++) {
      if (random.nextInt(25) == 0) {
        int end = i + random.nextInt(1, 16);
        long millis = START_MILLIS + SECOND * (end + random.nextInt(1, 20)) + 200;
        for (; i < end; i++) {
          all.set(i, new Delivery(track.get(i), millis));
        }
      }
    }
    return all;
  }
}
