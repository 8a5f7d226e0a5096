package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.LonePositions;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Halves;
import dev.waypost.model.Provision;
import java.util.List;

/// Moves a device's front between its row, which is all that ordinary positions keep up, and its
/// [Ledger], which everything else works on.
public final class Ledgers {
  /// How many runs are kept besides those that a remembered outage lies between.
  private static final int MOST_RUNS = 32;

  private Ledgers() {}

  /// The device's ledger, up to date. No position is ordinary until it has been closed.
  public static Ledger open(Device device) {
    Ledger ledger = device.ledger();
    if (!device.has(Device.BUSY) && device.has(Device.STARTED)) {
      if (ledger.judged.isEmpty()) {
        ledger.judged.add(firstRun(device));
      }
      catchUp(ledger.judged.getLast(), device);
    }
    if (LonePositions.has(device)) {
      LoneGap.enter(device, ledger);
    }
    device.set(Device.BUSY, true);
    return ledger;
  }

  /// Notes that the front of a device that is not busy goes on across a gap. Returns whether it had
  /// done so before.
  static boolean loosen(Device device) {
    Run front = device.has(Device.LEDGER) ? device.ledger().front() : null;
    boolean was = front == null ? Trait.LOOSE.of(device) == 1 : front.loose;
    if (front == null) {
      Trait.LOOSE.set(device, 1);
    } else {
      front.loose = true;
    }
    return was;
  }

  private static Run firstRun(Device device) {
    Run run = new Run();
    run.epoch = Trait.SENDERS_EPOCH.of(device) == 0 ? ABSENT : device.epoch();
    run.judgedEpoch = device.epoch();
    run.byTime = device.has(Device.BY_TIME);
    run.timeless = Trait.TIMELESS.of(device) == 1;
    run.loose = Trait.LOOSE.of(device) == 1;
    run.rough = Trait.ROUGH.of(device) == 1;
    run.fromMillis = run.timeless ? Run.NO_TIME : Trait.FIRST_SECONDS.of(device) * Limits.SECOND;
    run.firstSeq = run.byTime ? run.fromMillis : device.firstSeq();
    run.fromSeq = run.firstSeq;
    int fineBits = run.timeless ? (int) Trait.FIRST_SECONDS.of(device) : 0;
    run.fromPlace = Run.outlineOf(fineBits != 0 ? fineBits : device.firstPlace());
    return run;
  }

  static void catchUp(Run front, Device device) {
    if (front.size == 1 || front.lastSeq != device.seq()) {
      front.lastSeq = device.seq();
      front.toSeq = device.seq();
      front.toMillis = front.isTimed() ? device.timeMillis() : Run.NO_TIME;
      front.toPlace = lastPlace(device);
      front.pace = device.pace();
      front.arrivedAt = device.heardAt();
      front.datedMillis = front.timeless ? device.timeMillis() : liveArrivalMillis(device);
      front.size = Math.max(front.size, 2);
    }
  }

  /// When the device's last position came, if its clock keeps pace with ours, or else 0.
  static long liveArrivalMillis(Device device) {
    long millis = device.timeMillis();
    long cameMillis = millis + Pace.lagMillis(device.pace(), device.wallMillis() - millis);
    long offMillis = device.wallMillis() - cameMillis - (device.arrivalAt() - device.heardAt());
    return Pace.isLive(device.pace())
            && Math.abs(offMillis) <= Limits.SMALL_GAP_WAIT_MILLIS + Rhythm.BURST_MILLIS
        ? cameMillis
        : 0;
  }

  private static long lastPlace(Device device) {
    if (device.has(Device.SUSPECTS)) {
      Fix last = device.suspect(device.suspectCount() - 1, new Fix());
      return last.seq == device.seq() ? Halves.pair(last.latE7, last.lonE7) : Run.NOWHERE;
    }
    return device.has(Device.PLACED) && device.believedSeq() == device.seq()
        ? Halves.pair(device.latE7(), device.lonE7())
        : Run.NOWHERE;
  }

  /// Lets positions be ordinary again if nothing is held and the row says all of the front. Drops
  /// the ledger if the row says all of that.
  static void close(Device device, Ledger ledger) {
    tidy(device, ledger);
    Run front = ledger.front();
    boolean idle =
        ledger.heldPositions() == 0
            && ledger.dismissed.isEmpty()
            && ledger.retriesUntil <= device.now()
            && ledger.ties.isEmpty()
            && ledger.unheard.fixes.isEmpty()
            && ledger.wary == 0
            && ledger.unruly == 0
            && !ledger.setOff
            && ledger.replayed == null
            && !ledger.ignoresCounter;
    if (!idle || (front != null && !isInRow(front, device))) {
      return;
    }
    device.set(Device.BUSY, false);
    ledger.recent.clear();
    ledger.sticks = false;
    ledger.skips = 0;
    ledger.heldIntervalMillis = 0;
    if (front != null) {
      Trait.SENDERS_EPOCH.set(device, tagOf(front.epoch));
    }
    if (ledger.judged.size() <= 1
        && ledger.spent.isEmpty()
        && !Habits.skips(device)
        && (front == null || fold(front, device))) {
      device.drop(Device.LEDGER);
    }
  }

  private static boolean isInRow(Run front, Device device) {
    return !device.has(Device.DOUBT | Device.LEAP | Device.BLIND)
        && (front.timeless || front.toMillis == device.timeMillis());
  }

  /// Writes a device's first position into its row, if that can hold it. Returns whether it can.
  static boolean beginInRow(Device device, Run position) {
    long seconds = Math.floorDiv(position.fromMillis, Limits.SECOND);
    position.judgedEpoch = position.epoch == ABSENT ? device.epoch() : position.epoch;
    if (Trait.FIRST_SECONDS.fit(seconds) != seconds || position.judgedEpoch > Integer.MAX_VALUE) {
      return false;
    }
    device.setEpoch(position.judgedEpoch);
    Trait.SENDERS_EPOCH.set(device, tagOf(position.epoch));
    return fold(position, device);
  }

  /// Writes a device's only run into its row, and returns whether that holds it.
  private static boolean fold(Run run, Device device) {
    long seconds =
        run.timeless ? fineBits(run, device) : Math.floorDiv(run.fromMillis, Limits.SECOND);
    long firstSeq = Math.min(run.firstSeq, Device.LAST_FIRST_SEQ);
    Trait.FIRST_SECONDS.set(device, seconds);
    Trait.TIMELESS.set(device, run.timeless ? 1 : 0);
    Trait.LOOSE.set(device, run.loose ? 1 : 0);
    Trait.ROUGH.set(
        device, run.rough || run.fromSeq != run.firstSeq || firstSeq < run.firstSeq ? 1 : 0);
    long outline = Run.isKnown(run.fromPlace) ? Run.outline(run.fromPlace) : run.fromPlace;
    device.setFirst(run.byTime ? 0 : (int) firstSeq, Halves.low(outline));
    return Trait.FIRST_SECONDS.of(device) == seconds
        && run.judgedEpoch == device.epoch()
        && (run.epoch == ABSENT || run.epoch == device.epoch());
  }

  /// With no time, only the first place tells a new count from a replay. More of it is kept, in the
  /// room of that time.
  private static int fineBits(Run run, Device device) {
    if (!device.follows(Provision.COUNTS_WITHOUT_TIMES_ARE_TOLD_APART)) {
      return 0;
    }
    int bits =
        Halves.low(Run.isKnown(run.fromPlace) ? Run.fineOutline(run.fromPlace) : run.fromPlace);
    return bits >= 1 << Run.OUTLINE_BITS ? bits : 0;
  }

  /// Enough of a sender's epoch to see that it has changed.
  static long tagOf(long epoch) {
    return epoch == ABSENT ? 0 : 1 + epoch % 7;
  }

  /// Joins the runs that only a forgotten hole kept apart, and the oldest if there are too many.
  private static void tidy(Device device, Ledger ledger) {
    List<Run> runs = ledger.judged;
    if (runs.size() > 1) {
      Rhythm rhythm = Habits.rhythm(device);
      int spare = MOST_RUNS;
      for (int i = runs.size() - 1; i > 0; i--) {
        Run before = runs.get(i - 1);
        Run run = runs.get(i);
        if (run.outage != 0 && !(device.has(Device.OUTAGES) && device.outages().has(run.outage))) {
          run.outage = 0;
          if (goesOn(before, run, rhythm)) {
            join(runs, i);
            continue;
          }
        }
        if (run.outage == 0 && --spare < 0) {
          if (before.epoch != run.epoch && device.follows(Provision.STATED_ORDER_IS_KEPT)) {
            before.epoch = ABSENT; // The run that they become must match the epochs of both.
            run.epoch = ABSENT;
          }
          shorten(runs, i);
        }
      }
    }
    ledger.spent.removeIf(
        run ->
            runs.stream().anyMatch(judged -> judged.spans(run))
                || (run.size < Limits.RESET_POSITIONS
                    && device.now() - run.arrivedAt > Limits.LATE_BACKLOG_MILLIS));
    while (ledger.spent.size() > MOST_RUNS) {
      ledger.spent.removeFirst();
    }
  }

  /// Makes one of two runs, unless that would take in times that are yet to come. The shorter is
  /// then forgotten.
  private static void shorten(List<Run> runs, int index) {
    Run before = runs.get(index - 1);
    Run run = runs.get(index);
    if (before.byTime == run.byTime
        && Math.max(before.toMillis, run.toMillis) <= runs.getLast().toMillis) {
      join(runs, index);
    } else if (before.size < run.size) {
      run.outage = before.outage;
      runs.remove(index - 1);
    } else {
      runs.remove(index);
    }
  }

  private static boolean goesOn(Run before, Run run, Rhythm rhythm) {
    Link link = rhythm.link(before, run);
    return link.kind() == Link.Kind.COUNTS_ON && link.stepMillis() >= 0;
  }

  private static void join(List<Run> runs, int index) {
    Run later = runs.remove(index);
    Run run = runs.get(index - 1);
    run.absorb(later, 0, Spill.HEAP);
    run.pace = later.pace;
    run.loose = true;
  }
}
