package dev.waypost.formats.zone;

import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.Ids;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What the reader of zones must be told, because the input may not say.
///
/// @param operator for zones that name none
/// @param onlyThatOperator whether zones that name another are refused
/// @param id the id that every zone gets, whatever it says itself
/// @param properties which property or column holds a field, in place of the usual names
/// @param defaults values for zones that give none; a radius goes to points and lines only
/// @param skipInvalid whether a bad zone is a warning, and not the end of the reading
public record ZoneOptions(
    String operator,
    boolean onlyThatOperator,
    @Nullable String id,
    Map<ZoneField, String> properties,
    Map<ZoneField, String> defaults,
    TimeReader times,
    boolean skipInvalid,
    ZoneSpelling spelling) {
  public static final ZoneOptions DEFAULT = withDefaultOperator(Ids.DEFAULT_OPERATOR);

  /// For the holder of one operator's key.
  public static ZoneOptions forOperator(String operator) {
    return new ZoneOptions(
        operator,
        true,
        null,
        Map.of(),
        Map.of(),
        TimeReader.UNAMBIGUOUS,
        false,
        ZoneSpelling.USUAL);
  }

  /// For an administrator, whose zones may name any operator.
  public static ZoneOptions withDefaultOperator(String operator) {
    return new ZoneOptions(
        operator,
        false,
        null,
        Map.of(),
        Map.of(),
        TimeReader.UNAMBIGUOUS,
        false,
        ZoneSpelling.USUAL);
  }

  public ZoneOptions withId(String newId) {
    return new ZoneOptions(
        operator, onlyThatOperator, newId, properties, defaults, times, skipInvalid, spelling);
  }

  public ZoneOptions withSpelling(ZoneSpelling newSpelling) {
    return new ZoneOptions(
        operator, onlyThatOperator, id, properties, defaults, times, skipInvalid, newSpelling);
  }
}
