package dev.waypost.cluster.archive;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.store.DamagedSegmentException;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reads the archived objects of this node's shards through, one at a time, so that damage shows
/// while a backup can still mend it.
final class Scrubber {
  static final Duration PAUSE = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration FIRST_PASS = Duration.ofMinutes(10);
  private static final Duration BETWEEN_PASSES = Duration.ofDays(7);

  private final Supplier<List<SegmentId>> owned;
  private final Chore.Step<SegmentId> check;
  private final LongSupplier steadyNanos;
  private final List<SegmentId> unread = new ArrayList<>();
  private long nextNanos;

  Scrubber(Supplier<List<SegmentId>> owned, Chore.Step<SegmentId> check, LongSupplier steadyNanos) {
    this.owned = owned;
    this.check = check;
    this.steadyNanos = steadyNanos;
    nextNanos = steadyNanos.getAsLong() + FIRST_PASS.toNanos();
  }

  void round() throws IOException {
    if (unread.isEmpty() && steadyNanos.getAsLong() - nextNanos >= 0) {
      nextNanos = steadyNanos.getAsLong() + BETWEEN_PASSES.toNanos();
      unread.addAll(owned.get());
      Collections.shuffle(unread); // So that a node which often restarts still reaches them all.
    }
    if (!unread.isEmpty()) {
      try {
        if (owned.get().contains(unread.getLast())) {
          check.take(unread.getLast());
        }
      } catch (DamagedSegmentException e) {
        LOG.error("{}. Copy it from a backup", e.getMessage());
      } catch (IOException e) {
        Collections.rotate(unread, 1);
        throw e;
      }
      unread.removeLast();
    }
  }
}
