package dev.waypost.engine.judge;

import dev.waypost.engine.lane.FloatLanes;
import dev.waypost.engine.lane.Formula;
import dev.waypost.engine.lane.Frame;
import dev.waypost.engine.lane.IntLanes;
import dev.waypost.engine.lane.Mask;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.track.FilterLanes;
import dev.waypost.engine.track.Foresight;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.grid.Grid;

/// Goes on from [FilterLanes] as the [Tracker] and [Judge#believeIfUneventful] would, and under the
/// same terms. It is for a device that is placed, has nothing tentative, and was last believed at
/// its track's time.
public final class JudgeLanes {
  // The columns that are given.
  private static final int LAST_PLACE = Foresight.COLUMNS;
  private static final int LAST_MARGIN = LAST_PLACE + 2;
  private static final int CLEARANCE = LAST_MARGIN + 1;

  // And those that are worked out.
  private static final int PLACE = CLEARANCE + 2;
  private static final int MARGIN = PLACE + 2;
  private static final int VERDICT = MARGIN + 1;

  private static final int UNEVENTFUL = 1;

  /// No unit of latitude or longitude is longer.
  private static final float MOST_METERS_PER_E7 = 0.0113f;

  private JudgeLanes() {}

  public static Formula formula() {
    var formula = new Formula();
    var filter = new FilterLanes(formula);
    IntLanes lastLat = formula.read(LAST_PLACE);
    IntLanes lastLon = formula.read(LAST_PLACE + 1);
    FloatLanes lastMargin = formula.read(LAST_MARGIN).asFloat();
    IntLanes north = filter.latE7.minus(lastLat);
    IntLanes east = filter.lonE7.minus(lastLon);
    Mask still =
        north
            .isBetween(1 - Tracker.STEP_E7, Tracker.STEP_E7 - 1)
            .and(east.isBetween(1 - Tracker.STEP_E7, Tracker.STEP_E7 - 1))
            .and(filter.noiseMeters.above(lastMargin.minus(Tracker.STEP_METERS)))
            .andNot(filter.isMoving);
    Mask moving = filter.speedDmps.atLeast(Tracker.MOVING_DMPS).or(filter.isMoving);
    Mask mayHaveTravelled =
        mayHaveTravelled(north, east, filter.elapsedMillis).andNot(moving.or(still));
    IntLanes lat = still.pick(lastLat, filter.latE7);
    IntLanes lon = still.pick(lastLon, filter.lonE7);
    FloatLanes margin = still.pick(filter.noiseMeters.max(lastMargin), filter.noiseMeters);
    Mask stays = lat.is(lastLat).and(lon.is(lastLon)).andNot(margin.below(lastMargin));
    Mask isClear =
        lat.xor(lastLat)
            .or(lon.xor(lastLon))
            .shiftedRight(Grid.shift(0))
            .is(0)
            .and(isBetweenSides(lon, 0))
            .and(isBetweenSides(lat, Short.SIZE));
    Mask uneventful =
        filter.believed.and(stays.or(isClear)).andNot(filter.looksAround.or(mayHaveTravelled));
    formula.write(PLACE, lat);
    formula.write(PLACE + 1, lon);
    formula.write(MARGIN, margin.bits());
    formula.write(VERDICT, uneventful.flag(UNEVENTFUL).or(moving.flag(Device.MOVING)));
    return formula;
  }

  private static Mask mayHaveTravelled(IntLanes north, IntLanes east, IntLanes elapsedMillis) {
    FloatLanes meters = north.toFloat().abs().plus(east.toFloat().abs()).times(MOST_METERS_PER_E7);
    return meters.above(
        elapsedMillis.toFloat().times(0.003f).plus(1).min((float) Tracker.TRAVELLED_METERS));
  }

  /// As [Clearance#covers], for one coordinate.
  private static Mask isBetweenSides(IntLanes coordinateE7, int shift) {
    Formula formula = coordinateE7.formula();
    IntLanes steps =
        coordinateE7
            .shiftedRight(Grid.shift(0) - Clearance.STEP_BITS)
            .and((1 << Clearance.STEP_BITS) - 1);
    IntLanes first = formula.read(CLEARANCE + 1).shiftedRight(shift).and(Character.MAX_VALUE);
    IntLanes beyond = formula.read(CLEARANCE).shiftedRight(shift).and(Character.MAX_VALUE);
    return steps.atLeast(first).and(steps.below(beyond));
  }

  /// Gives a lane what this needs besides a [Foresight].
  public static void ask(Frame frame, int lane, Device device) {
    frame.set(LAST_PLACE, lane, device.placeLatE7());
    frame.set(LAST_PLACE + 1, lane, device.placeLonE7());
    frame.set(LAST_MARGIN, lane, Float.floatToRawIntBits(device.marginMeters()));
    frame.setPair(
        CLEARANCE, lane, device.has(Device.IN_MARGIN) ? Clearance.NONE : device.clearance());
  }

  /// A bit for each lane whose position is believed, and comes near no edge.
  public static long uneventful(Frame frame) {
    long lanes = 0;
    for (int lane = 0; lane < Frame.LANES; lane++) {
      lanes |= (long) (frame.get(VERDICT, lane) & UNEVENTFUL) << lane;
    }
    return lanes;
  }

  /// [Device#MOVING] or 0.
  public static int moving(Frame frame, int lane) {
    return frame.get(VERDICT, lane) & Device.MOVING;
  }

  /// Latitude and longitude as [Halves].
  public static long place(Frame frame, int lane) {
    return frame.getPair(PLACE, lane);
  }

  public static float marginMeters(Frame frame, int lane) {
    return frame.getFloat(MARGIN, lane);
  }
}
