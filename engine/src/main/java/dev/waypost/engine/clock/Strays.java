package dev.waypost.engine.clock;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.RESET_POSITIONS;
import static dev.waypost.engine.tick.Limits.SECOND;

import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Fingerprint;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import java.util.List;
import java.util.function.Predicate;

/// Keeps the positions that fit a device's counter neither way, for as long as they could be the
/// start of a new count or show that the counter is no use.
final class Strays {
  private final World world;

  Strays(World world) {
    this.world = world;
  }

  /// Keeps one in place of those that it contradicts. Returns false if it is a copy of one.
  boolean add(Device device, Fix fix, Mark top) {
    if (device.strays().stream().anyMatch(other -> isCopy(other, fix))) {
      return false;
    }
    boolean ahead = isAhead(device, fix, top);
    drop(
        device,
        other ->
            (isAhead(device, other, top) != ahead || !agree(other, fix))
                && !canBeOrderedByTime(device, other, fix, top));
    Fix kept = fix.copy();
    kept.floor = fix.floor;
    List<Fix> strays = device.strays();
    strays.add(kept);
    // Where the counter goes up it is not stuck, so the second of a tie is only another copy.
    boolean counts =
        !world.isBeforeV3()
            && strays.stream().anyMatch(other -> other.seq != fix.seq && agree(other, fix));
    for (int i = strays.size() - 1; counts && i > 0; i--) {
      Fix later = strays.get(i);
      if (strays.subList(0, i).stream().anyMatch(earlier -> areTied(earlier, later))) {
        boolean isNewest = i == strays.size() - 1;
        strays.remove(i);
        return !isNewest;
      }
    }
    return true;
  }

  private boolean isCopy(Fix stray, Fix fix) {
    return stray.seq == fix.seq
        && agree(stray, fix)
        && (world.isV1() || fix.byTime || !fix.ownTime || !areTied(stray, fix));
  }

  /// Whether a position goes on from strays, so that it is no wrap even if it had time to be one.
  boolean areContinuedBy(Device device, Fix fix) {
    return !world.isV1()
        && device.has(Device.STRAYS)
        && device.strays().stream().anyMatch(stray -> stray.seq < fix.seq && agree(stray, fix));
  }

  /// Whether a position is the third of a new count, which has just passed a short old one.
  boolean areCompletedBy(Device device, Fix fix, Mark top) {
    return !world.isV1()
        && device.has(Device.STRAYS)
        && !fix.byTime
        && device.strays().size() == RESET_POSITIONS - 1
        && device.strays().stream()
            .allMatch(
                stray ->
                    stray.seq <= top.seq()
                        && stray.seq >= fix.seq - RESET_POSITIONS
                        && stray.timeMillis < fix.timeMillis)
        && allAgree(device, device.strays(), top);
  }

  /// Whether a stray is among the first of a count, at a sane time after `top`.
  boolean mayBeginCount(Fix stray, Mark top) {
    return stray.seq <= Math.min(top.seq(), RESET_POSITIONS)
        && stray.ownTime
        && !stray.byTime
        && stray.timeMillis > top.timeMillis()
        && !Times.isWild(stray.timeMillis, top.timeMillis())
        && !isInOurFuture(stray);
  }

  /// Whether strays are a restart that a position with an earlier time counts on from, as when the
  /// clock is set back just after it.
  boolean countUpTo(Device device, List<Fix> strays, Fix fix, Mark top) {
    return !strays.isEmpty()
        && !fix.byTime
        && allAgree(device, strays, top)
        && strays.stream()
            .allMatch(
                stray ->
                    stray.ownTime
                        && !stray.byTime
                        && stray.seq < fix.seq
                        && stray.seq >= fix.seq - RESET_POSITIONS
                        && stray.seq <= top.seq()
                        && stray.arrivedAt <= fix.arrivedAt
                        && stray.timeMillis > top.timeMillis()
                        && !Times.isWild(stray.timeMillis, top.timeMillis()));
  }

  /// Whether strays are a fast clock's backlog from before the device was first heard. They are in
  /// our future, and took longer than the time since its highest position, which showed our time.
  /// So they cannot be of a count that began after that one.
  boolean precedeFirst(Device device, Mark top) {
    List<Fix> strays = device.strays();
    long ageMillis = world.wallMillis - top.timeMillis();
    long unheardMillis = strays.getLast().arrivedAt - device.heardAt();
    long takenMillis = Math.abs(strays.getLast().timeMillis - strays.getFirst().timeMillis);
    return !world.isBeforeV3()
        && strays.size() >= RESET_POSITIONS
        && !device.has(Device.EPOCHS)
        && Fingerprint.origin(device).seq() == Fingerprint.HIGH
        && device.usualIntervalMillis() > 0
        && ageMillis >= -Holes.SKEW_MILLIS
        && takenMillis > Math.max(ageMillis, unheardMillis) + SECOND
        && strays.stream().allMatch(stray -> !stray.byTime && isInOurFuture(stray))
        && allAgree(device, strays, top);
  }

  /// Whether two strays that no counter explains are both new by their times.
  private boolean canBeOrderedByTime(Device device, Fix a, Fix b, Mark top) {
    return !world.isV1()
        && a.ownTime
        && b.ownTime
        && !(a.byTime || b.byTime)
        && Math.min(a.timeMillis, b.timeMillis)
            > Math.max(top.timeMillis(), device.top().timeMillis())
        && !Times.isWild(a.timeMillis, b.timeMillis);
  }

  boolean allAgree(Device device, List<Fix> strays, Mark top) {
    boolean ahead = isAhead(device, strays.getFirst(), top);
    return strays.stream()
        .allMatch(
            a ->
                isAhead(device, a, top) == ahead
                    && strays.stream().allMatch(b -> agree(a, b) && !areTied(a, b)));
  }

  /// Whether two positions have one `seq` and time, and different places.
  private static boolean areTied(Fix a, Fix b) {
    return a.seq == b.seq
        && a.timeMillis == b.timeMillis
        && (a.latE7 != b.latE7 || a.lonE7 != b.lonE7);
  }

  static boolean isAhead(Device device, Fix stray, Mark top) {
    return stray.seq > top.seq() && Counters.epochOf(device, stray, top) == top.epoch();
  }

  /// Whether two strays can come from one counter: time runs the way that `seq` does, which does
  /// not leap.
  private boolean agree(Fix a, Fix b) {
    if (!a.ownTime || !b.ownTime) {
      return true;
    }
    int bySeq = Long.compare(a.seq, b.seq);
    int byTime = Long.compare(a.timeMillis, b.timeMillis);
    boolean leaps =
        Math.abs(a.seq - b.seq) > Epochs.SPARSE_JUMP + Math.abs(a.timeMillis - b.timeMillis);
    return (bySeq == byTime || byTime == 0)
        && (world.isBeforeV3() || !leaps)
        && !Times.isWild(a.timeMillis, b.timeMillis);
  }

  /// The old counter is still running, so strays from before this position were wild. A repeat or a
  /// straggler shows nothing about a stray with a sane time.
  void dropDisproved(Device device, Fix fix, Mark top) {
    List<Fix> strays = device.strays();
    boolean advances = fix.compareTo(top) > 0;
    List<Fix> dropped =
        drop(
            device,
            stray ->
                (stray.timeMillis <= fix.timeMillis && !precedes(stray, fix, device))
                    || (advances && !world.isV1() && isInOurFuture(stray) && !isInOurFuture(fix))
                    || (stray.byTime
                        ? advances
                        : Times.isWild(stray.timeMillis, top.timeMillis())));
    if (advances) {
      dropped.forEach(stray -> Repeats.noteDropped(device, stray));
    }
    if (strays.isEmpty()) {
      device.drop(Device.STRAYS);
    }
  }

  private List<Fix> drop(Device device, Predicate<Fix> wild) {
    List<Fix> dropped = device.strays().stream().filter(wild).toList();
    device.strays().removeAll(dropped);
    world.count(Counter.WILD, dropped.size());
    return dropped;
  }

  private boolean isInOurFuture(Fix fix) {
    return world.hasTrueClock && fix.timeMillis > world.wallMillis + CLOCK_TOLERANCE_MILLIS;
  }

  /// Whether a position that will be held could be of the same new count as a stray.
  private static boolean precedes(Fix stray, Fix fix, Device device) {
    return device.has(Device.GAPS)
        && fix.seq > device.seq() + 1
        && stray.timeMillis < device.gaps().top.timeMillis()
        && stray.seq <= device.seq();
  }
}
