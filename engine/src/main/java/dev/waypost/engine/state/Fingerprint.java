package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Halves;

/// Enough of the first position of an epoch to know it again. A replay tends to begin with one.
///
/// @param seconds its time or, if it has none, a hash of its place that reads as long ago
/// @param seq its `seq`, or [#HIGH] for any above 1
/// @param place a hash of its place, of which the row keeps only a few bits
public record Fingerprint(long seconds, long seq, long place) {
  /// Counters start below this.
  public static final int HIGH = 2;

  public static Fingerprint of(Fix fix) {
    int place = placeHash(fix.latE7, fix.lonE7);
    return new Fingerprint(
        fix.ownTime ? seconds(fix.timeMillis) : place >>> 3,
        Math.clamp(fix.seq, 0, HIGH),
        Integer.toUnsignedLong(place));
  }

  static long seconds(long millis) {
    return Math.clamp(millis / Limits.SECOND, 0, 0xffff_ffffL);
  }

  public static int placeHash(int latE7, int lonE7) {
    return Halves.high(Digest.mix(Digest.mix(1, Halves.pair(latE7, lonE7)), 0));
  }

  /// False for a device that release 0.1.0 first heard.
  public static boolean hasOrigin(Device device) {
    return Trait.ORIGIN_SEQ.of(device) > 0;
  }

  /// That of the device's first position.
  public static Fingerprint origin(Device device) {
    return new Fingerprint(
        Trait.ORIGIN_SECONDS.of(device),
        Trait.ORIGIN_SEQ.of(device) - 1,
        Trait.ORIGIN_PLACE.of(device));
  }

  public void makeOrigin(Device device) {
    Trait.ORIGIN_SECONDS.set(device, seconds);
    Trait.ORIGIN_SEQ.set(device, seq + 1);
    Trait.ORIGIN_PLACE.set(device, place);
  }

  public boolean matches(Fix fix) {
    Fingerprint other = of(fix);
    return other.seconds == seconds
        && (other.place == place || Trait.ORIGIN_PLACE.fit(other.place) == place)
        && (fix.ownTime || other.seq == seq);
  }

  /// Whether a position with a `seq` below [#HIGH] cannot be of the epoch that began with this one.
  public boolean rulesOut(Fix fix) {
    Fingerprint other = of(fix);
    return other.seq == seq
        ? other.seconds != seconds
        : other.seq < seq && fix.ownTime && other.seconds > seconds;
  }
}
