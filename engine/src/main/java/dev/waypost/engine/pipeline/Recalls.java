package dev.waypost.engine.pipeline;

import dev.waypost.engine.order.Inquiries;
import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.recall.Askers.Asker;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.state.Device;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// Where an engine's [Inquiries] meet whoever has its saved positions.
public final class Recalls {
  private final Pipeline pipeline;
  private final Askers askers;
  private final Device device;
  private final List<Recall> given = new ArrayList<>();

  public Recalls(Pipeline pipeline) {
    this.pipeline = pipeline;
    askers = pipeline.world.askers;
    device = new Device(pipeline.world);
  }

  /// Says that the caller will see to it that each look-up is answered.
  public void expect() {
    askers.answered = true;
  }

  /// Has the engine keep positions there instead, and answer within each tick.
  public void answerFrom(KeptTracks kept) {
    expect();
    askers.kept = kept;
  }

  /// Whether any device may be waiting for one. For any thread.
  public boolean areAwaited() {
    return !askers.isEmpty();
  }

  /// See [Askers#first].
  public List<Asker> askers(int each) {
    return askers.first(each);
  }

  /// What a device asks, if it still does. This changes nothing.
  public Optional<LookUp> lookUpOf(Asker asker) {
    return findsWaiting(asker)
        ? Optional.of(pipeline.inquiries.lookUpOf(device))
        : Optional.empty();
  }

  /// For the next tick to take, which must follow at once, on every replica alike.
  public void give(List<Recall> recalls) {
    given.addAll(recalls);
  }

  private void take(Recall recall) {
    if (findsWaiting(new Asker(recall.operator(), recall.device()))) {
      try {
        pipeline.inquiries.take(device, recall);
      } catch (RuntimeException e) {
        pipeline.onFault(device, e);
      }
    }
  }

  /// One that has been retired, or has started afresh, is struck off here.
  private boolean findsWaiting(Asker asker) {
    boolean waits =
        pipeline.table.find(DeviceKey.of(asker.operator(), asker.device()), device)
            && Inquiries.isAwaited(device);
    if (!waits) {
      askers.remove(asker);
    }
    return waits;
  }

  /// Ends a tick that had these rows, by taking its answers.
  public void settle(PositionBatch rows, CatchUp catchUp) {
    if (!given.isEmpty()) {
      given.forEach(this::take);
      given.clear();
      catchUp.run();
    }
    KeptTracks kept = askers.kept;
    if (kept == null) {
      return;
    }
    kept.add(rows, pipeline.world.wallMillis);
    while (!askers.isEmpty()) {
      for (Asker asker : askers(Integer.MAX_VALUE)) {
        lookUpOf(asker).map(kept::answer).ifPresent(this::take);
      }
      catchUp.run();
    }
  }
}
