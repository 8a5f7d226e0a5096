package dev.waypost.formats.zone;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.value.Slice;
import dev.waypost.formats.value.TypedIds;
import dev.waypost.geo.zone.ZoneRules;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// The devices that a file of zones names.
final class TypedDevices {
  private TypedDevices() {}

  /// Has the rules name each device in [both spellings][TypedIds#bothSpellings], or in the usual
  /// one where both would be too many.
  static ZoneRules spelled(ZoneRules rules, Consumer<String> warnings) {
    List<String> given = rules.onlyDevices();
    if (given == null) {
      return rules;
    }
    List<String> trimmed = trimmed(given);
    List<String> both =
        Stream.concat(given.stream(), TypedIds.bothSpellings(trimmed).stream()).distinct().toList();
    if (both.size() <= ZoneRules.MAX_DEVICES) {
      return rules.withOnlyDevices(both);
    }
    if (!given.equals(trimmed)) {
      throw new FormatException(
          "only_devices has too many ids with a blank at an end to save each with and without it: take the blanks away, or send the ids as a JSON array over HTTP");
    }
    warnings.accept("the ids in only_devices are saved with plain spaces and composed accents");
    return rules.withOnlyDevices(trimmed.stream().map(TypedIds::usualSpelling).toList());
  }

  static List<String> trimmed(List<String> ids) {
    return ids.stream().map(id -> Slice.of(id).trim().toString()).toList();
  }
}
