package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.Formula;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;
import java.util.ArrayList;
import java.util.List;

/// The [TrackFilter]'s way with an ordinary position, as a [Formula] over a [Foresight].
///
/// It decides nothing of its own. Where it says that a position is [#believed], the filter would
/// believe it too, and leave the same bits in the track and the [Estimate]. Every other position
/// goes to the filter. So each operation on floats here is the filter's, in the same order, and the
/// methods have the names of those that they stand for. A change to the filter needs the same
/// change here, or a condition that keeps the positions it concerns out. `FilterLanesTest` compares
/// the two.
///
/// It takes a new place from a track that is live, at the usual interval of up to about a minute.
public final class FilterLanes {
  private static final int FARTHEST_LAT_E7 = 850_000_000;
  private static final int FARTHEST_LON_E7 = 1_790_000_000;

  /// The track is still [Track#isTimed] afterwards.
  private static final int LEAST_INTERVAL_MILLIS = 300;

  /// Times this, the multiples of 125 are the lowest numbers without sign.
  private static final int INVERSE_OF_125 = 652_835_029;

  public final IntLanes elapsedMillis;

  // As in an Estimate.
  public final IntLanes latE7;
  public final IntLanes lonE7;
  public final FloatLanes noiseMeters;
  public final Mask looksAround;

  /// As [TrackFilter#isMoving].
  public final Mask isMoving;

  public final IntLanes speedDmps;
  public final Mask believed;

  private final TrackLanes track;
  private final StepLanes step;
  private final NoiseLanes noise;
  private final StandstillLanes standstill;

  /// Where nothing has been met so far that only the filter knows how to deal with.
  private Mask ordinary;

  public FilterLanes(Formula formula) {
    IntLanes lat = formula.read(Foresight.POSITION);
    IntLanes lon = formula.read(Foresight.POSITION + 1);
    elapsedMillis = formula.read(Foresight.ELAPSED);
    speedDmps = formula.read(Foresight.SPEED);
    track = new TrackLanes(formula, Foresight.TRACK);
    step =
        new StepLanes(track, lat, lon, elapsedMillis, formula.read(Foresight.ACCURACY), speedDmps);
    noise = new NoiseLanes(track, step);
    standstill = new StandstillLanes(track, step, noise);
    IntLanes hash =
        lat.times(StaleFixes.LAT_FACTOR)
            .plus(lon.times(StaleFixes.LON_FACTOR))
            .shiftedRight(StaleFixes.HASH_BITS);
    ordinary =
        isLiveAndInStep().and(isShortStep(lon)).andNot(isKnown(hash).or(mayLookTyped(lat, lon)));

    Mask wasStanding = track.stands();
    Mask dragged = follow(measure());
    track.store(formula, Foresight.NEXT_TRACK, noteSigns(hash));

    Mask smoothed = track.stands();
    Mask trails = smoothed.and(standstill.mayTrail(wasStanding));
    Mask averaged = smoothed.andNot(trails);
    FloatLanes north = step.north.plus(track.anchorNorth).times(1 / Plane.METERS_PER_E7);
    FloatLanes east = step.east.plus(track.anchorEast).over(step.metersPerLonE7);
    latE7 = averaged.pick(track.latE7.plus(north.toInt()), lat);
    lonE7 = averaged.pick(track.lonE7.plus(east.toInt()), lon);
    FloatLanes least = noise.variance().root();
    FloatLanes sigma = step.accuracyDm.above(0).pick(least, noise.withAllowance(least));
    FloatLanes margin = sigma.times(Estimate.MARGIN_SIGMAS);
    FloatLanes anchorMeters = FloatLanes.square(track.anchorEast, track.anchorNorth).root();
    noiseMeters = trails.pick(margin.plus(anchorMeters), margin);
    Mask parked = smoothed.and(standstill.isMilestone());
    looksAround =
        parked
            .or(standstill.hasJustBegun().and(standstill.isNoiseKnown()))
            .and(sigma.atMost(TrackFilter.MOST_SIGMA_METERS));
    isMoving = smoothed.not();
    believed = ordinary.and(anchorMeters.below(Leaps.LEAST_METERS));

    formula.write(Foresight.PLACE, latE7);
    formula.write(Foresight.PLACE + 1, lonE7);
    formula.write(Foresight.SIGMA, sigma.bits());
    formula.write(Foresight.LEAST_SIGMA, least.bits());
    formula.write(Foresight.NOISE, noiseMeters.bits());
    formula.write(
        Foresight.STOOD,
        trails.pick(track.stoodMillis().min(Standstill.ARRIVED_MILLIS), track.stoodMillis()));
    formula.write(
        Foresight.TRAITS,
        believed
            .flag(Foresight.BELIEVED)
            .or(dragged.or(standstill.isArriving()).flag(Foresight.ARRIVING))
            .or(standstill.isSettling().flag(Foresight.SETTLING))
            .or(parked.flag(Foresight.PARKED))
            .or(looksAround.flag(Foresight.LOOKS_AROUND)));
  }

  /// Such a step is usual, ends no sleep and no silence, and has no detours.
  private Mask isLiveAndInStep() {
    IntLanes twice = elapsedMillis.shiftedLeft(1);
    return track
        .samples
        .atLeast(Track.ESTABLISHED - 1)
        .and(track.steady.above(0))
        .and(track.toDrop.is(0))
        .andNot(track.had(Track.STEP_FORGOTTEN))
        .and(track.intervalMillis.isBetween(LEAST_INTERVAL_MILLIS, Glitches.SLOWEST_MILLIS))
        .and(elapsedMillis.isBetween(1, Glitches.SLOWEST_MILLIS))
        .and(noise.isUsual())
        .and(
            elapsedMillis
                .atMost(Glitches.BRIEF_MILLIS)
                .or(twice.atMost(track.intervalMillis.times(3))));
  }

  /// Such a step is no repeat and no leap, and nothing near it wraps.
  private Mask isShortStep(IntLanes lon) {
    return track
        .latE7
        .isBetween(-FARTHEST_LAT_E7, FARTHEST_LAT_E7)
        .and(track.lonE7.abs().max(lon.abs()).below(FARTHEST_LON_E7))
        .and(step.squared.above(0))
        .and(step.squared.below(square(Leaps.LEAST_METERS)))
        .andNot(noise.repeatsExactly());
  }

  private Mask isKnown(IntLanes hash) {
    Mask known = track.stoodPlace.is(hash.shiftedRight(StaleFixes.STOOD_SHIFT));
    for (IntLanes two : track.places) {
      known =
          known
              .or(two.and(Character.MAX_VALUE).is(hash))
              .or(two.shiftedRight(StaleFixes.HASH_BITS).is(hash));
    }
    return known;
  }

  /// That matters only where no accuracy is stated.
  private Mask mayLookTyped(IntLanes lat, IntLanes lon) {
    return step.accuracyDm
        .atMost(0)
        .andNot(lat.or(lon).has(7))
        .and(lat.abs().times(INVERSE_OF_125).isBetween(0, Integer.divideUnsigned(-1, 125)));
  }

  /// Returns the surprises. Only those that keep their line are ordinary.
  private Mask measure() {
    FloatLanes noiseSquared = track.stepVariance.times(square(TrackFilter.GATE_SIGMAS));
    FloatLanes quiet =
        track
            .stepVariance
            .times(square(TrackFilter.QUIET_GATE_SIGMAS))
            .max(square(TrackFilter.QUIET_GATE_METERS));
    FloatLanes gate =
        track
            .stands()
            .pick(
                noiseSquared.plus(square(TrackFilter.STANDING_GATE_METERS)).min(quiet),
                noiseSquared.times(2).plus(square(TrackFilter.MOVING_GATE_METERS)));
    FloatLanes last = step.lastSquared();
    Mask stopsBraking =
        step.squared
            .above(gate)
            .and(step.squared.above(last.times(Glitches.LEVEL_SHARE)))
            .and(track.had(Track.BRAKING));
    Mask surprising =
        track.stands().pick(step.squared, step.bendSquared).above(gate).or(stopsBraking);
    Mask keepsLine =
        step.along()
            .above(0)
            .and(step.along().below(last.times(Glitches.MOST_GAIN)))
            .and(step.across().squared().below(gate.times(Glitches.LINE_GATES_SQUARED).times(last)))
            .and(elapsedMillis.atMost(Glitches.BRIEF_MILLIS))
            .andNot(stopsBraking.or(track.stands()));
    Mask leaps = step.squared.above(step.seconds.times(TrackFilter.FASTEST_MPS).squared());
    ordinary = ordinary.and(surprising.not().or(keepsLine.andNot(leaps)));
    return surprising;
  }

  /// Returns where the anchor was dragged.
  private Mask follow(Mask surprising) {
    Mask stands = standstill.continues();
    Mask queued = standstill.isInQueue();
    noise.learn();
    Mask dragged = standstill.average(stands);
    ordinary = ordinary.andNot(stands.and(queued).andNot(standstill.isInQueue()));
    track.dozes = track.dozes.and(stands);
    track.steady = surprising.pick(1, track.steady.plus(1).min(Track.MAX_STEADY));
    track.stepEastMps = step.east.over(step.seconds);
    track.stepNorthMps = step.north.over(step.seconds);
    IntLanes usual = track.intervalMillis;
    track.intervalMillis =
        usual
            .minus(usual.shiftedRight(2))
            .max(elapsedMillis.min(usual.plus(usual.shiftedRight(1)).plus(100)));
    return dragged;
  }

  /// Remembers the place, and returns the track's new signs.
  private IntLanes noteSigns(IntLanes hash) {
    List<IntLanes> places = new ArrayList<>();
    IntLanes newer = hash;
    for (IntLanes two : track.places) {
      places.add(two.shiftedLeft(StaleFixes.HASH_BITS).or(newer));
      newer = two.shiftedRight(StaleFixes.HASH_BITS);
    }
    track.places = places;
    Mask wanders =
        track
            .standing
            .atLeast(Track.ESTABLISHED)
            .andNot(step.lastEast.is(0).and(step.lastNorth.is(0)));
    track.stoodPlace = wanders.pick(hash.shiftedRight(StaleFixes.STOOD_SHIFT), track.stoodPlace);
    FloatLanes stoppable = step.seconds.squared().times(StaleFixes.BRAKING_MPS2 / 2);
    Mask rushes =
        step.squared
            .above(
                stoppable.squared().plus(track.stepVariance.times(square(StaleFixes.NOISE_SIGMAS))))
            .and(track.steady.atLeast(StaleFixes.STEADY_STEPS));
    Mask brakes =
        step.squared.below(step.lastSquared().times(Glitches.BRAKING_SHARE)).andNot(track.stands());
    return standstill
        .noteSpeed()
        .or(Track.TRACKED)
        .or(brakes.flag(Track.BRAKING))
        .or(rushes.flag(Track.RUSHING))
        .or(step.accuracyDm.isBetween(1, StaleFixes.FINE_DM).flag(Track.FINE))
        .or(wanders.or(track.had(Track.WANDERS)).flag(Track.WANDERS));
  }
}
