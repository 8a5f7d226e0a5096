package dev.waypost.server.binary;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.model.SlotRange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/// Tells whether a connection's sender is behind because of its own backlog, or because of us.
///
/// In the first case all that it sends counts as backlog, or a storm would lengthen its operators'
/// waits by the storm's length. In the second, its live waits must stand. So it takes more backlog
/// than a moment's work, and more than all its live rows since it was last prompt.
///
/// Shards drain at different rates. So the same is counted for each, and one that has caught up
/// says nothing of the others.
final class SenderKind {
  /// A full batch of the Java client.
  private static final long TRIFLING_BYTES = 128 << 10;

  private static final int MOST_SHARDS = 1_024;

  /// Backlog less live rows, since a live batch last came promptly.
  private static final class Excess {
    long bytes;
    long cameMillis;

    void add(boolean old, int batchBytes, boolean prompt) {
      bytes = old ? bytes + batchBytes : prompt ? 0 : Math.max(0, bytes - batchBytes);
    }

    boolean isLarge() {
      return bytes > TRIFLING_BYTES;
    }
  }

  private final Excess all = new Excess();

  /// The shards that have any, with the one that was sent to longest ago first.
  private final SequencedMap<SlotRange, Excess> byShard = new LinkedHashMap<>(0);

  private boolean sentLive;
  private boolean behind;

  /// It was [#isBehindItsBacklog] on another connection.
  void wasBehindItsBacklog() {
    all.bytes = 2 * TRIFLING_BYTES;
  }

  /// Takes its next batch, and returns whether that counts as backlog.
  ///
  /// @param old whether the rows were backlog when the sender got them
  boolean isBacklog(SlotRange slots, boolean old, int bytes, long ageMillis, long nowMillis) {
    boolean prompt = ageMillis <= Holdup.PROMPT.toMillis();
    sentLive |= !old;
    all.add(old, bytes, prompt);
    behind = all.isLarge();
    if (old || !byShard.isEmpty()) {
      Excess own = takeExcess(slots, nowMillis - ageMillis);
      own.add(old, bytes, prompt);
      own.cameMillis = nowMillis;
      behind |= own.isLarge();
      if (own.bytes > 0) {
        byShard.put(slots, own);
      }
    }
    return behind || (old && (prompt || !sentLive));
  }

  /// Backlog that came long before a batch was closed has not held that up.
  private Excess takeExcess(SlotRange slots, long closedMillis) {
    long sinceMillis = closedMillis - Holdup.LONGEST_ABSENCE.toMillis();
    while (byShard.size() > MOST_SHARDS
        || (!byShard.isEmpty() && byShard.firstEntry().getValue().cameMillis < sinceMillis)) {
      byShard.pollFirstEntry();
    }
    Excess own = byShard.remove(slots);
    return own == null ? new Excess() : own;
  }

  /// As of its last batch.
  boolean isBehindItsBacklog() {
    return behind;
  }

  /// Whether a batch that is yet to be read may be taken for backlog.
  boolean expectsBacklog() {
    return all.isLarge() || (all.bytes > 0 && !sentLive);
  }
}
