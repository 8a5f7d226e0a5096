package dev.waypost.formats;

import dev.waypost.model.Ids;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What the reader of positions must be told, because the input may not say.
///
/// @param operator for rows that name none
/// @param onlyThatOperator whether rows that name another are refused
/// @param device for rows that name none
/// @param columns which column or JSON member holds a field, in place of the usual names
public record PositionOptions(
    String operator,
    boolean onlyThatOperator,
    @Nullable String device,
    Map<PositionField, String> columns,
    Times times) {
  public static final PositionOptions DEFAULT = withDefaultOperator(Ids.DEFAULT_OPERATOR);

  /// For the holder of one operator's key.
  public static PositionOptions forOperator(String operator) {
    return new PositionOptions(operator, true, null, Map.of(), Times.UNAMBIGUOUS);
  }

  /// For an administrator, whose rows may name any operator.
  public static PositionOptions withDefaultOperator(String operator) {
    return new PositionOptions(operator, false, null, Map.of(), Times.UNAMBIGUOUS);
  }

  public PositionOptions withDevice(@Nullable String newDevice) {
    return new PositionOptions(operator, onlyThatOperator, newDevice, columns, times);
  }

  public PositionOptions withColumns(Map<PositionField, String> newColumns) {
    return new PositionOptions(operator, onlyThatOperator, device, Map.copyOf(newColumns), times);
  }

  public PositionOptions withTimes(Times newTimes) {
    return new PositionOptions(operator, onlyThatOperator, device, columns, newTimes);
  }
}
