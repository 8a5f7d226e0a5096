package dev.waypost.formats;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/// The operator and device beside `"positions": [...]`, which hold for the rows that name none.
final class Wrapper {
  static final String MEMBER = "positions";

  private static final Set<PositionField> SHARED =
      EnumSet.of(PositionField.OPERATOR, PositionField.DEVICE);

  private final PositionOptions options;
  private final Map<PositionField, String> values = new EnumMap<>(PositionField.class);

  /// The fields that some row took from the options.
  private final Set<PositionField> assumed = EnumSet.noneOf(PositionField.class);

  /// @param before the members that came before the rows
  Wrapper(PositionBuilder before, PositionOptions options) {
    this.options = options;
    SHARED.stream()
        .filter(before::has)
        .forEach(field -> values.put(field, before.text(field).toString()));
  }

  void complete(PositionBuilder row) {
    for (PositionField field : SHARED) {
      if (!row.has(field) && !row.set(field, values.get(field)).has(field)) {
        assumed.add(field);
      }
    }
  }

  /// Refuses a member after the rows that would have changed some of them.
  void requireNoNews(PositionField field, String value) {
    String taken = field == PositionField.OPERATOR ? options.operator() : options.device();
    if (assumed.contains(field) && !value.equals(taken)) {
      throw new FormatException(
          "the %s %s comes after its rows: put it before \"%s\", or into each row"
              .formatted(field.label(), FormatException.quote(value), MEMBER));
    }
  }
}
