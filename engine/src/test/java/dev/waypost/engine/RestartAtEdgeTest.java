package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A van with a noisy receiver stands near an edge while its counter restarts. The first positions
/// of the new count are held until they prove it, which must not pass for a silence.
class RestartAtEdgeTest {
  private static final int[] FIRST_NUMBERS = {0, 1, 1, 4};

  /// For a long run, add `-Dseeds=3000`.
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 60})
  void itsAlertsAreThoseOfATwinThatCountsOn(int stepSeconds) {
    SimulationTest.forEach(
        Story.seeds(300),
        seed ->
            assertThat(alerts(seed, stepSeconds, true))
                .isEqualTo(alerts(seed, stepSeconds, false)));
  }

  private static List<String> alerts(long seed, int stepSeconds, boolean restarts) {
    Random random = new Random(seed * 7_919 + 13);
    Road road = new Road().zone("dock", 0, 200, ZoneRules.DEFAULT);
    int restartAt = random.nextInt(12, 30);
    double stand = random.nextDouble(185, 215);
    double noise = random.nextDouble(3, 10);
    int first = FIRST_NUMBERS[random.nextInt(FIRST_NUMBERS.length)];
    double drift = 0;
    for (int i = 0; i < 50; i++) {
      drift = 0.7 * drift + random.nextGaussian() * noise;
      double meters = stand + (i < 10 ? 50.0 * (i - 10) : i < 36 ? drift : 80.0 * (i - 35));
      long seq = restarts && i >= restartAt ? i - restartAt + first : i + 100;
      road.arrives(stepSeconds * i + 0.2, road.at(seq, stepSeconds * i, meters));
    }
    return road.play().seconds(4).seconds(200).alerts().stream()
        .map(RestartAtEdgeTest::line)
        .toList();
  }

  private static String line(Alert alert) {
    return alert.type() + " " + alert.timeMillis() + (alert.has(Alert.PRESUMED) ? " presumed" : "");
  }
}
