package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.recall.KeptExits;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Outcome;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.List;

/// Runs an [Engine] over a file's rows, by the [FileClock].
public final class Replay {
  /// Is told all that a shard would save.
  public interface Listener {
    /// The alerts of these rows are those of `out` from the offset `from` on.
    default void judged(
        Tick tick,
        boolean hasTrueClock,
        PositionBatch rows,
        AlertWriter out,
        int from,
        Outcome outcome) {}

    default void retired(byte[] key) {}

    default void reclassified(Reclassification event) {}
  }

  private final ZoneCatalog catalog;

  private final PositionCursor cursor = new PositionCursor();
  private final PositionCursor upcoming = new PositionCursor();
  private final PositionBatch batch = new PositionBatch();
  private final ExportedWaits waits = new ExportedWaits();
  private final FileClock clock = new FileClock();
  private final KeptTracks kept;
  private final KeptExits exits = new KeptExits();

  /// A row that would move the clock far, and those after it.
  private final List<Position> ahead = new ArrayList<>();

  private long tickedMillis = ABSENT;
  private boolean hasArrivalTimes;
  private ShardEngine engine;
  private Listener listener = new Listener() {};

  public Replay(ZoneCatalog catalog) {
    this(catalog, Spill.HEAP);
  }

  /// @param spill takes the rows that have come, so that their copies can be known
  public Replay(ZoneCatalog catalog, Spill spill) {
    kept = new KeptTracks(spill);
    this.catalog = catalog;
    engine = new Engine(catalog);
  }

  /// Says, before any row, that the rows are a cluster's history. They go to `earlier` until one
  /// names rules that it does not have.
  public void startIn(ShardEngine earlier) {
    engine = earlier;
  }

  /// Has the rows from now on judged by these rules, unless it has come to later ones.
  public void moveOnTo(Rules rules, AlertWriter out) {
    if (rules.compareTo(engine.rules()) > 0) {
      applyAhead(1, out);
      engine = engine.under(rules);
    }
  }

  /// For the caller to fill in before any row, if the rows are a cluster's history.
  public ExportedWaits waits() {
    return waits;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /// Takes the next rows, and appends their alerts to `out`. Throws if a device cannot be judged.
  public void add(byte[] rows, int offset, int length, AlertWriter out) {
    cursor.wrap(rows, offset, length);
    int from = offset;
    while (cursor.next()) {
      Rules rules = cursor.rules();
      if (rules != null && rules.compareTo(engine.rules()) > 0) {
        apply(clock.millis(), rows, from, cursor.offset() - from, out);
        from = cursor.offset();
        moveOnTo(rules, out);
      }
      long before = clock.millis();
      long millis = FileClock.timeOf(cursor);
      hasArrivalTimes |= cursor.receivedAtMillis() != ABSENT;
      if (cursor.event() != ClusterEvent.NONE) {
        apply(before, rows, from, cursor.offset() - from, out);
        from = cursor.offset() + cursor.length();
        carryOut(cursor, out);
        continue;
      }
      if (!ahead.isEmpty() || clock.isFar(millis)) {
        apply(before, rows, from, cursor.offset() - from, out);
        from = cursor.offset() + cursor.length();
        ahead.add(cursor.toMarkedPosition());
        applyAhead(FileClock.ROWS_AHEAD, out);
        continue;
      }
      clock.accept(millis);
      if (clock.millis() != before) {
        apply(before, rows, from, cursor.offset() - from, out);
        from = cursor.offset();
      }
    }
    apply(clock.millis(), rows, from, offset + length - from, out);
  }

  private void carryOut(PositionCursor event, AlertWriter out) {
    long millis = Math.max(event.loggedAtMillis(), event.timeMillis());
    advanceTo(millis, out);
    byte[] key = DeviceKey.of(event.operator(), event.device());
    if (event.event() == ClusterEvent.RETIRED) {
      engine.retire(event.operator(), event.device());
      listener.retired(key);
    } else {
      var reclassification =
          new Reclassification(key, event.receivedAtMillis(), event.timeMillis(), event.floor());
      int from = out.size();
      engine.repeat(reclassification, out);
      listener.reclassified(reclassification);
      tellOfAlerts(out, from);
    }
    advanceTo(millis, out);
  }

  /// Applies the rows that were read ahead. One that is far from the clock needs `needed` in hand.
  private void applyAhead(int needed, AlertWriter out) {
    while (!ahead.isEmpty()
        && (ahead.size() >= needed || !clock.isFar(FileClock.timeOf(ahead.getFirst())))) {
      clock.advance(ahead);
      PositionWriter row = new PositionWriter(64);
      row.add(ahead.removeFirst());
      apply(clock.millis(), row.array(), 0, row.size(), out);
    }
  }

  private void apply(long clockMillis, byte[] rows, int offset, int length, AlertWriter out) {
    if (length == 0) {
      return;
    }
    if (waits.wereHindered() && engine instanceof Engine current) {
      tick(clockMillis, rows, offset, 0, out);
      applyByOwnClocks(current, upcoming.wrap(rows, offset, length), out);
    } else {
      tick(clockMillis, rows, offset, length, out);
    }
  }

  /// What rows must share to be judged together. With no clock ahead, they may be any operator's.
  private record Terms(String operator, long aheadMillis, long leadMillis) {}

  /// Judges an export's rows of one moment, each when its own shard's waits had got that far.
  private void applyByOwnClocks(Engine current, PositionCursor row, AlertWriter out) {
    Terms terms = new Terms("", 0, 0);
    int from = 0;
    int to = 0;
    while (row.next()) {
      long excess = waits.excessBefore(row);
      long ahead = current.aheadMillis(row.keyHash()) + excess;
      var own = new Terms(ahead == 0 ? "" : row.operator(), ahead, row.hindrance().leadMillis());
      if (from == to || excess > 0 || !own.equals(terms)) {
        applyOn(terms, current, row.array(), from, to, out);
        terms = own;
        from = row.offset();
      }
      to = row.offset() + row.length();
      if (excess > 0) {
        int size = out.size();
        current.hasten(DeviceKey.of(row.operator(), row.device()), excess, out);
        tellOfAlerts(out, size);
      }
    }
    applyOn(terms, current, row.array(), from, to, out);
  }

  private void applyOn(
      Terms terms, Engine current, byte[] rows, int from, int to, AlertWriter out) {
    if (from < to) {
      current.setAhead(terms.operator, terms.aheadMillis);
      Tick tick =
          ExportedWaits.tickFor(terms.leadMillis, tickedMillis, catalog.version(), engine.rules());
      judge(tick, rows, from, to - from, out);
      current.setAhead(terms.operator, 0);
    }
  }

  /// Lets the clock run on to a time with no row, and takes up the catalog's version. Before the
  /// first row it does nothing.
  public void advanceTo(long millis, AlertWriter out) {
    applyAhead(1, out);
    if (clock.millis() != ABSENT) {
      clock.accept(Math.max(millis, clock.millis()));
      tick(clock.millis(), new byte[0], 0, 0, out);
    }
  }

  private void tick(long clockMillis, byte[] rows, int offset, int length, AlertWriter out) {
    boolean runs = tickedMillis != ABSENT && !Times.isWild(clockMillis, tickedMillis);
    long elapsed = runs ? clockMillis - tickedMillis : 0;
    tickedMillis = clockMillis;
    long wallMillis = clockMillis == ABSENT ? 0 : clockMillis;
    Tick tick = waits.tick(wallMillis, elapsed, catalog.version(), engine.rules());
    if (engine.rules().has(Provision.OUR_DELAYS_CHANGE_NO_ALERT)
        && engine instanceof CurrentEngine current) {
      current.noteRefusals(waits.outagesIn(tick), tick);
    }
    judge(tick, rows, offset, length, out);
  }

  private void judge(Tick tick, byte[] rows, int offset, int length, AlertWriter out) {
    int from = out.size();
    if (engine instanceof Engine current) {
      current.recalls().answerFrom(kept);
      current.exitRecalls().answerFrom(exits);
    }
    engine.replay(tick, hasArrivalTimes, batch.decode(rows, offset, length), out);
    listener.judged(tick, hasArrivalTimes, batch, out, from, engine.takeOutcome().orThrowFault());
  }

  /// For alerts that no tick raised.
  private void tellOfAlerts(AlertWriter out, int from) {
    Tick tick = Tick.of(tickedMillis == ABSENT ? 0 : tickedMillis, 0, catalog.version());
    batch.decode(new byte[0], 0, 0);
    listener.judged(tick, hasArrivalTimes, batch, out, from, engine.takeOutcome().orThrowFault());
  }

  /// Ends the file, and with it every wait.
  public void finish(AlertWriter out) {
    applyAhead(1, out);
    long behindMillis = waits.overstoodMillis(clock.millis());
    if (behindMillis > 0) {
      tickedMillis -= behindMillis; // Waits catch up with the cluster's, at the same time of day.
      advanceTo(clock.millis(), out);
    }
    int from = out.size();
    engine.finish(out);
    tellOfAlerts(out, from);
  }

  public ShardEngine engine() {
    return engine;
  }
}
