package dev.waypost.server.sink;

import dev.waypost.model.Alert;
import dev.waypost.server.problem.Problem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What `include=zone` adds to an alert or a visit: its zone's properties at its revision, as JSON.
/// They are looked up as it is read, and never logged. Safe for any thread.
@FunctionalInterface
public interface ZoneDetails {
  ZoneDetails NONE = (_, _, _, _) -> null;

  /// Null if they are not wanted, or if nothing describes that revision any more. May block.
  ///
  /// @param insideMillis when the device was last in the zone
  @Nullable String of(String operator, String zone, int revision, long insideMillis);

  default @Nullable String of(Alert alert) {
    return alert.hasZone()
        ? of(alert.operator(), alert.zone(), alert.revision(), alert.lastInsideAtMillis())
        : null;
  }

  /// Whether the values of an `include` ask for them. Throws a 400 for any other value.
  static boolean areAmong(List<? extends @Nullable String> included) {
    if (!included.stream().allMatch("zone"::equals)) {
      throw Problem.badRequest("include may hold only zone");
    }
    return !included.isEmpty();
  }
}
