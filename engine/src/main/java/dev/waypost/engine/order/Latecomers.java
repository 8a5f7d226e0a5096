package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Takes what lies behind a [SoundPast] as late or as copies, each position where its own number
/// and time put it. However likely a search finds it that they are the present, they begin no epoch
/// until there is a [Relapse].
record Latecomers(World world, Past past) {
  /// Takes a position that has just come, if both its number and its time put it between two that
  /// were judged. Returns whether they do.
  boolean takeIfInHole(Device device, Ledger ledger, Fix fix, Run position, Rhythm rhythm) {
    Run front = ledger.front();
    if (front == null
        || position.byTime
        || !position.isTimed()
        || !SoundPast.precedes(position, front)
        || !(ledger.held.isEmpty() || SoundPast.precedes(front, ledger.held.first()))) {
      return false;
    }
    SoundPast sound = SoundPast.of(ledger, rhythm);
    Slot hole = sound == null ? null : sound.holeOf(position);
    if (hole == null || hole.before == null) {
      return false;
    }
    take(device, ledger, fix, position, hole);
    return true;
  }

  /// The same for a position that was among the last before the clock was set back. Its time may be
  /// later than the front's, but it has a number that was skipped there, and the time for that.
  boolean takeIfBeforeStep(Device device, Ledger ledger, Fix fix, Run position, Rhythm rhythm) {
    List<Run> judged = ledger.judged;
    for (int i = judged.size() - 1;
        i > 0 && !position.byTime && position.lastSeq < judged.get(i).firstSeq;
        i--) {
      Run before = judged.get(i - 1);
      Run after = judged.get(i);
      if (after.outage == 0
          && after.fromMillis < before.toMillis
          && before.judgedEpoch == judged.getLast().judgedEpoch
          && Trail.areInStep(before, position, rhythm)
          && world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
        take(device, ledger, fix, position, new Slot(before, after));
        return true;
      }
    }
    return false;
  }

  /// Whether a held run lies in a hole, and did not come when its device's next position was due.
  /// It need not wait for that one to show whether it is live. With no times it must, since a
  /// device that has restarted keeps no turn.
  static boolean cameOutOfTurn(Ledger ledger, Run run, Costs costs) {
    SoundPast sound = SoundPast.of(ledger, costs.rhythm());
    Slot hole = sound == null || run.seen || run.timeless ? null : sound.holeOf(run);
    return hole != null
        && (hole.before != null || (run.firstSeq > Patience.RELAPSE_POSITIONS && !run.byTime))
        && !costs.isCurrent(run)
        && Pace.arrivals(run.pace) <= 1
        && !costs.cameInTurn(requireNonNull(sound).front(), run);
  }

  /// Takes a held run that a search has found to be late, if it lies in no one hole. Returns
  /// whether it did.
  boolean takeIfScattered(Device device, Ledger ledger, Run run) {
    SoundPast sound = SoundPast.of(ledger, past.costs(device, ledger).rhythm());
    boolean isScattered =
        sound != null && sound.hasRoomFor(run) && sound.holeOf(run) == null && !run.contradicts;
    if (isScattered) {
      takeOneByOne(device, ledger, requireNonNull(sound), run);
    }
    return isScattered;
  }

  /// Whether a held run fits into a [SoundPast], and has numbers that begin no count. What lies
  /// ahead of the front is then no part of it, however far its counter skips.
  static boolean isInMidCount(Ledger ledger, Run run, Rhythm rhythm) {
    if (run.firstSeq <= Patience.RELAPSE_POSITIONS
        || run.firstSeq > ledger.judged.getLast().lastSeq) {
      return false;
    }
    SoundPast sound = SoundPast.of(ledger, rhythm);
    return sound != null && sound.hasRoomFor(run) && !run.contradicts;
  }

  /// The runs that are ahead of a [SoundPast], if the others show no [Relapse]. Otherwise all.
  static List<Run> without(Device device, Ledger ledger, List<Run> runs, Costs costs) {
    SoundPast sound = SoundPast.of(ledger, costs.rhythm());
    if (sound == null || !sound.front().byTime || !costs.hasArrivals()) {
      return runs;
    }
    List<Run> behind =
        runs.stream().filter(run -> !SoundPast.precedes(sound.front(), run)).toList();
    return behind.isEmpty()
            || behind.size() == runs.size()
            || new Relapse(sound, behind, runs, device.activeOutages(), costs).isShown()
        ? runs
        : runs.stream().filter(run -> !behind.contains(run)).toList();
  }

  /// Until when the first runs of a line are given time to show what they are.
  long deadline(Device device, Ledger ledger, List<Run> line) {
    Relapse relapse = relapseOf(device, ledger, line);
    return relapse == null || relapse.behind().size() < line.size()
        ? Limits.LONG_AGO
        : relapse.deadline();
  }

  /// Takes those runs unless they are the present, and returns whether it did.
  boolean takeUnproven(Device device, Ledger ledger, List<Run> line) {
    Relapse relapse = relapseOf(device, ledger, line);
    if (relapse == null || relapse.isShown()) {
      return false;
    }
    relapse.behind().forEach(run -> takeOneByOne(device, ledger, relapse.sound(), run));
    return true;
  }

  /// Or null, unless a line begins with a run that fits behind a [SoundPast]. With no times, a new
  /// count fits wherever numbers are missing, and nothing can contradict it. So such runs must also
  /// lead up to one that was judged, or else the search decides.
  private @Nullable Relapse relapseOf(Device device, Ledger ledger, List<Run> line) {
    Run front = ledger.front();
    if (front == null || !world.hasTrueClock || SoundPast.precedes(front, line.getFirst())) {
      return null;
    }
    Costs costs = past.costs(device, ledger);
    SoundPast sound = SoundPast.of(ledger, costs.rhythm());
    if (sound == null || !sound.mayHold(line.getFirst())) {
      return null;
    }
    List<Run> behind = line.stream().filter(run -> !SoundPast.precedes(front, run)).toList();
    return front.timeless && !sound.isLedUpToBy(behind.getLast())
        ? null
        : new Relapse(sound, behind, line, device.activeOutages(), costs);
  }

  /// A run may have been chained across positions that were judged.
  private void takeOneByOne(Device device, Ledger ledger, SoundPast sound, Run run) {
    ledger.held.remove(run);
    ledger.unheard.endAt(run);
    for (Fix fix : run.fixes()) {
      fix.epoch = run.epoch;
      Run position = Front.runOf(device, fix, fix.serial);
      Slot hole = sound.holeOf(position);
      if (hole == null) {
        past.dropCopy(device, ledger, fix, Copies.source(ledger, position));
        world.late.add(device, fix);
      } else {
        position.keep(fix, world.spill);
        take(device, ledger, fix, position, hole);
      }
    }
  }

  private void take(Device device, Ledger ledger, Fix fix, Run position, Slot hole) {
    past.report(device, fix, position);
    past.putInHole(device, ledger, position, hole);
  }
}
