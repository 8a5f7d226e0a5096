package dev.waypost.legacy.frozen.pipeline;

import dev.waypost.legacy.frozen.state.Arrears;
import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.Meter;
import dev.waypost.legacy.frozen.state.Operator;
import dev.waypost.legacy.frozen.state.World;
import dev.waypost.legacy.frozen.tick.Limits;
import dev.waypost.model.PositionBatch;

/// Does the work in each operator's [Arrears], oldest first, for as long as its credit lasts.
public final class CatchUp {
  private final Pipeline pipeline;
  private final World world;
  private final Meter meter;
  private final Arrivals arrivals;
  private final Retirement retirement;
  private final Device device;
  private final PositionBatch batch = new PositionBatch();

  public CatchUp(Pipeline pipeline, Arrivals arrivals) {
    this.pipeline = pipeline;
    this.arrivals = arrivals;
    world = pipeline.world;
    meter = world.meter;
    retirement = new Retirement(pipeline);
    device = new Device(world);
  }

  /// Ends a tick.
  public void run() {
    for (Operator operator : meter.queueing()) {
      operator.arrears.seal();
      serve(operator);
    }
    meter.end();
  }

  private void serve(Operator operator) {
    Arrears arrears = operator.arrears;
    for (int index = arrears.overdue.nextSetBit(0);
        index >= 0 && !meter.isSpent(operator);
        index = arrears.overdue.nextSetBit(index + 1)) {
      arrears.overdue.clear(index);
      attend(device.moveTo(index));
    }
    if (!arrears.overdue.isEmpty()) {
      return;
    }
    pipeline.sweep.forgetPutOff(operator);
    boolean going = true;
    while (going && arrears.hasQueue() && !meter.isSpent(operator)) {
      switch (arrears.first()) {
        case Arrears.Queued queued -> take(operator, queued);
        case Arrears.Retire retire -> {
          going = retirement.retire(retire.key());
          if (going) {
            arrears.removeFirst();
          }
        }
      }
    }
  }

  private void attend(Device overdue) {
    overdue.setWakeAt(Limits.NEVER);
    try {
      if (pipeline.lateVisits.resume(overdue)) {
        pipeline.sweep.visitPutOff(overdue);
        pipeline.waits.attend(overdue);
      }
    } catch (RuntimeException e) {
      pipeline.onFault(overdue, e);
    }
    meter.chargePriced(overdue, Meter.WAKE_WORK);
  }

  /// The rows meet the wall clock of their arrival, as they would have then.
  private void take(Operator operator, Arrears.Queued queued) {
    long wallMillis = world.wallMillis;
    world.wallMillis = queued.wallMillis();
    int taken =
        arrivals.takeQueued(batch.decode(queued.rows(), 0, queued.rows().length), operator, queued);
    world.wallMillis = wallMillis;
    operator.arrears.removeRows(taken, taken < batch.size() ? batch.offset(taken) : batch.end());
    arrivals.putBack(batch, operator, queued);
  }
}
