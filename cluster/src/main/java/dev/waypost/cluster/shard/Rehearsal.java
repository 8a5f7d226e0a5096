package dev.waypost.cluster.shard;

import dev.waypost.engine.Engine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.model.pack.RowPacker;
import dev.waypost.model.pack.RowUnpacker;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/// Has the engine's code compiled before a large fleet needs it, by judging a [Troupe] among the
/// node's own zones. Nothing is kept of it. Code that meets the load cold costs five times as much,
/// and leaves the compiler no core. For one thread.
public final class Rehearsal {
  /// A smaller catalog is taken for that of a fleet which cold code can carry.
  static final int FEWEST_ZONES = 500_000;

  private static final int ACTS = 12;
  private static final int VEHICLES = 10_000;
  private static final int PERIODS = 30;
  private static final int ENTRIES_A_PERIOD = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private int acts;

  /// Plays the next act, of about a second, if the node has a use for one. Returns its alerts.
  ///
  /// @param idle whether the node has nothing better to do. It is asked before each entry
  public long act(ZoneCatalog zones, long nowMillis, BooleanSupplier idle) throws IOException {
    long version = zones.version();
    if (acts == ACTS || zones.revisions().endOf(version) < FEWEST_ZONES || !idle.getAsBoolean()) {
      return 0;
    }
    acts++;
    return play(zones, version, nowMillis, idle);
  }

  long play(ZoneCatalog zones, long version, long nowMillis, BooleanSupplier idle)
      throws IOException {
    var troupe = new Troupe(zones, version, VEHICLES, random);
    var engine =
        SlicedEngine.of(new Engine(zones), SlotRange.ALL, Workers.ALONE).halvingAbove(VEHICLES / 8);
    var packer = new RowPacker();
    var unpacker = new RowUnpacker();
    var rows = new PositionWriter();
    var batch = new PositionBatch();
    var alerts = new AlertWriter();
    int stepMillis = Troupe.PERIOD_MILLIS / ENTRIES_A_PERIOD;
    for (int entry = 0; entry < PERIODS * ENTRIES_A_PERIOD; entry++) {
      if (!idle.getAsBoolean()) {
        return alerts.alerts();
      }
      long millis = nowMillis + (long) entry * stepMillis;
      rows.clear();
      troupe.send(entry % ENTRIES_A_PERIOD, ENTRIES_A_PERIOD, millis, rows);
      var packed = new ByteWriter();
      if (packer.pack(batch.decode(rows.array(), 0, rows.size()), packed)) {
        unpacker.unpack(new ByteReader(packed.toByteArray()), batch);
      }
      engine.apply(Tick.of(millis, stepMillis, version), batch, alerts);
      var _ = engine.takeOutcome();
    }
    var saved = new ByteArrayOutputStream();
    var state = engine.audit();
    state.writeTo(saved);
    state.release();
    var _ =
        LegacyEngine.restoreAny(
            zones,
            Spill.HEAP,
            new ByteArrayInputStream(saved.toByteArray()),
            SlotRange.ALL,
            Workers.ALONE);
    return alerts.alerts();
  }
}
