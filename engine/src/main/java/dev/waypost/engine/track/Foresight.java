package dev.waypost.engine.track;

import static dev.waypost.model.Halves.pair;

import dev.waypost.engine.lane.Frame;

/// What the [TrackFilter] will make of some positions, as [FilterLanes] works it out for all of
/// them at once. An instance is moved from lane to lane.
public final class Foresight {
  // The columns that are given.
  static final int TRACK = 0;
  static final int POSITION = TRACK + TrackLanes.COLUMNS;
  static final int ELAPSED = POSITION + 2;
  static final int ACCURACY = ELAPSED + 1;
  static final int SPEED = ACCURACY + 1;

  // And those that are worked out. The first three of a track are not among them.
  static final int NEXT_TRACK = SPEED + 1 - 3;
  static final int PLACE = NEXT_TRACK + TrackLanes.COLUMNS;
  static final int SIGMA = PLACE + 2;
  static final int LEAST_SIGMA = SIGMA + 1;
  static final int NOISE = LEAST_SIGMA + 1;
  static final int STOOD = NOISE + 1;
  static final int TRAITS = STOOD + 1;

  /// How many it takes.
  public static final int COLUMNS = TRAITS + 1;

  static final int BELIEVED = 1;
  static final int ARRIVING = 2;
  static final int SETTLING = 4;
  static final int PARKED = 8;
  static final int LOOKS_AROUND = 16;

  private final Frame frame;
  private int lane;

  public Foresight(Frame frame) {
    this.frame = frame;
  }

  public Foresight moveTo(int newLane) {
    lane = newLane;
    return this;
  }

  /// Gives the first lanes the tracks that begin at some places of an array.
  public void askTracks(long[] rows, int[] starts, int lanes) {
    Frame into = frame;
    for (int i = 0; i < lanes; i++) {
      int lane = i & (Frame.LANES - 1);
      int at = starts[i];
      into.setPair(TRACK + 14, lane, rows[at + 7]);
      into.setPair(TRACK, lane, rows[at]);
      into.set(TRACK + 3, lane, (int) rows[at + 1]);
      into.setPair(TRACK + 4, lane, rows[at + 2]);
      into.setPair(TRACK + 6, lane, rows[at + 3]);
      into.setPair(TRACK + 8, lane, rows[at + 4]);
      into.setPair(TRACK + 10, lane, rows[at + 5]);
      into.setPair(TRACK + 12, lane, rows[at + 6]);
    }
  }

  /// Gives a lane its position.
  ///
  /// @param elapsedMillis since its track's [#timeMillis]
  public void ask(int lane, long elapsedMillis, int lat, int lon, int accuracyDm, int speedDmps) {
    frame.set(SPEED, lane, speedDmps);
    frame.set(POSITION, lane, lat);
    frame.set(POSITION + 1, lane, lon);
    frame.set(ELAPSED, lane, elapsedMillis == (int) elapsedMillis ? (int) elapsedMillis : 0);
    frame.set(ACCURACY, lane, accuracyDm);
  }

  /// That of a track's last believed position.
  public static long timeMillis(long[] row, int at) {
    return row[at + 1] >> TrackLanes.COUNT_BITS;
  }

  /// Does what the filter would if it is foreseen to believe the position, and returns whether it
  /// is. The track must be as it was asked about. The time and accuracy need not be.
  public boolean believes(long[] row, int at, long timeMillis, int accuracyDm, Estimate into) {
    int traits = frame.get(TRAITS, lane);
    if ((traits & BELIEVED) == 0
        || timeMillis - timeMillis(row, at) != frame.get(ELAPSED, lane)
        || accuracyDm != frame.get(ACCURACY, lane)) {
      return false;
    }
    follow(lane, row, at, timeMillis);
    into.latE7 = frame.get(PLACE, lane);
    into.lonE7 = frame.get(PLACE + 1, lane);
    into.sigmaMeters = frame.getFloat(SIGMA, lane);
    into.leastSigmaMeters = frame.getFloat(LEAST_SIGMA, lane);
    into.noiseMeters = frame.getFloat(NOISE, lane);
    into.stoodMillis = frame.get(STOOD, lane);
    into.wayUnknown = false;
    into.mayDetour = false;
    into.established = true;
    into.tracked = true;
    into.arriving = (traits & ARRIVING) != 0;
    into.settling = (traits & SETTLING) != 0;
    into.parked = (traits & PARKED) != 0;
    into.looksAround = (traits & LOOKS_AROUND) != 0;
    return true;
  }

  /// Takes a position that is believed into its track.
  public void follow(int lane, long[] row, int at, long timeMillis) {
    Frame from = frame;
    row[at + 7] = from.getPair(NEXT_TRACK + 14, lane);
    row[at] = pair(from.get(POSITION, lane), from.get(POSITION + 1, lane));
    row[at + 1] = timeMillis << TrackLanes.COUNT_BITS | from.get(NEXT_TRACK + 3, lane);
    row[at + 2] = from.getPair(NEXT_TRACK + 4, lane);
    row[at + 3] = from.getPair(NEXT_TRACK + 6, lane);
    row[at + 4] = from.getPair(NEXT_TRACK + 8, lane);
    row[at + 5] = from.getPair(NEXT_TRACK + 10, lane);
    row[at + 6] = from.getPair(NEXT_TRACK + 12, lane);
  }
}
