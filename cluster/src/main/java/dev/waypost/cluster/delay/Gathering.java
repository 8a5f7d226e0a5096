package dev.waypost.cluster.delay;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import java.util.List;
import java.util.Map;

/// Keeps a shard's clocks of waits behind by the time for which senders gather their rows.
///
/// That time is in no batch's age, so it comes on top of every [DelayTrail]. Waits that are under
/// way when senders start to gather stand for it once, and later ones begin that much later.
final class Gathering {
  private long lagNanos;

  /// Returns how much of a step is left to count against waits.
  long advance(List<Holdup> reports, long stepNanos) {
    long wantedNanos =
        reports.stream()
            .filter(report -> report.kind() == Holdup.Kind.GATHERING)
            .mapToLong(Holdup::delayNanos)
            .max()
            .orElse(0);
    long stoodNanos = Math.clamp(wantedNanos - lagNanos, 0, stepNanos);
    lagNanos = Math.min(lagNanos + stoodNanos, wantedNanos);
    return stepNanos - stoodNanos;
  }

  /// Lengthens an entry's delays.
  void addTo(Map<String, Delay> delays) {
    long millis = Math.ceilDiv(lagNanos, 1_000_000);
    if (millis > 0) {
      delays.merge(Tick.EVERYONE, Delay.LEAST, Delay::orLonger);
      delays.replaceAll(
          (_, delay) ->
              new Delay(
                  delay.stoodMillis(), delay.lagMillis() + millis, delay.leadMillis() + millis));
    }
  }
}
