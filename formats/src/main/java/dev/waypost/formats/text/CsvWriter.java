package dev.waypost.formats.text;

import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TypedIds;
import java.io.BufferedWriter;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/// Writes RFC 4180 CSV in UTF-8. Text that a spreadsheet would run as a formula gets a leading
/// apostrophe, which our own readers take off again.
public final class CsvWriter implements Flushable {
  private final Writer out;
  private final StringBuilder row = new StringBuilder();

  public CsvWriter(OutputStream out) {
    this.out = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8), 1 << 16);
  }

  /// Writes a row of text values, such as the header.
  public void row(String... values) throws IOException {
    for (String value : values) {
      text(value);
    }
    endRow();
  }

  /// Adds text that users may have written; null is an empty value.
  public CsvWriter text(@Nullable String value) {
    if (value == null) {
      return plain("");
    }
    String guarded = looksLikeFormula(value, 0) ? "'" + value : value;
    return plain(needsQuotes(guarded) ? '"' + guarded.replace("\"", "\"\"") + '"' : guarded);
  }

  public CsvWriter number(long value) {
    row.append(value).append(',');
    return this;
  }

  /// Adds `units / 10^places`, without trailing zeros.
  public CsvWriter decimal(long units, int places) {
    Numbers.appendDecimal(row, units, places).append(',');
    return this;
  }

  /// Adds a value that needs no quotes and no guard: a number, a time or a keyword.
  public CsvWriter plain(String value) {
    row.append(value).append(',');
    return this;
  }

  public void endRow() throws IOException {
    row.setCharAt(row.length() - 1, '\n');
    out.append(row);
    row.setLength(0);
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }

  /// Undoes the guard of [#text].
  public static Slice unguard(Slice value) {
    boolean guarded = !value.isEmpty() && value.charAt(0) == '\'' && looksLikeFormula(value, 1);
    return guarded ? value.wrap(value.array(), value.start() + 1, value.end()) : value;
  }

  /// Looks past apostrophes, so that guarding is reversible for text that starts with one.
  private static boolean looksLikeFormula(CharSequence value, int from) {
    int at = from;
    while (at < value.length() && value.charAt(at) == '\'') {
      at++;
    }
    return at < value.length() && "=+-@\t\r".indexOf(value.charAt(at)) >= 0;
  }

  private static boolean needsQuotes(String value) {
    boolean ascii = true;
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      ascii &= c <= '~';
      if (c == ',' || c == '"' || c == ';' || c < ' ') {
        return true;
      }
    }
    // It would make a comment of its line, or be tidied as what a person typed is.
    return value.startsWith("# ")
        || value.startsWith(" ")
        || value.endsWith(" ")
        || (!ascii && !TypedIds.usualSpelling(value).equals(value));
  }
}
