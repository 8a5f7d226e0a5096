package dev.waypost.fleet.faults;

import java.util.Locale;

/// A way to break a cluster. Each is undone before the next begins, though the cluster may not have
/// recovered by then.
public enum Fault {
  /// `kill -9` of one node.
  KILL,
  /// Of two, which leaves some shards without a quorum.
  KILL_TWO,
  KILL_ALL,
  /// An orderly stop.
  RESTART,
  /// SIGSTOP, past the election time-out.
  PAUSE,
  /// One node and the others cannot hear each other.
  CUT,
  /// One node hears the others but is not heard, or the reverse.
  CUT_ONE_WAY,
  /// Two nodes cannot hear each other, but both reach the rest.
  CUT_LINK,
  /// A node's connections are dropped again and again, some with a reply on its way.
  DROP,
  /// Each sync of one node's disk takes from 50 ms to longer than the fault.
  STALL,
  /// A node is killed, and loses writes that it had not synced.
  POWER_CUT,
  POWER_CUT_ALL,
  /// A node is cut off, and further faults are aimed into its return, while the others need it.
  RELAPSE,
  /// A node comes back with an empty folder.
  WIPE,
  /// A node comes back with an earlier copy of its folder.
  OLD_COPY,
  /// A node comes back with a file overwritten in places, cut short or gone.
  CORRUPT,
  /// A node's wall clock jumps by up to an hour either way, and back.
  CLOCK,
  /// Nodes join or leave, which moves and splits shards while the next faults strike.
  RESIZE,
  /// A node's links carry little and take long, in one direction or both.
  SLOW_LINKS,
  /// A node gets the processor only for a moment now and then.
  STARVE,
  /// Each node in turn is restarted as Kubernetes does it, gated only on `/readyz`.
  ROLLOUT;

  /// Whether a run has it only if asked to, so that a seed keeps its schedule.
  public boolean isOnRequest() {
    return this == SLOW_LINKS || this == STARVE || this == ROLLOUT;
  }

  public boolean cutsLinks() {
    return this == CUT
        || this == CUT_ONE_WAY
        || this == CUT_LINK
        || this == DROP
        || this == RELAPSE
        || this == SLOW_LINKS;
  }

  /// Whether it needs [TestBed#useFaultyDisks].
  public boolean followsSyncs() {
    return this == STALL || this == POWER_CUT || this == POWER_CUT_ALL || this == RELAPSE;
  }

  /// Promise 1 needs a majority of disks, so these wait until every replica is current.
  boolean damagesDisk() {
    return this == WIPE || this == OLD_COPY || this == CORRUPT;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
