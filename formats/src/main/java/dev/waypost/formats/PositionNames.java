package dev.waypost.formats;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Finds the field that a column or JSON member stands for.
final class PositionNames {
  /// @param rank lower for the better name, where a row has several for one field
  record Match(PositionField field, int rank) {}

  private static final int MAX_REMEMBERED = 512;
  private static final Match NONE = new Match(PositionField.FLOOR, -1);
  private static final Map<String, Match> USUAL = new HashMap<>();

  static {
    for (PositionField field : PositionField.values()) {
      for (String name : field.foldedNames()) {
        USUAL.put(name, new Match(field, field.foldedNames().indexOf(name)));
      }
      USUAL.put(field.label(), new Match(field, 0));
    }
  }

  private final Map<PositionField, String> chosen;
  private final Map<String, Match> remembered = new HashMap<>();

  PositionNames(Map<PositionField, String> chosen) {
    this.chosen = chosen;
  }

  @Nullable Match find(String name) {
    Match match = chosen.isEmpty() ? USUAL.get(name) : null;
    if (match == null) {
      match = remembered.get(name);
    }
    if (match == null) {
      match = search(Names.fold(name));
      if (remembered.size() < MAX_REMEMBERED) {
        remembered.put(name, match);
      }
    }
    return match.rank() < 0 ? null : match;
  }

  private Match search(String folded) {
    for (var choice : chosen.entrySet()) {
      if (!folded.isEmpty() && Names.fold(choice.getValue()).equals(folded)) {
        return new Match(choice.getKey(), 0);
      }
    }
    Match usual = USUAL.getOrDefault(folded, NONE);
    return chosen.containsKey(usual.field()) ? NONE : usual;
  }
}
