package dev.waypost.cluster.shard;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.SpilledBytes;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.legacy.LegacyEngine;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A replica's engine through its life: it is founded, loaded or inherited, is taken to later rules
/// and later generations of the catalog, and is split. The caller holds the [ShardState]'s monitor,
/// but for the methods that only read.
final class Judging {
  /// The devices that a split gives up.
  ///
  /// @param state may have more than those
  /// @param slices if the engine is made of slices, which need no writing or reading to part
  record Parted(Supplier<ShardEngine.Saved> state, @Nullable SlicedEngine slices) {}

  private final Spill spill;
  private Workers workers = Workers.ALONE;
  private volatile @Nullable ShardEngine engine;
  private volatile ZoneCatalog zones;
  private volatile long devices;

  /// What the last entry's audit has captured, while the engine is still so.
  private ShardEngine.@Nullable Saved audited;

  /// It has no engine yet.
  Judging(ZoneCatalog zones, Spill spill) {
    this.zones = zones;
    this.spill = spill;
  }

  /// One with no engine yet, for another state of the same replica.
  Judging anew(ZoneCatalog otherZones) {
    var next = new Judging(otherZones, spill);
    next.workers = workers;
    return next;
  }

  void workOn(Workers lent) {
    workers = lent;
  }

  /// For a shard's first entry.
  void found(ZoneCatalog firstZones, Rules rules) {
    zones = firstZones;
    engine = rules.isBeforeV4() ? new LegacyEngine(zones, spill) : new Engine(zones, spill, rules);
  }

  void load(InputStream saved, SlotRange slots) throws IOException {
    engine = LegacyEngine.restoreAny(zones, spill, saved, slots, workers);
  }

  void inherit(SlicedEngine slices) {
    slices.settleIn(spill, workers);
    engine = slices;
  }

  /// At the first entry under newer rules, their engine takes over the state.
  ShardEngine under(Rules rules, SlotRange slots) {
    ShardEngine next = engine().under(rules);
    if (rules.has(Provision.SLICES) && next instanceof Engine whole) {
      next = SlicedEngine.of(whole, slots, workers);
    }
    engine = next;
    return next;
  }

  /// Applies an entry's rows, after the commands that bear on them.
  Outcome judge(Entry entry, Tick unmetered, PositionBatch rows, AlertWriter alerts) {
    Tick tick = unmetered;
    for (Command command : entry.commands()) {
      if (command instanceof Command.Refused refused && engine instanceof CurrentEngine current) {
        current.noteRefusals(refused.operators(), tick);
      }
      tick = command instanceof Command.Meter meter ? tick.within(meter.allowance()) : tick;
    }
    if (engine instanceof CurrentEngine current) {
      giveAnswers(entry, current);
    }
    engine().apply(tick, rows, alerts);
    devices = engine().count(Counter.DEVICES);
    return engine().takeOutcome();
  }

  private static void giveAnswers(Entry entry, CurrentEngine engine) {
    engine.slices().forEach(slice -> slice.recalls().expect());
    for (Command command : entry.commands()) {
      if (command instanceof Command.Answer answer) {
        for (Recall recall : answer.recalls()) {
          engine.sliceOf(recall.operator(), recall.device()).recalls().give(List.of(recall));
        }
      } else if (command instanceof Command.RuleOut(PossibleExits answer)) {
        engine.sliceOf(answer.operator(), answer.device()).exitRecalls().give(answer);
      }
    }
  }

  /// Carries out the commands that follow an entry's rows.
  void obey(Entry entry) {
    for (Command command : entry.commands()) {
      if (command instanceof Command.Reclassify edit) {
        engine().reclassify(edit.operator(), edit.editVersion());
      } else if (command instanceof Command.Retire retire) {
        engine().retire(retire.operator(), retire.device());
      } else if (command instanceof Command.Checkpoint order
          && order.audit()
          && !entry.rules().has(Provision.STATE_HAS_ONE_FORM)) {
        var _ = engine().audit();
      }
    }
  }

  /// For an entry that needs a checkpoint, whose capture this then is.
  void audit() {
    audited = engine().rules().has(Provision.STATE_HAS_ONE_FORM) ? engine().audit() : null;
  }

  /// Must come before any change to the engine.
  void dropAudited() {
    if (audited != null) {
      capture().release();
    }
  }

  ShardEngine.Saved capture() {
    ShardEngine.Saved saved = audited;
    audited = null;
    return saved == null ? engine().capture() : saved;
  }

  /// See [CurrentEngine#moveTo].
  void moveTo(ZoneCatalog next, Survivors survivors) throws IOException {
    engine = ((CurrentEngine) engine()).moveTo(next, survivors);
    zones = next;
  }

  /// Keeps only the lower slots, but knows all devices until `first` has run.
  Parted narrow(SlotRange lower, Runnable first) throws IOException {
    dropAudited();
    Parted parted;
    if (engine() instanceof SlicedEngine sliced) {
      SlicedEngine upper = sliced.splitAt(lower.to(), _ -> first.run());
      parted = new Parted(upper::capture, upper);
    } else {
      ShardEngine.Saved whole = engine().capture();
      parted = new Parted(() -> whole, null);
      first.run();
      var bytes = new SpilledBytes(spill);
      engine().capture().writeTo(new BufferedOutputStream(bytes, 256 << 10));
      load(bytes.drain(), lower);
    }
    devices = engine().count(Counter.DEVICES);
    return parted;
  }

  ShardEngine engine() {
    return requireNonNull(engine);
  }

  boolean hasEngine() {
    return engine != null;
  }

  ZoneCatalog zones() {
    return zones;
  }

  long devices() {
    return devices;
  }
}
