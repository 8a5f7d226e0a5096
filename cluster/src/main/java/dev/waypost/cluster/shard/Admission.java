package dev.waypost.cluster.shard;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Decides which of a node's followers judge. A shard moves only to a follower that does, so this
/// also sets the pace at which a node takes shards.
///
/// The cores go to owners and heirs first, then to the standbys that are warm, then to backlog, and
/// last to new standbys. So a standby begins only in calm, one at a time, and a warm one stops only
/// when live positions are late or an heir cannot catch up. If one was begun in vain, the next
/// waits twice as long.
///
/// It has no threads and does no I/O. For one thread. Times are by [System#nanoTime].
final class Admission {
  /// A shard that takes less of a core than this is light, and its followers wait for no turn.
  static final double LIGHT_CORE_SHARE = 0.05;

  /// A node with less load than this is late for another reason than its cores.
  private static final double BUSY = 0.85;

  /// A standby fits if the load stays under this with it.
  private static final double FULL = 0.9;

  /// Longer than the mark that a single stall leaves.
  private static final Duration SHORTAGE = Duration.ofMillis(1_500);

  /// About what a takeover without a standby would cost the alerts.
  private static final Duration STARVATION = Duration.ofSeconds(10);

  /// In calm an heir has caught up by then.
  private static final Duration HEIRS_PATIENCE = Duration.ofSeconds(5);

  /// An heir gains on its shard only with much more of a core than the owner spends. So the shards
  /// of those that catch up together may take only this part of the cores.
  private static final double HEIRS_PART = 0.25;

  private static final Duration CALM = Duration.ofSeconds(2);

  /// After so long with no shortage, a standby is tried although the load leaves no room for it.
  private static final Duration LONG_CALM = Duration.ofSeconds(30);

  private static final Duration BETWEEN_TRIALS = Duration.ofSeconds(10);
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(10);
  private static final Duration MOST_PAUSE = Duration.ofMinutes(10);
  private static final Duration FORGIVEN = Duration.ofMinutes(30);
  private static final Duration IN_STEP = Duration.ofSeconds(1);
  private static final Duration LEFT_BEHIND = Duration.ofSeconds(10);
  private static final Duration MEMORY = Duration.ofSeconds(2);

  /// @param coreShare what judging the shard has lately cost its owner
  record Order(Role role, double coreShare) {}

  /// A replica on this node.
  ///
  /// @param isHome whether this node comes first in its placement
  /// @param order the owner's, if that was given lately. One to stand by is not repeated once the
  ///   replica judges
  /// @param appliedIndex -1 while it holds no engine
  /// @param workNanos all the time that it has spent applying entries
  record Replica(
      String group,
      boolean isHome,
      boolean leads,
      boolean judges,
      @Nullable Order order,
      long savedStamp,
      long appliedIndex,
      long lastIndex,
      long workNanos) {
    boolean isAskedTo(Role role) {
      return order != null && order.role() == role;
    }

    double coreShare() {
      return order == null ? 0 : order.coreShare();
    }
  }

  /// @param behind some shard here has more waiting than it can log, or is being taken over
  /// @param liveLate that holds up live positions too
  /// @param load how busy the cores have just been, from 0 to 1
  /// @param cold the node's code is not compiled yet, so judging costs several times as much
  record Pressure(boolean behind, boolean liveLate, double load, boolean cold) {}

  /// A follower that judges.
  private static final class Judge {
    /// The end of the log at `markNanos`, which it has yet to reach.
    long markIndex;

    long markNanos;
    long workNanos;
    double coreShare;
    boolean caughtUp;

    /// It has kept up in calm, and has not been left behind since.
    boolean warm;

    Judge(Replica replica, long nowNanos) {
      markIndex = replica.lastIndex();
      markNanos = nowNanos;
      workNanos = replica.workNanos();
    }

    void follow(Replica replica, boolean calm, long stepNanos, long nowNanos) {
      long worked = Math.max(0, replica.workNanos() - workNanos);
      coreShare = blend(coreShare, (double) worked / stepNanos, stepNanos);
      workNanos = replica.workNanos();
      long lagNanos = nowNanos - markNanos;
      if (replica.appliedIndex() >= Math.clamp(replica.lastIndex(), 0, Math.max(0, markIndex))) {
        caughtUp |= lagNanos <= IN_STEP.toNanos();
        markIndex = replica.lastIndex();
        markNanos = nowNanos;
      }
      caughtUp &= lagNanos <= LEFT_BEHIND.toNanos();
      warm = caughtUp && (warm || calm);
    }
  }

  private final int cores;
  private final Map<String, Judge> judges = new HashMap<>();
  private long lookedNanos;
  private double load;

  // These rise while the node is short of cores, and fall as fast while it is not.
  private long shortNanos;
  private long starvedNanos;
  private long heirsShortNanos;

  private long behindAtNanos;
  private long shortAtNanos;
  private long warmingAtNanos;
  private long resumesAtNanos;
  private long backOffNanos;
  private boolean triedSinceShedding;

  Admission(int cores, long nowNanos) {
    this.cores = cores;
    lookedNanos = nowNanos;
    behindAtNanos = nowNanos;
    shortAtNanos = nowNanos;
    // Its heirs come first, and their orders may be yet to come.
    warmingAtNanos = nowNanos + BETWEEN_TRIALS.toNanos();
    resumesAtNanos = nowNanos;
  }

  /// Returns, by group, whether each follower that must change is to judge. To be called several
  /// times a second.
  Map<String, Boolean> look(List<Replica> replicas, Pressure pressure, long nowNanos) {
    // This node may have been frozen, and then knows nothing of the time between.
    long stepNanos = Math.clamp(nowNanos - lookedNanos, 1, IN_STEP.toNanos());
    lookedNanos = nowNanos;
    weigh(pressure, stepNanos, nowNanos);
    boolean calm = nowNanos - behindAtNanos >= CALM.toNanos();

    List<Replica> judging = replicas.stream().filter(r -> r.judges() && !r.leads()).toList();
    Set<String> names = judging.stream().map(Replica::group).collect(toSet());
    judges.keySet().retainAll(names);
    for (Replica replica : judging) {
      judges
          .computeIfAbsent(replica.group(), _ -> new Judge(replica, nowNanos))
          .follow(replica, calm, stepNanos, nowNanos);
    }
    List<Replica> warming = judging.stream().filter(r -> !judgeOf(r).caughtUp).toList();
    warmingAtNanos += warming.isEmpty() ? 0 : Math.max(0, nowNanos - warmingAtNanos);
    List<Replica> heirs =
        warming.stream().filter(r -> r.isAskedTo(Role.HEIR)).collect(toCollection(ArrayList::new));
    long heirsStep = !heirs.isEmpty() && pressure.load() >= BUSY ? stepNanos : -stepNanos;
    heirsShortNanos = Math.clamp(heirsShortNanos + heirsStep, 0, HEIRS_PATIENCE.toNanos());

    // The newest checkpoint leaves the least to judge again.
    List<Replica> asked =
        replicas.stream()
            .filter(r -> !r.judges() && !r.leads() && r.order() != null)
            .sorted(comparingLong(Replica::savedStamp).reversed())
            .toList();
    Map<String, Boolean> changes = new HashMap<>();
    shed(judging, pressure, nowNanos).forEach(r -> changes.put(r.group(), false));
    boolean paused = nowNanos - resumesAtNanos < 0;
    for (Replica replica : asked) {
      if (replica.coreShare() < LIGHT_CORE_SHARE && shortNanos == 0 && !paused) {
        changes.put(replica.group(), true);
        triedSinceShedding = true;
      } else if (replica.isAskedTo(Role.WITNESS)) {
        changes.put(replica.group(), true);
      } else if (replica.isAskedTo(Role.HEIR) && hasPlace(replica, heirs, pressure)) {
        changes.put(replica.group(), true);
        heirs.add(replica);
      }
    }
    if (calm && !paused && changes.isEmpty()) {
      nextStandby(asked, replicas, nowNanos).ifPresent(r -> changes.put(r.group(), true));
    }
    return changes;
  }

  private void weigh(Pressure pressure, long stepNanos, long nowNanos) {
    load = blend(load, pressure.load(), stepNanos);
    long step = pressure.load() >= BUSY ? stepNanos : -stepNanos;
    shortNanos =
        Math.clamp(shortNanos + (pressure.behind() ? step : -stepNanos), 0, SHORTAGE.toNanos());
    starvedNanos =
        Math.clamp(
            starvedNanos + (pressure.liveLate() ? step : -stepNanos), 0, STARVATION.toNanos());
    behindAtNanos = pressure.behind() ? nowNanos : behindAtNanos;
    shortAtNanos = shortNanos == SHORTAGE.toNanos() ? nowNanos : shortAtNanos;
    backOffNanos = nowNanos - resumesAtNanos > FORGIVEN.toNanos() ? 0 : backOffNanos;
  }

  /// A former owner counts as a new standby, or giving a shard away would free no core.
  private List<Replica> shed(List<Replica> judging, Pressure pressure, long nowNanos) {
    boolean starved = starvedNanos >= (pressure.cold() ? SHORTAGE : STARVATION).toNanos();
    boolean heirsStarved = heirsShortNanos == HEIRS_PATIENCE.toNanos();
    List<Replica> shed =
        judging.stream()
            .filter(r -> !r.isAskedTo(Role.HEIR) && !r.isAskedTo(Role.WITNESS))
            .filter(r -> judgeOf(r).coreShare >= LIGHT_CORE_SHARE)
            .filter(
                r -> heirsStarved || (shortAtNanos == nowNanos && (starved || !judgeOf(r).warm)))
            .toList();
    if (!shed.isEmpty()) {
      if (triedSinceShedding) {
        backOffNanos = Math.clamp(2 * backOffNanos, LEAST_PAUSE.toNanos(), MOST_PAUSE.toNanos());
      }
      long pauseNanos = triedSinceShedding ? backOffNanos : LEAST_PAUSE.toNanos();
      resumesAtNanos = nowNanos + Math.max(resumesAtNanos - nowNanos, pauseNanos);
      triedSinceShedding = false;
    }
    return shed;
  }

  /// Heirs leave half the cores to the compiler and the rest. A cold node that cannot keep up with
  /// the shards that it has takes no more until it is warm.
  private boolean hasPlace(Replica heir, List<Replica> others, Pressure pressure) {
    double share = heir.coreShare() + others.stream().mapToDouble(Replica::coreShare).sum();
    return !(pressure.cold() && pressure.liveLate())
        && (others.isEmpty() || (others.size() < cores / 2 && share <= HEIRS_PART * cores));
  }

  private Optional<Replica> nextStandby(List<Replica> asked, List<Replica> all, long nowNanos) {
    long quietNanos = nowNanos - warmingAtNanos;
    if (quietNanos < CALM.toNanos()) {
      return Optional.empty();
    }
    boolean hasItsShards = all.stream().allMatch(r -> r.leads() || !r.isHome());
    boolean anyway =
        nowNanos - shortAtNanos >= LONG_CALM.toNanos() && quietNanos >= BETWEEN_TRIALS.toNanos();
    Optional<Replica> next =
        asked.stream()
            .filter(r -> r.isAskedTo(Role.STANDBY))
            .filter(r -> anyway || (hasItsShards && load + r.coreShare() / cores < FULL))
            .findFirst();
    if (next.isPresent()) {
      triedSinceShedding = true;
      warmingAtNanos = nowNanos;
    }
    return next;
  }

  private Judge judgeOf(Replica replica) {
    return requireNonNull(judges.get(replica.group()));
  }

  private static double blend(double before, double now, long stepNanos) {
    return now + (before - now) * Math.exp(-(double) stepNanos / MEMORY.toNanos());
  }
}
