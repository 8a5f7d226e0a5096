package dev.waypost.engine.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// Where a device is and what it waits for.
///
/// @param place its last believed position, if it has one
/// @param held its positions that are acknowledged but not yet judged
/// @param late its positions that came after their wait
public record DeviceStatus(
    String operator,
    String device,
    @Nullable DevicePlace place,
    List<OpenEpisode> episodes,
    List<Wait> waits,
    int held,
    int late,
    boolean keepsTime,
    long usualIntervalMillis) {
  /// One thing that the device waits for.
  ///
  /// @param reason `first_heard`, `small_gap`, `outage`, `possible_glitch`, `near_edge`, `counter`,
  ///   `look_up`, `time`, `late_backlog`, `zone_edit` or `turn`
  /// @param detail the same for a person to read
  /// @param endsInMillis when it ends if nothing more comes, unless a position or a look-up ends it
  public record Wait(String reason, String detail, @Nullable Long endsInMillis) {}
}
