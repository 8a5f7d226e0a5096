package dev.waypost.engine.pipeline;

import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.recall.Askers.Asker;
import dev.waypost.engine.recall.KeptExits;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.ZonesLeft;
import dev.waypost.model.DeviceKey;
import java.util.Optional;

/// Where the questions of an engine's [ZonesLeft] meet whoever has its log of alerts.
public final class ExitRecalls {
  private final Pipeline pipeline;
  private final ZonesLeft zonesLeft;
  private final Device device;

  public ExitRecalls(Pipeline pipeline) {
    this.pipeline = pipeline;
    zonesLeft = pipeline.world.zonesLeft;
    device = new Device(pipeline.world);
  }

  /// Has the engine keep its exits there instead, so that no device waits.
  public void answerFrom(KeptExits kept) {
    zonesLeft.kept = kept;
  }

  public Askers askers() {
    return zonesLeft.askers;
  }

  /// What a device asks, if it still does. This changes no state.
  public Optional<PossibleExits> questionOf(Asker asker) {
    if (findsWaiting(asker)) {
      return zonesLeft.questionOf(device);
    }
    askers().remove(asker);
    return Optional.empty();
  }

  /// For between two ticks, on every replica alike.
  public void give(PossibleExits answer) {
    var asker = new Asker(answer.operator(), answer.device());
    askers().remove(asker);
    if (findsWaiting(asker)) {
      zonesLeft.take(device, answer);
      zonesLeft.list(device);
    }
  }

  private boolean findsWaiting(Asker asker) {
    return pipeline.table.find(DeviceKey.of(asker.operator(), asker.device()), device)
        && ZonesLeft.isAwaited(device);
  }
}
