package dev.waypost.legacy.handover;

import static dev.waypost.legacy.frozen.state.Device.BEHIND_BACKLOG;
import static dev.waypost.legacy.frozen.state.Device.BLIND;
import static dev.waypost.legacy.frozen.state.Device.BY_TIME;
import static dev.waypost.legacy.frozen.state.Device.DOUBT;
import static dev.waypost.legacy.frozen.state.Device.EPOCHS;
import static dev.waypost.legacy.frozen.state.Device.FORMER_TIMES;
import static dev.waypost.legacy.frozen.state.Device.GAPS;
import static dev.waypost.legacy.frozen.state.Device.KEEPS_TIME;
import static dev.waypost.legacy.frozen.state.Device.LEAP;
import static dev.waypost.legacy.frozen.state.Device.OUTAGES;
import static dev.waypost.legacy.frozen.state.Device.OVERTAKEN;
import static dev.waypost.legacy.frozen.state.Device.RECORDED;
import static dev.waypost.legacy.frozen.state.Device.REPEATS;
import static dev.waypost.legacy.frozen.state.Device.STARTED;
import static dev.waypost.legacy.frozen.state.Device.STEADY;
import static dev.waypost.legacy.frozen.state.Device.STRAYS;

import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Extras;
import dev.waypost.engine.storage.Spill;

/// Where a device's counter and clock stand, the positions that it holds, and what it waits for.
final class OrderState {
  private OrderState() {}

  static void copy(dev.waypost.legacy.frozen.state.Device from, Device to, Spill spill) {
    to.setEpoch(from.epoch());
    to.setSeq(from.seq());
    to.setTimeMillis(from.timeMillis());
    to.setHeardAt(from.heardAt());
    to.setLateCount(from.lateCount());
    to.addUnobservedDs(from.unobservedDs());
    to.setIntervals(from.intervals());
    to.setMissed(from.missed());
    to.setTraits(from.traits());
    to.setPace(from.pace());
    to.set(Device.STARTED, from.has(STARTED));
    to.set(Device.BY_TIME, from.has(BY_TIME));
    to.set(Device.STEADY, from.has(STEADY));
    to.set(Device.KEEPS_TIME, from.has(KEEPS_TIME));
    to.set(Device.BEHIND_BACKLOG, from.has(BEHIND_BACKLOG));
    to.set(Device.BLIND, from.has(BLIND));
    to.set(Device.RECORDED, from.has(RECORDED));
    to.set(Device.OVERTAKEN, from.has(OVERTAKEN));
    to.set(Device.GAPS, from.has(GAPS));
    to.set(Device.STRAYS, from.has(STRAYS));
    to.set(Device.EPOCHS, from.has(EPOCHS));
    to.set(Device.DOUBT, from.has(DOUBT));
    to.set(Device.FORMER_TIMES, from.has(FORMER_TIMES));
    to.set(Device.OUTAGES, from.has(OUTAGES));
    to.set(Device.LEAP, from.has(LEAP));
    to.set(Device.REPEATS, from.has(REPEATS));
    var extras = from.rows.extras[from.index()];
    if (extras != null) {
      to.rows.extras[to.index()] = Extras.readFrom(Encoded.of(extras::writeTo, spill));
    }
  }
}
