package dev.waypost.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/// Has an event loop that small requests keep waking sleep briefly between its rounds, so that it
/// finds many at once. Waking costs about as much as serving one.
final class Naps {
  private static final long NAP_NANOS = Duration.ofMillis(2).toNanos();

  /// A loop naps once this many reads have come within the length of a nap.
  private static final int BUSY_READS = 4;

  private static final ThreadLocal<Naps> OF_LOOP = ThreadLocal.withInitial(Naps::new);

  private long sinceNanos = System.nanoTime();
  private int reads;

  private Naps() {}

  /// Call on the loop, after each read.
  static void afterRead(EventExecutor loop) {
    Naps naps = OF_LOOP.get();
    if (++naps.reads == BUSY_READS) {
      // Tasks run once the round's other reads are done.
      loop.execute(naps::nap);
    }
  }

  /// Sleeps for what is left of the time since the last nap, so a loop with no time to spare never
  /// does.
  private void nap() {
    LockSupport.parkNanos(sinceNanos + NAP_NANOS - System.nanoTime());
    sinceNanos = System.nanoTime();
    reads = 0;
  }
}
