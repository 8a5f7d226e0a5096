package dev.waypost.formats.zone;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// A list in one cell of a table: items with separators, or an array as PostgreSQL writes it.
final class CellLists {
  private static final Pattern SEPARATOR = Pattern.compile("[,;|]");
  private static final Pattern ARRAY = Pattern.compile("\\{[^{}]*}");
  private static final Pattern JSON_OBJECT = Pattern.compile("\\{\\s*\"[^\"]*\"\\s*:");
  private static final Pattern ELEMENT = Pattern.compile("\\s*\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^,]+");
  private static final Pattern GUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private CellLists() {}

  static List<String> items(String cell) {
    if (!ARRAY.matcher(cell).matches() || JSON_OBJECT.matcher(cell).lookingAt()) {
      return tidied(SEPARATOR.splitAsStream(cell));
    }
    String inner = cell.substring(1, cell.length() - 1);
    if (GUID.matcher(inner).matches()) {
      return List.of(cell, inner); // Windows writes one id so, and PostgreSQL an array of one.
    }
    return tidied(
        ELEMENT
            .matcher(inner)
            .results()
            .filter(element -> !element.group().equals("NULL"))
            .map(
                element ->
                    element.group(1) == null
                        ? element.group()
                        : element.group(1).replaceAll("\\\\(.)", "$1")));
  }

  private static List<String> tidied(Stream<String> items) {
    return items.map(String::strip).filter(item -> !item.isEmpty()).toList();
  }
}
