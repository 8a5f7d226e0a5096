package dev.waypost.cluster.shard;

import dev.waypost.engine.Engine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.search.ZoneProbe;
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
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Has the engine's code compiled before a large fleet needs it, by judging a [Troupe] among the
/// node's own zones. Nothing is kept of it. Code that meets the load cold costs five times as much,
/// and leaves the compiler no core.
///
/// Some acts have a redraw and a reconnect storm, in a [Scenery]. The compiler leaves out every
/// branch that has not been taken yet, so the first real disaster would throw the engine's code
/// away just when the cores are short. For one thread.
public final class Rehearsal {
  /// A smaller catalog is taken for that of a fleet which cold code can carry.
  static final int FEWEST_ZONES = 500_000;

  private static final int ACTS = 12;
  private static final int VEHICLES = 10_000;
  private static final int PERIODS = 30;
  private static final int ENTRIES_A_PERIOD = 10;
  private static final int STEP_MILLIS = Troupe.PERIOD_MILLIS / ENTRIES_A_PERIOD;

  /// A position among more zones than this is left out, as the whole troupe would open that many
  /// episodes each in one entry.
  private static final int MOST_ZONES_NEAR = 512;

  /// An act ends once it has so many, which bounds its open episodes too.
  static final int MOST_ALERT_BYTES = 8 << 20;

  private static final int ACTS_A_DISASTER = 4;
  private static final int VEHICLES_A_BACKLOG = 12;

  // The entries at which a disaster begins, and at which backlog stops being refused.
  private static final int DISASTER_ENTRY = 8 * ENTRIES_A_PERIOD;
  private static final int DRAINED_ENTRY = 14 * ENTRIES_A_PERIOD;

  // As an owner might allow them for an entry.
  private static final int HELD_POSITIONS = 5_000;
  private static final Allowance WORK = new Allowance(100_000, Map.of(), Set.of());

  private final Spill spill;
  private final SplittableRandom random = new SplittableRandom(1);
  private int acts;

  public Rehearsal(Path folder, DiskSpace disk) {
    this(new FileSpill(folder, disk, () -> 1));
  }

  Rehearsal(Spill spill) {
    this.spill = spill;
  }

  /// Plays the next act, of about a second, if the node has a use for one. Returns its alerts.
  ///
  /// @param idle whether the node has nothing better to do. It is asked before each entry
  public long act(ZoneCatalog zones, long nowMillis, BooleanSupplier idle) throws IOException {
    long version = zones.version();
    if (acts == ACTS || zones.revisions().endOf(version) < FEWEST_ZONES || !idle.getAsBoolean()) {
      return 0;
    }
    return (acts++ % ACTS_A_DISASTER == 0
            ? playDisaster(nowMillis, idle)
            : play(zones, version, nowMillis, idle))
        .alerts();
  }

  AlertWriter play(ZoneCatalog zones, long version, long nowMillis, BooleanSupplier idle)
      throws IOException {
    var troupe = troupeAmong(zones, zones.revisions().endOf(version));
    return play(troupe, zones, version, null, nowMillis, idle);
  }

  AlertWriter playDisaster(long nowMillis, BooleanSupplier idle) throws IOException {
    var scenery = new Scenery(spill.apart(), nowMillis - Limits.DAY, random);
    ZoneCatalog zones = scenery.zones();
    var troupe = troupeAmong(zones, scenery.sites());
    return play(troupe, zones, zones.version(), scenery, nowMillis, idle);
  }

  private Troupe troupeAmong(ZoneCatalog zones, int homes) {
    ZoneProbe probe = zones.newProbe();
    return new Troupe(
        zones.revisions(),
        homes,
        VEHICLES,
        random,
        at ->
            probe.zonesNear(zones.operator(at.operator()), at.lonE7(), at.latE7())
                <= MOST_ZONES_NEAR);
  }

  /// @param scenery that of the zones, if a disaster is to strike
  private AlertWriter play(
      Troupe troupe,
      ZoneCatalog zones,
      long firstVersion,
      @Nullable Scenery scenery,
      long nowMillis,
      BooleanSupplier idle)
      throws IOException {
    var rows = new PositionWriter();
    if (scenery != null) {
      troupe.cutOff(VEHICLES_A_BACKLOG, nowMillis, rows);
    }
    long version = firstVersion;
    var engine =
        SlicedEngine.of(new Engine(zones, spill.apart()), SlotRange.ALL, Workers.ALONE)
            .halvingAbove(VEHICLES / 8);
    var packer = new RowPacker();
    var unpacker = new RowUnpacker();
    var backlog = new PositionWriter();
    var batch = new PositionBatch();
    var alerts = new AlertWriter();
    for (int entry = 0; entry < PERIODS * ENTRIES_A_PERIOD; entry++) {
      if (alerts.size() > MOST_ALERT_BYTES || !idle.getAsBoolean()) {
        return alerts;
      }
      long millis = nowMillis + (long) entry * STEP_MILLIS;
      if (scenery != null && entry == DISASTER_ENTRY) {
        scenery.redraw(millis);
        version = zones.version();
      }
      boolean struck = version > firstVersion;
      troupe.send(
          entry % ENTRIES_A_PERIOD, ENTRIES_A_PERIOD, millis, rows, struck ? backlog : null);
      batch.clear();
      batch.append(rows.array(), 0, rows.size()).append(backlog.array(), 0, backlog.size());
      var packed = new ByteWriter();
      if (packer.pack(batch, packed)) {
        unpacker.unpack(new ByteReader(packed.toByteArray()), batch);
      }
      engine.apply(
          tick(millis, version, struck && entry < DRAINED_ENTRY, backlog.size()), batch, alerts);
      var _ = engine.takeOutcome();
      rows.clear();
      backlog.clear();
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
    return alerts;
  }

  private static Tick tick(long millis, long version, boolean overloaded, int backlogBytes) {
    return new Tick(
        millis,
        STEP_MILLIS,
        version,
        overloaded ? Map.of(Tick.EVERYONE, new Delay(0, STEP_MILLIS, STEP_MILLIS)) : Map.of(),
        overloaded ? Set.of(Tick.EVERYONE) : Set.of(),
        new Tick.Portion(backlogBytes, HELD_POSITIONS),
        WORK);
  }
}
