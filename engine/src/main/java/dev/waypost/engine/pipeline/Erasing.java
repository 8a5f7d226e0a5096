package dev.waypost.engine.pipeline;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/// Takes an [ErasedPeriod] out of the engine's state, between two ticks, and nothing else. A device
/// keeps its place in its sequence, its other positions and its other stays. No alert is raised.
public final class Erasing {
  /// @param ended the episodes of the open stays that it has ended
  /// @param judgedMillis the time of the last position that the device had been judged by, or
  ///   absent
  /// @param isGone whether all that was known of the device lay in the period
  public record Outcome(List<String> ended, long judgedMillis, boolean isGone) {
    public static final Outcome NOTHING = new Outcome(List.of(), Position.ABSENT, false);
  }

  private final Pipeline pipeline;
  private final World world;
  private final Device device;
  private final ErasedStays stays;

  public Erasing(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    device = new Device(world);
    stays = new ErasedStays(pipeline, device);
  }

  /// @param overlapping the episodes of open stays that overlap the period by their corrected times
  public Outcome erase(ErasedPeriod period, Set<String> overlapping) {
    Erasure order = period.order();
    Operator operator = world.operators.find(order.operator());
    if (operator == null) {
      return Outcome.NOTHING;
    }
    operator.arrears.dropRows(
        (job, row) -> {
          long millis = row.timeMillis() == Position.ABSENT ? job.wallMillis() : row.timeMillis();
          return period.covers(millis, millis, job.wallMillis())
              && order.names(row.array(), row.offset());
        });
    Outcome outcome = Outcome.NOTHING;
    if (order.device() == null) {
      eraseAll(operator, period);
    } else if (pipeline.table.findOrResume(keyOf(order), device)) {
      outcome = eraseDevice(period, overlapping);
      pipeline.table.retireUnheard();
    }
    if (order.device() == null || outcome.isGone) {
      pipeline.jobSweep.forget(key -> order.names(key, 0));
    }
    pipeline.table.renameVacant(key -> order.names(key, 0));
    return outcome;
  }

  /// Ends the open stays that the device's positions have carried into one of its erased periods,
  /// or over it.
  public Outcome endStays(Erasure order) {
    if (!pipeline.table.find(keyOf(order), device) || judgedMillis() < order.fromMillis()) {
      return Outcome.NOTHING;
    }
    List<String> ended = stays.end(millis -> millis < order.endMillis(), Set.of());
    return new Outcome(ended, judgedMillis(), false);
  }

  /// Has the ticks that follow end each stay at the very position that would carry it into a
  /// period.
  public ErasedCrossings watch(long endMillis, Function<byte[], List<Erasure>> ordersByKey) {
    var crossings = new ErasedCrossings(pipeline, endMillis, ordersByKey);
    world.erasedSteps = crossings;
    return crossings;
  }

  /// Whether the device has an open stay that [#endStays] may yet end.
  public boolean hasStayBeforeEndOf(Erasure order) {
    return pipeline.table.find(keyOf(order), device) && stays.anyBeganBefore(order.endMillis());
  }

  private static byte[] keyOf(Erasure order) {
    return DeviceKey.of(order.operator(), requireNonNull(order.device()));
  }

  /// A shard that hears of the order late may have devices of the next operator of that name.
  private void eraseAll(Operator operator, ErasedPeriod period) {
    operator.retired.forget(_ -> true);
    operator.openings.replace(Map.of());
    for (int index = 0; index < pipeline.table.size(); index++) {
      if (!device.moveTo(index).has(Device.VACANT) && device.operatorIndex() == operator.index) {
        eraseDevice(period, Set.of());
      }
    }
  }

  private Outcome eraseDevice(ErasedPeriod period, Set<String> overlapping) {
    pipeline.lateVisits.smallGaps.open(device);
    var places = new ErasedPlaces(world, device, period);
    long judgedMillis = judgedMillis();
    boolean losesPlace = device.has(Device.PLACED) && places.covers(judgedMillis);
    // A stay that was last seen before the period may yet prove to have ended before it.
    List<String> ended =
        stays.end(
            millis -> losesPlace || places.covers(millis, Math.max(millis, judgedMillis)),
            overlapping);
    if (places.coversAll()) {
      // The zones of an erased operator's successor have other revisions, and times do not repeat.
      if (period.order().device() != null && !device.has(Device.BY_TIME)) {
        device.operator().retired.addErased(device);
      }
      Forgetting.remove(pipeline, device);
      return new Outcome(ended, judgedMillis, true);
    }
    places.erase();
    Sequencer.tidy(device);
    pipeline.waits.countWaiting(device);
    pipeline.timers.wakeBy(device, world.clock);
    world.meter.charge(device, 0);
    return new Outcome(ended, judgedMillis, false);
  }

  private long judgedMillis() {
    return device.has(Device.PLACED | Device.INSIDE)
        ? device.believedTimeMillis()
        : Position.ABSENT;
  }
}
