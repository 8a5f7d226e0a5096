package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;

/// Keeps one operator's [Usage] as it changes. It is no part of the engine's state, and is counted
/// afresh from a `Snapshot`.
public final class Tally {
  /// A row, its cell of episodes and its share of the table, with their room to grow.
  private static final int DEVICE_BYTES = (Long.BYTES * DeviceRow.WORDS + 104) * 4 / 3;

  /// About this many pairs fit in a cell. Beyond [EpisodeCache#FEW] more they are in that cache's
  /// fixed room, or off the heap.
  private static final int PAIRS_IN_CELL = 3;

  private static final int PAIR_BYTES = 48;
  private static final int PULSE_BYTES = 120;

  public long devices;
  public long openPairs;

  /// The bytes of keys that do not fit in their rows.
  private long keyBytes;

  private long heldPositions;
  private long openGaps;
  private long latePositions;
  private long jobBytes;
  private long extraBytes;

  /// Of the [#extraBytes], those of devices that hold positions.
  private long waitingBytes;

  /// Counts a device in, or out with a `sign` of -1.
  public void countDevice(Device device, int sign) {
    devices += sign;
    keyBytes += device.has(Device.LONG_KEY) ? sign * (device.key().length + 24L) : 0;
    countOverflow(device, sign);
    countWatches(device, sign);
    countPacked(device, sign);
    if (LonePositions.has(device)) {
      countLone(device, sign);
    }
    countJobs(sign * JobZones.heapBytes(device));
    countNotes(sign * device.rows.notes.heapBytes(device.index()));
  }

  /// The same for what its [Watches] keep beyond a bare pulse.
  public void countWatches(Device device, int sign) {
    extraBytes += sign * device.watches().extraBytes(device.index());
  }

  /// The same for its extras, if they are packed.
  void countPacked(Device device, int sign) {
    extraBytes += (long) sign * device.rows.extras.packedBytes(device.index());
  }

  /// Counts a change in what is kept of its devices' job zones.
  public void countJobs(long bytes) {
    jobBytes += bytes;
  }

  /// Counts one of the [LonePositions] in or out.
  void countLone(Device device, int sign) {
    heldPositions += sign;
    openGaps += sign;
    countWaiting((long) sign * device.rows.lonePositions.heapBytes(device.index()));
  }

  private void countWaiting(long bytes) {
    extraBytes += bytes;
    waitingBytes += bytes;
  }

  /// Counts a change in what its devices' [GapNotes] take.
  void countNotes(long bytes) {
    extraBytes += bytes;
  }

  /// As [#countDevice], for the positions that a device holds after a leap.
  void countOverflow(Device device, int sign) {
    long positions = (long) sign * device.rows.suspects.overflow(device.index());
    heldPositions += positions;
    countWaiting(positions * Fix.HEAP_BYTES);
  }

  /// Brings the totals up to date with a device's extras.
  void recount(Extras extras) {
    forget(extras);
    extras.countedHeld = extras.heldPositions();
    extras.countedGaps = extras.openGaps();
    extras.countedLate = extras.latePositions();
    extras.countedBytes = extras.heapBytes();
    add(extras, 1);
  }

  void forget(Extras extras) {
    add(extras, -1);
    extras.countedHeld = 0;
    extras.countedGaps = 0;
    extras.countedLate = 0;
    extras.countedBytes = 0;
  }

  private void add(Extras extras, long sign) {
    heldPositions += sign * extras.countedHeld;
    openGaps += sign * extras.countedGaps;
    latePositions += sign * extras.countedLate;
    extraBytes += sign * extras.countedBytes;
    waitingBytes += extras.countedHeld > 0 ? sign * extras.countedBytes : 0;
  }

  public Usage usage(Operator operator) {
    long addedBytes =
        Math.clamp(openPairs - devices * PAIRS_IN_CELL, 0, devices * EpisodeCache.FEW) * PAIR_BYTES
            + extraBytes
            + operator.arrears.rowBytes();
    long bareBytes =
        devices * (DEVICE_BYTES + (operator.watched ? PULSE_BYTES : 0L))
            + keyBytes
            + jobBytes
            + operator.openings.heapBytes()
            + operator.retired.heapBytes();
    return new Usage(
        devices,
        openPairs,
        heldPositions + operator.arrears.positions(),
        openGaps,
        latePositions,
        bareBytes + addedBytes,
        addedBytes,
        waitingBytes + operator.arrears.rowBytes());
  }
}
