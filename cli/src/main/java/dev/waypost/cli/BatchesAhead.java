package dev.waypost.cli;

import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/// Parses the next batch of positions on another thread while the caller works on the last.
final class BatchesAhead implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;

  private final PositionReader reader;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private CompletableFuture<PositionWriter> coming;

  BatchesAhead(PositionReader reader) {
    this.reader = reader;
    coming = CompletableFuture.supplyAsync(this::read, thread);
  }

  /// Empty at the end. Throws what the reader threw.
  PositionWriter next() throws IOException {
    try {
      PositionWriter rows = coming.join();
      if (rows.rows() > 0) {
        coming = CompletableFuture.supplyAsync(this::read, thread);
      }
      return rows;
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case UncheckedIOException unreadable -> throw unreadable.getCause();
        case RuntimeException malformed -> throw malformed;
        case null, default -> throw e;
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private PositionWriter read() {
    var rows = new PositionWriter(BATCH_BYTES + 1024);
    try {
      reader.fill(rows, BATCH_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }
}
