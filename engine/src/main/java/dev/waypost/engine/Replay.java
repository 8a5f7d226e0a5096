package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;

/// Runs an [Engine] over a file's rows, by the file's own clock: each row's `received_at`, or else
/// the greatest `time` so far. A wild time moves the clock only once several rows in a row agree.
public final class Replay {
  private final ZoneCatalog catalog;
  private final Engine engine;
  private final PositionCursor cursor = new PositionCursor();
  private final PositionBatch batch = new PositionBatch();
  private long clockMillis = ABSENT;
  private long tickedMillis = ABSENT;
  private int wildRows;
  private long rowsTimed;

  public Replay(ZoneCatalog catalog) {
    this.catalog = catalog;
    engine = new Engine(catalog);
  }

  /// Takes the next rows, and appends their alerts to `out`. Throws if a device cannot be judged.
  public void add(byte[] rows, int offset, int length, AlertWriter out) {
    cursor.wrap(rows, offset, length);
    int from = offset;
    while (cursor.next()) {
      long millis = clockAfter(cursor);
      if (millis != clockMillis) {
        apply(rows, from, cursor.offset() - from, out);
        from = cursor.offset();
        tickedMillis =
            tickedMillis != ABSENT && Timeline.isWild(millis, tickedMillis) ? ABSENT : tickedMillis;
        wildRows = 0;
        clockMillis = millis;
      }
    }
    apply(rows, from, offset + length - from, out);
  }

  private long clockAfter(PositionCursor row) {
    long millis = row.receivedAtMillis() != ABSENT ? row.receivedAtMillis() : row.timeMillis();
    if (millis == ABSENT || clockMillis == ABSENT) {
      return millis == ABSENT ? clockMillis : millis;
    }
    if (rowsTimed++ == 0 && millis < clockMillis && Timeline.isWild(millis, clockMillis)) {
      return millis; // It was the first row that was wild.
    }
    if (millis < clockMillis || !Timeline.isWild(millis, clockMillis)) {
      wildRows = 0;
      return Math.max(millis, clockMillis);
    }
    return ++wildRows >= Limits.RESET_POSITIONS ? millis : clockMillis;
  }

  private void apply(byte[] rows, int offset, int length, AlertWriter out) {
    if (length > 0) {
      long elapsed = tickedMillis == ABSENT ? 0 : clockMillis - tickedMillis;
      tickedMillis = clockMillis;
      long wallMillis = clockMillis == ABSENT ? 0 : clockMillis;
      engine.applyUndigested(
          Tick.of(wallMillis, elapsed, catalog.version()), batch.decode(rows, offset, length), out);
      throwFault();
    }
  }

  /// Ends the file, and with it every wait.
  public void finish(AlertWriter out) {
    engine.finish(out);
    throwFault();
  }

  private void throwFault() {
    if (engine.count(Counter.DEVICES_SET_ASIDE) > 0) {
      throw engine.takeFaults().getFirst();
    }
  }

  public Engine engine() {
    return engine;
  }
}
