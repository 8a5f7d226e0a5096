package dev.waypost.engine.state;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;
import org.jspecify.annotations.Nullable;

/// How we have held an operator up. The slices of a shard share one for each operator, and only
/// read it. An entry may name thousands when gateways are late, which must not cost each slice
/// again.
public final class OperatorClock {
  /// How long the operator's waits have stood still while others' ran.
  private long pausedMillis;

  /// When we last refused its backlog, by this clock.
  public long backlogRefusedAt = Limits.LONG_AGO;

  /// When its devices may last have tried in vain to reach us, by this clock.
  public long refusedAt = Limits.LONG_AGO;

  /// Its own in the present tick. That is no state.
  private Delay delay = Delay.NONE;

  /// See [#setAhead]. It is 0 between ticks, and so is no state.
  private long aheadMillis;

  private @Nullable ClockTable table;
  private int number;

  public long pausedMillis() {
    return pausedMillis;
  }

  public void pause(long millis) {
    pausedMillis += millis;
    publish();
  }

  Delay delay() {
    return delay;
  }

  void setDelay(Delay newDelay) {
    delay = newDelay;
    publish();
  }

  /// Keeps this table up to date from now on, in place of any other.
  void listIn(ClockTable newTable, int newNumber) {
    table = newTable;
    number = newNumber;
    publish();
  }

  /// Or -1, if it is not listed there.
  int numberIn(ClockTable other) {
    return other.equals(table) ? number : -1;
  }

  private void publish() {
    if (table != null) {
      table.set(number, pausedMillis, delay.leadMillis());
    }
  }

  /// Has it show the clock of a device which is so far ahead: see [OwnClocks]. Returns how far
  /// ahead it was.
  public long setAhead(long millis) {
    long before = aheadMillis;
    if (millis != before) {
      aheadMillis = millis;
      pause(before - millis);
      backlogRefusedAt += millis - before;
      refusedAt += millis - before;
    }
    return before;
  }
}
