package dev.waypost.cluster.recompute;

import dev.waypost.cluster.objects.StoreDownException;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.store.DamagedSegmentException;
import java.util.Objects;
import java.util.stream.Stream;

/// Decides whether a shard's work on a job goes on after a failure, and when.
final class Setbacks {
  private static final int MOST_FAULTS = 3;

  /// Long enough for a damaged segment to be fetched again, or a new owner to be known.
  private static final long FIRST_PAUSE_MILLIS = 5_000;

  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  private int failures;
  private int faults;

  /// Returns whether to try again. A cause that passes never counts against the job.
  boolean survives(Throwable failure) {
    failures++;
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).anyMatch(Setbacks::passes)
        || ++faults < MOST_FAULTS;
  }

  private static boolean passes(Throwable cause) {
    return cause instanceof StoreDownException
        || cause instanceof DamagedSegmentException
        || cause instanceof PeerException;
  }

  /// It grows, since each try judges the period from its start.
  long pauseMillis() {
    return Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS * Math.ceilDiv(failures, 6));
  }
}
