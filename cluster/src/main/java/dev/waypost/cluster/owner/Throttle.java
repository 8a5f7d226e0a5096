package dev.waypost.cluster.owner;

import java.time.Duration;

/// Says how much backlog an owner's next entry may hold. For the owner's thread only. Times are by
/// [System#nanoTime].
///
/// Backlog may use all the processor time that live positions leave, but must not queue ahead of
/// them. So it goes in small portions, and the next is logged only when the last has been applied
/// here and the followers are not far behind. A live position then waits for one portion of each
/// shard on its node at most, however slow the node is and however much backlog is on offer.
final class Throttle {
  /// A portion holds about this much work for the engine.
  private static final Duration PORTION_WORK = Duration.ofMillis(40);

  private static final int MIN_PORTION_BYTES = 16 << 10;
  private static final int MAX_PORTION_BYTES = 1 << 20;

  /// The held positions that make a portion, when their wait ends.
  private static final int PORTION_HELD_POSITIONS = 30_000;

  /// Even without room, one batch goes this often.
  private static final Duration TRICKLE = Duration.ofMillis(250);

  private long inFlightBytes;
  private long lastPortionNanos;

  Throttle(long nowNanos) {
    lastPortionNanos = nowNanos;
  }

  /// The bytes of backlog that may be logged now, perhaps none.
  ///
  /// @param room whether the followers keep up, and no replica here is taking over
  /// @param idleCores whether this node could apply a second portion without delaying anything
  long allowanceBytes(double nanosPerByte, boolean room, boolean idleCores, long nowNanos) {
    if (!room) {
      return inFlightBytes == 0 && nowNanos - lastPortionNanos >= TRICKLE.toNanos() ? 1 : 0;
    }
    long portionBytes =
        Math.clamp(
            (long) (PORTION_WORK.toNanos() / nanosPerByte), MIN_PORTION_BYTES, MAX_PORTION_BYTES);
    return 2 * inFlightBytes < (idleCores ? 3 : 1) * portionBytes ? portionBytes : 0;
  }

  /// How many held positions of backlogs the engine may judge in an entry that is logged now.
  static int heldPositions(boolean room, int entriesInFlight) {
    return room && entriesInFlight == 0 ? PORTION_HELD_POSITIONS : PORTION_HELD_POSITIONS / 100;
  }

  void onLogged(long backlogBytes, long nowNanos) {
    inFlightBytes += backlogBytes;
    lastPortionNanos = backlogBytes > 0 ? nowNanos : lastPortionNanos;
  }

  /// An entry has been applied, or has failed.
  void onLanded(long backlogBytes) {
    inFlightBytes -= backlogBytes;
  }
}
