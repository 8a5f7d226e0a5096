package dev.waypost.cluster.owner;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/// The turns that a node's owners share, for those who read its clients.
///
/// While batches stream in steadily, each owner logs once a [#PERIOD], and nothing that is read
/// between two turns is saved any sooner for it. A reader may then put its reading off until the
/// turn, and do it all at once with warm caches. The owners wait for that before they log.
///
/// Thread-safe. Times are by [System#nanoTime]. No callback may block or call back.
public final class Cadence {
  public static final Duration PERIOD = Pacer.STEADY_INTERVAL;

  /// One that is so late has stalled, and must not hold up what comes by other ways.
  static final Duration LONGEST_READING = Duration.ofMillis(100);

  /// An owner, by how it is woken.
  private final Set<Runnable> owners = new HashSet<>();

  private final Set<Runnable> unsteady = new HashSet<>();

  /// When each reader that has put its reading off is due, by how it is called back.
  private final Map<Runnable, Long> readers = new HashMap<>();

  private volatile boolean steady;

  public static long nextTurnNanos(long nowNanos) {
    return nowNanos + PERIOD.toNanos() - Math.floorMod(nowNanos, PERIOD.toNanos());
  }

  /// Whether the node has owners, and none of them would log before the next turn.
  public boolean isSteady() {
    return steady;
  }

  /// Notes that a reader leaves sockets unread until the next turn, and will then call [#onRead].
  /// It returns false if it may not.
  ///
  /// @param reader is run if it should not wait that long after all
  public synchronized boolean putOff(Runnable reader, long nowNanos) {
    if (steady) {
      readers.put(reader, nextTurnNanos(nowNanos));
    }
    return steady;
  }

  public synchronized void onRead(Runnable reader, long nowNanos) {
    if (readers.remove(reader) != null && nanosToAwaitReaders(nowNanos) == 0) {
      owners.forEach(Runnable::run);
    }
  }

  /// How long an owner should wait, unless it is woken, before it logs. 0 if no reader is due.
  public synchronized long nanosToAwaitReaders(long nowNanos) {
    long most = 0;
    for (long dueNanos : readers.values()) {
      if (nowNanos - dueNanos >= 0) {
        most = Math.max(most, dueNanos + LONGEST_READING.toNanos() - nowNanos);
      }
    }
    return most;
  }

  /// Says whether an owner logs only at its turns.
  ///
  /// @param owner wakes it
  public synchronized void note(Runnable owner, boolean isSteady) {
    owners.add(owner);
    if (isSteady) {
      unsteady.remove(owner);
    } else {
      unsteady.add(owner);
    }
    review();
  }

  /// An owner has stopped, so its senders must soon be told.
  synchronized void leave(Runnable owner) {
    note(owner, false);
    owners.remove(owner);
    unsteady.remove(owner);
    review();
  }

  private void review() {
    steady = !owners.isEmpty() && unsteady.isEmpty();
    if (!steady && !readers.isEmpty()) {
      readers.keySet().forEach(Runnable::run);
      readers.clear();
      owners.forEach(Runnable::run);
    }
  }
}
