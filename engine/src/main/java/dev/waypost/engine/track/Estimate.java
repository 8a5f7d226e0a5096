package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.root;

/// Where a believed position puts its device, and how surely. Instances are reused.
///
/// A moving device is at its newest position. A standing one is at the average of its positions,
/// whose error shrinks as it stands.
public class Estimate {
  /// Errors this far apart in time are about as good as independent.
  private static final float INDEPENDENT_MILLIS = 150_000;

  /// More keeps parked devices from flapping, but misses the exits of those that stop nearby.
  public static final float MARGIN_SIGMAS = 2.9f;

  private static final float REACH_SIGMAS = 1.5f;

  public int latE7;
  public int lonE7;

  /// The error of one position, on each axis.
  public float sigmaMeters;

  /// The same, with no allowance for how little has been seen of the receiver.
  public float leastSigmaMeters;

  /// The least exit margin that this error calls for. The zone's own may be wider.
  public float noiseMeters;

  /// The time that the average spans, or 0 while the device moves.
  public int stoodMillis;

  /// Whether the straight line from its last place says nothing of where the device went, as that
  /// place must have been false.
  public boolean wayUnknown;

  /// Whether a corner may be missing from that line. The way then lies between those by these two
  /// places, one to each side.
  public boolean mayDetour;

  public final int[] detourLatE7 = new int[2];
  public final int[] detourLonE7 = new int[2];

  /// Whether the device is moving or creeping, or has only just stopped.
  public boolean arriving;

  /// Whether its average has so few positions that it may still be catching up with the device.
  public boolean settling;

  /// Whether the track is long enough to judge a position by. Made-up trips are taken as they are.
  public boolean established;

  /// Whether it is or once was.
  public boolean tracked;

  /// Whether to look for a small zone within [#reachMeters], as at a few positions of each stop.
  public boolean looksAround;

  /// Whether it looks around after standing for minutes, and has not only just stopped.
  public boolean parked;

  /// Takes a position as it is.
  public void setExact(int lat, int lon) {
    latE7 = lat;
    lonE7 = lon;
    sigmaMeters = 0;
    leastSigmaMeters = 0;
    noiseMeters = 0;
    arriving = false;
    settling = false;
    wayUnknown = false;
    mayDetour = false;
    stoodMillis = 0;
    established = false;
    tracked = false;
    looksAround = false;
    parked = false;
  }

  /// The exit margin that a stated accuracy calls for.
  public static float marginFor(int accuracyDm) {
    return MARGIN_SIGMAS * root(Noise.reported(accuracyDm));
  }

  /// The error of the place, on each axis.
  public float errorMeters() {
    return sigmaMeters / root(1 + stoodMillis / INDEPENDENT_MILLIS);
  }

  /// How near a small zone must be for a standing device to be at it.
  public float reachMeters() {
    return REACH_SIGMAS * sigmaMeters;
  }
}
