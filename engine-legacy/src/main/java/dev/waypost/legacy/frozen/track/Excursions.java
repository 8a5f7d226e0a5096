package dev.waypost.legacy.frozen.track;

import static dev.waypost.legacy.frozen.track.Floats.log;
import static dev.waypost.legacy.frozen.track.Floats.square;

/// Finds the likeliest story of a few positions from a vehicle that may be turning or braking:
/// either all are true, or one short run of them is a glitch, and off by one offset.
///
/// A story costs what its glitch does, and what [Driving] asks for the path with the offset taken
/// out. The offsets tried are those that leave a step into or out of the run plain.
final class Excursions {
  /// Few positions begin a glitch, whose size is spread over some powers of two.
  private static final float ONSET_COST = 8;

  private static final float COST_PER_SECOND = 0.45f;
  private static final float TOO_SMALL_COST = 6;
  private static final float SMALLEST_GATES = 1.5f;

  /// Larger glitches are rarer.
  private static final float LARGE_METERS = 150;

  /// While more positions may come, the first is true if that is this much likelier than a glitch
  /// that has ended, and so much likelier than one whose end has yet to be paid for.
  private static final float SURELY_TRUE = 3;

  private static final float SURELY_UNENDED = 14;

  /// And it is a glitch if that is this much likelier than any other story.
  private static final float SURELY_GLITCH = 7;

  private final Ahead ahead;
  private final Driving driving;
  private float smallestSquared;

  /// The positions of the present story's glitch are those from the one up to the other.
  private int start;

  private int end;

  Excursions(Ahead ahead) {
    this.ahead = ahead;
    this.driving = new Driving(ahead);
  }

  /// How many positions at the start are a glitch, of at most `longest`; 0 if the first is true.
  /// Unless it `must` rule, a close call is [Glitches#UNDECIDED].
  int glitchAtStart(Track track, float gateMeters, int longest, boolean must) {
    driving.setNoise(track);
    smallestSquared = square(gateMeters * SMALLEST_GATES);
    float ifTrue = costIfTrue();
    if (!must && ahead.size <= longest && isUnder(0, ahead.size, ifTrue + SURELY_UNENDED)) {
      return Glitches.UNDECIDED;
    }
    float best = ifTrue + (must ? 0 : SURELY_TRUE);
    int length = 0;
    for (int to = 1; to <= longest && to < ahead.size; to++) {
      float cost = ahead.isOnTheWay(to, gateMeters) ? best : cost(0, to, best);
      if (cost < best) {
        best = cost;
        length = to;
      }
    }
    float bar = best + (must ? 0 : SURELY_GLITCH);
    if (length == 0 || (ifTrue > bar && !isAnyLaterUnder(longest, bar))) {
      return length;
    }
    return must ? 0 : Glitches.UNDECIDED;
  }

  private float costIfTrue() {
    driving.begin();
    float cost = 0;
    for (int i = 0; i < ahead.size; i++) {
      cost += driving.step(i, ahead.stepEast(i), ahead.stepNorth(i));
    }
    return cost;
  }

  private boolean isAnyLaterUnder(int longest, float limit) {
    for (int from = 1; from < ahead.size; from++) {
      for (int to = from + 1; to <= Math.min(from + longest, ahead.size); to++) {
        if (isUnder(from, to, limit)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isUnder(int from, int to, float limit) {
    return cost(from, to, limit) < limit;
  }

  /// The cost of a glitch of the positions from one up to another, or `limit` if that is less.
  private float cost(int from, int to, float limit) {
    start = from;
    end = to;
    float span = ahead.span(start);
    float inEast = ahead.stepEast(start);
    float inNorth = ahead.stepNorth(start);
    // It stood as the glitch began, or kept its velocity.
    float best = costAt(inEast, inNorth, limit);
    float keptEast = span * ahead.eastMps(start - 1);
    float keptNorth = span * ahead.northMps(start - 1);
    if (keptEast != 0 || keptNorth != 0) {
      best = costAt(inEast - keptEast, inNorth - keptNorth, best);
    }
    if (end == ahead.size) {
      return best;
    }
    // It stood as the glitch ended, had one velocity at both ends, or had that of its next step.
    float backSpan = ahead.span(end);
    float backEast = ahead.stepEast(end);
    float backNorth = ahead.stepNorth(end);
    best = costAt(-backEast, -backNorth, best);
    float share = span / (span + backSpan);
    best =
        costAt(inEast - share * (inEast + backEast), inNorth - share * (inNorth + backNorth), best);
    return end + 1 == ahead.size
        ? best
        : costAt(
            backSpan * ahead.eastMps(end + 1) - backEast,
            backSpan * ahead.northMps(end + 1) - backNorth,
            best);
  }

  /// The same for one offset. Any within the leeway of the steps round it would do as well, which
  /// makes the story that much likelier.
  private float costAt(float east, float north, float limit) {
    float squared = square(east, north);
    float cost =
        ONSET_COST
            + COST_PER_SECOND * (ahead.seconds[end - 1] - ahead.seconds[start])
            + log(Math.max(squared, smallestSquared))
            + log(1 + squared / square(LARGE_METERS))
            + TOO_SMALL_COST * Math.max(0, 1 - squared / smallestSquared);
    float leeway = Float.MAX_VALUE;
    driving.begin();
    for (int i = 0; i < ahead.size; i++) {
      float sign = (i == end ? 1 : 0) - (i == start ? 1 : 0);
      cost += driving.step(i, ahead.stepEast(i) + sign * east, ahead.stepNorth(i) + sign * north);
      if (i == start || i == end || i == end + 1) {
        leeway = Math.min(leeway, driving.variance());
      }
      // A glitch that leaves a leap unexplained is no reason to doubt the first position.
      if ((i == 0 && start == 0 && driving.hasLeapt())
          || (i >= start && cost - log(leeway) >= limit)) {
        return limit;
      }
    }
    return cost - log(leeway);
  }
}
