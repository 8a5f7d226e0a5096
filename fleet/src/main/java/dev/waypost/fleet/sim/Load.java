package dev.waypost.fleet.sim;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Zones and positions on a timetable, whether simulated or read from files.
public interface Load {
  /// When a position's first copy is due, and through which gateway.
  ///
  /// @param inGap whether it has to wait for an earlier one
  /// @param buffering whether its device is one of the storm's
  record Departure(int gateway, long dueMillis, boolean inGap, boolean buffering) {}

  /// A change to one zone, as a GeoJSON Feature.
  ///
  /// @param redraw whether it is the one edit that reaches half the fleet
  record Edit(long timeMillis, byte[] feature, boolean redraw) {}

  /// Gives the zones as they are at the start, as GeoJSON Features, a few megabytes of lines at a
  /// time.
  void zones(Consumer<byte[]> batches) throws IOException;

  /// The later changes, in time order.
  ///
  /// @param startMillis the run's start since 1970, to give each an `effective_at`; null for none
  List<Edit> edits(@Nullable Long startMillis);

  /// Each call starts the positions afresh.
  List<Gateway> gateways();

  /// Looks a position up in the timetable; null if it is not there. Thread-safe.
  ///
  /// @param waitMillis how long a gap is waited for, on the timetable's clock
  @Nullable Departure departure(String operator, String device, long seq, long waitMillis);

  /// The live rate of all slices together, on the timetable's clock.
  double positionsPerSecond();
}
