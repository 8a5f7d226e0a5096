package dev.waypost.engine.query;

import dev.waypost.engine.state.Usage;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.FilterState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Questions about an engine's present state, for the engine's thread. None changes it. Each is
/// quick: those about many devices go a slice at a time.
public interface EngineQuestions {
  /// A long look, between whose slices entries can be applied.
  interface Sliced<T> {
    /// Looks at the next slice, and returns the answer once it has seen them all.
    @Nullable T advance();
  }

  Optional<DeviceStatus> device(String operator, String name);

  /// A device's open episodes, in one zone or in all. The list is a copy whose items are worked out
  /// when first read, which need not be on the engine's thread.
  List<OpenEpisode> openEpisodes(String operator, String name, @Nullable String zoneId);

  /// Starts to look for devices with open episodes, in one zone or in any. Each episode is an item.
  /// A device in very many other zones counts for more, since it is slow to read.
  Sliced<List<DeviceScan.Found>> scanInside(
      DeviceScan.Range range, @Nullable String zoneId, int wanted);

  /// The same for the devices that have some episodes. It may also give any others.
  default Sliced<List<DeviceScan.Found>> scanFor(
      DeviceScan.Range range, SoughtEpisodes sought, int wanted) {
    return scanInside(range, null, wanted);
  }

  /// Starts to look for devices that were last seen in any of some boxes.
  Sliced<List<DeviceScan.Found>> scanBoxes(DeviceScan.Range range, List<Bounds> boxes, int wanted);

  /// Starts to look for the devices that were last seen nearest to a point.
  Sliced<List<NearestScan.Found>> scanNearest(String operator, int lonE7, int latE7, int wanted);

  boolean has(String operator, String name);

  /// All the time in which a device was not heard, up to its last believed position. The engine of
  /// releases before 0.4.0 does not tell.
  default long unobservedMillis(String operator, String name) {
    return 0;
  }

  /// The state of a device's track filter, if it has a place. The engine of releases before 0.4.0
  /// does not tell.
  default Optional<FilterState> filter(String operator, String name) {
    return Optional.empty();
  }

  /// Whether a device has a straggler that its next positions may let the engine mend.
  default boolean isMending(String operator, String name) {
    return false;
  }

  /// The engine of releases before 0.4.0 does not tell.
  default Backlogs backlogs(String operator, String name) {
    return Backlogs.NONE;
  }

  /// Where a device was last believed to be.
  Optional<DevicePlace> place(String operator, String name);

  /// Starts on the status of the edit that made a catalog version, for one operator or for all.
  Sliced<EditStatus> edit(@Nullable String operator, long version);

  /// The devices with positions that a wait still keeps from being judged, of one operator or all.
  int waiting(@Nullable String operator);

  /// Whether [#waiting] counts a device. The engine of releases before 0.4.0 does not tell.
  default boolean countsAsWaiting(String operator, String name) {
    return false;
  }

  /// See `LargeOperators.usage`.
  Map<String, Usage> usageOfLarge(Set<String> named);

  /// What is left out of [#usageOfLarge], since it depends on how the engine is sliced.
  default long overheadBytes() {
    return 0;
  }

  /// What each operator has here.
  Map<String, Usage> usage(@Nullable String operator);

  /// The operators that this shard has met.
  List<String> operators();
}
