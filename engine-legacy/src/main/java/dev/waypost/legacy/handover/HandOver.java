package dev.waypost.legacy.handover;

import static java.util.stream.Collectors.toMap;

import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Arrears;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.legacy.frozen.pipeline.Upgrade;
import dev.waypost.legacy.frozen.state.Arrears.Queued;
import dev.waypost.legacy.frozen.state.Arrears.Retire;
import dev.waypost.legacy.frozen.tick.Rules;
import dev.waypost.model.DeviceKey;
import java.util.Map;
import java.util.stream.Stream;

/// Builds an engine of rules 4 that goes on where a frozen one stands. It raises no alert and ends
/// no wait. What it builds depends only on the state that a checkpoint would hold, so every replica
/// builds the same.
public final class HandOver {
  private static final Map<String, dev.waypost.legacy.frozen.tick.Counter> FROZEN_COUNTERS =
      Stream.of(dev.waypost.legacy.frozen.tick.Counter.values())
          .collect(toMap(Enum::name, each -> each));

  private final dev.waypost.legacy.frozen.pipeline.Pipeline from;
  private final Pipeline to;
  private final World world;

  private HandOver(dev.waypost.legacy.frozen.pipeline.Pipeline from, Spill spill) {
    this.from = from;
    to = new Pipeline(from.world.catalog, spill);
    world = to.world;
    world.rules = dev.waypost.model.Rules.V4;
  }

  public static Engine from(dev.waypost.legacy.frozen.Engine frozen, Spill spill) {
    Upgrade.follow(Rules.V3, frozen.pipeline);
    HandOver handOver = new HandOver(frozen.pipeline, spill);
    handOver.copyShared();
    handOver.copyDevices();
    for (Counter counter : Counter.values()) {
      handOver.world.count(counter, counter.isGauge() ? 0 : count(frozen, counter));
    }
    return new Engine(handOver.to);
  }

  /// What a frozen engine has under a counter's name, or 0 if it has no such counter.
  public static long count(dev.waypost.legacy.frozen.Engine frozen, Counter counter) {
    var own = FROZEN_COUNTERS.get(counter.name());
    return own == null ? 0 : frozen.count(own);
  }

  private void copyShared() {
    world.clock = from.world.clock;
    world.wallMillis = from.world.wallMillis;
    world.version = from.world.version;
    world.amendments.addAll(from.world.amendments);
    world.reclassifications.addAll(from.world.reclassifications);
    world.operators.configure(world.version);
    RetiredDevices retired = new RetiredDevices(from.world.aside(), world.aside());
    for (var operator : from.world.operators.select(null)) {
      Operator own = world.operators.named(operator.name);
      copy(operator, own);
      retired.copy(operator, own, world.wallMillis);
    }
    to.sweep.readFrom(Encoded.of(from.sweep::writeTo, world.spill));
    to.digest.value = from.digest.value;
  }

  private static void copy(dev.waypost.legacy.frozen.state.Operator from, Operator to) {
    to.clock.pause(from.pausedMillis);
    to.clock.backlogRefusedAt = from.backlogRefusedAt;
    to.sweptDeepAt = from.sweptDeepAt;
    to.setLastVersions(from.lastUndatedVersion, from.lastDatedVersion);
    to.latestEffectiveMillis = from.latestEffectiveMillis;
    to.gracedVersion = from.gracedVersion;
    to.gracedMillis = from.gracedMillis;
    to.reclassified.putAll(from.reclassified);
    to.arrears.credit = Math.min(0, from.arrears.credit);
    for (var job : from.arrears.queue) {
      to.arrears.add(
          switch (job) {
            case Queued rows ->
                new Arrears.Queued(
                    rows.rows(),
                    rows.count(),
                    rows.wallMillis(),
                    rows.version(),
                    rows.backlog(),
                    rows.price());
            case Retire retire -> new Arrears.Retire(retire.key(), null);
          });
    }
  }

  private void copyDevices() {
    var source = new dev.waypost.legacy.frozen.state.Device(from.world);
    Device target = new Device(world);
    to.table.reserve(from.table.size());
    for (int index = 0; index < from.table.size(); index++) {
      if (!source.moveTo(index).has(dev.waypost.legacy.frozen.state.Device.VACANT)) {
        byte[] key = source.key();
        target.moveTo(to.table.add(DeviceKey.tableHash(key, 0)));
        target.create(key, 0, world.operators.get(source.operatorIndex()));
        OrderState.copy(source, target, world.spill);
        TrackState.copy(source, target);
        ZoneState.copy(source, target, world.spill);
        target.setWakeAt(source.wakeAt());
        to.jobSweep.admit(target);
        if (target.has(Device.JOBS)) {
          target.unplace(); // The old rules may have judged it with such a zone unseen.
        }
        to.adopt(target);
        to.sweep.cursor += index < from.sweep.cursor ? 1 : 0;
      }
    }
    world.meter.restore();
  }
}
