package dev.waypost.formats.zone;

import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A list in one cell of a table: items with separators, perhaps in quotes, and perhaps in the
/// brackets that a database or a programming language prints round them.
final class CellLists {
  private static final String SEPARATORS = ",;|\r\n";
  private static final Pattern SEPARATOR = Pattern.compile("[" + SEPARATORS + "]");
  private static final Pattern ITEM = itemBefore(SEPARATORS);

  /// PostgreSQL leaves an item with any other separator unquoted.
  private static final Pattern ITEM_IN_BRACES = itemBefore(",");

  /// R, SQL, Scala and Python may name the type first, and GDAL counts the items.
  private static final Pattern OPENING =
      Pattern.compile(
          "(?:c|set|ARRAY|List|Set|Vector|WrappedArray|Array(?:Seq|Buffer)?)?"
              + "(?<bracket>[\\[{(])(?:(?<=\\()(?<count>\\d{1,6}):)?");

  private static final Pattern NOTHING = Pattern.compile("NULL|null|None|nan|NaN|<NA>");

  /// What is left in an unquoted item of a nested list, a mapping or a list that was shortened.
  private static final Pattern SYNTAX =
      Pattern.compile("[\\[{(]['\"\\[]|['\"]\\s*:|\\[]|^(\\.{3}|\u2026)|(\\.{3}|\u2026)( |$)");

  /// How Python prints a character that does not show, such as a no-break space.
  private static final Pattern ESCAPE = Pattern.compile("\\\\[xu]\\p{XDigit}{2}");

  private static final Pattern GUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /// A whole number that went through floating point, or a spreadsheet's error.
  private static final Pattern NO_ID =
      Pattern.compile("\\d+\\.0*|\\d\\.\\d+[eE]\\+?\\d+|\\d[eE]\\+\\d+|#[A-Z/0]+[!?]");

  private record Item(String text, boolean quoted) {
    static Item of(MatchResult found) {
      String quoted = found.group("quoted");
      return quoted == null
          ? new Item(found.group("bare").strip(), false)
          : new Item(
              quoted.substring(1, quoted.length() - 1).replaceAll("\\\\([\\\\'\"])", "$1").strip(),
              true);
    }

    boolean isUnread() {
      return quoted
          ? ESCAPE.matcher(text).find()
          : SYNTAX.matcher(text).find()
              || ("[{(".indexOf(text.charAt(0)) >= 0 && closing(text, 0) < 0);
    }

    boolean is(Pattern pattern) {
      return !quoted && pattern.matcher(text).matches();
    }
  }

  /// @param spaced whether blanks might part its one item, as they do in NumPy's `[4711 4712]`
  private record Reading(List<Item> items, boolean spaced) {
    List<String> texts() {
      return items.stream().map(Item::text).toList();
    }
  }

  private CellLists() {}

  /// Tags are free text, so what cannot be read as a list is only split.
  static List<String> tags(String cell) {
    return read(cell)
        .map(Reading::texts)
        .orElseGet(
            () ->
                SEPARATOR
                    .splitAsStream(cell)
                    .map(String::strip)
                    .filter(tag -> !tag.isEmpty())
                    .toList());
  }

  /// Nothing if the cell is in doubt, since a wrong id would match no device, unnoticed.
  static Optional<List<String>> ids(String cell) {
    return read(cell)
        .filter(list -> !list.spaced && list.items.stream().noneMatch(item -> item.is(NO_ID)))
        .map(Reading::texts);
  }

  private static Optional<Reading> read(String cell) {
    Matcher opening = OPENING.matcher(cell);
    if (opening.lookingAt()) {
      int closing = closing(cell, opening.start("bracket"));
      if (closing < 0) {
        return Optional.empty();
      } else if (closing == cell.length() - 1) {
        String count = opening.group("count");
        return split(
                cell.substring(opening.end(), closing), cell.endsWith("}") ? ITEM_IN_BRACES : ITEM)
            .filter(items -> count == null || Integer.parseInt(count) == items.size())
            .flatMap(items -> inBrackets(cell, items, opening.end() > 1));
      }
    }
    return split(cell, ITEM).map(items -> new Reading(items, false));
  }

  /// @param marked whether a type or a count shows that it is a list
  private static Optional<Reading> inBrackets(String cell, List<Item> all, boolean marked) {
    boolean braces = cell.endsWith("}");
    List<Item> items = all.stream().filter(item -> !item.is(NOTHING)).toList();
    // Some tools write [NULL] for an empty cell, which is not the same as an empty list.
    if ((items.isEmpty() && !all.isEmpty() && !braces)
        || items.stream()
            .anyMatch(item -> !item.quoted && "[{".indexOf(item.text.charAt(0)) >= 0)) {
      return Optional.empty();
    }
    if (marked || all.size() != 1 || items.isEmpty() || items.getFirst().quoted) {
      return Optional.of(new Reading(items, false));
    }
    // The brackets may belong to the one item, as the braces of a GUID do on Windows.
    Item only = items.getFirst();
    return Optional.of(
        braces && !only.is(GUID)
            ? new Reading(items, false)
            : new Reading(List.of(new Item(cell, true), only), only.text.contains(" ")));
  }

  /// Where the bracket is closed, or -1.
  private static int closing(String cell, int opening) {
    char open = cell.charAt(opening);
    char close = "]})".charAt("[{(".indexOf(open));
    int depth = 0;
    for (int at = opening; at < cell.length(); at++) {
      depth += cell.charAt(at) == open ? 1 : cell.charAt(at) == close ? -1 : 0;
      if (depth == 0) {
        return at;
      }
    }
    return -1;
  }

  private static Optional<List<Item>> split(String text, Pattern item) {
    List<Item> items =
        item.matcher(text).results().map(Item::of).filter(each -> !each.text.isEmpty()).toList();
    return items.stream().anyMatch(Item::isUnread) ? Optional.empty() : Optional.of(items);
  }

  /// Quotes count only round a whole item. NumPy puts nothing but blanks between such items.
  private static Pattern itemBefore(String separators) {
    String quoted =
        "\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'"
            + "|[\u201c\u201e][^\u201c-\u201e]*+[\u201c\u201d]|\u2018[^\u2018\u2019]*+\u2019";
    return Pattern.compile(
        "\\G[\\s%2$s]*+(?:(?<quoted>%1$s)(?=\\s*+(?:[%2$s]|$)|\\s++(?:['\"]|None|nan))|(?<bare>[^%2$s]++))"
            .formatted(quoted, separators));
  }
}
