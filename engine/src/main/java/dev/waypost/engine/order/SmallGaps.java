package dev.waypost.engine.order;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.LoneDevice;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Leaves only [GapNotes] where a device that is [InStep] gives up a small gap. Its front then goes
/// on across the gap, so most such devices need no ledger and no outage.
///
/// The notes are of gaps within the front, and newer than all of the device's outages. Whatever
/// looks at its holes, or ends its front, must [#open] them first.
public final class SmallGaps {
  /// What a [Retrace] from a noted gap would have.
  public record Since(byte[] outset, List<Retrace.Step> steps) {}

  /// The notes of a device in more zones would be long.
  private static final int MOST_EPISODES = 32;

  private final World world;
  private final Timers timers;
  private final GapNotes notes;

  /// Stands for a device as it was before a gap.
  private final Device earlier;

  /// @param earlier the device of a world that is aside, which keeps nothing there
  SmallGaps(World world, Timers timers, Device earlier) {
    this.world = world;
    this.timers = timers;
    this.earlier = earlier;
    notes = world.rows.notes;
  }

  /// Whether a gap that is about to be given up is small, and its device has nothing else to attend
  /// to.
  boolean mayNote(Device device, Fix next, Link link) {
    return LateVisits.isSmall(world, device, next, link)
        && Retraces.isPlain(device)
        && device.episodeCount() <= MOST_EPISODES
        && !(GapNotes.has(device) ? GapNotes.areFull(device) : device.has(Device.WATCHED));
  }

  /// @param loose that of the front before the gap, as is `datedMillis`
  void note(Device device, Fix next, boolean loose, long datedMillis) {
    long expiresAt = device.now() + Limits.OUTAGE_WAIT_MILLIS;
    byte[] outset = LoneDevice.withoutExtras(device);
    notes.add(device, new GapNotes.Gap(outset, next, expiresAt, loose, datedMillis));
    world.meter.chargeWork(device, device.episodeCount() / Retraces.EPISODES_PER_WORK);
  }

  /// What has happened since a device's only noted gap, if a position may be all that it lacks.
  public @Nullable Since onlyGapFor(Device device, Fix fix) {
    if (!GapNotes.has(device) || !Mishaps.isSound(device, fix) || !Missed.has(device, fix.seq)) {
      return null;
    }
    List<GapNotes.Note> all = notes.read(device);
    List<Retrace.Step> steps = new ArrayList<>(all.size());
    for (GapNotes.Note note : all.subList(1, all.size())) {
      if (note instanceof GapNotes.Step(Fix step, long version)) {
        steps.add(new Retrace.Step(step, version));
      } else if (!(note instanceof GapNotes.Visit)) {
        return null;
      }
    }
    return all.getFirst() instanceof GapNotes.Gap gap && !steps.isEmpty()
        ? new Since(gap.outset(), steps)
        : null;
  }

  /// Forgets that gap, and counts the straggler that has been judged in it as late.
  void fill(Device device, Fix straggler) {
    notes.drop(device);
    Missed.take(device, straggler.seq);
    device.countLate(1);
    world.count(Counter.LATE);
  }

  /// Opens a device's notes for a position from before its last, unless that is a plain repeat.
  public void openFor(Device device, Fix fix) {
    if (GapNotes.has(device) && !Mishaps.isRepeat(device, fix)) {
      open(device);
    }
  }

  /// Gives a device the holes, outages and retrace that its notes stand for, if it has any.
  public void open(Device device) {
    if (!GapNotes.has(device)) {
      return;
    }
    List<GapNotes.Note> all = notes.read(device);
    notes.drop(device);
    boolean wasBusy = device.has(Device.BUSY);
    Ledger ledger = Ledgers.open(device);
    Outages outages = device.outages();
    int holes = ledger.judged.size();
    long gapSeq = 0;
    for (GapNotes.Note note : all) {
      switch (note) {
        case GapNotes.Gap gap -> {
          gapSeq = gap.next().seq;
          reopen(device, ledger, gap, ledger.judged.size() == holes && gap.loose());
        }
        case GapNotes.Step(Fix fix, long version) -> {
          if (fix.seq != gapSeq && !Tracker.isUnusable(device, fix)) {
            outages.follow(fix);
          }
          if (outages.retrace != null && !outages.retrace.add(fix, version)) {
            outages.retrace = null;
          }
        }
        case GapNotes.Visit(int zone) -> outages.visited(zone, world.spill);
        case GapNotes.Break _ -> outages.retrace = null;
      }
    }
    outages.refresh();
    device.watch(outages.isWatched());
    if (outages.isEmpty()) {
      device.drop(device.has(Device.OVERTAKEN) ? 0 : Device.OUTAGES);
    } else if (outages.deadline != Limits.NEVER) {
      timers.wakeBy(device, world.clock + Math.max(0, outages.deadline - device.now()));
    }
    if (!wasBusy) {
      Ledgers.close(device, ledger);
    }
  }

  /// @param loose whether the front was so before this gap, as far back as its last hole
  private void reopen(Device device, Ledger ledger, GapNotes.Gap gap, boolean loose) {
    Outages outages = device.outages();
    Fix next = gap.next();
    if (gap.expiresAt() > device.now()) {
      earlier.rows.clear(0);
      LoneDevice.readWithoutExtras(earlier, StateReader.of(gap.outset()));
      next.epoch = earlier.epoch();
      Outage outage = LateVisits.outageOf(earlier, outages.lastSerial() + 1, next, gap.expiresAt());
      outages.follow(next);
      outages.add(outage);
      Run before = split(ledger, Front.runOf(device, next, 0), outage);
      before.loose = loose;
      before.datedMillis = gap.datedMillis();
    }
    if (outages.retrace == null || !outages.retrace.hasRoom()) {
      outages.retrace = new Retrace(gap.outset());
    }
    outages.retrace.awaitBefore(next.timeMillis);
  }

  /// Cuts the front in two where a position follows the [#earlier] device's last, and returns the
  /// first part.
  private Run split(Ledger ledger, Run position, Outage outage) {
    Run front = ledger.judged.getLast();
    Run before = front.ends();
    Ledgers.catchUp(before, earlier);
    front.beginAt(position);
    front.outage = outage.serial;
    front.judgedEpoch = earlier.epoch();
    before.size = Math.max(2, before.size - front.size);
    before.lastTurn = before.firstTurn;
    ledger.judged.add(ledger.judged.size() - 1, before);
    return before;
  }
}
