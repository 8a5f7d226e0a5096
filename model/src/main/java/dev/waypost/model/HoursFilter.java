package dev.waypost.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// Which alerts a reader wants, by their zones' opening hours.
public enum HoursFilter {
  ANY,
  IN,
  OUT;

  /// [#ANY] for null.
  public static HoursFilter named(@Nullable String label) {
    return switch (label) {
      case null -> ANY;
      case "in" -> IN;
      case "out" -> OUT;
      default -> throw new MalformedException("hours must be in or out");
    };
  }

  /// Null for [#ANY].
  public @Nullable String label() {
    return this == ANY ? null : name().toLowerCase(Locale.ROOT);
  }

  /// A zone with no hours passes both ways, and so does a doubtful time, so that no page is lost.
  public boolean passes(Alert alert) {
    return this == ANY
        || alert.has(Alert.DOUBTFUL_TIME | Alert.DOUBTFUL_HOURS)
        || !alert.has(this == IN ? Alert.OUT_OF_HOURS : Alert.IN_HOURS);
  }
}
