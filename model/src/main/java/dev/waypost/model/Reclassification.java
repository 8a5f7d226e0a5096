package dev.waypost.model;

/// A silent device that was judged by new zones because someone asked for it.
///
/// @param key its [DeviceKey]
/// @param editMillis the time of the last edit that applied
/// @param untilMillis up to when dated revisions applied
/// @param silentMillis how long the device had been silent, which dates its alerts if its clock is
///   behind. [Position#ABSENT] before rules 4
public record Reclassification(byte[] key, long editMillis, long untilMillis, long silentMillis) {
  public Reclassification(byte[] key, long editMillis, long untilMillis) {
    this(key, editMillis, untilMillis, Position.ABSENT);
  }
}
