package dev.waypost.engine.pipeline;

import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.PositionBatch;
import java.util.Objects;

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
          going = retire(retire);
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

  /// It meets the zones of when it was ordered, as the rows behind it meet those of their arrival.
  private boolean retire(Arrears.Retire job) {
    Arrears.Moment now = world.moment();
    Arrears.Moment ordered = Objects.requireNonNullElse(job.ordered(), now);
    world.wallMillis = ordered.wallMillis();
    boolean isDone = retirement.retire(job.key(), world.undatedBy(ordered.version()));
    world.wallMillis = now.wallMillis();
    return isDone;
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
