package dev.waypost.engine.state;

/// What an operator has in one engine, or in several together.
///
/// @param heldPositions those that are saved and yet to be judged
/// @param latePositions those of late backlogs, which are kept in case more comes
/// @param heapBytes an estimate
/// @param addedBytes of those, what positions have added to bare devices
/// @param waitingBytes of those, what the end of every wait would free
public record Usage(
    long devices,
    long openPairs,
    long heldPositions,
    long openGaps,
    long latePositions,
    long heapBytes,
    long addedBytes,
    long waitingBytes) {
  public static final Usage NONE = ofBytes(0);

  /// Memory that is no device's.
  public static Usage ofBytes(long bytes) {
    return new Usage(0, 0, 0, 0, 0, bytes, 0, 0);
  }

  public Usage plus(Usage other) {
    return new Usage(
        devices + other.devices,
        openPairs + other.openPairs,
        heldPositions + other.heldPositions,
        openGaps + other.openGaps,
        latePositions + other.latePositions,
        heapBytes + other.heapBytes,
        addedBytes + other.addedBytes,
        waitingBytes + other.waitingBytes);
  }
}
