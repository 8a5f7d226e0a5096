package dev.waypost.server.ingest;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Budget;
import java.time.Duration;

/// The memory for rows that ordered senders have set aside for late shards, so as to go on with the
/// others. All of them together take no more of the [Budget] than they leave. Thread-safe.
public final class AsideRoom {
  /// A sender waits this long for all shards, before it goes on without the slow ones.
  public static final Duration PATIENCE = Duration.ofMillis(300);

  private final Budget budget;
  private long heldBytes;

  public AsideRoom(Budget budget) {
    this.budget = budget;
  }

  public synchronized boolean tryTake(Caller caller, long bytes) {
    boolean taken = budget.tryTake(caller, bytes, heldBytes);
    heldBytes += taken ? bytes : 0;
    return taken;
  }

  public synchronized void giveBack(Caller caller, long bytes) {
    heldBytes -= bytes;
    budget.giveBack(caller, bytes);
  }
}
