package dev.waypost.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/// An answer's body that fails, rather than waiting for ever, if its node freezes half-way.
final class WatchedBody extends FilterInputStream {
  /// Odd while a read is waiting.
  private final AtomicLong readEdges = new AtomicLong();

  private final Thread watcher;

  /// `isAlive` is asked whenever one read has waited for a whole `period`.
  WatchedBody(InputStream body, Duration period, BooleanSupplier isAlive) {
    super(body);
    watcher = Thread.startVirtualThread(() -> watch(period, isAlive));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    readEdges.incrementAndGet();
    try {
      return in.read(bytes, offset, length);
    } finally {
      readEdges.incrementAndGet();
    }
  }

  @Override
  public void close() throws IOException {
    watcher.interrupt();
    in.close();
  }

  private void watch(Duration period, BooleanSupplier isAlive) {
    try {
      long seen;
      do {
        seen = readEdges.get();
        Thread.sleep(period);
      } while (seen % 2 == 0 || seen != readEdges.get() || isAlive.getAsBoolean());
      in.close();
    } catch (InterruptedException | IOException _) {
      // The body is closed either way.
    }
  }
}
