package dev.waypost.engine.state;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;

/// How we have held an operator up. The slices of a shard share one for each operator, and only
/// read it. An entry may name thousands when gateways are late, which must not cost each slice
/// again.
public final class OperatorClock {
  /// How long the operator's waits have stood still while others' ran.
  public long pausedMillis;

  /// When we last refused its backlog, by this clock.
  public long backlogRefusedAt = Limits.LONG_AGO;

  /// When we last refused its positions for a limit or for its sinks, by this clock.
  public long refusedAt = Limits.LONG_AGO;

  /// Its own in the present tick. That is no state.
  Delay delay = Delay.NONE;

  /// See [#setAhead]. It is 0 between ticks, and so is no state.
  private long aheadMillis;

  /// Has it show the clock of a device which is so far ahead: see [OwnClocks]. Returns how far
  /// ahead it was.
  public long setAhead(long millis) {
    long before = aheadMillis;
    if (millis != before) {
      aheadMillis = millis;
      pausedMillis -= millis - before;
      backlogRefusedAt += millis - before;
      refusedAt += millis - before;
    }
    return before;
  }
}
