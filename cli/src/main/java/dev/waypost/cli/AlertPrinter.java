package dev.waypost.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.HourMarks;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/// Prints alerts one a line, in the order given. Making IDs and JSON costs far more than judging or
/// fetching, so it is done on the common pool, a few pieces ahead.
final class AlertPrinter implements Closeable {
  private static final int PIECE_BYTES = 32 << 10;
  private static final int PIECES_AHEAD = 2 * Math.min(8, ForkJoinPool.getCommonPoolParallelism());

  private record Lines(ByteArrayOutputStream text, int count) {}

  private final OutputStream out;
  private final Queue<CompletableFuture<Lines>> pending = new ArrayDeque<>();
  private long printed;

  AlertPrinter(OutputStream out) {
    this.out = out;
  }

  /// Copies the groups, so their buffer may be reused at once.
  void print(byte[] groups, HourMarks hours) throws IOException {
    int start = 0;
    int first = 0;
    int alerts = 0;
    for (AlertCursor group = AlertCursor.over(groups); group.next(); ) {
      int end = group.offset() + group.length();
      alerts += group.count();
      if (end - start >= PIECE_BYTES || end == groups.length) {
        add(Arrays.copyOfRange(groups, start, end), hours, first);
        start = end;
        first = alerts;
      }
    }
  }

  void flush() throws IOException {
    drainTo(0);
    out.flush();
  }

  /// As of the last flush.
  long printed() {
    return printed;
  }

  @Override
  public void close() throws IOException {
    flush();
  }

  private void add(byte[] groups, HourMarks hours, int first) throws IOException {
    pending.add(CompletableFuture.supplyAsync(() -> format(groups, hours, first)));
    drainTo(PIECES_AHEAD);
  }

  private void drainTo(int left) throws IOException {
    while (pending.size() > left) {
      Lines lines = pending.remove().join();
      lines.text().writeTo(out);
      printed += lines.count();
    }
  }

  private static Lines format(byte[] groups, HourMarks hours, int first) {
    var text = new ByteArrayOutputStream(16 * groups.length);
    int count = 0;
    try (JsonGenerator json = AlertJson.generator(text)) {
      for (AlertCursor group = AlertCursor.over(groups); group.next(); ) {
        for (Alert alert : group.alerts()) {
          AlertJson.writeLine(hours.mark(first + count++, alert), json);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Lines(text, count);
  }
}
