package dev.waypost.formats.position;

import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import org.jspecify.annotations.Nullable;

/// Hands a parser a wrapper of many lines, one line at a time. The last few stay in the text, since
/// a row that is cut short shows only on a later line, and reading goes on from that one.
final class JsonLines extends Reader {
  private static final int HELD_LINES = 5;
  private static final String WRAPPER_NAME = '"' + Wrapper.MEMBER + '"';

  /// What comes after a row.
  enum Sequel {
    /// Only an array has it: a comma, or a closing bracket.
    ARRAY,
    /// More lines, with neither.
    LINES,
    /// The end of the text, or another wrapper.
    NOTHING
  }

  /// Bounds the looks ahead that go over the same lines of a text, as each of many wrappers that
  /// never end would.
  static final class Rereading {
    private static final long MOST_CHARS = 16 << 20;

    private long lastLine;
    private long chars;
  }

  private final TextInput text;
  private final Reader opening;
  private int heldLines;
  private long handedChars;
  private boolean overlong;
  private boolean ended;
  private long lastObjectLine;

  // Offsets from the first line that is held, for the line that the parser is in.
  private int lineStart;
  private int fed;
  private int nextLineStart;

  /// @param opening what the parser gets before the text, with no line end in it
  JsonLines(TextInput text, String opening) {
    this.text = text;
    this.opening = new StringReader(opening);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = hand(into, offset, length);
    handedChars += Math.max(0, count);
    return count;
  }

  private int hand(char[] into, int offset, int length) throws IOException {
    int count = opening.read(into, offset, length);
    if (count > 0) {
      return count;
    }
    if (!overlong && fed == nextLineStart && text.peek(fed) != TextInput.END) {
      holdNextLine();
    }
    if (overlong) {
      return text.read(into, offset, length);
    }
    count = Math.min(length, nextLineStart - fed);
    Slice part = text.view(new Slice(), fed, fed + count);
    System.arraycopy(part.array(), part.start(), into, offset, count);
    fed += count;
    ended = count == 0;
    return ended ? -1 : count;
  }

  private void holdNextLine() throws IOException {
    int chars = text.lineEnd(fed, fed + PositionReader.MAX_ROW_CHARS) - fed;
    overlong = chars == PositionReader.MAX_ROW_CHARS;
    for (; heldLines >= (overlong ? 1 : HELD_LINES); heldLines--) {
      int end = text.lineEnd(0, fed);
      fed -= text.afterLineEnd(end);
      text.skipLine(end);
    }
    heldLines++;
    lineStart = fed;
    nextLineStart = text.afterLineEnd(fed + chars);
    Slice line = text.view(new Slice(), fed, fed + chars).trim();
    if (!line.isEmpty() && line.charAt(0) == '{') {
      lastObjectLine = text.line() + heldLines - 1;
    }
  }

  /// Whether the parser has met the end of the text.
  boolean hasEnded() {
    return ended;
  }

  /// The last line so far that starts with a brace, as a row does.
  long lastObjectLine() {
    return lastObjectLine;
  }

  /// Whether the text can still be read from the start of this line.
  boolean holds(long line) {
    return !overlong && line >= text.line();
  }

  /// What follows the line that the parser is in, on which a row has just ended.
  Sequel afterLine() throws IOException {
    if (overlong) {
      return Sequel.ARRAY;
    }
    Slice line = text.view(new Slice(), lineStart, nextLineStart).trim();
    if (line.charAt(line.length() - 1) != '}' || openBrackets(line) < 0) {
      return Sequel.ARRAY;
    }
    Slice next = new Ahead(text, nextLineStart).next();
    return next == null || next.charAt(0) == '{' ? sequel(text, nextLineStart) : Sequel.ARRAY;
  }

  /// What follows the wrapper whose array the parser has just begun, after so many characters. Null
  /// if its end is too far ahead.
  @Nullable Sequel afterWrapper(long parsedChars, Rereading rereading) throws IOException {
    if (overlong || rereading.chars > Rereading.MOST_CHARS) {
      return null;
    }
    int from = fed - (int) (handedChars - parsedChars);
    var end = new WrapperEnd(text, from, PositionReader.MAX_ROW_CHARS);
    Sequel sequel = end.sequel();
    rereading.chars += text.line() + heldLines - 1 < rereading.lastLine ? end.chars() : 0;
    rereading.lastLine = Math.max(rereading.lastLine, text.line() + heldLines - 1 + end.lines());
    return sequel;
  }

  /// Judges by the first few lines from an offset on.
  static Sequel sequel(TextInput text, int from) throws IOException {
    var lines = new Ahead(text, from);
    for (int i = 0; i < LenientJson.SNIFFED_LINES; i++) {
      Slice line = lines.next();
      String content = line == null ? null : line.toString();
      if (content == null || content.contains(WRAPPER_NAME)) {
        Sequel outside = i == 0 ? Sequel.NOTHING : Sequel.LINES;
        return content != null && isItem(content, lines) ? Sequel.ARRAY : outside;
      }
      if (content.endsWith("},") || openBrackets(content) < 0) {
        return Sequel.ARRAY;
      }
    }
    return Sequel.LINES;
  }

  /// Whether a line has a whole wrapper, and a comma or a closing bracket follows that.
  private static boolean isItem(String line, Ahead later) throws IOException {
    int open = openBrackets(line);
    if (open != 0 || line.endsWith("},")) {
      return open <= 0;
    }
    Slice next = later.next();
    return next != null && next.charAt(0) == ']';
  }

  /// Whether the line that the parser is in closes every array that it opens.
  boolean closesItsArrays() throws IOException {
    return !overlong && openBrackets(text.view(new Slice(), lineStart, nextLineStart)) <= 0;
  }

  /// How many more arrays a line opens than it closes.
  static int openBrackets(CharSequence line) {
    return leftOpen(line, '[', ']');
  }

  /// The same for objects.
  static int openBraces(CharSequence line) {
    return leftOpen(line, '{', '}');
  }

  private static int leftOpen(CharSequence line, char opening, char closing) {
    int open = 0;
    boolean quoted = false;
    boolean escaped = false;
    for (int i = 0; i < line.length(); i++) {
      char c = line.charAt(i);
      quoted ^= c == '"' && !escaped;
      escaped = c == '\\' && !escaped;
      open += quoted ? 0 : c == opening ? 1 : c == closing ? -1 : 0;
    }
    return open;
  }

  /// The text goes on.
  @Override
  public void close() {}

  /// The lines that are not blank, as far as a bounded look ahead reaches.
  private static final class Ahead {
    private final TextInput text;
    private final int limit;
    private int at;

    Ahead(TextInput text, int from) {
      this.text = text;
      at = from;
      limit = from + LenientJson.SNIFFED_CHARS;
    }

    @Nullable Slice next() throws IOException {
      while (at < limit && text.peek(at) != TextInput.END) {
        int start = at;
        int end = text.lineEnd(start, limit);
        at = text.afterLineEnd(end);
        Slice line = text.view(new Slice(), start, end).trim();
        if (!line.isEmpty()) {
          return line;
        }
      }
      return null;
    }
  }
}
