package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A truck with a sound counter and clock, whose backlog three gateways share at random.
class SharedBacklogTest {
  private static final int GATEWAYS = 3;

  @Test
  void placesThatJumpAboutDoNotChangeItsOrder() {
    assertThat(IntStream.range(0, 1_000).filter(SharedBacklogTest::goesWrong)).isEmpty();
  }

  private static boolean goesWrong(int seed) {
    var random = new Random(seed);
    Trip timely = Trip.nearA().strict();
    timely.stepMillis = 1_000;
    List<Position> track = new ArrayList<>();
    while (track.size() < 80) {
      Trip.Place place = random.nextBoolean() ? Trip.IN : Trip.OUT.east(random.nextInt(800));
      track.addAll(timely.record(place, random.nextInt(1, 6)));
    }
    Trip shared = Trip.nearA().strict().live(track.subList(0, 20)).live(track.subList(60, 61));
    shareOut(track.subList(40, 60), random).forEach(shared::send);
    shared.live(track.subList(61, 63));
    shareOut(track.subList(20, 40), random).forEach(shared::send);
    shared.live(track.subList(63, track.size())).seconds(100);
    return !shared.alerts().equals(timely.live(track).seconds(100).alerts());
  }

  private static List<List<Position>> shareOut(List<Position> part, Random random) {
    List<List<Position>> batches = new ArrayList<>();
    for (int i = 0; i < GATEWAYS; i++) {
      batches.add(new ArrayList<>());
    }
    part.forEach(position -> batches.get(random.nextInt(GATEWAYS)).add(position));
    if (random.nextBoolean()) {
      batches.forEach(Collections::reverse);
    }
    return batches;
  }
}
