package dev.waypost.formats.position;

import dev.waypost.formats.position.JsonLines.Sequel;
import dev.waypost.formats.text.TextInput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Looks ahead from within a wrapper's array for the end of that wrapper, and consumes nothing. It
/// is exact for sound JSON, however that is broken into lines. Within the array it counts only
/// square brackets, so a row that is cut short does not mislead it.
final class WrapperEnd {
  private final TextInput text;
  private final int from;
  private final int limit;
  private int at;
  private int lines;

  WrapperEnd(TextInput text, int from, int mostChars) {
    this.text = text;
    this.from = from;
    at = from;
    limit = from + mostChars;
  }

  /// What follows the wrapper, or null if that is too far ahead.
  @Nullable Sequel sequel() throws IOException {
    int next = closes('[', ']') && closes('{', '}') ? nextMark() : TextInput.END;
    if (next == TextInput.END) {
      return at < limit ? Sequel.NOTHING : null;
    }
    return next == '{' ? Sequel.LINES : Sequel.ARRAY;
  }

  /// How far it has looked.
  int chars() {
    return at - from;
  }

  int lines() {
    return lines;
  }

  private boolean closes(char opening, char closing) throws IOException {
    for (int open = 1; open > 0; ) {
      int c = nextMark();
      if (c == TextInput.END) {
        return false;
      }
      open += c == opening ? 1 : c == closing ? -1 : 0;
    }
    return true;
  }

  /// The next character that is no blank, and lies in no string or comment.
  private int nextMark() throws IOException {
    for (int c = take(); c != TextInput.END; c = take()) {
      if (c == '"' || c == '\'') {
        passLineUpTo(c);
      } else if (c == '#' || (c == '/' && text.peek(at) == '/')) {
        passLineUpTo('\n');
      } else if (c == '/' && text.peek(at) == '*') {
        passBlockComment();
      } else if (c > ' ') {
        return c;
      }
    }
    return TextInput.END;
  }

  /// A string that is cut short ends with its line.
  private void passLineUpTo(int end) throws IOException {
    for (int c = take(); c != TextInput.END && c != end && c != '\n' && c != '\r'; c = take()) {
      if (c == '\\' && end != '\n' && text.peek(at) >= ' ') {
        at++;
      }
    }
  }

  private void passBlockComment() throws IOException {
    at++;
    int before = 0;
    for (int c = take(); c != TextInput.END && (before != '*' || c != '/'); c = take()) {
      before = c;
    }
  }

  private int take() throws IOException {
    int c = at < limit ? text.peek(at) : TextInput.END;
    at += c == TextInput.END ? 0 : 1;
    lines += c == '\n' ? 1 : 0;
    return c;
  }
}
