package dev.waypost.formats.position;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.TextInput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.io.function.IOSupplier;

/// The members that come after the rows of a text's wrappers. Rows cannot be taken back once they
/// have been given out, so these are found by reading the text once beforehand.
final class LateMembers {
  /// Bounds the memory. Members beyond these are refused, as in a text that can be read only once.
  private static final int MOST_CHARS = 4 << 20;

  private static final int MEMBER_CHARS = 32;

  private final IOSupplier<TextInput> again;
  private final PositionOptions options;

  /// By the wrapper's number, each name and its value.
  private final Map<Integer, Map<String, String>> found = new HashMap<>();

  private final BitSet ended = new BitSet();
  private long chars;
  private boolean glanced;
  private boolean searched;

  LateMembers(IOSupplier<TextInput> again, PositionOptions options) {
    this.again = again;
    this.options = options;
  }

  Map<String, String> of(int wrapper) {
    if (!glanced) {
      glanced = true;
      searchIf(this::hasMemberAfterArray);
    }
    return found.getOrDefault(wrapper, Map.of());
  }

  /// Whether the wrapper has an end, and is not cut off.
  boolean ends(int wrapper) {
    searchIf(() -> true);
    return ended.get(wrapper);
  }

  void addEnd(int wrapper) {
    ended.set(wrapper);
  }

  private void searchIf(IOSupplier<Boolean> needed) {
    try {
      if (!searched && needed.get()) {
        searched = true;
        search();
      }
    } catch (FormatException | IOException _) {
      // The second reading ends there too, and says why.
    }
  }

  void add(int wrapper, String name, String value) {
    chars += MEMBER_CHARS + name.length() + value.length();
    if (chars <= MOST_CHARS) {
      found.computeIfAbsent(wrapper, _ -> new LinkedHashMap<>()).put(name, value);
    }
  }

  /// Looks for `],` before anything but an object or an array, at a fraction of a parser's cost.
  private boolean hasMemberAfterArray() throws IOException {
    try (TextInput text = again.get()) {
      char[] part = new char[1 << 10];
      char last = 0;
      char lastButOne = 0;
      for (int count; (count = text.read(part, 0, part.length)) > 0; ) {
        for (int i = 0; i < count; i++) {
          char c = part[i];
          if (c > ' ') {
            if (lastButOne == ']' && last == ',' && c != '{' && c != '[') {
              return true;
            }
            lastButOne = last;
            last = c;
          }
        }
      }
      return false;
    }
  }

  private void search() throws IOException {
    try (TextInput text = again.get()) {
      text.skipBlanks();
      var rows = new JsonRows(text, options).noting(this);
      var row = new PositionBuilder(options);
      while (rows.next(row, _ -> {})) {
        row.clear();
      }
    }
  }
}
