package dev.waypost.server.ingest;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdup.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Tells every shard of the senders that this node turns away for a limit. One shard refuses, but
/// what waits behind the refused rows is for all of them. Not thread-safe. Times are by
/// [System#nanoTime].
final class LimitRefusals {
  /// Each report goes to the whole cluster, and outlasts this by far.
  private static final Duration REPORT_GAP = Duration.ofSeconds(1);

  /// Even a tracker that tries once a day must not keep beginning anew, since each beginning can
  /// put off the `silent` of all its operator's devices.
  private static final Duration LONGEST_PAUSE = Duration.ofDays(2);

  /// An operator's refusals that showed no queue, from whichever sender.
  private record Tries(long firstNanos, long lastNanos) {}

  private record Whose(String operator, long sender) {}

  /// Refusals with less than [Holdup#LONGEST] between them.
  private static final class Spell {
    final long beganNanos;
    long reportedNanos;
    boolean reportedQueue;

    Spell(long nowNanos) {
      beganNanos = nowNanos;
      reportedNanos = nowNanos - REPORT_GAP.toNanos();
    }
  }

  private final Map<Whose, Spell> spells = new HashMap<>();
  private final Map<String, Tries> tries = new HashMap<>();
  private final List<Holdup> unreported = new ArrayList<>();

  /// @param hasQueue whether other devices' positions are known to wait for the retry
  void note(String operator, long sender, boolean hasQueue, Duration retry, long nowNanos) {
    Spell spell = spells.computeIfAbsent(new Whose(operator, sender), _ -> new Spell(nowNanos));
    if (nowNanos - spell.reportedNanos < REPORT_GAP.toNanos()
        && (spell.reportedQueue || !hasQueue)) {
      return;
    }
    spell.reportedNanos = nowNanos;
    spell.reportedQueue = hasQueue;
    long lastedNanos = nowNanos - spell.beganNanos;
    long untilNanos = nowNanos + retry.plus(Holdup.GRACE).toNanos();
    long standsNanos = lastedNanos < Holdup.LONGEST.toNanos() ? retry.toNanos() : 0;
    unreported.add(
        hasQueue
            ? new Holdup(Kind.LIMITED, operator, sender, standsNanos, untilNanos)
            : new Holdup(
                Kind.TURNED_AWAY, operator, sender, tryAt(operator, nowNanos), untilNanos));
  }

  /// Returns for how long a shard must have had nothing of the operator to suspect a queue.
  private long tryAt(String operator, long nowNanos) {
    Tries all =
        tries.merge(
            operator,
            new Tries(nowNanos, nowNanos),
            (old, _) -> new Tries(old.firstNanos, nowNanos));
    return Math.max(Holdup.GRACE.toNanos(), nowNanos - all.firstNanos);
  }

  List<Holdup> take(long nowNanos) {
    spells.values().removeIf(spell -> nowNanos - spell.reportedNanos > Holdup.LONGEST.toNanos());
    tries.values().removeIf(each -> nowNanos - each.lastNanos > LONGEST_PAUSE.toNanos());
    List<Holdup> taken = List.copyOf(unreported);
    unreported.clear();
    return taken;
  }
}
