package dev.waypost.engine.track;

import static dev.waypost.engine.track.Track.DOZES;
import static dev.waypost.engine.track.Track.HIGH_SIGNS;
import static dev.waypost.engine.track.Track.INTERVAL;
import static dev.waypost.engine.track.Track.LONGEST_STOOD_MILLIS;
import static dev.waypost.engine.track.Track.LONGS;
import static dev.waypost.engine.track.Track.LOW_SIGNS;
import static dev.waypost.engine.track.Track.MAX_STANDING;
import static dev.waypost.engine.track.Track.MAX_STEADY;
import static dev.waypost.engine.track.Track.MOVE_UPS_SHIFT;
import static dev.waypost.engine.track.Track.SAMPLES;
import static dev.waypost.engine.track.Track.SPARSE_MILLIS;
import static dev.waypost.engine.track.Track.STOOD_PLACE_SHIFT;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.Formula;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;
import java.util.List;
import java.util.stream.IntStream;

/// A [Track] in each lane. See [FilterLanes].
final class TrackLanes {
  /// Each word takes two columns, the high half first.
  static final int COLUMNS = 2 * LONGS;

  /// The bits of the second word that are not its time.
  static final int COUNT_BITS = 14;

  private static final int BESIDE_VARIANCE = 0xff;

  final IntLanes latE7;
  final IntLanes lonE7;
  final IntLanes toDrop;
  IntLanes steady;
  IntLanes standing;
  FloatLanes anchorEast;
  FloatLanes anchorNorth;
  FloatLanes stepEastMps;
  FloatLanes stepNorthMps;
  FloatLanes stepVariance;
  FloatLanes driftVariance;
  IntLanes intervalMillis;
  IntLanes samples;
  IntLanes moveUps;
  IntLanes whiteness;
  Mask dozes;
  IntLanes stoodPlace;

  /// Two hashes in each, the oldest last.
  List<IntLanes> places;

  private final IntLanes highSigns;
  private final IntLanes lowSigns;

  TrackLanes(Formula formula, int firstColumn) {
    IntLanes[] halves =
        IntStream.range(0, COLUMNS)
            .mapToObj(i -> formula.read(firstColumn + i))
            .toArray(IntLanes[]::new);
    latE7 = halves[0];
    lonE7 = halves[1];
    steady = halves[3].shiftedRight(11).and(MAX_STEADY);
    toDrop = halves[3].shiftedRight(9).and(3);
    standing = halves[3].and(MAX_STANDING);
    anchorEast = halves[4].asFloat();
    anchorNorth = halves[5].asFloat();
    stepEastMps = halves[6].asFloat();
    stepNorthMps = halves[7].asFloat();
    stepVariance = halves[8].and(~BESIDE_VARIANCE).asFloat();
    whiteness = halves[8].and(DOZES - 1);
    dozes = halves[8].has(DOZES);
    driftVariance = halves[9].and(~BESIDE_VARIANCE).asFloat();
    highSigns = halves[10];
    intervalMillis = halves[10].and(INTERVAL);
    moveUps = halves[10].and(~HIGH_SIGNS).shiftedRight(MOVE_UPS_SHIFT);
    lowSigns = halves[11];
    samples = halves[11].and(SAMPLES);
    stoodPlace = halves[11].shiftedRight(STOOD_PLACE_SHIFT);
    places = List.of(halves[13], halves[12], halves[15], halves[14]);
  }

  /// Writes all but its place and time, with no seconds of repeats.
  void store(Formula formula, int firstColumn, IntLanes signs) {
    List<IntLanes> halves =
        List.of(
            steady.shiftedLeft(11).or(standing),
            anchorEast.bits(),
            anchorNorth.bits(),
            stepEastMps.bits(),
            stepNorthMps.bits(),
            stepVariance.bits().and(~BESIDE_VARIANCE).or(whiteness).or(dozes.flag(DOZES)),
            driftVariance.bits().and(~BESIDE_VARIANCE),
            moveUps.shiftedLeft(MOVE_UPS_SHIFT).or(signs.and(HIGH_SIGNS)).or(intervalMillis),
            stoodPlace.shiftedLeft(STOOD_PLACE_SHIFT).or(signs.and(LOW_SIGNS)).or(samples),
            places.get(1),
            places.get(0),
            places.get(3),
            places.get(2));
    for (int i = 0; i < halves.size(); i++) {
      formula.write(firstColumn + COLUMNS - halves.size() + i, halves.get(i));
    }
  }

  /// Whether it had a sign when it was loaded.
  Mask had(int sign) {
    return ((sign & HIGH_SIGNS) != 0 ? highSigns : lowSigns).has(sign);
  }

  Mask stands() {
    return standing.above(0);
  }

  Mask isSparse() {
    return intervalMillis.atLeast(SPARSE_MILLIS);
  }

  IntLanes stoodMillis() {
    return standing.minus(1).max(0).times(intervalMillis).min(LONGEST_STOOD_MILLIS);
  }
}
