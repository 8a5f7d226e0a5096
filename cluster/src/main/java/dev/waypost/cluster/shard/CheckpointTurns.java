package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/// Says when a node's owners may order the checkpoints that they want. One takes a core for a
/// second, and for several in cold code. Shards that have been late fall due together, and would
/// then take the cores that they need to catch up.
///
/// So they take turns, and none gets one while live positions are late. No shard waits long, since
/// a takeover replays all since the last checkpoint. Thread-safe. Times are by [System#nanoTime].
final class CheckpointTurns {
  private static final int CORES_A_TURN = 4;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

  /// An owner that has not spoken for so long is gone.
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private record Wish(long sinceNanos, long heardNanos) {}

  private final int turns;
  private final Map<String, Wish> waiting = new LinkedHashMap<>();

  /// When each shard that is writing one last said so.
  private final Map<String, Long> writing = new HashMap<>();

  CheckpointTurns(int cores) {
    turns = Math.max(1, cores / CORES_A_TURN);
  }

  /// To be repeated for as long as a shard wants one.
  synchronized boolean mayBegin(String group, boolean liveLate, long nowNanos) {
    waiting.values().removeIf(wish -> nowNanos - wish.heardNanos() > SILENCE.toNanos());
    writing.values().removeIf(heardNanos -> nowNanos - heardNanos > SILENCE.toNanos());
    Wish earlier = waiting.get(group);
    long sinceNanos = earlier == null ? nowNanos : earlier.sinceNanos();
    waiting.put(group, new Wish(sinceNanos, nowNanos));
    long waitedNanos = nowNanos - sinceNanos;
    boolean isNext =
        waiting.keySet().stream()
            .limit(Math.max(0, turns - writing.size()))
            .anyMatch(group::equals);
    boolean begins =
        (isNext && (!liveLate || waitedNanos >= LONGEST_WAIT.toNanos()))
            || waitedNanos >= 2 * LONGEST_WAIT.toNanos();
    if (begins) {
      waiting.remove(group);
      writing.put(group, nowNanos);
    }
    return begins;
  }

  /// To be repeated while a shard writes one, whatever the reason, and called when it has ended.
  synchronized void note(String group, boolean writes, long nowNanos) {
    if (writes) {
      writing.put(group, nowNanos);
    } else {
      writing.remove(group);
    }
  }
}
