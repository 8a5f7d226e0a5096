package dev.waypost.engine;

import dev.waypost.model.Halves;

/// Enough of the first position of an epoch to know it again. A replay tends to begin with one.
///
/// @param seconds its time or, if it has none, a hash of its place that reads as long ago
/// @param seq its `seq`, or [#HIGH] for any above 1
/// @param place a hash of its place, of which the row keeps only a few bits
record Fingerprint(long seconds, long seq, long place) {
  /// Counters start below this.
  static final int HIGH = 2;

  static Fingerprint of(Fix fix) {
    int place = placeHash(fix.latE7, fix.lonE7);
    return new Fingerprint(
        fix.ownTime ? seconds(fix.timeMillis) : place >>> 3,
        Math.clamp(fix.seq, 0, HIGH),
        Integer.toUnsignedLong(place));
  }

  static long seconds(long millis) {
    return Math.clamp(millis / Limits.SECOND, 0, 0xffff_ffffL);
  }

  static int placeHash(int latE7, int lonE7) {
    return Halves.high(Digest.mix(Digest.mix(1, Halves.pair(latE7, lonE7)), 0));
  }

  /// False for a device that release 0.1.0 first heard.
  static boolean hasOrigin(Device device) {
    return Trait.ORIGIN_SEQ.of(device) > 0;
  }

  /// That of the device's first position.
  static Fingerprint origin(Device device) {
    return new Fingerprint(
        Trait.ORIGIN_SECONDS.of(device),
        Trait.ORIGIN_SEQ.of(device) - 1,
        Trait.ORIGIN_PLACE.of(device));
  }

  void makeOrigin(Device device) {
    Trait.ORIGIN_SECONDS.set(device, seconds);
    Trait.ORIGIN_SEQ.set(device, seq + 1);
    Trait.ORIGIN_PLACE.set(device, place);
  }

  boolean matches(Fix fix) {
    Fingerprint other = of(fix);
    return other.seconds == seconds
        && (other.place == place || Trait.ORIGIN_PLACE.fit(other.place) == place)
        && (fix.ownTime || other.seq == seq);
  }

  /// Whether a position with a `seq` below [#HIGH] cannot be of the epoch that began with this one.
  boolean rulesOut(Fix fix) {
    Fingerprint other = of(fix);
    return other.seq == seq
        ? other.seconds != seconds
        : other.seq < seq && fix.ownTime && other.seconds > seconds;
  }
}
