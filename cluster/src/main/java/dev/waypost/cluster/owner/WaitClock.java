package dev.waypost.cluster.owner;

import static dev.waypost.engine.Tick.EVERYONE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.Delay;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// Counts the time that waits run on, which leaves out our own delays.
///
/// While an operator's positions are stuck, its waits stand still. While its senders are merely
/// behind, its waits follow them: the clock stands for a moment in the senders' past, and moves
/// only through time whose positions have all been saved. It never runs faster than ours, since a
/// source that we kept waiting may have a queue of its own to work off.
///
/// For the owner's thread only. Arguments are by [System#nanoTime].
final class WaitClock {
  /// The owner looks at least this often.
  static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

  private static final Duration SHORTEST_STEP = Duration.ofMillis(20);

  /// Senders that are behind come on in bursts, and this much of one is kept to be counted.
  private static final Duration LONGEST_BURST = Duration.ofSeconds(4);

  private final Senders senders;

  /// For each operator whose senders are behind, the moment that its clock stands for.
  private final Map<String, Long> followingNanos = new HashMap<>();

  // What no entry has carried yet.
  private final Map<String, Long> stoodNanos = new HashMap<>();
  private final Set<String> backlogPaused = new HashSet<>();
  private long countedNanos;

  private long lookedNanos;
  private long troubleEndNanos;

  /// Senders need a moment to find a new owner. If it follows a failure, [Stalls] says so.
  WaitClock(Senders senders, long nowNanos) {
    this.senders = senders;
    lookedNanos = nowNanos;
    troubleEndNanos = nowNanos + Stalls.BRIEF.toNanos();
  }

  /// Senders that we do not hear from may be stuck, for this long from now.
  void onTrouble(Duration lasts, long nowNanos) {
    troubleEndNanos = nowNanos + Math.max(troubleEndNanos - nowNanos, lasts.toNanos());
  }

  void look(long nowNanos) {
    long stepNanos = nowNanos - lookedNanos;
    if (stepNanos < SHORTEST_STEP.toNanos()) {
      return;
    }
    boolean trouble = lookedNanos - troubleEndNanos < 0; // At any time since the last look.
    lookedNanos = nowNanos;
    Senders.Holdups holdups = senders.look(trouble, nowNanos);
    backlogPaused.addAll(holdups.backlog());
    if (stepNanos > Stalls.FROZEN.toNanos()) {
      onTrouble(Stalls.recoveryAfter(stepNanos), nowNanos);
    } else if (holdups.stopped().contains(EVERYONE)) {
      followingNanos.clear();
    } else {
      count(holdups, stepNanos, nowNanos);
    }
  }

  private void count(Senders.Holdups holdups, long stepNanos, long nowNanos) {
    Map<String, Long> behind = holdups.savedUpToNanos();
    behind.keySet().removeAll(holdups.stopped());
    followingNanos.keySet().retainAll(behind.keySet());
    behind.keySet().forEach(operator -> followingNanos.putIfAbsent(operator, nowNanos));

    Long everyoneUpTo = behind.remove(EVERYONE);
    long commonNanos = everyoneUpTo == null ? stepNanos : follow(EVERYONE, everyoneUpTo, stepNanos);
    countedNanos += commonNanos;
    holdups.stopped().forEach(operator -> stoodNanos.merge(operator, commonNanos, Long::sum));
    behind.forEach(
        (operator, upTo) ->
            stoodNanos.merge(
                operator, commonNanos - follow(operator, upTo, commonNanos), Long::sum));
  }

  /// Moves an operator's clock on by at most `stepNanos`, and returns by how much.
  private long follow(String operator, long savedUpToNanos, long stepNanos) {
    long earnedNanos = savedUpToNanos - followingNanos.getOrDefault(operator, savedUpToNanos);
    long countNanos = Math.clamp(earnedNanos, 0, stepNanos);
    long leftNanos = Math.min(earnedNanos - countNanos, LONGEST_BURST.toNanos());
    followingNanos.put(operator, savedUpToNanos - leftNanos);
    return countNanos;
  }

  /// The counted time that no entry has carried yet.
  long elapsedMillis() {
    return NANOSECONDS.toMillis(countedNanos);
  }

  /// For an entry whose batches have been chosen.
  WaitTime take(long nowNanos) {
    long elapsedMillis = elapsedMillis();
    countedNanos -= elapsedMillis * 1_000_000;
    long newestNanos = senders.newestNanos();
    Map<String, Delay> delays = new HashMap<>();
    followingNanos.keySet().forEach(operator -> stoodNanos.putIfAbsent(operator, 0L));
    stoodNanos.forEach(
        (operator, stood) -> {
          Long at = followingNanos.get(operator);
          delays.put(
              operator,
              new Delay(
                  Math.min(elapsedMillis, Math.ceilDiv(stood, 1_000_000)),
                  at == null ? 0 : Math.max(0, NANOSECONDS.toMillis(nowNanos - at)),
                  at == null ? 0 : Math.max(0, NANOSECONDS.toMillis(newestNanos - at))));
        });
    Set<String> backlog =
        backlogPaused.contains(EVERYONE) ? Set.of(EVERYONE) : Set.copyOf(backlogPaused);
    stoodNanos.clear();
    backlogPaused.clear();
    return new WaitTime(elapsedMillis, delays, backlog);
  }
}
