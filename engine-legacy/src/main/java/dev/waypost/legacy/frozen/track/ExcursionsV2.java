package dev.waypost.legacy.frozen.track;

import static dev.waypost.legacy.frozen.track.Floats.length;
import static dev.waypost.legacy.frozen.track.Floats.log;
import static dev.waypost.legacy.frozen.track.Floats.square;

/// [Excursions] as releases 0.1.0 and 0.2.0 had it.
///
/// A story's cost is minus the logarithm of its likelihood. Each true position either keeps the
/// velocity, within the noise, or is a manoeuvre, or is a leap that no vehicle makes.
final class ExcursionsV2 {
  private static final float ACCELERATION_MPS2 = 0.7f;
  private static final float GENTLE_MPS2 = 1.5f;

  /// No manoeuvre goes on for longer.
  private static final float MANOEUVRE_SECONDS = 7;

  private static final float STEADY_COST = 0.5f;
  private static final float MANOEUVRE_COST = 1f;
  private static final float LEAP_COST = 24;

  /// A vehicle's mean speed differs from that at a step's ends by about this much a second.
  private static final float SURGE_MPS2 = 0.2f;

  /// A reported speed may be wrong too.
  private static final float MOST_OVERRUN_COST = 8;

  /// Few positions begin a glitch, whose size is spread over some powers of two.
  private static final float ONSET_COST = 7.5f;

  private static final float SIZE_COST = 1.1f;
  private static final float NEW_OFFSET_COST = 2;
  private static final float SAME_OFFSET_COST = 1;
  private static final float TOO_SMALL_COST = 6;
  private static final float SMALLEST_GLITCH_GATES = 0.9f;

  private final Ahead ahead;
  private float noiseVariance;
  private float gateSquared;
  private float interval;
  private boolean trustsSpeeds;

  ExcursionsV2(Ahead ahead) {
    this.ahead = ahead;
  }

  /// Whether the surprise is within a vehicle's power and the next position does not undo it.
  boolean carriesOn(float gateMeters) {
    float span = ahead.seconds[0];
    float nextSpan = ahead.seconds[1] - span;
    float firstEast = ahead.east[0] / span - ahead.velocityEast;
    float firstNorth = ahead.north[0] / span - ahead.velocityNorth;
    float nextEast = (ahead.east[1] - ahead.east[0]) / nextSpan - ahead.east[0] / span;
    float nextNorth = (ahead.north[1] - ahead.north[0]) / nextSpan - ahead.north[0] / span;
    float first = square(firstEast) + square(firstNorth);
    float most = square(gateMeters / span + GENTLE_MPS2 * span);
    return first < most
        && square(nextEast) + square(nextNorth) < most
        && firstEast * nextEast + firstNorth * nextNorth > -0.3f * first;
  }

  /// How many positions at the start are a glitch, of at most `longest`; 0 if the first is true.
  int glitchAtStart(Track track, float gateMeters, int longest) {
    noiseVariance = 2 * track.stepVariance + 2;
    gateSquared = square(gateMeters * SMALLEST_GLITCH_GATES);
    interval = Math.max(track.intervalMillis / 1000f, Step.LEAST_SECONDS);
    trustsSpeeds = speedsExplainAStep();
    float best = Float.MAX_VALUE;
    int length = 0;
    for (int end = 1; end <= longest && end < ahead.size; end++) {
      float cost = ahead.isOnTheWay(end, gateMeters) ? Float.MAX_VALUE : cost(0, end);
      if (cost < best) {
        best = cost;
        length = end;
      }
    }
    if (length == 0 || cost(0, 0) <= best) {
      return 0;
    }
    for (int start = 1; start < ahead.size; start++) {
      for (int end = start + 1;
          end <= Math.min(start + Glitches.MAX_POSITIONS, ahead.size);
          end++) {
        if (cost(start, end) <= best) {
          return 0;
        }
      }
    }
    return length;
  }

  /// The cost of the story in which the positions from `start` up to `end` are a glitch.
  private float cost(int start, int end) {
    float cost = 0;
    float fromEast = 0;
    float fromNorth = 0;
    float fromSeconds = 0;
    float velocityEast = ahead.velocityEast;
    float velocityNorth = ahead.velocityNorth;
    float lastSpan = interval;
    float fromMps = length(velocityEast, velocityNorth);
    for (int i = 0; i < ahead.size; i++) {
      if (i == start && end > start) {
        cost +=
            glitchCost(start, end, fromEast, fromNorth, fromSeconds, velocityEast, velocityNorth);
        i = end;
        if (i == ahead.size) {
          break;
        }
      }
      float span = ahead.seconds[i] - fromSeconds;
      float stepEast = ahead.east[i] - fromEast;
      float stepNorth = ahead.north[i] - fromNorth;
      float missSquared =
          square(stepEast - velocityEast * span) + square(stepNorth - velocityNorth * span);
      float driven = stepCost(missSquared, span, lastSpan);
      float toMps = ahead.speedMps[i];
      float overrun =
          trustsSpeeds ? overrunCost(length(stepEast, stepNorth), fromMps, toMps, span) : 0;
      cost += Math.min(driven + overrun, LEAP_COST);
      fromMps = toMps;
      if (driven < LEAP_COST) {
        velocityEast = stepEast / span;
        velocityNorth = stepNorth / span;
        lastSpan = span;
      }
      fromEast = ahead.east[i];
      fromNorth = ahead.north[i];
      fromSeconds = ahead.seconds[i];
    }
    return cost;
  }

  private float stepCost(float missSquared, float span, float lastSpan) {
    float reach = span / lastSpan;
    float steady = noiseVariance * (span / interval + reach * reach * lastSpan / interval) / 2;
    float swerve = ACCELERATION_MPS2 * span * Math.min((span + lastSpan) / 2, MANOEUVRE_SECONDS);
    return Math.min(
        STEADY_COST + normalCost(missSquared, steady),
        MANOEUVRE_COST + normalCost(missSquared, steady + swerve * swerve));
  }

  /// Speeds that are stuck, or in another unit, explain none.
  private boolean speedsExplainAStep() {
    for (int i = 1; i < ahead.size; i++) {
      float meters = length(ahead.east[i] - ahead.east[i - 1], ahead.north[i] - ahead.north[i - 1]);
      float span = ahead.seconds[i] - ahead.seconds[i - 1];
      if (overrunCost(meters, ahead.speedMps[i - 1], ahead.speedMps[i], span) < MANOEUVRE_COST) {
        return true;
      }
    }
    return false;
  }

  /// The cost of a step that is longer than the speeds at its ends allow. A receiver measures its
  /// speed apart from its place, so a glitch leaves that true.
  private float overrunCost(float meters, float fromMps, float toMps, float span) {
    float beyond = meters - (fromMps + toMps) / 2 * span;
    if (fromMps < 0 || toMps < 0 || beyond <= 0) {
      return 0;
    }
    float variance = noiseVariance + square(SURGE_MPS2 * span * span);
    return Math.min(square(beyond) / (2 * variance), MOST_OVERRUN_COST);
  }

  /// The cost of the glitch's own positions, which stray from the line between its neighbours.
  private float glitchCost(
      int start,
      int end,
      float fromEast,
      float fromNorth,
      float fromSeconds,
      float velocityEast,
      float velocityNorth) {
    boolean returned = end < ahead.size;
    float total = returned ? ahead.seconds[end] - fromSeconds : 1;
    float bendEast =
        returned ? (ahead.east[end] - fromEast - velocityEast * total) / square(total) : 0;
    float bendNorth =
        returned ? (ahead.north[end] - fromNorth - velocityNorth * total) / square(total) : 0;
    float cost = ONSET_COST;
    float wasEast = 0;
    float wasNorth = 0;
    for (int i = start; i < end; i++) {
      float elapsed = ahead.seconds[i] - fromSeconds;
      float offEast = ahead.east[i] - fromEast - (velocityEast + bendEast * elapsed) * elapsed;
      float offNorth = ahead.north[i] - fromNorth - (velocityNorth + bendNorth * elapsed) * elapsed;
      float offSquared = square(offEast) + square(offNorth);
      float anywhere =
          SIZE_COST
              + log(Math.max(offSquared, gateSquared))
              + (offSquared < gateSquared ? TOO_SMALL_COST * (1 - offSquared / gateSquared) : 0);
      if (i == start) {
        cost += anywhere;
      } else {
        float change = square(offEast - wasEast) + square(offNorth - wasNorth);
        cost +=
            Math.min(
                NEW_OFFSET_COST + anywhere,
                SAME_OFFSET_COST + stepCost(change, interval, interval));
      }
      wasEast = offEast;
      wasNorth = offNorth;
    }
    return cost;
  }

  /// For a round normal error with this variance on each axis, less a constant that all share.
  private static float normalCost(float missSquared, float variance) {
    return log(variance) + missSquared / (2 * variance);
  }
}
