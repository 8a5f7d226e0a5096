package dev.waypost.engine.pipeline;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.ErasedSteps;
import dev.waypost.model.Erasure;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// The [ErasedSteps] of a shard's erasures, and the stays that they have ended.
public final class ErasedCrossings implements ErasedSteps {
  /// @param judgedMillis the time of the device's last position before the period
  public record Crossing(Erasure order, List<String> ended, long judgedMillis) {}

  private final Pipeline pipeline;
  private final long endMillis;
  private final Function<byte[], List<Erasure>> ordersByKey;
  private final List<Crossing> crossings = new ArrayList<>(0);

  /// @param endMillis no period reaches this far, so the time alone lets a live device pass
  ErasedCrossings(Pipeline pipeline, long endMillis, Function<byte[], List<Erasure>> ordersByKey) {
    this.pipeline = pipeline;
    this.endMillis = endMillis;
    this.ordersByKey = ordersByKey;
  }

  @Override
  public boolean endsStays(Device device, long nextMillis) {
    return crossed(device, nextMillis) != null;
  }

  @Override
  public void endStays(Device device, long nextMillis, IntPredicate isEndedByEdit) {
    Erasure order = crossed(device, nextMillis);
    if (order != null) {
      List<String> ended =
          new ErasedStays(pipeline, device)
              .close(millis -> millis < order.endMillis(), Set.of(), isEndedByEdit);
      crossings.add(new Crossing(order, ended, device.believedTimeMillis()));
    }
  }

  /// Ends the watch, and returns what it has found.
  public List<Crossing> stop() {
    pipeline.world.erasedSteps = null;
    return crossings;
  }

  private @Nullable Erasure crossed(Device device, long nextMillis) {
    long lastMillis = device.believedTimeMillis();
    if (lastMillis < endMillis && device.has(Device.INSIDE)) {
      for (Erasure order : ordersByKey.apply(device.key())) {
        if (order.device() != null
            && lastMillis < order.endMillis()
            && order.overlaps(lastMillis, nextMillis)) {
          return order;
        }
      }
    }
    return null;
  }
}
