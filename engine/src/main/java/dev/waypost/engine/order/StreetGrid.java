package dev.waypost.engine.order;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The two directions, at right angles, that many of a vehicle's steps keep to. Two places that do
/// not follow each other seldom lie along either.
///
/// @param radians one of them, from the east
record StreetGrid(double radians) {
  /// A receiver's noise turns a shorter step too much.
  private static final double LEAST_METERS = 100;

  private static final double ALIGNED_RADIANS = 0.03;

  /// So many headings are tried as that of the grid.
  private static final int MOST_TRIED = 40;

  // Fewer steps than these agree by chance.
  private static final int LEAST_STEPS = 3;
  private static final double LEAST_SHARE = 0.25;

  /// The grid that some steps show, if they show one.
  static @Nullable StreetGrid of(List<Shift> steps) {
    double[] headings =
        steps.stream()
            .filter(step -> step.meters() > LEAST_METERS)
            .mapToDouble(Shift::radians)
            .toArray();
    StreetGrid best = null;
    double needed = Math.max(LEAST_STEPS, LEAST_SHARE * headings.length);
    for (int i = 0; i < Math.min(headings.length, MOST_TRIED); i++) {
      DoubleSummaryStatistics aligned =
          Arrays.stream(headings)
              .map(new StreetGrid(headings[i])::offRadians)
              .filter(off -> Math.abs(off) < ALIGNED_RADIANS)
              .summaryStatistics();
      if (aligned.getCount() >= needed) {
        needed = aligned.getCount() + 1.0;
        best = new StreetGrid(headings[i] + aligned.getAverage());
      }
    }
    return best;
  }

  /// What the grid adds to the cost of a move, or saves. About half of all moves turn no corner.
  double cost(Shift shift) {
    double spreadMeters = Steps.JITTER_METERS + 0.005 * shift.meters();
    double spreads = shift.meters() * offRadians(shift.radians()) / spreadMeters;
    double peak = Math.max(1, 0.6 * shift.meters() / spreadMeters);
    return -StrictMath.log((1 + peak * StrictMath.exp(-spreads * spreads / 2)) / 2);
  }

  private double offRadians(double heading) {
    double quarters = (heading - radians) / (Math.PI / 2);
    return (quarters - Math.rint(quarters)) * Math.PI / 2;
  }
}
