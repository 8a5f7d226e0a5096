package dev.waypost.engine;

import static dev.waypost.engine.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.Limits.QUIET_INTERVALS;
import static dev.waypost.engine.Limits.RESET_POSITIONS;
import static dev.waypost.engine.Limits.SECOND;
import static dev.waypost.engine.Limits.SMALL_GAP_POSITIONS;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells a replay from a device that has gone back to times or numbers that it used before, or has
/// stuck at one. Nothing is kept of most positions, so this goes by how a replay looks: it begins
/// where an epoch began, comes faster than it was taken, or runs beside the live positions.
final class Repeats {
  /// How many stale positions are kept for [Relapse] to look at.
  private static final int MOST_STALE = 16;

  private static final int MOST_TIED = 1_024;

  /// New positions in between show this often that the stale ones are a replay.
  private static final int PROVEN = 3;

  private Repeats() {}

  /// Notes a position that may be the device's first in sequence.
  static void noteFirst(Device device, Fix fix) {
    if (!device.has(Device.STARTED)
        && (!device.has(Device.GAPS) || fix.seq < device.gaps().held.lowest().seq())
        && !device.has(Device.EPOCHS)) {
      Fingerprint.of(fix).makeOrigin(device);
    }
  }

  /// Notes the first position of an epoch that follows `top`.
  static void noteReset(Device device, Fix first, Mark top, Epochs.Kind kind) {
    RepeatMemory memory = device.repeats();
    memory.stale.clear();
    if (kind == Epochs.Kind.TIE) {
      return;
    }
    memory.addStart(Fingerprint.of(first));
    if (kind == Epochs.Kind.SET_BACK) {
      long from = Math.min(runStartMillis(device), top.timeMillis());
      boolean oneCount = top.epoch() == Math.max(0, memory.runStart.epoch());
      memory.addRun(
          new RepeatMemory.Run(
              top.epoch(), from, top.timeMillis(), oneCount ? top.seq() : Long.MAX_VALUE));
      memory.runStart = new Mark(top.epoch() + 1, first.seq, first.timeMillis);
      memory.replayed = null;
    }
  }

  /// The earliest time since the device last went back.
  static long runStartMillis(Device device) {
    return device.has(Device.REPEATS) && !device.repeats().runStart.isOrigin()
        ? device.repeats().runStart.timeMillis()
        : Fingerprint.origin(device).seconds() * SECOND;
  }

  /// Notes a position beyond `top`. The device goes on, so what seemed old since the last was old.
  static void noteNew(Device device, Fix fix, Mark top) {
    Trait.TOP_PLACE.set(device, Fingerprint.placeHash(fix.latE7, fix.lonE7));
    if (!device.has(Device.REPEATS)) {
      return;
    }
    RepeatMemory memory = device.repeats();
    if (!memory.stale.isEmpty()) {
      memory.proofs = follows(device, memory.stale.getFirst()) ? memory.proofs + 1 : 1;
      memory.replayed = memory.stale.getLast();
      memory.stale.clear();
    }
    if (memory.replayed != null
        && fix.arrivedAt - memory.replayed.arrivedAt > reachMillis(device)) {
      memory.replayed = null;
    }
    if (fix.seq != top.seq() || !isSameTime(fix, top)) {
      memory.tied.clear();
    }
    if (memory.isEmpty()) {
      device.drop(Device.REPEATS);
    }
  }

  /// How far apart two of the device's positions can be with no silence between them.
  static long reachMillis(Device device) {
    return CLOCK_TOLERANCE_MILLIS + QUIET_INTERVALS * device.usualIntervalMillis();
  }

  /// Whether a position has the `seq` and the time of `top`.
  static boolean ties(Fix fix, Mark top) {
    return fix.seq == top.seq() && isSameTime(fix, top);
  }

  private static boolean isSameTime(Fix fix, Mark top) {
    return !fix.ownTime || fix.byTime || fix.timeMillis == top.timeMillis();
  }

  /// Takes a position that [#ties], and returns those that are now known to be new. A differing
  /// copy or two are not, but more show that the device has stuck.
  static List<Fix> tie(Device device, Fix fix, Mark top) {
    int place = Fingerprint.placeHash(fix.latE7, fix.lonE7);
    boolean stuck = device.has(Device.REPEATS) && !device.repeats().tied.isEmpty();
    if (!stuck && isTopPlace(device, fix, place)) {
      if (device.has(Device.REPEATS)) {
        device.repeats().replayed = null; // Any replay has come to its end.
      }
      return List.of();
    }
    RepeatMemory memory = device.repeats();
    long pauseMillis = fix.arrivedAt - memory.tiedAt;
    memory.tiedAt = fix.arrivedAt;
    if (stuck) {
      return tieAgain(memory, fix, place, pauseMillis);
    }
    List<Fix> tied = memory.stale.stream().filter(other -> ties(other, top)).toList();
    if (tied.stream().anyMatch(other -> other.latE7 == fix.latE7 && other.lonE7 == fix.lonE7)) {
      return List.of();
    }
    keep(memory, fix);
    if (tied.size() + 1 < RESET_POSITIONS) {
      return List.of();
    }
    tied = memory.stale.stream().filter(other -> ties(other, top)).toList();
    memory.tied.add((int) Trait.TOP_PLACE.of(device));
    memory.tied.add(Fingerprint.placeHash(device.latE7(), device.lonE7()));
    tied.forEach(each -> memory.tied.add(Fingerprint.placeHash(each.latE7, each.lonE7)));
    return tied;
  }

  /// The first of `tied` is only a few bits, of the place that the device stuck at.
  private static List<Fix> tieAgain(RepeatMemory memory, Fix fix, int place, long pauseMillis) {
    boolean full = memory.tied.size() == MOST_TIED;
    if (memory.tied.contains(place) || memory.tied.getInt(0) == Trait.TOP_PLACE.fit(place)) {
      memory.replayed = null;
      return List.of();
    }
    if (full && pauseMillis < SECOND / 2) {
      return List.of(); // It may be one that is forgotten.
    }
    if (full) {
      memory.tied.removeInt(MOST_TIED / 2);
    }
    memory.tied.add(place);
    return List.of(fix);
  }

  private static boolean isTopPlace(Device device, Fix fix, int place) {
    return Trait.TOP_PLACE.of(device) == Trait.TOP_PLACE.fit(place)
        || (fix.latE7 == device.latE7() && fix.lonE7 == device.lonE7());
  }

  /// The earlier run that a position is taken to be from, if the device has had one that holds it.
  static RepeatMemory.@Nullable Run formerRun(Device device, Fix fix, long epoch, Mark top) {
    RepeatMemory.Run run = device.has(Device.REPEATS) ? device.repeats().runOf(fix) : null;
    if (run == null) {
      return null;
    }
    boolean current;
    if (ties(fix, top)) {
      current =
          !isReplaying(device, fix)
              || !device.repeats().tied.isEmpty()
              || isTopPlace(device, fix, Fingerprint.placeHash(fix.latE7, fix.lonE7));
    } else if (fix.seq > top.seq() || (fix.ownTime && fix.timeMillis > top.timeMillis())) {
      current =
          continues(device, fix, top) && !isStart(device, fix) && !isNearerReplay(device, fix, top);
    } else {
      current =
          device.has(Device.GAPS)
              && !isReplaying(device, fix)
              && device.gaps().around(new Mark(epoch, fix.seq, fix.timeMillis)) != null;
    }
    return current ? null : run;
  }

  /// Whether a position is no further beyond `top` than our clock or the device's rhythm explains.
  private static boolean continues(Device device, Fix fix, Mark top) {
    long elapsed = Math.max(0, fix.arrivedAt - device.heardAt());
    long step = fix.ownTime ? fix.timeMillis - top.timeMillis() : 0;
    long furthest =
        step > 0 ? Epochs.plausibleJump(step) : SMALL_GAP_POSITIONS + 1 + elapsed / SECOND;
    return step >= -CLOCK_TOLERANCE_MILLIS
        && step <= elapsed + reachMillis(device)
        && (fix.byTime || fix.seq - top.seq() <= furthest);
  }

  /// Whether a replay under way explains a position at least as well as the device's next would.
  private static boolean isNearerReplay(Device device, Fix fix, Mark top) {
    Fix replayed = device.repeats().replayed;
    long step = fix.byTime ? reachMillis(device) : 1;
    return replayed != null
        && isReplaying(device, fix)
        && (fix.seq <= top.seq() || replayed.seq >= top.seq() - step);
  }

  private static boolean isReplaying(Device device, Fix fix) {
    return follows(device, fix) && device.repeats().proofs >= PROVEN;
  }

  private static boolean follows(Device device, Fix fix) {
    Fix last = device.has(Device.REPEATS) ? device.repeats().replayed : null;
    if (last == null || fix.seq < last.seq) {
      return false;
    }
    long step = fix.ownTime ? Math.max(0, fix.timeMillis - last.timeMillis) : 0;
    return fix.arrivedAt - last.arrivedAt <= step + reachMillis(device);
  }

  /// Whether a position is the first of the device or of one of its epochs.
  private static boolean isStart(Device device, Fix fix) {
    Fingerprint print = Fingerprint.of(fix);
    return print.equals(Fingerprint.origin(device))
        || (device.has(Device.REPEATS) && device.repeats().starts.contains(print));
  }

  /// Takes a position that seems old, and returns whether it was kept as perhaps new after all.
  static boolean keepsStale(Device device, Fix fix, Mark top, boolean startsBacklog) {
    if (startsBacklog || isStart(device, fix) || isReplaying(device, fix)) {
      RepeatMemory memory = device.repeats();
      memory.replayed = fix.copy();
      memory.proofs = PROVEN;
      memory.stale.clear();
      return false;
    }
    boolean underWay = device.has(Device.REPEATS) && !device.repeats().stale.isEmpty();
    if (!underWay && fitsThePast(device, fix, top)) {
      return false;
    }
    keep(device.repeats(), fix);
    return true;
  }

  /// Whether a counter and a clock went back together, as they do only in a replay.
  private static boolean fitsThePast(Device device, Fix fix, Mark top) {
    if (fix.byTime || fix.seq <= SMALL_GAP_POSITIONS) {
      return false;
    }
    long back = top.seq() - fix.seq;
    if (!fix.ownTime) {
      return back >= 0;
    }
    boolean reset = device.has(Device.EPOCHS) || Habits.skips(device);
    double leastMillis = reset ? 1 : back / 2.0 * device.usualIntervalMillis();
    return (back >= 0 || (reset && fix.seq - top.seq() < Epochs.WRAP))
        && top.timeMillis() - fix.timeMillis >= leastMillis
        && fix.timeMillis >= runStartMillis(device);
  }

  /// When there are too many, one goes that came together with the one before it.
  private static void keep(RepeatMemory memory, Fix fix) {
    List<Fix> stale = memory.stale;
    if (stale.size() == MOST_STALE) {
      int drop = stale.size() - 1;
      while (drop > 0 && stale.get(drop).arrivedAt - stale.get(drop - 1).arrivedAt >= SECOND / 2) {
        drop--;
      }
      stale.remove(drop);
    }
    stale.add(fix.copy());
  }
}
