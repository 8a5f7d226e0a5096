package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.RepeatMemory;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The evidence that positions which seem old are new, because the device's clock was set back, or
/// its counter restarted with no clock to show it. It takes [#POSITIONS] in a row that come at the
/// pace at which they were taken, or that the device cannot have sent before.
public final class Relapse {
  public static final int POSITIONS = 5;

  /// The least that a wrong time zone puts a clock out by.
  private static final long LEAST_CORRECTION_MILLIS = 25 * Limits.MINUTE;

  private static final double FASTEST_MPS = 40;
  private static final double IMPOSSIBLE_MPS = 100;

  /// The last place may be off by this much.
  private static final double GLITCH_METERS = 500;

  /// Two places that are nearer than this may be one.
  private static final double NOISE_METERS = 50;

  private Relapse() {}

  /// Those of the device's stale positions that are shown to be new, from the first. Often none.
  /// Strays count among the five, as they have not been judged either.
  static List<Fix> find(World world, Device device, Mark top, boolean byPaceAlone) {
    List<Fix> stale = device.repeats().stale;
    int strays = device.has(Device.STRAYS) && !world.isBeforeV3() ? device.strays().size() : 0;
    int needed = POSITIONS - Math.min(2, strays);
    if (stale.size() < needed) {
      return List.of();
    }
    if (stale.size() < POSITIONS || byPaceAlone) {
      return paced(device, stale, needed);
    }
    List<Fix> run = stale.subList(stale.size() - POSITIONS, stale.size());
    if (comesToOurTime(world, device, stale, top)) {
      return List.copyOf(stale);
    }
    if (isUnbroken(device, run)
        && (countsAfresh(device, run) || isUnseen(world, device, run, top))) {
      return List.copyOf(run);
    }
    return isTimeless(run) ? List.copyOf(run) : paced(device, stale, needed);
  }

  /// The stale positions that lead from `top` to a new one, if each came in the place of a live
  /// position. They only seemed to be from before the device went back.
  static List<Fix> leadingTo(Device device, Fix fix, Mark top) {
    if (!device.has(Device.REPEATS) || device.repeats().stale.isEmpty()) {
      return List.of();
    }
    long turnMillis = Math.max(Repeats.BURST_MILLIS, device.usualIntervalMillis() * 2 / 3);
    long arrivedAt = device.heardAt();
    List<Fix> run = new ArrayList<>();
    for (Fix each : device.repeats().stale) {
      if (each.seq > top.seq()
          && each.seq <= fix.seq
          && each.timeMillis > top.timeMillis()
          && each.timeMillis <= fix.timeMillis
          && Math.min(each.arrivedAt - arrivedAt, fix.arrivedAt - each.arrivedAt) >= turnMillis) {
        run.add(each);
        arrivedAt = each.arrivedAt;
      }
    }
    return run;
  }

  /// The first of the stale positions, if they have no `seq`, are at times that the device has
  /// shown, and from the first lie further from its last place than it can have gone. A clock that
  /// is set back moves nothing, but a backlog goes far in no time. Near ones that are timed after
  /// the newest do not lead to it, and are left out.
  static @Nullable Fix firstOutOfReach(Device device) {
    List<Fix> stale = device.repeats().stale;
    if (device.isBeforeV3()
        || !device.has(Device.PLACED)
        || device.has(Device.GAPS | Device.SUSPECTS | Device.STRAYS | Device.LEAP)
        || stale.size() < POSITIONS) {
      return null;
    }
    List<Fix> far = new ArrayList<>();
    for (Fix fix : stale) {
      if (isOutOfReach(device, fix)) {
        far.add(fix);
      } else if (fix.timeMillis <= stale.getLast().timeMillis) {
        return null;
      }
    }
    return far.size() >= POSITIONS ? far.getFirst() : null;
  }

  private static boolean isOutOfReach(Device device, Fix fix) {
    long unheardMillis = Math.max(0, fix.arrivedAt - device.heardAt());
    return fix.byTime
        && fix.ownTime
        && fix.timeMillis >= Repeats.runStartMillis(device)
        && !Timeline.isBlind(device, fix)
        && Ground.meters(device.lonE7(), device.latE7(), fix.lonE7, fix.latE7)
            > GLITCH_METERS + IMPOSSIBLE_MPS * unheardMillis / SECOND;
  }

  /// Whether a position that is timed early in an outage lies by the device's last place, and well
  /// away from where that outage began. Its clock may have been set back into the outage.
  static boolean goesOnFromLastPlace(Device device, Fix fix, Outage outage) {
    Fix start = outage.previous;
    return !device.isBeforeV3()
        && start != null
        && device.has(Device.PLACED)
        && Ground.meters(start.lonE7, start.latE7, fix.lonE7, fix.latE7)
            > NOISE_METERS + Ground.meters(device.lonE7(), device.latE7(), fix.lonE7, fix.latE7);
  }

  /// Whether positions with no time, or all with one, came one by one and never counted down.
  private static boolean isTimeless(List<Fix> run) {
    for (int i = 1; i < run.size(); i++) {
      Fix a = run.get(i - 1);
      Fix b = run.get(i);
      if ((b.ownTime && b.timeMillis != a.timeMillis)
          || b.seq < a.seq
          || b.arrivedAt - a.arrivedAt < Repeats.BURST_MILLIS) {
        return false;
      }
    }
    return true;
  }

  /// The positions that were as long on their way as the newest, if there are enough and three
  /// arrivals show it. A tracker may send several at once, so each arrival counts once.
  private static List<Fix> paced(Device device, List<Fix> stale, int needed) {
    long reachMillis = Limits.QUIET_INTERVALS * device.usualIntervalMillis();
    // A burst shows no pace over less than this.
    long leastMillis = (needed - 2) * SECOND;
    Fix newest = stale.getLast();
    List<Fix> agreeing = new ArrayList<>();
    long arrivedAt = Limits.LONG_AGO;
    for (Fix fix : stale) {
      long taken = newest.timeMillis - fix.timeMillis;
      long passed = newest.arrivedAt - fix.arrivedAt;
      if (fix.arrivedAt - arrivedAt >= Repeats.BURST_MILLIS) {
        arrivedAt = fix.arrivedAt;
        if (taken >= leastMillis && Math.abs(passed - taken) <= SECOND + taken / 16) {
          agreeing.add(fix);
        }
      }
    }
    if (!newest.ownTime || agreeing.size() < 2 || isRetrying(stale)) {
      return List.of();
    }
    Fix first = agreeing.getFirst();
    long earliest = first.timeMillis;
    for (Fix fix : stale.subList(0, stale.indexOf(first)).reversed()) {
      boolean heldUp =
          first.arrivedAt - fix.arrivedAt <= first.timeMillis - fix.timeMillis + SECOND;
      if (heldUp && fix.timeMillis >= earliest - reachMillis) {
        earliest = Math.min(earliest, fix.timeMillis);
      }
    }
    long since = earliest; // Those just before may have been held up on their way.
    List<Fix> run =
        stale.stream()
            .filter(fix -> fix.timeMillis >= since && fix.timeMillis <= newest.timeMillis)
            .sorted(Comparator.comparingLong(fix -> fix.timeMillis))
            .toList();
    return run.size() >= needed ? run : List.of();
  }

  /// Whether the newest arrival goes back over times before it, as a retry does. It then shows
  /// nothing, as it may hold positions from before the relapse too.
  private static boolean isRetrying(List<Fix> stale) {
    long since = stale.getLast().arrivedAt - Repeats.BURST_MILLIS;
    for (int i = stale.size() - 1; i > 0 && stale.get(i).arrivedAt > since; i--) {
      if (stale.get(i).timeMillis <= stale.get(i - 1).timeMillis
          && stale.get(i - 1).arrivedAt > since) {
        return true;
      }
    }
    return false;
  }

  private static boolean isUnbroken(Device device, List<Fix> run) {
    for (int i = 1; i < run.size(); i++) {
      Fix a = run.get(i - 1);
      Fix b = run.get(i);
      boolean counts = b.byTime || b.seq == a.seq || b.seq == a.seq + 1;
      long step = b.ownTime ? b.timeMillis - a.timeMillis : 0;
      if (!counts || step < 0 || step > Math.max(Limits.HOUR, Repeats.reachMillis(device))) {
        return false;
      }
    }
    return true;
  }

  /// Whether a device that was ahead of our clock has come to show our time, for the first time. A
  /// replay may pass through our present too, but it goes on into our future. So unless the times
  /// are unseen, the newest must have come by itself, and still be on time.
  private static boolean comesToOurTime(World world, Device device, List<Fix> stale, Mark top) {
    Fix newest = stale.getLast();
    boolean alone =
        newest.arrivedAt - stale.get(stale.size() - 2).arrivedAt >= Repeats.BURST_MILLIS;
    return world.hasTrueClock
        && isInOurFuture(world, top)
        && (alone || isBeforeAllTimes(device, stale))
        && isUnbroken(device, stale)
        && cameOnTime(world, device, newest)
        && stale.stream().anyMatch(fix -> !fix.vouched && cameOnTime(world, device, fix));
  }

  private static boolean isBeforeAllTimes(Device device, List<Fix> run) {
    return run.getLast().timeMillis < Repeats.runStartMillis(device)
        && device.repeats().runOf(run.getFirst()) == null;
  }

  private static boolean cameOnTime(World world, Device device, Fix fix) {
    long arrivalMillis = world.wallMillis - (device.arrivalAt() - fix.arrivedAt);
    return fix.ownTime && Math.abs(fix.timeMillis - arrivalMillis) <= Limits.CLOCK_TOLERANCE_MILLIS;
  }

  private static boolean isInOurFuture(World world, Mark top) {
    return top.timeMillis() > world.wallMillis + LEAST_CORRECTION_MILLIS;
  }

  /// Whether a run starts a count, and is not the start of any count so far.
  private static boolean countsAfresh(Device device, List<Fix> run) {
    Fix first = run.getFirst();
    RepeatMemory memory = device.repeats();
    RepeatMemory.Run former = memory.runOf(first);
    return !first.byTime
        && !device.has(Device.BY_TIME)
        && first.epoch == ABSENT
        && first.seq < Fingerprint.HIGH
        && Fingerprint.hasOrigin(device)
        && !isBacklogOfRestart(device, first)
        && !(first.ownTime && former != null && !former.isOneCount())
        && Fingerprint.origin(device).rulesOut(first)
        && memory.hasAllStarts()
        && memory.starts.stream().allMatch(start -> start.rulesOut(first));
  }

  /// Whether a position has been taken for backlog of an outage in which the counter restarted.
  private static boolean isBacklogOfRestart(Device device, Fix fix) {
    if (device.isBeforeV3() || !device.has(Device.OUTAGES)) {
      return false;
    }
    Fix placed = fix.copy();
    return device.outages().active.stream()
        .anyMatch(
            outage -> {
              placed.epoch = outage.next.epoch;
              return outage.hidesRestartOf(placed);
            });
  }

  /// Whether a run has times that the device never showed, and goes on from its last place. That
  /// could also be a backlog from before it was first heard, so the step back must be that of a
  /// time zone, from a clock that was not ours, or of years.
  private static boolean isUnseen(World world, Device device, List<Fix> run, Mark top) {
    Fix first = run.getFirst();
    long back = top.timeMillis() - first.timeMillis;
    boolean corrected =
        first.byTime
            && back >= LEAST_CORRECTION_MILLIS
            && back <= Limits.DAY
            && !(world.hasTrueClock && device.has(Device.KEEPS_TIME) && !isInOurFuture(world, top));
    boolean placeless = !device.has(Device.PLACED) && !device.isBeforeV3();
    double meters = Ground.meters(device.lonE7(), device.latE7(), first.lonE7, first.latE7);
    return first.ownTime
        && (corrected || back > Limits.WILD_TIME_MILLIS)
        && isBeforeAllTimes(device, run)
        && (placeless || meters <= FASTEST_MPS * Repeats.reachMillis(device) / SECOND);
  }
}
