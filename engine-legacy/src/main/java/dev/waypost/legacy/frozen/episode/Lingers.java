package dev.waypost.legacy.frozen.episode;

import dev.waypost.geo.zone.Revisions;

/// Remembers the lingers of revisions in one dense table, which grows with its misses. A device in
/// hundreds of zones asks for all of theirs, and each zone's own record would be a cache miss.
final class Lingers {
  private static final int MOST_SLOTS = 1 << 16;

  private final Revisions revisions;

  /// By the revision's low bits: the revision + 1, then its linger in milliseconds.
  private long[] slots = new long[16];

  private int misses;

  Lingers(Revisions revisions) {
    this.revisions = revisions;
  }

  /// As [Revisions#lingerMillis].
  long millis(int revision) {
    long slot = slots[revision & (slots.length - 1)];
    return slot >>> 32 == revision + 1L ? (int) slot : read(revision);
  }

  private long read(int revision) {
    if (slots.length < MOST_SLOTS && ++misses > slots.length) {
      slots = new long[4 * slots.length];
    }
    long millis = revisions.lingerMillis(revision);
    if (millis <= Integer.MAX_VALUE) {
      slots[revision & (slots.length - 1)] = (revision + 1L) << 32 | (millis & 0xffff_ffffL);
    }
    return millis;
  }
}
