package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Device;
import dev.waypost.fleet.world.Town;
import dev.waypost.model.DeviceKey;

/// Takes one device's positions, one after another: its true place plus its receiver's error.
public final class Tracker {
  private final byte[] key;
  private final Town town;
  private final Route route;
  private final Receiver receiver;
  private final int intervalMillis;
  private long nextMillis;
  private int seq;

  public Tracker(Device device) {
    key = DeviceKey.of(device.operator(), device.name());
    town = device.district().town();
    route = new Route(device);
    receiver = new Receiver(device);
    intervalMillis = device.scenario().intervalMillis();
    nextMillis = device.firstMillis();
  }

  /// The last position's `seq`, or 0 before the first.
  public int seq() {
    return seq;
  }

  /// Takes positions up to and including `wanted`.
  public void advanceTo(int wanted) {
    for (; seq < wanted; seq++, nextMillis += intervalMillis) {
      route.advanceTo(nextMillis);
      receiver.measure(route.speedMps());
    }
  }

  public Route route() {
    return route;
  }

  public double measuredX() {
    return route.x() + receiver.errorX();
  }

  public double measuredY() {
    return route.y() + receiver.errorY();
  }

  /// Whether the last position was part of a multipath jump.
  public boolean isJumping() {
    return receiver.isJumping();
  }

  long nextMillis() {
    return nextMillis;
  }

  Fix next() {
    advanceTo(seq + 1);
    return new Fix(
        key,
        seq,
        nextMillis - intervalMillis,
        town.latE7(measuredY()),
        town.lonE7(measuredX()),
        receiver.accuracyDm(),
        receiver.speedDmps());
  }
}
