package dev.waypost.formats.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// Tells the headers of a CSV file from its other lines of words.
///
/// @param givePlace whether some fields are enough to say where a row lies
/// @param canReplace whether a line with the first fields can take over from a header with the
///   second
/// @param ids the fields that tell which device or zone a row is of, the main one first
public record HeaderRule<F extends Enum<F> & FieldNames.Field>(
    FieldNames<F> names,
    Predicate<Set<F>> givePlace,
    BiPredicate<Set<F>, Set<F>> canReplace,
    F operator,
    List<F> ids) {

  boolean isOperatorColumn(String name) {
    return isColumnOf(name, List.of(operator));
  }

  boolean isIdColumn(String name) {
    return isColumnOf(name, ids);
  }

  boolean isMainIdColumn(String name) {
    return isColumnOf(name, ids.subList(0, 1));
  }

  private boolean isColumnOf(String name, List<F> fields) {
    FieldNames.Match<F> match = names.find(name);
    return match != null && fields.contains(match.field());
  }

  /// Whether a line has digits in the columns that say where a row lies.
  boolean givesPlace(List<String> line, List<String> header) {
    Map<F, Integer> filled = new HashMap<>(names.choose(header));
    filled
        .values()
        .removeIf(i -> i >= line.size() || line.get(i).chars().noneMatch(Character::isDigit));
    return givePlace.test(filled.keySet());
  }

  boolean isHeader(List<String> line) {
    return givePlace.test(names.choose(line).keySet());
  }

  /// One name is enough for some headers, and a row may hold that too, such as `Polygon` in a
  /// column of types. Most of such a header's names must be the last header's.
  boolean mayBeRow(List<String> line, List<String> header) {
    List<String> words = line.stream().filter(word -> !word.isEmpty()).toList();
    long known =
        words.stream().filter(word -> header.stream().anyMatch(word::equalsIgnoreCase)).count();
    return 2 * known <= words.size() && words.stream().anyMatch(word -> isHeader(List.of(word)));
  }

  /// Whether a line straight under a header gives labels or units for the same columns: it moves
  /// neither the place nor any of the header's names, and cannot take its part.
  boolean isLabels(List<String> line, List<String> header) {
    Map<F, Integer> above = names.choose(header);
    Map<F, Integer> own = names.choose(line);
    Map<F, Integer> agreed = new HashMap<>(own);
    agreed.entrySet().retainAll(above.entrySet());
    return line.size() <= header.size()
        && givePlace.test(agreed.keySet())
        && !canReplace.test(own.keySet(), above.keySet())
        && IntStream.range(0, line.size()).noneMatch(i -> isMoved(line.get(i), i, header));
  }

  private static boolean isMoved(String name, int column, List<String> header) {
    return !name.isEmpty() && !name.equals(header.get(column)) && header.contains(name);
  }
}
