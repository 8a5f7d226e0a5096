package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A van with `seq` and no times sends its earlier positions again, while it goes on reporting.
class TimelessResendTest {
  /// In seed 93, the resend goes on from the last place after the van has stopped reporting.
  @Test
  void thatBeginsNoEpochAtAnyPace() {
    assertThat(IntStream.range(0, 600).filter(seed -> restarts(seed) > 0)).isEmpty();
  }

  private static long restarts(int seed) {
    Random random = new Random(Digest.mix(seed, 0));
    Road road = new Road();
    int seconds = random.nextInt(1, 4);
    List<Position> taken = new ArrayList<>();
    double meters = 0;
    int mps = 0;
    for (int i = 0; i < 80 / seconds; i++) {
      mps = i % 8 == 0 ? 14 * random.nextInt(-1, 2) : mps;
      meters += mps * seconds;
      taken.add(Trip.with(road.at(i + 1, 0, meters), i + 1, ABSENT));
      road.arrives(i * seconds, taken.getLast());
    }
    int last = random.nextInt(taken.size() / 2, taken.size() * 3 / 4);
    int first = new int[] {0, 1, 2, 5, last - 8}[random.nextInt(5)];
    double every = new double[] {0, 0.1, 0.3, 0.6}[random.nextInt(4)];
    for (int i = first; i <= last; i++) {
      road.arrives(last * seconds + 0.3 + every * (i - first), taken.get(i));
    }
    return road.play().seconds(4).seconds(100).count(Counter.RESTARTS);
  }
}
