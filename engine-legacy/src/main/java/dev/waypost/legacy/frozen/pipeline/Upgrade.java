package dev.waypost.legacy.frozen.pipeline;

import dev.waypost.legacy.frozen.state.Device;
import dev.waypost.legacy.frozen.state.World;
import dev.waypost.legacy.frozen.tick.Counter;
import dev.waypost.legacy.frozen.tick.Rules;

/// Brings an engine's state to newer rules, at the first entry that names them.
public final class Upgrade {
  private Upgrade() {}

  public static void follow(Rules rules, Pipeline pipeline) {
    World world = pipeline.world;
    if (rules.compareTo(world.rules) < 0) {
      throw new IllegalArgumentException("rules " + rules + " cannot follow " + world.rules);
    }
    boolean leavesV1 = world.isV1();
    boolean entersV3 = world.isBeforeV3() && !rules.isBeforeV3();
    world.rules = rules;
    if (leavesV1) {
      leaveV1(pipeline);
    }
    if (entersV3) {
      takeViewsBack(pipeline);
      world.operators.select(null).forEach(each -> each.endGrace(world.version, world.wallMillis));
    }
  }

  /// Replicas may have started from different checkpoints of release 0.1.0, so whatever that
  /// release did not save starts afresh here.
  private static void leaveV1(Pipeline pipeline) {
    World world = pipeline.world;
    Device device = new Device(world);
    for (int index = 0; index < pipeline.table.size(); index++) {
      upgrade(device.moveTo(index));
    }
    world.counts[Counter.DEVICES_SET_ASIDE.ordinal()] = 0;
  }

  private static void upgrade(Device device) {
    device.clearWordsSinceV1();
    if (device.has(Device.SET_ASIDE)) {
      device.set(Device.SET_ASIDE, false);
      device.unplace();
    }
  }

  /// Earlier rules left a device's view at any wrong date that its clock had once shown.
  private static void takeViewsBack(Pipeline pipeline) {
    Device device = new Device(pipeline.world);
    for (int index = 0; index < pipeline.table.size(); index++) {
      device.moveTo(index).takeViewBack(Math.max(device.timeMillis(), pipeline.world.wallMillis));
      device.keepDatesMet();
    }
  }
}
