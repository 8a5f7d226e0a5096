package dev.waypost.formats;

import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/// Reads positions from CSV, NDJSON, JSON or GPX, gzipped or not, in bounded memory. The content
/// decides the format, so file names and content types do not matter.
///
/// A malformed row is reported and passed over. What leaves no way to go on, such as a header with
/// no latitude, throws [FormatException].
public final class PositionReader implements Closeable {
  static final int MAX_ROW_CHARS = 1 << 20;
  private static final int SMALL_BODY_BYTES = 64 << 10;

  private final TextInput text;
  private final PositionRows rows;
  private final PositionBuilder row;
  private final Consumer<BadRow> refused;

  private PositionReader(TextInput text, PositionOptions options, Consumer<BadRow> refused)
      throws IOException {
    this.text = text;
    this.refused = refused;
    row = new PositionBuilder(options);
    int first = text.skipBlanks();
    if (first == '<') {
      rows = new GpxRows(text, options);
    } else if (first == TextInput.END || Json.isAhead(text)) {
      rows = new JsonRows(text, options);
    } else {
      rows = new CsvRows(text, options);
    }
  }

  public static PositionReader open(
      InputStream in, PositionOptions options, Consumer<BadRow> refused) throws IOException {
    return new PositionReader(TextInput.open(in), options, refused);
  }

  /// The same for a request's body. One that is small and plainly JSON, as most are, needs none of
  /// a stream's buffers.
  public static PositionReader open(byte[] body, PositionOptions options, Consumer<BadRow> refused)
      throws IOException {
    boolean smallJson =
        body.length > 1 && body.length <= SMALL_BODY_BYTES && body[0] == '{' && body[1] != 0;
    return smallJson
        ? new PositionReader(TextInput.of(body), options, refused)
        : open(new ByteArrayInputStream(body), options, refused);
  }

  /// Adds all the good rows of one message, which is plain UTF-8. Much cheaper than [#open] for a
  /// row or two.
  public static void readMessage(
      byte[] message, PositionOptions options, PositionWriter out, Consumer<BadRow> refused) {
    try (var reader = new PositionReader(TextInput.of(message), options, refused)) {
      reader.fill(out, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Adds the next good row to `out`, or returns false at the end.
  public boolean next(PositionWriter out) throws IOException {
    while (true) {
      row.clear();
      if (!rows.next(row, refused)) {
        return false;
      }
      try {
        row.writeTo(out);
        return true;
      } catch (MalformedException e) {
        refused.accept(rows.refusal(String.valueOf(e.getMessage())));
      }
    }
  }

  /// Adds rows until `out` holds at least `bytes`, or the input ends.
  ///
  /// @return whether any were added
  public boolean fill(PositionWriter out, int bytes) throws IOException {
    boolean added = false;
    while (out.size() < bytes && next(out)) {
      added = true;
    }
    return added;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
