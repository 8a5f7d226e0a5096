package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TypedIds;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;

/// Reads positions from CSV, NDJSON, JSON or GPX, gzipped or not, in bounded memory. The content
/// decides the format, so file names and content types do not matter.
///
/// A malformed row is reported and passed over. What leaves no way to go on, such as a header with
/// no latitude, throws [FormatException].
public final class PositionReader implements Closeable {
  static final int MAX_ROW_CHARS = 1 << 20;
  private static final int SMALL_BODY_BYTES = 64 << 10;
  private static final Pattern RECORDER_LINE =
      Pattern.compile("[-\\d:T]+Z\\t[^\\t]*\\t\\{.*\"_type\"");

  private final TextInput text;
  private final PositionRows rows;
  private final PositionBuilder row;
  private final Consumer<BadRow> refused;
  private final boolean empty;

  private PositionReader(
      TextInput text,
      PositionOptions options,
      PositionOptions jsonOptions,
      Consumer<BadRow> refused)
      throws IOException {
    this.text = text;
    this.refused = refused;
    int first = text.skipBlanks();
    empty = first == TextInput.END;
    boolean json = first != '<' && (empty || LenientJson.isAhead(text));
    row = new PositionBuilder(json ? jsonOptions : options);
    if (json) {
      rows = new JsonRows(text, jsonOptions);
    } else if (first == '<') {
      rows = new GpxRows(text, options);
    } else if (isRecorderFile(text)) {
      throw new FormatException(
          "this is a .rec file of OwnTracks Recorder, which is not read: send its third column, as 'cut -f3' gives it");
    } else {
      rows = new CsvRows(text, options, row);
    }
  }

  private static boolean isRecorderFile(TextInput text) throws IOException {
    int end = text.lineEnd(0, LenientJson.SNIFFED_CHARS);
    return RECORDER_LINE.matcher(text.view(new Slice(), 0, end)).lookingAt();
  }

  public static PositionReader open(
      InputStream in, PositionOptions options, Consumer<BadRow> refused) throws IOException {
    return new PositionReader(TextInput.open(in), options, options, refused);
  }

  /// The same for a request's body. One that is small and plainly JSON, as most are, needs none of
  /// a stream's buffers. JSON is taken to come from a program, and never as a file.
  public static PositionReader open(byte[] body, PositionOptions options, Consumer<BadRow> refused)
      throws IOException {
    boolean smallJson =
        body.length > 1 && body.length <= SMALL_BODY_BYTES && body[0] == '{' && body[1] != 0;
    TextInput text =
        smallJson ? TextInput.of(body) : TextInput.open(new ByteArrayInputStream(body));
    return new PositionReader(text, options, options.asFile(null), refused)
        .rereadableBy(() -> new ByteArrayInputStream(body));
  }

  /// Adds all the good rows of one message, which is plain UTF-8. Much cheaper than [#open] for a
  /// row or two.
  public static void readMessage(
      byte[] message, PositionOptions options, PositionWriter out, Consumer<BadRow> refused) {
    if (FlatMessages.read(message, options, out, refused)) {
      return;
    }
    try (var reader = openMessage(message, options, refused)) {
      reader.fill(out, Integer.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// For a caller that takes a message's rows in parts.
  public static PositionReader openMessage(
      byte[] message, PositionOptions options, Consumer<BadRow> refused) throws IOException {
    return new PositionReader(TextInput.of(message), options, options, refused)
        .lookingAhead(() -> TextInput.of(message));
  }

  /// Lets a wrapper's members come after its rows, which is otherwise refused. Call before reading.
  ///
  /// @param again opens the same input from its start
  public PositionReader rereadableBy(IOSupplier<InputStream> again) {
    return lookingAhead(() -> TextInput.open(again.get()));
  }

  private PositionReader lookingAhead(IOSupplier<TextInput> again) {
    if (rows instanceof JsonRows json) {
      json.lookAheadIn(again);
    }
    return this;
  }

  /// Has `cluster_time` stand for the time of arrival, and gives the rows of `cluster_event`s too.
  public PositionReader forReplay() {
    row.forReplay();
    return this;
  }

  /// Whether this is a cluster's export with the column `cluster_time`.
  public boolean hasClusterTimes() {
    return rows instanceof CsvRows csv && csv.hasClusterTimes();
  }

  /// When the cluster last presumed an alert, if an export that was read [#forReplay] says so. Else
  /// absent.
  public long lastPresumedMillis() {
    return row.presumedMillis();
  }

  /// Whether the input holds nothing at all, not even a header.
  public boolean isEmpty() {
    return empty;
  }

  /// Says so if times are read from a column for what it holds, though its name is not a usual one.
  public Optional<String> warning() {
    return Optional.ofNullable(rows instanceof CsvRows csv ? csv.foundTimeColumn() : null)
        .map(
            column ->
                "times are read from the column %s: name another with --column time=NAME, or none with --column time="
                    .formatted(FormatException.quote(column)));
  }

  /// That, and the ids that were not taken as the file spells them.
  public List<String> warnings() {
    Stream<String> respelled =
        row.respelled().stream()
            .map(
                id ->
                    "the new device \"%s\" is saved as \"%s\". If its tracker sends the former, keep it with --exact-ids, or exact_ids=true"
                        .formatted(
                            TypedIds.spelledOut(id),
                            TypedIds.spelledOut(TypedIds.usualSpelling(id))));
    return Stream.concat(warning().stream(), respelled).toList();
  }

  /// How many of the rows so far have neither `time` nor `received_at`.
  public long untimedRows() {
    return row.untimedRows();
  }

  /// Adds the next good row to `out`, or returns false at the end.
  public boolean next(PositionWriter out) throws IOException {
    while (true) {
      row.clear();
      if (!rows.next(row, refused)) {
        return false;
      }
      try {
        if (row.isPassedOver()) {
          continue;
        }
        row.writeTo(out);
        return true;
      } catch (MalformedException e) {
        BadRow bad = rows.refusal(String.valueOf(e.getMessage()));
        if (row.endsReading(e)) {
          throw new FormatException(bad.toString());
        }
        refused.accept(bad);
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
