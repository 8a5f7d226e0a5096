package dev.waypost.formats.text;

import dev.waypost.formats.FormatException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Finds the field that a column, property or JSON member stands for. Names are compared as people
/// mean them: `Device ID` is `device_id`. For one thread at a time.
public final class FieldNames<F extends Enum<F> & FieldNames.Field> {
  public interface Field {
    /// The name in our own files.
    String label();

    /// Every name, best first, as [#fold] leaves it.
    List<String> foldedNames();
  }

  /// @param rank lower for the better name, where the input has several for one field
  public record Match<F>(F field, int rank) {}

  /// The usual names of one kind of field, worked out once.
  public static final class Usual<F extends Enum<F> & Field> {
    private final Class<F> type;
    private final Map<String, Match<F>> matches = new HashMap<>();

    public Usual(Class<F> type) {
      this.type = type;
      for (F field : type.getEnumConstants()) {
        for (String name : field.foldedNames()) {
          matches.put(name, new Match<>(field, field.foldedNames().indexOf(name)));
        }
        matches.put(field.label(), new Match<>(field, 0));
      }
    }

    public @Nullable F field(String name) {
      Match<F> match = matches.get(fold(name));
      return match == null ? null : match.field();
    }

    /// @param chosen the user's names, in place of the usual ones; an empty one turns a field off
    public FieldNames<F> with(Map<F, String> chosen) {
      return with(chosen, Set.of());
    }

    /// @param ignored usual names that stand for nothing here, folded
    public FieldNames<F> with(Map<F, String> chosen, Set<String> ignored) {
      return new FieldNames<>(this, chosen, ignored);
    }
  }

  private static final int MAX_REMEMBERED = 512;
  private static final int MAX_LISTED = 40;

  private final Usual<F> usual;
  private final Map<F, String> chosen;
  private final Set<String> ignored;
  private final Map<String, @Nullable Match<F>> remembered = new HashMap<>();

  private FieldNames(Usual<F> usual, Map<F, String> chosen, Set<String> ignored) {
    this.ignored = ignored;
    this.usual = usual;
    this.chosen = chosen;
  }

  public @Nullable Match<F> find(String name) {
    Match<F> match = chosen.isEmpty() && !ignored.contains(name) ? usual.matches.get(name) : null;
    if (match != null) {
      return match;
    }
    if (remembered.containsKey(name)) {
      return remembered.get(name);
    }
    match = search(name);
    if (remembered.size() < MAX_REMEMBERED) {
      remembered.put(name, match);
    }
    return match;
  }

  /// For each field that is among `names`, the index of its best name, and of equals the first.
  public Map<F, Integer> choose(List<String> names) {
    Map<F, Integer> indexes = new EnumMap<>(usual.type);
    Map<F, Integer> ranks = new EnumMap<>(usual.type);
    for (int i = 0; i < names.size(); i++) {
      Match<F> match = find(names.get(i));
      if (match != null && match.rank() < ranks.getOrDefault(match.field(), Integer.MAX_VALUE)) {
        ranks.put(match.field(), match.rank());
        indexes.put(match.field(), i);
      }
    }
    return indexes;
  }

  /// Refuses a header that lacks a column which the user named: it may be a typing mistake.
  public void requireChosen(List<String> header) {
    Map<F, Integer> found = choose(header);
    chosen.forEach(
        (field, name) -> {
          if (!name.isEmpty() && !found.containsKey(field)) {
            throw badHeader("no column is named " + FormatException.quote(name), header);
          }
        });
  }

  public static FormatException badHeader(String problem, List<String> header) {
    String listed =
        header.stream()
            .limit(MAX_LISTED)
            .map(FormatException::quote)
            .collect(Collectors.joining(", "));
    return new FormatException(
        problem + ". The columns are " + listed + (header.size() > MAX_LISTED ? ", ..." : ""));
  }

  private @Nullable Match<F> search(String name) {
    String folded = fold(name);
    for (var choice : chosen.entrySet()) {
      if (!folded.isEmpty() && fold(choice.getValue()).equals(folded)) {
        return new Match<>(choice.getKey(), 0);
      }
    }
    Match<F> match = usual.matches.get(folded);
    if (match == null || chosen.containsKey(match.field()) || ignored.contains(folded)) {
      return null;
    }
    return name.equals(match.field().label())
        ? match
        : new Match<>(match.field(), match.rank() + 1);
  }

  /// Only the letters and digits, in lower case.
  public static String fold(String name) {
    StringBuilder folded = new StringBuilder();
    for (int i = 0; i < name.length(); i++) {
      if (Character.isLetterOrDigit(name.charAt(i))) {
        folded.append(Character.toLowerCase(name.charAt(i)));
      }
    }
    return folded.toString();
  }
}
