package dev.waypost.catalog;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.LongStream;

/// Reads a long stretch of a file on every core. A node that starts has nothing else to do, and
/// copying gigabytes into fresh memory takes one core many seconds.
final class Stripes {
  /// A huge page, so that no two threads wait for the same one to be cleared.
  static final int BYTES = 2 << 20;

  @FunctionalInterface
  interface Reader {
    void read(long from, int length) throws IOException;
  }

  private Stripes() {}

  static void read(long from, long to, Reader reader) throws IOException {
    try {
      LongStream.range(0, Math.ceilDiv(to - from, BYTES))
          .parallel()
          .map(i -> from + i * BYTES)
          .forEach(
              at -> {
                try {
                  reader.read(at, (int) Math.min(BYTES, to - at));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
