package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.List;

/// Which of its followers an owner sends its newest checkpoint to. A standby writes the devices
/// itself, but a keeper is sent them all, and needs them only to trim its log. So a keeper is
/// passed over for a few large checkpoints, as long as the standby has each. Any majority then has
/// a replica that replays one round at most. For one thread; times are by [System#nanoTime].
final class Shipping {
  /// A smaller checkpoint costs little beside the log of its round.
  private static final long LARGE_BYTES = 8 << 20;

  /// A keeper gets one in so many, and one after this long at the latest.
  private static final int ROUNDS = 3;

  private static final Duration LONGEST_LAG = Duration.ofMinutes(3);

  /// A standby that takes longer over a checkpoint may not get it at all.
  private static final Duration STANDBYS_TIME = Duration.ofSeconds(10);

  /// The newest checkpoint, and the newest that every follower is to have.
  private long savedStamp = -1;

  private long sharedStamp = -1;
  private long savedNanos;
  private long passedOverNanos;
  private int passedOver;

  /// @param neededStamp see [Checkpoints#neededStamp]
  void follow(long newestStamp, long neededStamp, long bytes, long now) {
    if (newestStamp != savedStamp) {
      savedStamp = newestStamp;
      savedNanos = now;
      passedOverNanos = passedOver++ == 0 ? now : passedOverNanos;
    }
    if (sharedStamp < Math.max(0, Math.min(neededStamp, savedStamp))
        || bytes < LARGE_BYTES
        || passedOver >= ROUNDS
        || now - passedOverNanos > LONGEST_LAG.toNanos()) {
      sharedStamp = savedStamp;
      passedOver = 0;
    }
  }

  long savedStamp() {
    return savedStamp;
  }

  /// A keeper may have no segment that was made after this.
  long sharedStamp() {
    return sharedStamp == savedStamp ? Long.MAX_VALUE : sharedStamp;
  }

  /// When the newest was first seen.
  long savedNanos() {
    return savedNanos;
  }

  /// @param stays whether it would stay a keeper if it had the checkpoint
  /// @param all the followers that are there
  boolean isFor(Report follower, boolean stays, List<Report> all, long now) {
    if (follower.savedStamp() >= savedStamp) {
      return false;
    }
    boolean standbyHasIt =
        all.stream()
            .filter(Report::judges)
            .anyMatch(
                each ->
                    each.savedStamp() >= savedStamp || now - savedNanos < STANDBYS_TIME.toNanos());
    return !stays
        || !standbyHasIt
        || follower.judges()
        || follower.diskFull()
        || follower.savedStamp() < sharedStamp;
  }
}
