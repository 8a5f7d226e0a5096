package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import java.io.IOException;

/// One device's positions in one segment, as [TrackCodec] coded them.
///
/// @param rank the top half of the key's hash. An operator's tracks are kept in this order, which
///   is also the order of slots.
record CodedTrack(long rank, byte[] key, byte[] bits, int offset, int length) {
  /// One more than the greatest rank.
  static final long RANKS = 1L << 32;

  @FunctionalInterface
  interface Visitor {
    /// Returns whether to go on. The track's key and bits are valid only during the call.
    boolean visit(CodedTrack track) throws IOException;
  }

  static long rankOf(byte[] bytes, int keyOffset) {
    return DeviceKey.hash(bytes, keyOffset) >>> 32;
  }

  static long firstRankOf(int slot) {
    return (long) slot << 16;
  }
}
