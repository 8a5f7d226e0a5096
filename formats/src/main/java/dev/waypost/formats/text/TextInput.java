package dev.waypost.formats.text;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.archive.Gzip;
import dev.waypost.formats.archive.KmzLayers;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.io.UnsupportedEncodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.commons.io.input.XmlStreamReader;
import org.apache.commons.io.input.XmlStreamReaderException;
import org.jspecify.annotations.Nullable;

/// The text of a file or request, unpacked, with a bounded look ahead. Parsers either scan the
/// window in place, or use this as a plain [Reader].
public final class TextInput extends Reader {
  /// What [#peek] gives past the end.
  public static final int END = -1;

  private static final int FIRST_WINDOW_CHARS = 512;

  /// It grows past this only for a long line. A larger one is no faster, and each request has one.
  private static final int USUAL_WINDOW_CHARS = 1 << 13;

  private static final int STEADY_WINDOW_CHARS = 1 << 16;

  private final Reader source;
  private @Nullable KmzLayers archive;
  private char[] window;
  private int position;
  private int limit;
  private long line = 1;

  private TextInput(Reader source, char[] window, int limit) {
    this.source = source;
    this.window = window;
    this.limit = limit;
  }

  /// A message: plain UTF-8, never packed, so that its size bounds the work.
  public static TextInput of(byte[] utf8) {
    String text = new String(utf8, StandardCharsets.UTF_8);
    // The spare place keeps the window from growing when it looks for more.
    char[] window = new char[text.length() + 1];
    text.getChars(0, text.length(), window, 0);
    return new TextInput(Reader.nullReader(), window, text.length());
  }

  public static TextInput open(InputStream bytes) throws IOException {
    Reader source = unpack(bytes);
    var text = new TextInput(source, new char[FIRST_WINDOW_CHARS], 0);
    text.archive = source instanceof KmzLayers layers ? layers : null;
    return text;
  }

  private static Reader unpack(InputStream bytes) throws IOException {
    var in = new PushbackInputStream(bytes, 4);
    byte[] magic = in.readNBytes(4);
    in.unread(magic);
    if (magic.length == 4 && magic[0] == 0x1f && magic[1] == (byte) 0x8b) {
      return decode(Gzip.open(in));
    }
    return Arrays.equals(magic, new byte[] {'P', 'K', 3, 4})
        ? new KmzLayers(in, TextInput::decode)
        : decode(in);
  }

  /// Reads any text: by its byte order mark or XML declaration, else as UTF-8.
  private static Reader decode(InputStream bytes) throws IOException {
    try {
      return XmlStreamReader.builder().setInputStream(bytes).get();
    } catch (UnsupportedEncodingException | XmlStreamReaderException e) {
      throw new FormatException("the XML declaration is broken, or names an unknown encoding");
    }
  }

  /// Whether this is a KMZ archive, and a link leads to a document that has been read from it.
  public boolean holdsLayer(String link) {
    return archive != null && archive.holds(link);
  }

  /// The path of a document that has been read from a KMZ archive. Null for any other input.
  public @Nullable String layerPath(int number) {
    return archive == null ? null : archive.path(number);
  }

  /// The line that the next character is on, counting from 1. Kept by [#skipLine] and [#skipBlanks]
  /// only.
  public long line() {
    return line;
  }

  /// The character `ahead` places on, or [#END]. The window grows to reach it, so callers bound it.
  public int peek(int ahead) throws IOException {
    while (position + ahead >= limit) {
      if (!fill()) {
        return END;
      }
    }
    return window[position + ahead];
  }

  /// How many characters can be peeked at without waiting for the source.
  int buffered() {
    return limit - position;
  }

  /// How far ahead the line that goes on at `from` ends, or `max` if that is nearer.
  public int lineEnd(int from, int max) throws IOException {
    int at = from;
    while (at < max && peek(at) != END) {
      int stop = position + Math.min(max, limit - position);
      for (int i = position + at; i < stop; i++) {
        char c = window[i];
        if (c <= '\r' && (c == '\n' || c == '\r')) {
          return i - position;
        }
      }
      at = stop - position;
    }
    return at;
  }

  /// Where the next line starts, given the [#lineEnd] of this one.
  public int afterLineEnd(int lineEnd) throws IOException {
    int first = peek(lineEnd);
    if (first == '\r') {
      return lineEnd + (peek(lineEnd + 1) == '\n' ? 2 : 1);
    }
    return first == '\n' ? lineEnd + 1 : lineEnd;
  }

  /// Points `slice` at characters that have been peeked at. A later look ahead may move them.
  public Slice view(Slice slice, int from, int to) {
    return slice.wrap(window, position + from, position + to);
  }

  /// Consumes through the end of the line that goes on at `from`, however long it is.
  public void skipLine(int from) throws IOException {
    position += from;
    int end = lineEnd(0, STEADY_WINDOW_CHARS);
    while (end == STEADY_WINDOW_CHARS) {
      position += end;
      end = lineEnd(0, STEADY_WINDOW_CHARS);
    }
    int next = afterLineEnd(end);
    position += next;
    line++;
  }

  /// Consumes blank lines, and gives the first character of the next that is not blank.
  public int skipBlanks() throws IOException {
    while (true) {
      int at = 0;
      int c = peek(0);
      while (at < STEADY_WINDOW_CHARS && isIndent(c)) {
        c = peek(++at);
      }
      if (c != '\n' && c != '\r') {
        return c;
      }
      skipLine(at);
    }
  }

  /// As [#skipBlanks], and also past the zeros or Ctrl-Z with which some programs end a file.
  int skipPadding() throws IOException {
    int c = skipBlanks();
    for (; c == 0 || c == '\u001a'; c = skipBlanks()) {
      skipIndent();
      position++;
    }
    return c;
  }

  /// Consumes the blanks that [#skipBlanks] looked past.
  public void skipIndent() throws IOException {
    while (isIndent(peek(0))) {
      position++;
    }
  }

  /// Besides spaces: the mark of a JSON text sequence, and that of a second file joined on.
  private static boolean isIndent(int c) {
    return c == ' ' || c == '\t' || c == '\u001e' || c == '\ufeff';
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (position == limit) {
      return source.read(into, offset, length);
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(window, position, into, offset, count);
    position += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private boolean fill() throws IOException {
    if (limit == window.length) {
      int kept = limit - position;
      boolean grow = window.length < USUAL_WINDOW_CHARS || kept > window.length / 2;
      char[] next = grow ? new char[window.length * 2] : window;
      System.arraycopy(window, position, next, 0, kept);
      window = next;
      position = 0;
      limit = kept;
    }
    int count = source.read(window, limit, window.length - limit);
    if (count < 0) {
      return false;
    }
    limit += count;
    return true;
  }
}
