package dev.waypost.engine.pipeline;

import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.order.Ledgers;
import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Doubted;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Haste;
import dev.waypost.engine.state.Part;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Notice;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Takes the places of an erased period out of all that one device holds. A position that has yet
/// to be judged becomes one with no fix, which still fills its place in the sequence.
final class ErasedPlaces {
  /// No transition stays tentative, and no average of a standstill reaches back, for longer.
  private static final long MEMORY_MILLIS = 20 * Limits.MINUTE;

  private static final String NO_EPISODE = "0".repeat(16);

  private final World world;
  private final Device device;
  private final ErasedPeriod period;

  ErasedPlaces(World world, Device device, ErasedPeriod period) {
    this.world = world;
    this.device = device;
    this.period = period;
  }

  boolean covers(long millis) {
    return covers(millis, millis);
  }

  /// For what has been judged. Only the lag of the device's clock tells when that came.
  boolean covers(long firstMillis, long lastMillis) {
    long lagMillis =
        device.pace() == Pace.UNKNOWN
            ? 0
            : Pace.lagMillis(device.pace(), world.wallMillis - device.timeMillis());
    return covers(firstMillis, lastMillis, Math.min(firstMillis, device.timeMillis()) + lagMillis);
  }

  /// Whatever the engine holds came before the present entry.
  private boolean covers(long firstMillis, long lastMillis, long cameMillis) {
    return period.covers(firstMillis, lastMillis, Math.min(cameMillis, world.wallMillis - 1));
  }

  private boolean covers(Fix fix) {
    return covers(fix.timeMillis, fix.timeMillis, device.wallAt(fix));
  }

  /// Whether the device has had no position from outside the period. It opens the ledger.
  boolean coversAll() {
    Ledger ledger = Ledgers.open(device);
    List<Run> runs = new ArrayList<>(ledger.judged);
    runs.addAll(ledger.spent);
    runs.addAll(ledger.held.all());
    runs.addAll(Stream.ofNullable(ledger.interrupted).toList());
    if (device.has(Device.OUTAGES)) {
      device.outages().active.forEach(outage -> runs.addAll(outage.late.all()));
    }
    return runs.stream().allMatch(run -> coversStart(run) && coversEnd(run))
        && (ledger.doubted == null
            || ledger.doubted.entries().allMatch(entry -> covers(entry.fix())));
  }

  private boolean coversStart(Run run) {
    return coversEither(run, run.fromMillis, run.firstDatedMillis);
  }

  private boolean coversEnd(Run run) {
    return coversEither(run, run.toMillis, run.datedMillis);
  }

  private boolean coversEither(Run run, long ownMillis, long datedMillis) {
    long millis = run.isTimed() ? ownMillis : datedMillis;
    return datedMillis == 0 ? covers(millis) : covers(millis, millis, datedMillis);
  }

  /// It opens the ledger.
  void erase() {
    for (Part part : Part.values()) {
      switch (part) {
        case EXTRAS -> eraseExtras();
        case EPISODES -> {} // They hold no place, and `ErasedStays` ends those that it must.
        case SUSPECTS -> eraseSuspects();
        case TENTATIVES -> eraseBelieved();
        case NOTES -> {} // `Erasing` has made extras of them.
        case LONE_POSITIONS -> {} // Opening the ledger has entered it there.
        case WATCHES -> eraseWatches();
        case null -> throw new AssertionError();
      }
    }
  }

  private void eraseExtras() {
    erase(Ledgers.open(device));
    if (device.has(Device.OUTAGES)) {
      device.outages().retrace = null; // A review sees to its stragglers instead.
      device.outages().renumber(zone -> zone, world.spill, this::erase);
    }
    if (device.has(Device.LEAP)) {
      blank(device.leap().fix());
    }
    Fix pinnedAt = device.pinnedAt();
    if (pinnedAt != null && covers(pinnedAt)) {
      device.extras(Device.PINS).pinnedAt = null;
    }
  }

  /// The tentatives go with the place in the row.
  private void eraseBelieved() {
    if (covers(device.believedTimeMillis())) {
      // Its waiting positions must still meet the revisions of their time.
      ZoneView view = device.view(new ZoneView());
      device.forgetPlace();
      device.setView(view.version(), view.undatedVersion(), view.timeMillis());
      device.setBelieved(withoutPlace(), 0, 0, 0);
    }
  }

  private void eraseWatches() {
    device.operator().tally.countWatches(device, -1);
    erasePulse();
    eraseTrail();
    device.operator().tally.countWatches(device, 1);
  }

  private void erase(Ledger ledger) {
    if (!ledger.judged.isEmpty() && coversStart(ledger.judged.getFirst())) {
      device.setFirst(device.firstSeq(), 0);
    }
    ledger.judged.forEach(this::erase);
    ledger.spent.forEach(this::erase);
    erase(ledger.held);
    erase(ledger.interrupted);
    erase(ledger.replayed);
    ledger.unheard.endBefore(this::covers);
    ledger.dismissed.removeIf(entry -> covers(entry.fix()));
    ledger.ties.removeIf(this::covers);
    ledger.recent.clear(); // A place can be found from its hash.
    Doubted doubted = ledger.doubted;
    if (doubted != null) {
      var rest = new Doubted();
      doubted.entries().forEach(entry -> rest.add(blanked(entry), world.spill));
      rest.verdicts.addAll(doubted.verdicts);
      rest.gone = doubted.gone;
      ledger.doubted = rest;
    }
  }

  private Doubted.Entry blanked(Doubted.Entry entry) {
    Fix fix = entry.fix();
    blank(fix);
    return covers(fix) ? new Doubted.Entry(fix, entry.floor(), Recent.hash(fix)) : entry;
  }

  private void erase(Outage outage) {
    Fix previous = outage.previous;
    long fromMillis =
        (previous == null ? outage.after.timeMillis() : previous.timeMillis) - MEMORY_MILLIS;
    if (covers(fromMillis, outage.after.timeMillis())) {
      outage.outset = null;
    }
    if (previous != null && covers(previous.timeMillis)) {
      outage.previous = null;
      outage.outset = null;
    }
    blank(outage.next);
    outage.following.forEach(this::blank);
    erase(outage.late);
    erase(outage.from);
    erase(outage.to);
    if (outage.reading != null) { // To begin it again repeats no visit.
      outage.reading = LateVisits.beginAgain(device, outage, outage.reading.version, world.spill);
    }
  }

  private void erase(Runs runs) {
    for (Run run : runs.all()) {
      runs.remove(run);
      erase(run);
      runs.add(run);
    }
  }

  private void erase(@Nullable Run run) {
    if (run == null) {
      return;
    }
    run.fromPlace = coversStart(run) ? Run.NOWHERE : run.fromPlace;
    run.toPlace = coversEnd(run) ? Run.NOWHERE : run.toPlace;
    run.follows = Run.NOWHERE; // It has no time, and a search finds it again.
    if (run.rows != null) {
      var rest = new Backlog();
      run.rows.release(
          () -> false,
          fix -> {
            blank(fix);
            rest.add(fix, fix.serial, world.spill);
          },
          world.spill);
      run.rows = rest;
    }
  }

  private void blank(Fix fix) {
    if (covers(fix)) {
      fix.latE7 = 0;
      fix.lonE7 = 0;
      fix.accuracyDm = Position.UNKNOWN;
      fix.speedDmps = Position.UNKNOWN;
    }
  }

  private void eraseSuspects() {
    List<Fix> suspects =
        IntStream.range(0, device.suspectCount())
            .mapToObj(i -> device.suspect(i, new Fix()))
            .toList();
    if (suspects.stream().anyMatch(this::covers)) {
      device.dropSuspects();
      suspects.stream().filter(fix -> !covers(fix)).forEach(device::addSuspect);
    }
  }

  private Fix withoutPlace() {
    var believed = new Fix();
    believed.epoch = device.believedEpoch();
    believed.seq = device.believedSeq();
    believed.timeMillis = device.believedTimeMillis();
    believed.unobservedDs = device.believedUnobservedDs();
    return believed;
  }

  private void eraseTrail() {
    Haste haste = world.watches.hastes.get(device.index());
    if (haste != null) {
      List<Haste.Waypoint> rest =
          haste.trail().stream().filter(point -> !covers(point.timeMillis())).toList();
      world.watches.hastes.set(
          device.index(),
          device.has(Device.PLACED)
              ? new Haste(
                  haste.at(),
                  haste.fast(),
                  haste.alerted(),
                  rest,
                  haste.repeat(),
                  haste.stretches())
              : null);
    }
  }

  /// A `silent` gives the believed place if that is the later one, so the pulse can then stay.
  private void erasePulse() {
    Pulse pulse = world.watches.pulses.get(device.index());
    if (pulse == null) {
      return;
    }
    Pulse.Alarm alarm = pulse.alarm;
    if (alarm != null && covers(alarm.silence().sinceMillis(), Long.MAX_VALUE)) {
      var bare = new Notice.Silence(false, alarm.silence().sinceMillis(), false, List.of());
      pulse.alarm = new Pulse.Alarm(alarm.episode(), alarm.timeMillis(), bare);
    }
    if (covers(pulse.timeMillis)) {
      pulse.latE7 = 0;
      pulse.lonE7 = 0;
      if (!device.has(Device.PLACED)) {
        world.watches.pulses.set(device.index(), null);
      } else if (!pulse.ownTime || device.believedTimeMillis() <= pulse.timeMillis) {
        takeBack(pulse);
      }
    }
  }

  /// The believed position becomes the last sign of life. If it has raised a `silent` already, that
  /// silence goes on. It overlaps the period, so nobody hears of its end.
  private void takeBack(Pulse pulse) {
    pulse.seq = device.believedSeq();
    pulse.timeMillis = device.believedTimeMillis();
    pulse.latE7 = device.latE7();
    pulse.lonE7 = device.lonE7();
    if (pulse.alarm == null && pulse.hasNamedSilenceAfter(pulse.seq)) {
      var bare = new Notice.Silence(false, pulse.timeMillis, false, List.of());
      pulse.alarm = new Pulse.Alarm(NO_EPISODE, pulse.timeMillis, bare);
    }
  }
}
