package dev.waypost.engine.track;

import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// How a receiver reports a [Situation]: its rate, its error and what it claims of that error.
///
/// @param driftMeters sigma of an error that fades to 1/e in 30 to 120 s
/// @param whiteMeters sigma of an error that is new at each position
/// @param accuracyMeters what it reports, or 0 for nothing
record Reception(int intervalS, double driftMeters, double whiteMeters, double accuracyMeters) {
  static final double LAT = 50;
  static final double LON = 10;
  static final double METERS_PER_LAT = 111_229;
  static final double METERS_PER_LON = 71_696;

  private static final double GLITCH_CHANCE = 0.005;

  /// A distance that the error, glitches aside, almost never reaches.
  double clearMeters() {
    return Math.max(15, 4.5 * Math.hypot(driftMeters, whiteMeters));
  }

  List<Position> report(Situation situation, String device, RandomGenerator random) {
    List<Double> path = situation.east(random, clearMeters(), Math.max(3600, 30 * intervalS));
    double north = situation.north(clearMeters());
    double memory = Math.exp(-intervalS / random.nextDouble(30, 120));
    double renewal = driftMeters * Math.sqrt(1 - memory * memory);
    double[] drift = {random.nextGaussian(0, driftMeters), random.nextGaussian(0, driftMeters)};
    double[] glitch = {0, 0};
    int glitchLeft = 0;
    int steady = 0;
    List<Position> positions = new ArrayList<>();
    for (int s = random.nextInt(intervalS); s < path.size(); s += intervalS) {
      steady = isSteady(path, s) ? steady + 1 : 0;
      // A glitch that hid a pass's only positions inside would leave nothing to find.
      boolean passing = situation == Situation.DRIVING_THROUGH && Math.abs(path.get(s)) < 500;
      if (steady > 6 && !passing && intervalS <= 60 && random.nextDouble() < GLITCH_CHANCE) {
        double meters = clearMeters() + random.nextDouble(15, 150);
        double angle = random.nextDouble(Math.TAU);
        glitch = new double[] {meters * Math.cos(angle), meters * Math.sin(angle)};
        glitchLeft = random.nextInt(1, Math.min(3, 20 / intervalS + 1) + 1);
        glitchLeft =
            isSteady(path, s + (glitchLeft + 1) * intervalS) && isSteady(path, s + 2 * intervalS)
                ? glitchLeft
                : 0;
        steady = -glitchLeft;
      }
      double[] at = {path.get(s), north};
      for (int axis = 0; axis < 2; axis++) {
        drift[axis] = memory * drift[axis] + random.nextGaussian(0, renewal);
        at[axis] +=
            drift[axis] + random.nextGaussian(0, whiteMeters) + (glitchLeft > 0 ? glitch[axis] : 0);
      }
      glitchLeft--;
      positions.add(
          Position.of(
                  "acme",
                  device,
                  positions.size() + 1,
                  1_800_000_000_000L + s * 1000L,
                  LAT + at[1] / METERS_PER_LAT,
                  LON + at[0] / METERS_PER_LON)
              .withAccuracy(accuracyMeters));
    }
    return positions;
  }

  private boolean isSteady(List<Double> path, int s) {
    return s >= 2 * intervalS
        && s < path.size()
        && Math.abs(path.get(s) - 2 * path.get(s - intervalS) + path.get(s - 2 * intervalS)) < 5;
  }
}
