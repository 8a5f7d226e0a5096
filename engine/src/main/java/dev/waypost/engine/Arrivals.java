package dev.waypost.engine;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.util.Arrays;

/// Decodes a batch of rows, finds each one's device and starts it down the pipeline. Rows are taken
/// a group at a time, for the sake of [ReadAhead].
final class Arrivals {
  private static final int GROUP = ReadAhead.GROUP;

  private final Pipeline pipeline;
  private final World world;
  private final DeviceTable table;
  private final Device device;
  private final PositionCursor cursor = new PositionCursor();
  private final Fix[] fixes = new Fix[GROUP];
  private final long[] hashes = new long[GROUP];
  private final int[] offsets = new int[GROUP];
  private final ReadAhead readAhead;
  private long lastEditMillis;

  Arrivals(Pipeline pipeline) {
    this.pipeline = pipeline;
    world = pipeline.world;
    table = pipeline.table;
    device = new Device(world);
    readAhead = new ReadAhead(world, table);
    Arrays.setAll(fixes, _ -> new Fix());
  }

  void take(byte[] rows, int offset, int length, boolean backlog) {
    cursor.wrap(rows, offset, length);
    lastEditMillis = world.version == 0 ? 0 : world.catalog.editTimeMillis(world.version);
    for (int count = decode(); count > 0; count = decode()) {
      int[] guesses = readAhead.positions(hashes, fixes, count);
      for (int i = 0; i < count; i++) {
        find(rows, offsets[i], hashes[i], guesses[i]);
        arrive(fixes[i], backlog);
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

  /// Moves to the device with this key, which may be new.
  private void find(byte[] rows, int offset, long hash, int guess) {
    if (guess != DeviceTable.NONE
        && device.moveTo(guess).hasKey(rows, offset, DeviceKey.length(rows, offset))) {
      return;
    }
    if (!table.find(rows, offset, hash, device)) {
      Operator operator = world.operators.named(DeviceKey.operator(rows, offset));
      device.moveTo(table.add(hash)).create(rows, offset, operator);
      world.count(Counter.DEVICES);
    }
  }

  /// Whether five or more positions have come.
  private boolean isEstablished() {
    return device.usualIntervalMillis() > 0
        || (device.has(Device.GAPS) && device.gaps().held.size() >= 5);
  }

  private void arrive(Fix fix, boolean queuedAsBacklog) {
    fix.arrivedAt = device.arrivalAt();
    fix.undatedVersion = world.version;
    long aheadMillis = fix.timeMillis - world.wallMillis;
    boolean old = -aheadMillis > Tick.BACKLOG_AGE_MILLIS + world.lagMillis(device.operator());
    device.set(Device.BEHIND_BACKLOG, queuedAsBacklog || old);
    boolean onTime = Math.abs(aheadMillis) <= Limits.CLOCK_TOLERANCE_MILLIS;
    boolean keptTime = device.has(Device.KEEPS_TIME);
    fix.vouched = keptTime && onTime;
    fix.refuted = aheadMillis > Limits.FUTURE_TIME_MILLIS && keptTime && isEstablished();
    if (keptTime) {
      if (fix.timeMillis < lastEditMillis && fix.ownTime) {
        fix.undatedVersion = Math.min(world.version, world.catalog.versionAt(fix.timeMillis));
      }
    } else if (onTime) {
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
