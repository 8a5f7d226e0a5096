package dev.waypost.formats.position;

import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Ids;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What the reader of positions must be told, because the input may not say.
///
/// @param operator for rows that name none
/// @param onlyThatOperator whether rows that name another are refused
/// @param device for rows that name none
/// @param columns which column or JSON member holds a field, in place of the usual names
/// @param hasDevice for a file, whose ids get their [usual spelling][TypedIds]: whether an operator
///   already has a device under just this other spelling, which it then keeps. Null where ids come
///   from a program, and are exact
/// @param exactIds whether a file's ids are as exact as a program's
/// @param isHistory whether the rows are imported, so that their arrival cannot stand for a time
/// @param lastResort is asked for the device of a fix that would otherwise be refused for having
///   none
public record PositionOptions(
    String operator,
    boolean onlyThatOperator,
    @Nullable String device,
    Map<PositionField, String> columns,
    TimeReader times,
    @Nullable BiPredicate<String, String> hasDevice,
    boolean exactIds,
    boolean isHistory,
    Supplier<@Nullable String> lastResort,
    PaddedIds paddedIds) {
  /// Hears of each row whose device has blanks at an end, and keeps them.
  public interface PaddedIds {
    void note(String operator, String id, String trimmed);
  }

  public static final PositionOptions DEFAULT = withDefaultOperator(Ids.DEFAULT_OPERATOR);

  /// For the operator that a key or a flag names, if one does.
  public static PositionOptions actingFor(@Nullable String operator) {
    return operator == null ? DEFAULT : forOperator(operator);
  }

  /// For rows that must all be one operator's.
  public static PositionOptions forOperator(String operator) {
    return new PositionOptions(
        operator,
        true,
        null,
        Map.of(),
        TimeReader.UNAMBIGUOUS,
        null,
        false,
        false,
        () -> null,
        (_, _, _) -> {});
  }

  /// For an administrator, whose rows may name any operator.
  public static PositionOptions withDefaultOperator(String operator) {
    return new PositionOptions(
        operator,
        false,
        null,
        Map.of(),
        TimeReader.UNAMBIGUOUS,
        null,
        false,
        false,
        () -> null,
        (_, _, _) -> {});
  }

  public PositionOptions withDevice(@Nullable String newDevice) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        newDevice,
        columns,
        times,
        hasDevice,
        exactIds,
        isHistory,
        lastResort,
        paddedIds);
  }

  public PositionOptions withLastResort(Supplier<@Nullable String> newLastResort) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        times,
        hasDevice,
        exactIds,
        isHistory,
        newLastResort,
        paddedIds);
  }

  public PositionOptions notingPaddedIds(PaddedIds listener) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        times,
        hasDevice,
        exactIds,
        isHistory,
        lastResort,
        listener);
  }

  public PositionOptions withColumns(Map<PositionField, String> newColumns) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        Map.copyOf(newColumns),
        times,
        hasDevice,
        exactIds,
        isHistory,
        lastResort,
        paddedIds);
  }

  public PositionOptions withTimes(TimeReader newTimes) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        newTimes,
        hasDevice,
        exactIds,
        isHistory,
        lastResort,
        paddedIds);
  }

  public PositionOptions asHistory(boolean history) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        times,
        hasDevice,
        exactIds,
        history,
        lastResort,
        paddedIds);
  }

  public PositionOptions withExactIds(boolean exact) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        times,
        hasDevice,
        exact,
        isHistory,
        lastResort,
        paddedIds);
  }

  /// For the operator that a key or a source names, if one does.
  ///
  /// @param ignoreOperator whether its sender means something else by `operator`, such as a mobile
  ///   network
  public static PositionOptions actingFor(@Nullable String operator, boolean ignoreOperator) {
    PositionOptions options = actingFor(operator);
    return ignoreOperator ? options.withColumns(Map.of(PositionField.OPERATOR, "")) : options;
  }

  /// Whether ids are taken letter for letter.
  boolean hasExactIds() {
    return exactIds || !isFile();
  }

  boolean isFile() {
    return hasDevice != null;
  }

  /// The names of the fields. A device that is given is not replaced by a member whose name often
  /// means something else, such as `"unit": "km/h"`.
  public FieldNames<PositionField> names() {
    return device == null ? PositionField.NAMES.with(columns) : plainNames();
  }

  /// Whether the other's [#names] are the same.
  boolean hasNamesOf(PositionOptions other) {
    return (device == null) == (other.device == null) && columns.equals(other.columns);
  }

  /// The same without those vague names.
  FieldNames<PositionField> plainNames() {
    return PositionField.NAMES.with(columns, PositionField.VAGUE_DEVICE_NAMES);
  }

  /// Reads the input as a file that a person may have edited, or with null as a program's message.
  public PositionOptions asFile(@Nullable BiPredicate<String, String> newHasDevice) {
    return new PositionOptions(
        operator,
        onlyThatOperator,
        device,
        columns,
        times,
        newHasDevice,
        exactIds,
        isHistory,
        lastResort,
        paddedIds);
  }
}
