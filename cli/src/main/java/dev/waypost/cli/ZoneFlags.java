package dev.waypost.cli;

import dev.waypost.formats.value.TimeReader;
import dev.waypost.formats.zone.ZoneField;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneSpelling;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import picocli.CommandLine.Option;

/// Settles what a file of zones leaves unsaid.
final class ZoneFlags {
  private final Map<ZoneField, String> defaults = new EnumMap<>(ZoneField.class);

  @Option(
      names = "--property",
      paramLabel = "FIELD=NAME",
      order = 32,
      description =
          "Read a zone's field from this property or column, such as id=code. With no NAME, ignore the field.")
  private Map<ZoneField, String> properties = new EnumMap<>(ZoneField.class);

  @Option(names = "--skip-invalid", order = 33, description = "Warn of bad zones and use the rest.")
  private boolean skipInvalid;

  @Option(
      names = "--radius",
      paramLabel = "METRES",
      order = 30,
      description = "For points and lines that have no radius_m.")
  void radius(String meters) {
    defaults.put(ZoneField.RADIUS_M, meters);
  }

  @Option(
      names = "--linger",
      paramLabel = "TIME",
      order = 31,
      description = "For zones that have no linger_s: seconds, or such as 15m.")
  void linger(Duration time) {
    defaults.put(
        ZoneField.LINGER_S,
        BigDecimal.valueOf(time.toMillis(), 3).stripTrailingZeros().toPlainString());
  }

  ZoneOptions options(String operator, boolean onlyThatOperator, TimeReader times) {
    return new ZoneOptions(
        operator,
        onlyThatOperator,
        null,
        properties,
        defaults,
        times,
        skipInvalid,
        ZoneSpelling.USUAL);
  }
}
