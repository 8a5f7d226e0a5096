package dev.waypost.fleet.sim;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Zones and positions on a timetable, whether simulated or read from files. Thread-safe.
public interface Load {
  /// When a position's first copy is due, and through which gateway.
  ///
  /// @param inGap whether it has to wait for an earlier one
  record Departure(int gateway, long dueMillis, boolean inGap) {}

  /// A change to one zone, as a line that holds a GeoJSON Feature.
  record Edit(long timeMillis, byte[] feature) {}

  /// The zones as they are at the start: GeoJSON Features, one a line, a few megabytes at a time.
  /// The caller closes the stream.
  Stream<byte[]> zones() throws IOException;

  /// Those of the [#zones] that are the same in every run.
  default Stream<byte[]> lastingZones() throws IOException {
    return zones();
  }

  /// The rest of them, which name this run's devices.
  default Stream<byte[]> jobZones() {
    return Stream.empty();
  }

  /// Whether no zone comes twice, so that batches may be imported at once.
  boolean zonesInAnyOrder();

  /// The later changes, in time order.
  ///
  /// @param startMillis the run's start since 1970, to give each an `effective_at`; null for none
  List<Edit> edits(@Nullable Long startMillis);

  /// The time between the positions of its slow devices, or 0 if it has none.
  default long slowIntervalMillis() {
    return 0;
  }

  /// Whether this device, of any slice, is one of them.
  default boolean isSlow(String operator, String device) {
    return false;
  }

  /// Whether each edit is a request of its own.
  default boolean editsSingly() {
    return false;
  }

  /// The operators that are to have a webhook.
  default List<String> webhookOperators() {
    return List.of();
  }

  /// When the one edit that reaches half the fleet is made, by this slice or another.
  OptionalLong redrawMillis();

  /// Each call starts the positions afresh.
  List<Gateway> gateways();

  /// Looks a position of any slice up in the timetable; null if it is not there.
  ///
  /// @param waitMillis how long a gap is waited for, on the timetable's clock
  @Nullable Departure departure(String operator, String device, long seq, long waitMillis);

  /// Whether a device is one of the storm's.
  boolean isBuffering(String operator, String device);

  /// Whether it is, and its whole backlog comes.
  default boolean fillsItsOutage(String operator, String device) {
    return false;
  }

  /// The live rate of all slices together, on the timetable's clock.
  double positionsPerSecond();

  /// How many devices all slices together have at one time.
  long devices();
}
