package dev.waypost.cluster.delay;

import static dev.waypost.engine.tick.Tick.EVERYONE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.engine.tick.Tick;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// The operators whose devices may be trying in vain to reach a shard. A slow save only makes a
/// position late, which the clock of waits makes up for. An outage or a refusal can lose it, so its
/// device needs another turn before it counts as silent. Names are as [Senders#holdups] gives them.
final class VainTries {
  /// No tracker gives up on a request that is answered sooner.
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /// How long each has been stopped, with no break.
  private final Map<String, Long> stoppedNanos = new HashMap<>();

  private final Set<String> names = new HashSet<>();

  Set<String> names() {
    return names;
  }

  /// Begins a step in which these are stopped, and those kept waiting behind a limit.
  void advance(Set<String> stopped, Set<String> limited, long stepNanos) {
    names.clear();
    names.addAll(limited);
    long everyonesNanos = stoppedNanos.getOrDefault(EVERYONE, 0L);
    if (!stopped.contains(EVERYONE)) {
      stoppedNanos.keySet().retainAll(stopped);
    }
    stopped.forEach(name -> stoppedNanos.putIfAbsent(name, everyonesNanos));
    stoppedNanos.replaceAll((_, nanos) -> nanos + stepNanos);
    stoppedNanos.forEach(
        (name, nanos) -> {
          if (nanos >= MILLISECONDS.toNanos(Tick.SHORTEST_OUTAGE_MILLIS)) {
            names.add(name);
          }
        });
  }

  /// A long delay counts for as long as it grows. A steady one must not hide silences for ever.
  void noteDelay(String name, DelayTrail trail) {
    if (trail.isFallingBehind(PATIENCE)) {
      names.add(name);
    }
  }
}
