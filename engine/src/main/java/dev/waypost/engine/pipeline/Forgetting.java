package dev.waypost.engine.pipeline;

import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Takes an [Erasure] out of the engine's state as release 0.4.0 did, for the entries that it
/// logged. [Erasing] does so for later ones.
public final class Forgetting {
  private final Pipeline pipeline;
  private final Erasure order;
  private final Device device;

  public Forgetting(Pipeline pipeline, Erasure order) {
    this.pipeline = pipeline;
    this.order = order;
    device = new Device(pipeline.world);
  }

  /// Returns false if the device has moved on since the period, and so keeps its open stays.
  ///
  /// @param afresh whether one of its open stays is known to overlap the period
  public boolean run(boolean afresh) {
    Operator operator = pipeline.world.operators.find(order.operator());
    if (operator == null) {
      return true;
    }
    operator.arrears.dropRows(this::covers);
    String name = order.device();
    if (name == null) {
      removeAll(operator);
      return true;
    }
    byte[] key = DeviceKey.of(order.operator(), name);
    operator.retired.forget(hash -> hash == DeviceKey.hash(key, 0));
    if (!pipeline.table.find(key, device)) {
      return true;
    }
    if (afresh || isAtThePeriod()) {
      remove(pipeline, device);
      return true;
    }
    pipeline.lateVisits.smallGaps.open(device);
    forgetOldPlaces();
    return false;
  }

  private boolean covers(Arrears.Queued job, PositionCursor row) {
    long millis = row.timeMillis() == Position.ABSENT ? job.wallMillis() : row.timeMillis();
    return order.overlaps(millis, millis) && order.names(row.array(), row.offset());
  }

  private void removeAll(Operator operator) {
    operator.retired.forget(_ -> true);
    for (int index = 0; index < pipeline.table.size(); index++) {
      if (!device.moveTo(index).has(Device.VACANT) && device.operatorIndex() == operator.index) {
        remove(pipeline, device);
      }
    }
  }

  /// Whether its last place is of the period, or any position that it has yet to be judged by.
  private boolean isAtThePeriod() {
    Pulse pulse = pipeline.world.watches.pulses.get(device.index());
    long believed = device.has(Device.PLACED) ? device.believedTimeMillis() : device.timeMillis();
    return order.overlaps(
            Math.min(believed, device.timeMillis()), Math.max(believed, device.newestMillis()))
        || (pulse != null && order.overlaps(pulse.timeMillis, pulse.timeMillis))
        || (device.has(Device.LEDGER) && holdsPositions(device.ledger()))
        || (device.has(Device.OUTAGES)
            && device.outages().active.stream().anyMatch(this::isBeingFilled));
  }

  private boolean holdsPositions(Ledger ledger) {
    return Stream.concat(ledger.held.all().stream(), Stream.ofNullable(ledger.interrupted))
        .anyMatch(run -> run.isTimed() && order.overlaps(run.fromMillis, run.toMillis));
  }

  private boolean isBeingFilled(Outage outage) {
    return touches(outage) && (outage.hasUnread() || outage.reading != null);
  }

  private boolean touches(Outage outage) {
    Fix last = outage.following.isEmpty() ? outage.next : outage.following.getLast();
    return order.overlaps(
        outage.previous == null ? Long.MIN_VALUE : outage.previous.timeMillis, last.timeMillis);
  }

  /// Those at the ends of its runs, and on either side of its outages.
  private void forgetOldPlaces() {
    if (device.has(Device.LEDGER)) {
      Ledger ledger = device.ledger();
      ledger.judged.forEach(this::forgetEnds);
      ledger.spent.forEach(this::forgetEnds);
      forgetEnds(ledger.replayed);
      ledger.unheard.fixes.removeIf(fix -> order.overlaps(fix.timeMillis, fix.timeMillis));
    }
    if (device.has(Device.OUTAGES)) {
      device.outages().forgetIf(this::touches);
      device.outages().retrace = null; // A review sees to its stragglers instead.
      for (Outage outage : device.outages().active) {
        forgetEnds(outage.from);
        forgetEnds(outage.to);
      }
      pipeline.timers.wakeBy(device, pipeline.world.clock);
    }
  }

  private void forgetEnds(@Nullable Run run) {
    if (run != null && order.overlaps(run.fromMillis, run.fromMillis)) {
      run.fromPlace = Run.NOWHERE;
    }
    if (run != null && order.overlaps(run.toMillis, run.toMillis)) {
      run.toPlace = Run.NOWHERE;
    }
  }

  /// The reverse of [Pipeline#adopt].
  static void remove(Pipeline pipeline, Device device) {
    Operator operator = device.operator();
    operator.arrears.overdue.clear(device.index());
    pipeline.world.askers.remove(new Askers.Asker(operator.name, device.name()));
    operator.tally.openPairs -= device.episodeCount();
    pipeline.world.count(Counter.HELD, -device.waitingPositions());
    if (device.has(Device.WAITING)) {
      operator.waiting--;
      pipeline.world.count(Counter.DEVICES_WAITING, -1);
    }
    pipeline.table.remove(device);
  }
}
