package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ClockDoubt;
import dev.waypost.model.CloseCall;
import dev.waypost.model.FilterState;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Mending;
import dev.waypost.model.Position;
import dev.waypost.model.Provision;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The positions that were not judged in their place and may be no copies, for whoever corrects
/// visits. They are a result, like alerts, and no part of the engine's state.
public final class LatePositions {
  private final Map<ByteBuffer, LateStretch> byDevice = new LinkedHashMap<>();
  private final List<ClockDoubt> doubted = new ArrayList<>();
  private final List<Mending> mended = new ArrayList<>();
  private final List<CloseCall> closeCalls = new ArrayList<>();
  private final World world;
  private final boolean wanted;

  /// They are not wanted of a world that only tries things out.
  LatePositions(World world) {
    this.world = world;
    wanted = !world.aside;
  }

  /// `fix` has the time that it was sent with.
  public void add(Device device, Fix fix) {
    if (wanted
        && (fix.ownTime || world.has(Provision.LATE_POSITIONS_WITH_NO_TIME_ARE_REVIEWED))
        && !isWild(device, fix)
        && !isJudged(device, fix)) {
      if (Position.hasFix(fix.latE7, fix.lonE7, fix.accuracyDm)) {
        add(device, fix.timeMillis, List.of(new LateStretch.Spot(fix.latE7, fix.lonE7)));
      } else if (isOfTheLastDay(device, fix)
          && world.has(Provision.LATE_POSITIONS_WITH_NO_FIX_ARE_REVIEWED)) {
        add(device, fix.timeMillis, List.of());
      }
    }
  }

  /// A receiver with no fix may give any time.
  private static boolean isOfTheLastDay(Device device, Fix fix) {
    long behindMillis = device.timeMillis() - fix.timeMillis;
    return fix.ownTime && behindMillis > 0 && behindMillis <= Limits.LATE_BACKLOG_MILLIS;
  }

  private static boolean isJudged(Device device, Fix fix) {
    Retrace retrace = Retraces.of(device);
    return retrace != null && retrace.holds(fix);
  }

  /// For a straggler that has been judged in its place after all.
  public void addMended(Mending mending) {
    mended.add(mending);
  }

  public List<Mending> mended() {
    return mended;
  }

  public void addCloseCall(Device device, long slackMillis) {
    if (wanted && slackMillis <= CloseCall.REACH_MILLIS) {
      closeCalls.add(new CloseCall(device.key(), device.believedTimeMillis(), slackMillis));
    }
  }

  public List<CloseCall> closeCalls() {
    return closeCalls;
  }

  /// A receiver that has yet to learn the date says nothing about its device's past.
  private static boolean isWild(Device device, Fix fix) {
    return Times.isFirstDated(device.timeMillis(), fix.timeMillis);
  }

  /// For a position that was set aside as it came, and may just have been added for the first time.
  public void dateBack(Device device, Fix fix) {
    LateStretch late = byDevice.get(ByteBuffer.wrap(device.key()));
    if (late != null && late.fromMillis() <= fix.timeMillis && fix.timeMillis <= late.toMillis()) {
      byDevice.put(ByteBuffer.wrap(late.key()), late.cameBy(device.wallAt(fix)));
    }
  }

  /// For a position that is judged in its place, but after a silence that was judged otherwise than
  /// if it had come in time.
  public void addAfterSilence(Device device, Fix fix) {
    if (wanted && fix.ownTime) {
      add(device, fix.timeMillis, List.of());
    }
  }

  /// For the last believed position, if the silence after it is not judged as if it had come in
  /// time.
  public void addBeforeSilence(Device device) {
    if (wanted) {
      add(device, device.believedTimeMillis(), List.of());
    }
  }

  /// For a stretch in which a fault of the engine may have skipped positions.
  public void addSkipped(Device device, long fromMillis, long toMillis) {
    if (wanted && world.has(Provision.GUESSES_ARE_NAMED)) {
      add(device, fromMillis, List.of());
      add(device, toMillis, List.of());
    }
  }

  /// For a position whose time seems wrong. If it came before one that was put ahead of it, the
  /// order may be what is wrong.
  public void addIfOutOfTurn(Device device, Fix fix) {
    if (fix.arrivedAt < device.heardAt()) {
      addAfterSilence(device, fix);
    }
  }

  /// For a device that is judged at another time than it gave.
  public void doubtClock(Device device) {
    long givenMillis =
        device.has(Device.DOUBT) ? device.extras(Device.DOUBT).doubtedMillis : device.timeMillis();
    doubt(device, givenMillis, givenMillis);
  }

  /// For one that is about to move to a clock which is `shiftMillis` ahead, and reads `nowMillis`.
  public void doubtClock(Device device, long shiftMillis, long nowMillis) {
    Episodes open = device.episodes();
    long enteredMillis =
        Math.min(device.timeMillis(), open == null ? Long.MAX_VALUE : open.firstEnteredAtMillis());
    doubt(
        device,
        Math.min(nowMillis, enteredMillis + Math.min(0, shiftMillis)),
        nowMillis - Math.min(0, shiftMillis));
  }

  private void doubt(Device device, long fromMillis, long toMillis) {
    if (wanted) {
      doubted.add(
          new ClockDoubt(
              device.key(),
              Math.min(fromMillis, device.timeMillis()),
              Math.max(toMillis, device.timeMillis())));
    }
  }

  public List<ClockDoubt> doubted() {
    return doubted;
  }

  private void add(Device device, long millis, List<LateStretch.Spot> spots) {
    byte[] key = device.key();
    byDevice.compute(
        ByteBuffer.wrap(key),
        (_, others) -> {
          var late =
              new LateStretch(
                  key,
                  millis,
                  millis,
                  device.wallMillis(),
                  spots,
                  filterBefore(device, millis, others));
          return others == null ? late : others.join(late);
        });
  }

  private @Nullable FilterState filterBefore(
      Device device, long millis, @Nullable LateStretch others) {
    FilterState known = others == null ? null : others.filter();
    if (others != null && (known == null || known.timeMillis() < millis)) {
      return known;
    }
    return device.has(Device.OUTAGES) && world.has(Provision.DOSSIERS_KEEP_FILTER_STATES)
        ? device.outages().filterBefore(millis)
        : null;
  }

  /// One for each device that has had any.
  public List<LateStretch> stretches() {
    return byDevice.isEmpty() ? List.of() : List.copyOf(byDevice.values());
  }

  public void clear() {
    byDevice.clear();
    doubted.clear();
    mended.clear();
    closeCalls.clear();
  }
}
