package dev.waypost.engine.track;

import static dev.waypost.engine.track.Floats.square;

/// Tells a place that is sent again, with a fresh time, from a new fix.
///
/// A noisy receiver never measures exactly the same place twice. But made-up trips return to their
/// places, and many receivers hold their place while they stand, so a repeat alone shows nothing.
final class StaleFixes {
  static final int MOVING_DMPS = 30;
  private static final int STANDING_DMPS = 10;

  /// An accuracy that goes from fine to poor while the place stays the same marks a lost fix.
  static final int FINE_DM = 120;

  private static final int POOR_DM = 200;

  /// No vehicle brakes harder, as a rule.
  static final float BRAKING_MPS2 = 3;

  static final float NOISE_SIGMAS = 6;
  static final int STEADY_STEPS = 3;

  /// With no other sign, the repeats of a place are believed once nothing else has come for so
  /// long.
  private static final long LONGEST_MILLIS = 900_000;

  private static final float NEAR_METERS = 3;

  /// The second of two equal steps has this share of the whole way, squared, after a turn of 100
  /// degrees.
  private static final float ONWARD_SHARE = 0.6f;

  /// A place is on the way ahead if it is within so many steps like the last.
  private static final float AHEAD_STEPS = 1.5f;

  private static final int TYPED_E7 = 1_000;
  private static final int METER_E7 = 100;

  static final int HASH_BITS = 16;
  static final int LAT_FACTOR = 0x9e3779b1;
  static final int LON_FACTOR = 0x85ebca6b;

  /// There is room for fewer bits of the place where it last stood.
  static final int STOOD_SHIFT = 3;

  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long HIGH_BITS = 0x8000_8000_8000_8000L;

  private StaleFixes() {}

  /// Whether the receiver has lost its fix, and repeats its last place.
  static boolean isFrozen(Track track, Step step) {
    return step.squared == 0
        && ((step.accuracyDm >= POOR_DM && track.has(Track.FINE))
            || (step.speedDmps >= MOVING_DMPS && track.isLive() && track.hasStepped())
            || (track.has(Track.RUSHING) && step.elapsedMillis < LONGEST_MILLIS));
  }

  /// The same for a repeat of a jump that is still held: a receiver whose place wanders as it
  /// stands says that it stands, but somewhere else, and no longer wanders.
  static boolean isFrozenOnJump(Track track, Step step) {
    return wandersHere(track)
        && step.speedDmps >= 0
        && step.speedDmps < STANDING_DMPS
        && step.elapsedMillis < LONGEST_MILLIS;
  }

  /// Whether it has stood for some positions, and does not hold its place.
  static boolean wandersHere(Track track) {
    return track.has(Track.WANDERS) && track.standing >= Track.ESTABLISHED;
  }

  /// Whether a position is one of the device's recent places. On its track that can happen by
  /// chance, so the place must also be exact, some way off, and not come twice in a row.
  static boolean isResent(Track track, Step step, int latE7, int lonE7, boolean offTrack) {
    int hash = hash(latE7, lonE7);
    return isKnown(track.newerPlaces, track.olderPlaces, track.stoodPlace, hash)
        && track.isLive()
        && (track.hasStepped() || track.has(Track.WANDERS))
        && step.elapsedMillis < LONGEST_MILLIS
        && (offTrack || ((char) track.newerPlaces != hash && step.squared > square(NEAR_METERS)))
        && !isRounded(latE7, lonE7, offTrack ? TYPED_E7 : METER_E7)
        && !retraces(track, hash);
  }

  /// Whether a place that [#isResent] may be new, and only share a hash with an old one, as one in
  /// 4,000 does. One that has been passed over lately is known twice, and gets no second chance.
  static boolean mayBeChance(Track track, int latE7, int lonE7) {
    int hash = hash(latE7, lonE7);
    int known =
        Long.bitCount(matches(track.newerPlaces, hash))
            + Long.bitCount(matches(track.olderPlaces, hash))
            + (track.stoodPlace == hash >>> STOOD_SHIFT ? 1 : 0);
    return known == 1
        && ((char) track.newerPlaces != hash || hash == hash(track.latE7, track.lonE7));
  }

  /// Whether a place only matches the hash of an empty slot, or lies on the way ahead of a moving
  /// device. Its old places are behind it.
  static boolean isPlainlyNew(Track track, Step step, int latE7, int lonE7) {
    int hash = hash(latE7, lonE7);
    boolean onlyEmpty =
        hash == 0
            || (hash >>> STOOD_SHIFT == 0
                && (matches(track.newerPlaces, hash) | matches(track.olderPlaces, hash)) == 0);
    float foretold = square(step.lastEast, step.lastNorth);
    return onlyEmpty
        || (track.standing == 0
            && mayBeChance(track, latE7, lonE7)
            && step.east * step.lastEast + step.north * step.lastNorth > 0
            && step.squared < square(AHEAD_STEPS) * foretold);
  }

  /// Whether the position after the one at `index` goes on from it. After an old fix, it would be
  /// the same again or nearer to the track.
  static boolean isGoneOnFrom(Plane plane, Undecided window, int index) {
    float east = plane.east(window.lonE7[index + 1]);
    float north = plane.north(window.latE7[index + 1]);
    float onward =
        square(east - plane.east(window.lonE7[index]), north - plane.north(window.latE7[index]));
    return onward > 0 && onward < ONWARD_SHARE * square(east, north);
  }

  /// False if the position is plainly neither frozen nor resent.
  static boolean isKnown(long[] row, int at, int latE7, int lonE7) {
    return (latE7 == Track.latE7(row, at) && lonE7 == Track.lonE7(row, at))
        || isKnown(
            Track.newerPlaces(row, at),
            Track.olderPlaces(row, at),
            Track.stoodPlace(row, at),
            hash(latE7, lonE7));
  }

  private static boolean isKnown(long newer, long older, int stoodPlace, int hash) {
    return (matches(newer, hash) | matches(older, hash)) != 0 || stoodPlace == hash >>> STOOD_SHIFT;
  }

  /// Whether a place has four decimals or fewer, as when someone types it.
  static boolean looksTyped(int latE7, int lonE7) {
    return isRounded(latE7, lonE7, TYPED_E7);
  }

  /// Whether it has five or fewer.
  static boolean looksRounded(int latE7, int lonE7) {
    return isRounded(latE7, lonE7, METER_E7);
  }

  private static boolean isRounded(int latE7, int lonE7, int unitE7) {
    return latE7 % unitE7 == 0 && lonE7 % unitE7 == 0;
  }

  /// Whether two different old places come in a row, as when a recording is played backwards.
  private static boolean retraces(Track track, int hash) {
    int newest = (char) track.newerPlaces;
    return newest != hash && newest != hash(track.latE7, track.lonE7);
  }

  /// Notes what would show the next position to be a repeat of this one.
  static void follow(Track track, Step step, int latE7, int lonE7) {
    float stoppable = BRAKING_MPS2 / 2 * square(step.seconds);
    track.set(
        Track.RUSHING,
        step.squared > square(stoppable) + square(NOISE_SIGMAS) * track.stepVariance
            && track.steady >= STEADY_STEPS
            && track.isLive()
            && track.isTimed());
    long repeatedSeconds = track.repeatedSeconds + Math.ceilDiv(step.elapsedMillis, 1000);
    track.repeatedSeconds =
        step.squared > 0 ? 0 : Math.clamp(repeatedSeconds, 0, Track.LONG_REPEATED);
    if (step.squared > 0) {
      track.set(Track.FINE, step.accuracyDm > 0 && step.accuracyDm <= FINE_DM);
      remember(track, latE7, lonE7);
      if (track.standing >= Track.ESTABLISHED && (step.lastEast != 0 || step.lastNorth != 0)) {
        track.stoodPlace = hash(latE7, lonE7) >>> STOOD_SHIFT;
        track.set(Track.WANDERS, true);
      }
    } else if (step.lastEast == 0 && step.lastNorth == 0) {
      track.set(Track.WANDERS, false);
    }
  }

  /// Makes this the newest of the eight recent places.
  static void remember(Track track, int latE7, int lonE7) {
    track.olderPlaces = track.olderPlaces << HASH_BITS | track.newerPlaces >>> (3 * HASH_BITS);
    track.newerPlaces = track.newerPlaces << HASH_BITS | hash(latE7, lonE7);
  }

  /// Whether this is the newest of them.
  static boolean isNewest(Track track, int latE7, int lonE7) {
    return (char) track.newerPlaces == hash(latE7, lonE7);
  }

  /// Whether the last believed place has been passed over as an old fix since.
  static boolean wasLastResent(Track track) {
    return isNewest(track, track.latE7, track.lonE7)
        && (char) (track.newerPlaces >>> HASH_BITS) == (char) track.newerPlaces;
  }

  static void forget(Track track, int latE7, int lonE7) {
    int hash = hash(latE7, lonE7);
    track.newerPlaces = without(track.newerPlaces, hash);
    track.olderPlaces = without(track.olderPlaces, hash);
    track.stoodPlace = track.stoodPlace == hash >>> STOOD_SHIFT ? 0 : track.stoodPlace;
  }

  private static long without(long places, int hash) {
    long rest = places;
    for (int shift = 0; shift < Long.SIZE; shift += HASH_BITS) {
      rest ^= (char) (places >>> shift) == hash ? (long) hash << shift : 0;
    }
    return rest;
  }

  /// A glitch may be a place from longer ago, which will come again.
  static void rememberGlitch(Track track, int latE7, int lonE7) {
    track.olderPlaces = track.olderPlaces << HASH_BITS | hash(latE7, lonE7);
  }

  private static int hash(int latE7, int lonE7) {
    return (latE7 * LAT_FACTOR + lonE7 * LON_FACTOR) >>> HASH_BITS;
  }

  /// Not 0 if one of the four is this.
  private static long matches(long places, int hash) {
    long differences = places ^ (hash * LOW_BITS);
    return (differences - LOW_BITS) & ~differences & HIGH_BITS;
  }
}
