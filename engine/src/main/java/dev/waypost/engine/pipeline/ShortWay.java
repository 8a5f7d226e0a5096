package dev.waypost.engine.pipeline;

import dev.waypost.engine.judge.CoarseFixes;
import dev.waypost.engine.judge.JudgeLanes;
import dev.waypost.engine.lane.Frame;
import dev.waypost.engine.lane.Kernel;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.OperatorSummaries;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.engine.track.Foresight;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Halves;
import dev.waypost.model.PositionBatch;
import org.jspecify.annotations.Nullable;

/// The first pass of [Arrivals] for positions that are ordinary in every way, as three in four are.
///
/// A [Kernel] filters a [Frame] of positions at once. Those that are next in sequence, on time and
/// clear of all edges are then written to their rows, which end as the long way would leave them.
/// The others are left untouched, and the long way is spared the filter for most.
final class ShortWay {
  private static final int SOUND = Device.STARTED | Device.PLACED | Device.KEEPS_TIME;

  /// The flags that make no difference to such a position, or that it sets or clears.
  private static final int HARMLESS =
      Device.STEADY
          | Device.IN_MARGIN
          | Device.SWEEP_SOON
          | Device.LONG_KEY
          | Device.INSIDE
          | Device.QUIET
          | Device.MOVING
          | Device.BEHIND_BACKLOG
          | Device.WITHHELD
          | Device.LEDGER
          | Device.OUTAGES
          | Device.FORMER_TIMES;

  private static final int CLEARED =
      Device.UNFINISHED | Device.BEHIND_BACKLOG | Device.QUIET | Device.SWEEP_SOON | Device.MOVING;

  private final World world;
  private final OperatorSummaries operators;
  private final Device device;
  private final Frame frame = new Frame();
  private final Foresight foresight = new Foresight(frame);

  // By place in the group, which are those of Arrivals.
  private final int[] rows;
  private final int[] devices;

  /// The place in the group of the frame's first lane.
  private int first;

  /// A bit for each lane that has the first position of its device which is yet to be finished.
  private long firsts;

  private int finished;

  ShortWay(World world, int[] rows, int[] devices) {
    this.world = world;
    this.rows = rows;
    this.devices = devices;
    operators = world.operators.summaries;
    device = new Device(world);
  }

  /// Finishes what it can of a frame's worth of the group, and returns a bit for each lane left.
  long take(Kernel kernel, PositionBatch batch, int from, int lanes, Terms terms) {
    first = from;
    long plain = ask(batch, lanes, terms);
    kernel.run(frame, lanes);
    long done = world.erasedSteps == null ? plain & JudgeLanes.uneventful(frame) : 0;
    for (long rest = done; rest != 0; rest &= rest - 1) {
      finish(batch, Long.numberOfTrailingZeros(rest), terms);
    }
    for (long rest = firsts & ~done; rest != 0; rest &= rest - 1) {
      device.moveTo(devices[from + Long.numberOfTrailingZeros(rest)]).set(Device.UNFINISHED, false);
    }
    finished += Long.bitCount(done);
    return -1L >>> -lanes & ~done;
  }

  /// How many it has finished since the last call.
  int takeFinished() {
    int count = finished;
    finished = 0;
    return count;
  }

  /// For a lane that is left, if the device is still as it was asked about.
  @Nullable Foresight foresight(int lane) {
    return (firsts >>> lane & 1) == 0 ? null : foresight.moveTo(lane);
  }

  /// Fills the frame. Returns the lanes in which only the filter and the zones are in question.
  private long ask(PositionBatch batch, int lanes, Terms terms) {
    long plain = 0;
    long later = 0;
    for (int lane = 0; lane < lanes; lane++) {
      int row = rows[first + lane];
      int flags = device.moveTo(devices[first + lane]).flags();
      long summary = operators.of(device);
      ask(batch, row, lane & (Frame.LANES - 1), summary);
      long doubts =
          doubts(batch, row, terms) | -(long) Integer.bitCount((flags & ~HARMLESS) ^ SOUND);
      if (OperatorSummaries.isSettled(summary, device)
          && Sequencer.isOfEpoch(device, batch.epoch(row))) {
        plain |= ~doubts >>> 63 << lane;
      }
      later |= (long) Integer.bitCount(flags & Device.UNFINISHED) << lane;
      device.set(Device.UNFINISHED, true);
    }
    firsts = -1L >>> -lanes & ~later;
    return plain;
  }

  private void ask(PositionBatch batch, int row, int lane, long summary) {
    int statedDm = batch.accuracyDm(row);
    int isStated = -statedDm >> 31;
    foresight.ask(
        lane,
        device.row(),
        device.filterAt(),
        batch.timeMillis(row),
        batch.latE7(row),
        batch.lonE7(row),
        (statedDm & isStated) | (OperatorSummaries.defaultAccuracyDm(summary) & ~isStated),
        GuessedSpeed.unmark(batch.speedDmps(row)));
    JudgeLanes.ask(frame, lane, device);
  }

  /// Negative unless a position is live and usable, follows the last one in good time, and is due
  /// no linger. A branch for each of these would be mispredicted.
  private long doubts(PositionBatch batch, int row, Terms terms) {
    long time = batch.timeMillis(row);
    long step = time - device.timeMillis();
    long unequal =
        (batch.seq(row) - 1 ^ device.seq())
            | (Foresight.timeMillis(device.row(), device.filterAt()) ^ device.believedTimeMillis());
    return unequal
        | -unequal
        | time
        | (time - (world.wallMillis - Tick.BACKLOG_AGE_MILLIS))
        | (world.wallMillis + Limits.CLOCK_TOLERANCE_MILLIS - time)
        | (step - 1)
        | (Limits.CLOCK_TOLERANCE_MILLIS - step)
        | (3 * device.usualIntervalMillis() / 2 - step)
        | (device.nextLingerMillis() - 1 - time)
        | (CoarseFixes.LEAST_DM - 1 - batch.accuracyDm(row))
        | (Math.min(Math.abs(batch.latE7(row)), Math.abs(batch.lonE7(row))) - 1)
        | (terms.backlogOffset() - 1L - batch.offset(row));
  }

  private void finish(PositionBatch batch, int number, Terms terms) {
    int lane = number & (Frame.LANES - 1);
    int row = rows[first + lane];
    device.moveTo(devices[first + lane]);
    long time = batch.timeMillis(row);
    long step = time - device.timeMillis();
    device.change(CLEARED, Device.STEADY | JudgeLanes.moving(frame, lane));
    device.setMissed(device.missed() << 1);
    device.setSeq(device.seq() + 1);
    device.setTimeMillis(time);
    device.setIntervals(Intervals.push(device.intervals(), step));
    device.setPace(Pace.join(device.pace(), Pace.of(time, world.wallMillis), step));
    device.setHeardAt(Math.max(device.heardAt(), world.arrivalAt(operators.clockOf(device))));
    foresight.follow(lane, device.row(), device.filterAt(), time);
    device.believeLast(
        Halves.pair(batch.latE7(row), batch.lonE7(row)),
        JudgeLanes.place(frame, lane),
        JudgeLanes.marginMeters(frame, lane));
    device.setView(
        world.version,
        Math.max(device.viewUndatedVersion(), terms.undatedVersionAt(time)),
        Math.max(device.viewTimeMillis(), Math.min(time, world.latestViewMillis)));
  }
}
