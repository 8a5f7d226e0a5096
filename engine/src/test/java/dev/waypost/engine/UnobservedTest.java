package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.zone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Alert;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// `unobserved_s` is the sum of a stay's own silences, to the nearest tenth of a second.
class UnobservedTest {
  private record Silence(long fromMillis, long toMillis) {
    long within(Alert exit) {
      return Math.max(
          0, Math.min(toMillis, exit.timeMillis()) - Math.max(fromMillis, exit.enteredAtMillis()));
    }
  }

  @Test
  void whateverCameBeforeTheStayAndWhereverAnEditFalls() {
    Story.seeds(40).forEach(seed -> check(new Random(seed), seed % 2 == 0));
  }

  private static void check(Random random, boolean strict) {
    Trip trip = strict ? Trip.nearA().strict() : Trip.nearA();
    trip.edit(zone("yard", Shape.box(9.9, 49.9, 10.1, 50.1)));
    trip.stay(IN, 10);
    List<Silence> silences = new ArrayList<>();
    boolean drawn = false;
    for (int round = 0; round < 20; round++) {
      long fromMillis = trip.wallMillis;
      trip.sleep(Duration.ofMillis(random.nextInt(60_000, 90_000)));
      if (random.nextInt(3) == 0) {
        drawn = !drawn;
        trip.edit(zone("B", drawn ? A : ELSEWHERE));
      }
      trip.sleep(Duration.ofMillis(random.nextInt(30_000)));
      silences.add(new Silence(fromMillis, trip.timeMillis));
      trip.stay(random.nextInt(3) == 0 ? OUT : IN, 10);
    }
    assertThat(trip.alerts())
        .filteredOn(alert -> alert.type() == Alert.Type.EXIT)
        .isNotEmpty()
        .allSatisfy(
            exit -> {
              long millis = silences.stream().mapToLong(each -> each.within(exit)).sum();
              assertThat(exit.unobservedMillis())
                  .isEqualTo(Math.min(exit.dwellMillis(), (millis + 50) / 100 * 100));
            });
  }
}
