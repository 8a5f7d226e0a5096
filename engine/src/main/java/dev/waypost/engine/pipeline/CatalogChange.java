package dev.waypost.engine.pipeline;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Handles;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Consumer;

/// Readies every device for the next generation of the catalog. All state that holds a handle must
/// be reached from [#renumber].
public final class CatalogChange {
  private final Pipeline pipeline;
  private final Survivors survivors;
  private final Horizon horizon;
  private final ZoneView view = new ZoneView();

  public CatalogChange(Pipeline pipeline, Survivors survivors) {
    this.pipeline = pipeline;
    this.survivors = survivors;
    horizon = survivors.horizon();
  }

  /// Leaves no episode or tentative under a revision that is dropped. That raises alerts only for a
  /// device that those edits have yet to reach.
  ///
  /// @param alertsOffset where the alerts of this change begin
  public void catchUp(int alertsOffset) {
    forEachDevice(
        pipeline,
        device -> {
          if (pipeline.world.has(Provision.TENTATIVE_EXITS_OUTLAST_REVISIONS)) {
            carryExitsOver(device);
          }
          if (horizon.isAfter(device.view(view)) || !Handles.survive(device, survivors)) {
            catchUp(device);
          }
        });
    if (pipeline.world.has(Provision.ALERTS_CARRY_DROPPED_ZONES)) {
      var dropped = new DroppedZones(pipeline.world, survivors);
      pipeline.world.alerts.setDroppedZonesFrom(alertsOffset, dropped::namedBy);
      Consumer<Device> keep = dropped::keepFor;
      forEachDevice(pipeline, keep.andThen(dropped::noteOpenings));
      pipeline.world.operators.select(null).forEach(dropped::keepOpenings);
    }
  }

  /// A tentative exit is judged by its stay's present revision, and so needs no earlier one.
  private void carryExitsOver(Device device) {
    Tentatives all = device.rows.tentatives;
    for (int node = all.first(device.index()); node != Tentatives.NONE; node = all.next(node)) {
      if (all.kind(node) == Tentatives.Kind.EXIT && !survivors.keeps(all.revision(node))) {
        Episodes open = device.episodes();
        int zone = pipeline.world.revisions.zone(all.revision(node));
        if (open != null && open.find(zone) != Episodes.NONE) {
          all.setRevision(node, open.revision(open.find(zone)));
        }
      }
    }
  }

  private void catchUp(Device device) {
    try {
      pipeline.silence.reclassifyAt(device, survivors);
      pipeline.waits.attend(device);
      if (pipeline.world.has(Provision.THE_LOG_ALONE_DECIDES)
          && !Handles.survive(device, survivors)) {
        // A wait has ended, and its positions have met a revision that is dropped.
        pipeline.silence.reclassifyAt(device, survivors);
        pipeline.timers.wakeBy(device, pipeline.world.clock);
      }
    } catch (RuntimeException e) {
      pipeline.onFault(device, e);
      pipeline.silence.reclassifyAt(device, survivors);
    }
    pipeline.world.meter.charge(device, 0);
  }

  /// Afterwards the pipeline can only be captured.
  public void renumber() {
    forEachDevice(pipeline, this::renumber);
    if (pipeline.world.has(Provision.RETIRED_ARE_RENUMBERED)) {
      Device standIn = new Device(pipeline.world.aside()).moveTo(0);
      for (Operator operator : pipeline.world.operators.select(null)) {
        // Only the hash of a retired device's key is known.
        byte[] key = DeviceKey.of(operator.name, "retired");
        operator.retired.changeExtras(
            () -> {
              standIn.rows.clear(0);
              standIn.create(key, 0, operator);
              return standIn;
            },
            this::renumber);
      }
    }
  }

  private void renumber(Device device) {
    pipeline.lateVisits.renumber(device, survivors);
    pipeline.mender.renumber(device, survivors);
    Handles.renumber(device, survivors);
  }

  /// The zones in which an edit has given some device an alert since its last position. That
  /// position would open the next stay too, so the revisions' numbers alone tell the two apart.
  public static IntSet zonesOfSilentDevices(Pipeline pipeline) {
    IntSet zones = new IntOpenHashSet();
    forEachDevice(pipeline, device -> PairTimes.forEachZone(device, zones::add));
    return zones;
  }

  static void forEachDevice(Pipeline pipeline, Consumer<Device> action) {
    Device device = new Device(pipeline.world);
    for (int index = 0; index < pipeline.table.size(); index++) {
      if (!device.moveTo(index).has(Device.VACANT)) {
        action.accept(device);
        pipeline.world.pasts.packIdle();
      }
    }
  }
}
