package dev.waypost.fleet.bench;

import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.sim.RunRecipe;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Workload;
import org.jspecify.annotations.Nullable;

/// What a benchmark plays.
///
/// @param name opens the last line
/// @param scenario null for files, which have no truth
public record BenchSubject(String name, Load load, @Nullable Scenario scenario, FleetSlice slice) {
  /// The truth of a run that ended at a timetable's time. A slice checks the same share of the
  /// fleet as it sends, but as a range of slots, so that it need read only a few shards' alerts.
  @Nullable RunRecipe truth(long startMillis, long endMillis) {
    return scenario == null
        ? null
        : RunRecipe.of(scenario.endingAt(endMillis), startMillis, slice.asSlots());
  }

  boolean has(Workload disaster) {
    return scenario != null && scenario.workload().has(disaster);
  }
}
