package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionWriter;
import java.io.IOException;

/// One device's positions in one segment, as [TrackCodec] coded them.
///
/// @param rank the top half of the key's hash. An operator's tracks are kept in this order, which
///   is also the order of slots.
record Track(long rank, byte[] key, int rows, byte[] bits, int offset, int length) {
  /// One more than the greatest rank.
  static final long RANKS = 1L << 32;

  @FunctionalInterface
  interface Visitor {
    /// Returns whether to go on. The track's bits are valid only during the call.
    boolean visit(Track track) throws IOException;
  }

  static long rankOf(byte[] key) {
    return DeviceKey.hash(key, 0) >>> 32;
  }

  static long firstRankOf(int slot) {
    return (long) slot << 16;
  }

  /// Adds its rows to `out`. `afterStamp` is where its segment starts.
  void decode(long afterStamp, PositionWriter out) {
    var codec = new TrackCodec();
    long[] state = new long[TrackCodec.STATE_WORDS];
    TrackCodec.begin(state, 0, startMillis(afterStamp));
    var in = new BitReader(bits, offset, length);
    for (int row = 0; row < rows; row++) {
      codec.decode(in, state, key, out);
    }
  }

  /// The whole second that the times of a segment are counted from.
  static long startMillis(long afterStamp) {
    return afterStamp / 1_000_000 * 1000;
  }
}
