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
  private final int[] tracks = new int[Frame.LANES];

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
    askPositions(batch, lanes);
    foresight.askTracks(world.rows.words, tracks, lanes);
    long usual = markFirsts(lanes);
    kernel.run(frame, lanes);
    long done =
        world.erasedSteps == null
            ? withoutDoubts(batch, usual & JudgeLanes.uneventful(frame), terms)
            : 0;
    finish(batch, done, terms);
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

  // Each of these loops is short enough to be compiled whole, with what it calls.
  private void askPositions(PositionBatch batch, int lanes) {
    for (int i = 0; i < lanes; i++) {
      int lane = i & (Frame.LANES - 1);
      int row = rows[first + i];
      device.moveTo(devices[first + i]);
      tracks[i] = device.filterAt();
      int statedDm = batch.accuracyDm(row);
      int isStated = -statedDm >> 31;
      foresight.ask(
          lane,
          batch.timeMillis(row) - Foresight.timeMillis(device.row(), device.filterAt()),
          batch.latE7(row),
          batch.lonE7(row),
          (statedDm & isStated)
              | (OperatorSummaries.defaultAccuracyDm(operators.of(device)) & ~isStated),
          GuessedSpeed.unmark(batch.speedDmps(row)));
      JudgeLanes.ask(frame, lane, device);
    }
  }

  /// Sets [#firsts], and returns those of them whose devices have nothing unusual going on.
  private long markFirsts(int lanes) {
    long later = 0;
    long unusual = 0;
    for (int lane = 0; lane < lanes; lane++) {
      int flags = device.moveTo(devices[first + lane]).flags();
      device.set(Device.UNFINISHED, true);
      later |= (long) Integer.bitCount(flags & Device.UNFINISHED) << lane;
      unusual |= -(long) Integer.bitCount((flags & ~HARMLESS) ^ SOUND) >>> 63 << lane;
    }
    firsts = -1L >>> -lanes & ~later;
    return firsts & ~unusual;
  }

  /// Those of some lanes whose positions are live and usable, follow the last in good time, and are
  /// due no linger. A branch for each of these would be mispredicted.
  private long withoutDoubts(PositionBatch batch, long lanes, Terms terms) {
    long doubted = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int i = first + Long.numberOfTrailingZeros(rest);
      int row = rows[i];
      device.moveTo(devices[i]);
      long time = batch.timeMillis(row);
      long step = time - device.timeMillis();
      long unequal =
          (batch.seq(row) - 1 ^ device.seq())
              | (Foresight.timeMillis(device.row(), device.filterAt())
                  ^ device.believedTimeMillis());
      long negativeIfDoubted =
          unequal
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
      boolean isPlain =
          operators.isSettled(operators.of(device), device)
              && Sequencer.isOfEpoch(device, batch.epoch(row));
      doubted |= Long.lowestOneBit(rest) & (isPlain ? negativeIfDoubted >> 63 : -1);
    }
    return lanes & ~doubted;
  }

  private void finish(PositionBatch batch, long lanes, Terms terms) {
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest) & (Frame.LANES - 1);
      int row = rows[first + lane];
      long time = batch.timeMillis(row);
      device.moveTo(devices[first + lane]);
      device.change(CLEARED, Device.STEADY | JudgeLanes.moving(frame, lane));
      long step = time - device.timeMillis();
      device.setMissed(device.missed() << 1);
      device.setSeq(device.seq() + 1);
      device.setTimeMillis(time);
      device.setIntervals(Intervals.push(device.intervals(), step));
      device.setHeardAt(Math.max(device.heardAt(), world.arrivalAt(operators.of(device))));
      device.believeLast(
          Halves.pair(batch.latE7(row), batch.lonE7(row)),
          JudgeLanes.place(frame, lane),
          JudgeLanes.marginMeters(frame, lane));
      device.setView(
          world.version,
          Math.max(device.viewUndatedVersion(), terms.undatedVersionAt(time)),
          Math.max(device.viewTimeMillis(), Math.min(time, world.latestViewMillis)));
      foresight.follow(lane, device.row(), device.filterAt(), time);
      device.setPace(Pace.join(device.pace(), Pace.of(time, world.wallMillis), step));
    }
  }
}
