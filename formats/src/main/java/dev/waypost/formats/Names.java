package dev.waypost.formats;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/// Column and property names, compared as people mean them: `Device ID` is `device_id`.
final class Names {
  private static final int LISTED = 40;

  private Names() {}

  /// Only the letters and digits, in lower case.
  static String fold(String name) {
    StringBuilder folded = new StringBuilder();
    name.chars().filter(Character::isLetterOrDigit).forEach(c -> folded.append((char) c));
    return folded.toString().toLowerCase(Locale.ROOT);
  }

  /// For a message.
  static String list(List<String> names) {
    return names.stream()
            .limit(LISTED)
            .map(FormatException::quote)
            .collect(Collectors.joining(", "))
        + (names.size() > LISTED ? ", ..." : "");
  }
}
