package dev.waypost.formats.position;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.TextInput;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/// The members that come after the rows of a message's wrappers. A message cannot be refused once
/// its rows have been given out, so these are found by reading it once beforehand.
final class LateMembers {
  private static final Pattern MEMBER_AFTER_ARRAY = Pattern.compile("]\\s*+,\\s*+[^{\\[]");

  private final byte[] message;
  private final PositionOptions options;

  /// By the wrapper's number, each name and its value.
  private final Map<Integer, Map<String, String>> found = new HashMap<>();

  private boolean searched;

  LateMembers(byte[] message, PositionOptions options) {
    this.message = message;
    this.options = options;
  }

  Map<String, String> of(int wrapper) throws IOException {
    if (!searched && MEMBER_AFTER_ARRAY.matcher(new String(message, ISO_8859_1)).find()) {
      search();
    }
    searched = true;
    return found.getOrDefault(wrapper, Map.of());
  }

  void add(int wrapper, String name, String value) {
    found.computeIfAbsent(wrapper, _ -> new LinkedHashMap<>()).put(name, value);
  }

  private void search() throws IOException {
    TextInput text = TextInput.of(message);
    text.skipBlanks();
    var rows = new JsonRows(text, options).noting(this);
    var row = new PositionBuilder(options);
    try {
      while (rows.next(row, _ -> {})) {
        row.clear();
      }
    } catch (FormatException _) {
      // The second reading ends there too, and says why.
    }
  }
}
