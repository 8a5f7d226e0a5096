package dev.waypost.formats.zone;

import dev.waypost.formats.value.TypedIds;
import java.text.Normalizer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Settles which of the ids that look the same a file means.
public interface ZoneSpelling {
  /// Always [TypedIds#usualSpelling].
  ZoneSpelling USUAL = (_, _) -> false;

  /// For zones that are on their way to a node, which knows better.
  ZoneSpelling AS_GIVEN = (_, _) -> true;

  /// Whether an operator has a zone with exactly this id; for a null id, whether it exists.
  boolean isStored(String operator, @Nullable String id);

  /// Whether JSON is a program's request, whose device ids are exact. It is a file wherever no node
  /// reads it.
  default boolean takesJsonAsExact() {
    return !equals(USUAL) && !equals(AS_GIVEN);
  }

  default String operator(String given) {
    return choose(given, name -> isStored(name, null));
  }

  default String id(String operator, String given) {
    return choose(given, id -> isStored(operator, id));
  }

  /// The spelling that is stored, of those that programs commonly write, or else the usual one.
  private static String choose(String given, Predicate<String> isStored) {
    if (given.chars().allMatch(c -> c > ' ' && c < 0x80)) {
      return given;
    }
    String usual = usual(given);
    return Stream.of(
            given,
            usual,
            Normalizer.normalize(usual, Normalizer.Form.NFD),
            usual.replace(' ', '\u00a0'))
        .distinct()
        .filter(isStored)
        .findFirst()
        .orElse(usual);
  }

  static String usual(String given) {
    if (given.chars().allMatch(c -> c < 0x80)) {
      return given;
    }
    String usual = TypedIds.usualSpelling(given);
    return usual.equals(given) ? given : usual.strip();
  }
}
