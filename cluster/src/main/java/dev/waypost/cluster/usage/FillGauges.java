package dev.waypost.cluster.usage;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Shows how full operators' limits are: for each limit its fullest operator, and all that are
/// near.
final class FillGauges {
  /// An operator is near a limit from this part of it on.
  static final double NEAR = 0.5;

  record Fill(String operator, String limit, double part) {}

  private final MultiGauge gauge;

  FillGauges(MeterRegistry registry) {
    gauge =
        MultiGauge.builder("waypost.limit.fill")
            .description(
                "The part of a limit that an operator has used: the fullest, and all from a half on")
            .register(registry);
  }

  /// Those that are worth showing.
  static List<Fill> notable(List<Fill> fills) {
    Map<String, Fill> fullest = new HashMap<>();
    fills.forEach(fill -> fullest.merge(fill.limit, fill, (a, b) -> b.part > a.part ? b : a));
    return fills.stream()
        .filter(fill -> fill.part >= NEAR || fill.equals(fullest.get(fill.limit)))
        .toList();
  }

  /// Replaces what is shown.
  void show(List<Fill> fills) {
    gauge.register(
        notable(fills).stream()
            .<MultiGauge.Row<?>>map(
                fill ->
                    MultiGauge.Row.of(
                        Tags.of("operator", fill.operator, "limit", fill.limit), fill.part))
            .toList(),
        true);
  }
}
