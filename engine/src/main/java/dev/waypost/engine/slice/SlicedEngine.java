package dev.waypost.engine.slice;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.model.Reclassification;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A shard's engine as up to about eight [Slice]s, which its [Workers] may run at once.
///
/// A tick goes through the [Common] engine, and is then dealt to the slices. Their alerts and
/// outcomes are joined in the order of their slots, so nothing depends on the threads.
///
/// It starts as one slice. After a tick, a slice that has many devices and more than its part of
/// the slots is halved. That one rule serves a new shard, one that earlier rules kept whole, and
/// one that has given half its slices away. A small shard pays for no slices that it has no use
/// for.
public final class SlicedEngine implements CurrentEngine {
  /// See [#splitAt].
  @FunctionalInterface
  public interface Heir {
    void accept(SlicedEngine upper) throws IOException;
  }

  /// A slice with no more devices than this stays whole.
  private static final int FEW_DEVICES = 256;

  /// Halving reads and writes every device of a slice, so one tick does no more than this.
  private static final int DEVICES_HALVED_IN_TICK = 16_384;

  /// A slice that has more is halved alone, at one tick in so many.
  private static final int TICKS_BETWEEN_LARGE_HALVINGS = 8;

  /// After a split both shards have rows to catch up on. So a large one halves a slice only once in
  /// so many ticks, until none is left to halve.
  public static final int TICKS_OF_REST = 48;

  /// A shard is large for that if it has so many times the devices of a slice that stays whole.
  private static final int RESTS_ABOVE = 64;

  private final Deal deal = new Deal();
  private final SlicedQueries queries;
  private final Common common;

  /// Those of slices that have been replaced.
  private final List<Outcome> outcomes = new ArrayList<>();

  private final long[] formerCounts = new long[Counter.values().length];

  private Spill spill;
  private Workers workers;
  private int fewDevices = FEW_DEVICES;
  private long ticks;

  /// The ticks until the next halving after a split, or 0.
  private int rest;

  private SlicedEngine(Common common, long ticks, int rest, Spill spill, Workers workers) {
    this.rest = rest;
    this.common = common;
    this.ticks = ticks;
    this.spill = spill;
    this.workers = workers;
    queries = new SlicedQueries(common);
    shareSpill();
  }

  /// Goes on from an engine that has had all of a shard's slots, and is now its only slice.
  public static SlicedEngine of(Engine whole, SlotRange slots, Workers workers) {
    Common common = Common.takenFrom(whole.pipeline());
    common.setSlices(new Slices(List.of(new Slice(slots, whole, common))));
    common.meter.gather();
    return new SlicedEngine(common, 0, 0, whole.pipeline().world.spill, workers);
  }

  /// Whether a saved state that begins with this byte is for [#restore].
  public static boolean reads(int firstByte) {
    return firstByte == SlicedState.FORM;
  }

  /// As [Engine#restore].
  public static SlicedEngine restore(
      ZoneCatalog zones, Spill spill, InputStream in, SlotRange keep, Workers workers)
      throws IOException {
    SlicedState.Loaded loaded = SlicedState.read(zones, spill, in, keep, workers);
    return new SlicedEngine(loaded.common(), loaded.ticks(), loaded.rest(), spill, workers);
  }

  /// Has slices halved from another size on. Every replica must be told the same.
  public SlicedEngine halvingAbove(int devices) {
    fewDevices = devices;
    return this;
  }

  /// For an engine that has been [split off][#splitAt], in its new shard.
  public void settleIn(Spill newSpill, Workers newWorkers) {
    spill = newSpill;
    workers = newWorkers;
    shareSpill();
  }

  private void shareSpill() {
    Slices slices = common.current();
    for (Slice slice : slices.all()) {
      slice.spillTo(spill, (double) slice.slots.size() / slices.slots().size());
    }
  }

  @Override
  public SlicedEngine under(Rules rules) {
    common.engine.under(rules);
    slices().forEach(slice -> slice.under(rules));
    return this;
  }

  @Override
  public void apply(Tick tick, PositionBatch batch, AlertWriter out) {
    Slices slices = common.current();
    common.begin(tick);
    deal.prepare(slices, batch);
    workers.forEach(slices.size(), number -> deal.apply(slices, number, tick, batch));
    spendTheRest(slices);
    common.end();
    joinAlerts(out);
    common.digestSomeRows(slices.get((int) (ticks++ % slices.size())));
    try {
      halveSome();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void replay(Tick tick, boolean hasTrueClock, PositionBatch batch, AlertWriter out) {
    common.current().all().forEach(slice -> slice.world.hasTrueClock = hasTrueClock);
    apply(tick, batch, out);
  }

  @Override
  public void finish(AlertWriter out) {
    common.current().all().forEach(slice -> slice.engine.finish(slice.alerts));
    common.meter.forgive();
    joinAlerts(out);
  }

  @Override
  public void repeat(Reclassification event, AlertWriter out) {
    Slice slice = common.current().at(DeviceKey.slot(DeviceKey.hash(event.key(), 0)));
    slice.engine.repeat(event, slice.alerts);
    joinAlerts(out);
    slice.world.meter.rest();
  }

  private void spendTheRest(Slices slices) {
    for (var dealt = common.meter.dealAgain(ticks);
        !dealt.isEmpty();
        dealt = common.meter.dealAgain(ticks)) {
      List<Slice> going = dealt.stream().mapToObj(slices::get).toList();
      workers.forEach(going.size(), i -> going.get(i).engine.catchUp(going.get(i).alerts));
    }
  }

  private void joinAlerts(AlertWriter out) {
    int from = out.size();
    for (Slice slice : common.current().all()) {
      out.append(slice.alerts);
      slice.alerts.clear();
    }
    common.digest.addAlerts(out.array(), from, out.size() - from);
  }

  /// The part of its devices that the next tick will copy, if that halves a large slice, or else 0.
  public double partHalvedNext() {
    boolean isItsTurn = rest > 0 ? rest == 1 : (ticks + 1) % TICKS_BETWEEN_LARGE_HALVINGS == 0;
    Slice next = isItsTurn ? nextToHalve() : null;
    return next == null || next.devices() <= DEVICES_HALVED_IN_TICK
        ? 0
        : (double) next.devices() / count(Counter.DEVICES);
  }

  private void halveSome() throws IOException {
    if (rest > 0) {
      halveIfRested();
      return;
    }
    long halved = 0;
    for (Slice next = nextToHalve(); next != null; next = nextToHalve()) {
      boolean isItsTurn = halved == 0 && ticks % TICKS_BETWEEN_LARGE_HALVINGS == 0;
      halved += next.devices();
      if (halved > DEVICES_HALVED_IN_TICK && !isItsTurn) {
        return;
      }
      halve(next);
    }
  }

  private void halveIfRested() throws IOException {
    Slice next = --rest == 0 ? nextToHalve() : null;
    if (next != null) {
      halve(next);
      rest = nextToHalve() == null ? 0 : TICKS_OF_REST;
    }
  }

  private void restAfterSplit(int length) {
    boolean isLarge = count(Counter.DEVICES) > (long) RESTS_ABOVE * fewDevices;
    rest = isLarge && common.world.has(Provision.SLICES_REST_AFTER_A_SPLIT) ? length : 0;
  }

  private void halve(Slice whole) throws IOException {
    cut(whole, whole.slots.split(2).getLast().from());
  }

  private @Nullable Slice nextToHalve() {
    return common.current().widest(fewDevices);
  }

  private void cut(Slice whole, int slot) throws IOException {
    Parcel saved = Parcel.of(whole.engine.capture(), spill);
    List<SlotRange> ranges =
        List.of(new SlotRange(whole.slots.from(), slot), new SlotRange(slot, whole.slots.to()));
    List<Slice> parts =
        Tasks.map(workers, 2, i -> Slice.load(ranges.get(i), saved, spill, common).trimmed());
    letGo(whole);
    common.setSlices(common.current().replacing(whole, parts));
    shareSpill();
  }

  /// Keeps what a slice has counted, and has yet to tell.
  private void letGo(Slice slice) {
    outcomes.add(slice.engine.takeOutcome());
    for (Counter counter : Counter.values()) {
      formerCounts[counter.ordinal()] += counter.isGauge() ? 0 : slice.engine.count(counter);
    }
  }

  /// Gives up the slots from `slot` on, and returns the engine that has them. It takes no time if a
  /// slice begins there, as one does at the middle of a shard of any size.
  ///
  /// @param first is given that engine while [#knows] still knows its devices here
  public SlicedEngine splitAt(int slot, Heir first) throws IOException {
    if (common.current().at(slot).slots.from() != slot) {
      cut(common.current().at(slot), slot);
    }
    Slices all = common.current();
    Slices upper = all.within(new SlotRange(slot, all.slots().to()));
    upper.all().forEach(this::letGo);
    InputStream shared = Parcel.of(common.engine.capture(), Spill.HEAP).open();
    var copy =
        new Common(
            Engine.restore(common.world.catalog, Spill.HEAP, shared, SlotRange.ALL),
            common.meter.giveUp(upper.slots().size(), all.slots().size()));
    copy.setSlices(upper);
    copy.meter.gather();
    var heir = new SlicedEngine(copy, ticks, 0, spill, workers).halvingAbove(fewDevices);
    heir.restAfterSplit(3 * TICKS_OF_REST / 2); // The two are on the same node, and so take turns.
    first.accept(heir);
    common.setSlices(all.within(new SlotRange(all.slots().from(), slot)));
    common.meter.gather();
    shareSpill();
    restAfterSplit(TICKS_OF_REST);
    return heir;
  }

  @Override
  public void prepareMove(Survivors survivors, AlertWriter out) {
    long version = survivors.horizon().version();
    if (common.world.version < version) {
      apply(Tick.of(common.world.wallMillis, 0, version), new PositionBatch(), out);
    }
    Slices slices = common.current();
    workers
        .atOnce()
        .forEach(
            slices.size(), i -> slices.get(i).engine.prepareMove(survivors, slices.get(i).alerts));
    joinAlerts(out);
    common.meter.gather();
  }

  @Override
  public SlicedEngine moveTo(ZoneCatalog next, Survivors survivors) throws IOException {
    Slices old = common.current();
    var moved = new Common(common.engine.moveTo(next, survivors), common.meter);
    moved.setSlices(
        new Slices(
            Tasks.map(
                workers,
                old.size(),
                i ->
                    new Slice(
                        old.get(i).slots, old.get(i).engine.moveTo(next, survivors), moved))));
    var engine = new SlicedEngine(moved, ticks, rest, spill, workers).halvingAbove(fewDevices);
    System.arraycopy(formerCounts, 0, engine.formerCounts, 0, formerCounts.length);
    return engine;
  }

  @Override
  public List<Engine> slices() {
    return common.current().engines();
  }

  @Override
  public Engine sliceOf(String operator, String device) {
    return common.current().of(operator, device).engine;
  }

  @Override
  public void noteRefusals(Set<String> operators, Tick next) {
    common.engine.noteRefusals(operators, next);
  }

  @Override
  public void reclassify(@Nullable String operator, long editVersion) {
    common.engine.reclassify(operator, editVersion);
    slices().forEach(slice -> slice.reclassify(operator, editVersion));
  }

  @Override
  public void retire(String operator, String device) {
    if (common.current().slots().contains(DeviceKey.slot(operator, device))) {
      sliceOf(operator, device).retire(operator, device);
      common.meter.gather();
    }
  }

  @Override
  public long millisUntilDue() {
    long millis = common.engine.millisUntilDue();
    for (Engine slice : slices()) {
      millis = Math.min(millis, slice.millisUntilDue());
    }
    return millis;
  }

  @Override
  public long debt() {
    return common.meter.debt();
  }

  @Override
  public boolean lacksRoom() {
    return slices().stream().anyMatch(Engine::lacksRoom);
  }

  @Override
  public Outcome takeOutcome() {
    slices().forEach(slice -> outcomes.add(slice.takeOutcome()));
    Outcome all = Outcome.merge(outcomes);
    outcomes.clear();
    return all;
  }

  @Override
  public Saved capture() {
    return new SlicedState(ticks, rest, common, workers, false);
  }

  @Override
  public Saved audit() {
    return new SlicedState(ticks, rest, common, workers, true);
  }

  @Override
  public long digest() {
    return common.digest.value;
  }

  @Override
  public Rules rules() {
    return common.engine.rules();
  }

  @Override
  public long count(Counter counter) {
    long count = formerCounts[counter.ordinal()];
    for (Engine slice : slices()) {
      count += slice.count(counter);
    }
    return count;
  }

  @Override
  public boolean knows(byte[] key, int offset) {
    return common
        .current()
        .at(DeviceKey.slot(DeviceKey.hash(key, offset)))
        .engine
        .knows(key, offset);
  }

  @Override
  public boolean isBehind(String operator) {
    return operatorsBehind().contains(operator);
  }

  @Override
  public Set<String> operatorsBehind() {
    return common.meter.behind();
  }

  @Override
  public EngineQuestions queries() {
    return queries;
  }
}
