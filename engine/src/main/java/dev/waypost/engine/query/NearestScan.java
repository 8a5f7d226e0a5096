package dev.waypost.engine.query;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.geo.shape.Ground;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/// Finds an operator's devices that were last believed to be nearest to a point, a slice of rows at
/// a time.
public final class NearestScan implements EngineQuestions.Sliced<List<NearestScan.Found>> {
  private static final int SLICE_ROWS = 8_192;

  /// What it costs, in rows, to keep a device or to work out where its silence leaves it.
  private static final int DEVICE_ROWS = 16;

  /// A device, and its distance over the ground.
  public record Found(DevicePlace place, double meters) {
    public static final Comparator<Found> ORDER =
        Comparator.comparingDouble(Found::meters).thenComparing(found -> found.place.device());
  }

  private final Pipeline pipeline;
  private final Device device;
  private final @Nullable Operator operator;
  private final int lonE7;
  private final int latE7;
  private final int wanted;

  /// The farthest on top.
  private final PriorityQueue<Found> nearest = new PriorityQueue<>(Found.ORDER.reversed());

  private int next;

  NearestScan(Pipeline pipeline, String operator, int lonE7, int latE7, int wanted) {
    this.pipeline = pipeline;
    this.operator = pipeline.world.operators.find(operator);
    this.lonE7 = lonE7;
    this.latE7 = latE7;
    this.wanted = wanted;
    device = new Device(pipeline.world);
  }

  @Override
  public @Nullable List<Found> advance() {
    if (operator == null) {
      return List.of();
    }
    for (long left = SLICE_ROWS; left > 0 && next < pipeline.table.size(); left--) {
      if (device.moveTo(next++).operatorIndex() == operator.index && device.has(Device.PLACED)) {
        left -= consider();
      }
    }
    return next < pipeline.table.size() ? null : nearest.stream().sorted(Found.ORDER).toList();
  }

  /// Returns the work that it took, in rows.
  private int consider() {
    int work = device.has(Device.QUIET) ? DEVICE_ROWS + device.episodeCount() : 1;
    Device left = pipeline.silence.asLeft(device);
    double meters = Ground.meters(lonE7, latE7, left.lonE7(), left.latE7());
    if (nearest.size() == wanted && meters > nearest.element().meters) {
      return work;
    }
    nearest.add(new Found(Queries.place(left), meters));
    if (nearest.size() > wanted) {
      nearest.remove();
    }
    return work + DEVICE_ROWS;
  }
}
