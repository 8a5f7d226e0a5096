package dev.waypost.engine.query;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.Revisions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Works out an edit's status a slice of devices at a time, so that entries can be applied in
/// between. Right after a large redraw, a whole shard would take a fifth of a second.
public final class EditCensus implements EngineQuestions.Sliced<EditStatus> {
  private static final int SLICE_ROWS = 4_096;
  private static final int MOST_SHAPES = 32;

  private final Pipeline pipeline;
  private final World world;
  private final Device device;
  private final @Nullable String operator;
  private final long version;

  /// Round every shape that the edited zones have had, unless those are many.
  private final @Nullable List<Bounds> area;

  private int next;
  private long awaited;

  EditCensus(Pipeline pipeline, @Nullable String operator, long version) {
    this.pipeline = pipeline;
    this.world = pipeline.world;
    this.device = new Device(world);
    this.operator = operator;
    this.version = version;
    boolean known = version > 0 && version <= world.catalog.version();
    this.area = known ? area(world.revisions, version) : null;
    next = known ? 0 : Integer.MAX_VALUE;
  }

  private static @Nullable List<Bounds> area(Revisions revisions, long version) {
    List<Bounds> area = new ArrayList<>();
    int shapes = 0;
    for (int made = revisions.firstOf(version); made < revisions.endOf(version); made++) {
      for (int each = made; each != Revisions.NONE; each = revisions.previous(each)) {
        if (++shapes > MOST_SHAPES) {
          return null;
        }
        if (!revisions.deleted(each)) {
          area.add(revisions.bounds(each));
        }
      }
    }
    return area;
  }

  @Override
  public @Nullable EditStatus advance() {
    int size = pipeline.table.size();
    for (int left = SLICE_ROWS; left > 0 && next < size; left--) {
      device.moveTo(next++);
      awaited += mayBeAwaited() && pipeline.silence.awaits(device, version) ? 1 : 0;
    }
    if (next < size) {
      return null;
    }
    long reclassified =
        world.operators.select(operator).stream()
            .mapToLong(each -> each.reclassified.getOrDefault(version, 0L))
            .sum();
    return new EditStatus(reclassified, awaited);
  }

  private boolean mayBeAwaited() {
    Operator own = device.operator();
    boolean behind =
        device.viewUndatedVersion() < version
            || device.viewTimeMillis() < own.latestEffectiveMillis
            || device.isBehindEdits();
    return behind
        && device.has(Device.PLACED)
        && (operator == null || own.name.equals(operator))
        && (area == null || device.has(Device.IN_MARGIN | Device.QUIET) || isIn(area));
  }

  private boolean isIn(List<Bounds> boxes) {
    for (Bounds box : boxes) {
      if (box.contains(device.placeLonE7(), device.placeLatE7())) {
        return true;
      }
    }
    return false;
  }
}
