package dev.waypost.engine;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.util.Arrays;

/// Decodes a batch of rows, finds each one's device and starts it down the pipeline.
///
/// Devices report in no useful order, so nearly every look-up waits for memory. Rows are taken a
/// group at a time, and the slots and then the rows of the whole group are read first, in loops
/// short enough that the processor has all those reads in flight at once.
final class Arrivals {
  private static final int GROUP = 64;

  private final Pipeline pipeline;
  private final World world;
  private final DeviceTable table;
  private final Device device;
  private final PositionCursor cursor = new PositionCursor();
  private final Fix[] fixes = new Fix[GROUP];
  private final long[] hashes = new long[GROUP];
  private final int[] offsets = new int[GROUP];
  private final int[] guesses = new int[GROUP];
  private long lastEditMillis;

  /// Keeps the early reads from being optimised away.
  long touched;

  Arrivals(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    table = pipeline.table;
    device = new Device(world);
    Arrays.setAll(fixes, _ -> new Fix());
  }

  void take(byte[] rows, int offset, int length) {
    cursor.wrap(rows, offset, length);
    lastEditMillis = world.version == 0 ? 0 : world.catalog.editTimeMillis(world.version);
    for (int count = decode(); count > 0; count = decode()) {
      readAhead(count);
      for (int i = 0; i < count; i++) {
        arrive(rows, offsets[i], hashes[i], fixes[i]);
      }
      world.count(Counter.POSITIONS, count);
    }
  }

  private int decode() {
    int count = 0;
    for (; count < GROUP && cursor.next(); count++) {
      fixes[count].read(cursor, world.wallMillis);
      hashes[count] = cursor.keyHash();
      offsets[count] = cursor.offset();
    }
    return count;
  }

  private void readAhead(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touchSlot(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      guesses[i] = table.guess(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += guesses[i] == DeviceTable.NONE ? 0 : table.touchRow(guesses[i]);
    }
    touched += sum;
    for (int i = 0; i < count; i++) {
      if (guesses[i] != DeviceTable.NONE) {
        announce(table.at(guesses[i], device), fixes[i].latE7, fixes[i].lonE7);
      }
    }
    world.probe.loadAnnounced();
  }

  /// Tells the zone index what judging this position will probably read.
  private void announce(Device device, int latE7, int lonE7) {
    Operator operator = device.operator();
    if (!device.has(Device.PLACED)) {
      world.probe.prefetch(operator.zones, lonE7, latE7);
    } else if (!device.isClear(latE7, lonE7)
        || device.has(Device.IN_MARGIN)
        || device.viewUndatedVersion() < operator.lastUndatedVersion) {
      world.probe.prefetch(
          operator.zones,
          device.placeLonE7(),
          device.placeLatE7(),
          lonE7,
          latE7,
          device.coarseLeftE7(latE7, lonE7));
    }
  }

  private void arrive(byte[] rows, int offset, long hash, Fix fix) {
    if (!table.find(rows, offset, hash, device)) {
      Operator operator = world.operators.named(DeviceKey.operator(rows, offset));
      table.add(hash, device).create(rows, offset, operator);
      world.count(Counter.DEVICES);
    }
    fix.arrivedAt = device.now();
    fix.undatedVersion = world.version;
    if (device.has(Device.KEEPS_TIME)) {
      if (fix.timeMillis < lastEditMillis && fix.ownTime) {
        fix.undatedVersion = Math.min(world.version, world.catalog.versionAt(fix.timeMillis));
      }
    } else if (Math.abs(fix.timeMillis - world.wallMillis) <= Limits.CLOCK_TOLERANCE_MILLIS) {
      device.set(Device.KEEPS_TIME, true);
    }
    try {
      pipeline.sequencer.arrive(device, fix);
      pipeline.waits.afterPosition(device);
    } catch (RuntimeException e) {
      pipeline.setAside(device, e);
    }
  }
}
