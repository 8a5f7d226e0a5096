package dev.waypost.legacy;

import static java.util.stream.Collectors.toMap;

import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.query.NearestScan;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.engine.state.Usage;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.legacy.frozen.query.DeviceScan.Range;
import dev.waypost.legacy.frozen.query.Queries;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The frozen engine's answers, in the current engine's types.
final class LegacyQuestions implements EngineQuestions {
  private final Queries frozen;

  LegacyQuestions(Queries frozen) {
    this.frozen = frozen;
  }

  @Override
  public Optional<DeviceStatus> device(String operator, String name) {
    return frozen.device(operator, name).map(LegacyQuestions::statusOf);
  }

  @Override
  public List<OpenEpisode> openEpisodes(String operator, String name, @Nullable String zoneId) {
    return episodesOf(frozen.openEpisodes(operator, name, zoneId));
  }

  @Override
  public Sliced<List<DeviceScan.Found>> scanInside(
      DeviceScan.Range range, @Nullable String zoneId, int wanted) {
    return mapped(
        frozen.scanInside(rangeOf(range), zoneId, wanted)::advance, LegacyQuestions::foundOf);
  }

  @Override
  public Sliced<List<DeviceScan.Found>> scanBoxes(
      DeviceScan.Range range, List<Bounds> boxes, int wanted) {
    return mapped(
        frozen.scanBoxes(rangeOf(range), boxes, wanted)::advance, LegacyQuestions::foundOf);
  }

  @Override
  public Sliced<List<NearestScan.Found>> scanNearest(
      String operator, int lonE7, int latE7, int wanted) {
    throw new IllegalStateException("a shard has yet to go over to the rules of release 0.4.0");
  }

  @Override
  public boolean has(String operator, String name) {
    return frozen.has(operator, name);
  }

  @Override
  public Optional<DevicePlace> place(String operator, String name) {
    return frozen.place(operator, name).map(LegacyQuestions::placeOf);
  }

  @Override
  public Sliced<EditStatus> edit(@Nullable String operator, long version) {
    return mapped(
        frozen.edit(operator, version)::advance,
        status -> new EditStatus(status.reclassified(), status.awaited()));
  }

  @Override
  public int waiting(@Nullable String operator) {
    return frozen.waiting(operator);
  }

  @Override
  public Map<String, Usage> usageOfLarge(Set<String> named) {
    return frozen.usageOfLarge(named).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, each -> usageOf(each.getValue())));
  }

  @Override
  public Map<String, Usage> usage(@Nullable String operator) {
    return frozen.usage(operator).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, each -> usageOf(each.getValue())));
  }

  @Override
  public List<String> operators() {
    return frozen.operators();
  }

  private static <A, B> Sliced<B> mapped(Sliced<A> look, Function<A, B> convert) {
    return () -> {
      A answer = look.advance();
      return answer == null ? null : convert.apply(answer);
    };
  }

  private static Range rangeOf(DeviceScan.Range range) {
    return new Range(range.operator(), range.slots(), range.afterHash());
  }

  private static List<DeviceScan.Found> foundOf(
      List<dev.waypost.legacy.frozen.query.DeviceScan.Found> from) {
    return from.stream()
        .map(each -> new DeviceScan.Found(each.device(), each.hash(), each.items()))
        .toList();
  }

  private static DeviceStatus statusOf(dev.waypost.legacy.frozen.query.DeviceStatus from) {
    return new DeviceStatus(
        from.operator(),
        from.device(),
        from.place() == null ? null : placeOf(from.place()),
        episodesOf(from.episodes()),
        from.waits().stream()
            .map(wait -> new DeviceStatus.Wait(wait.reason(), wait.detail(), wait.endsInMillis()))
            .toList(),
        from.held(),
        from.late(),
        from.keepsTime(),
        from.usualIntervalMillis());
  }

  private static DevicePlace placeOf(dev.waypost.legacy.frozen.query.DevicePlace from) {
    return new DevicePlace(
        from.device(),
        from.epoch(),
        from.seq(),
        from.timeMillis(),
        from.latE7(),
        from.lonE7(),
        from.moving(),
        from.exitMarginMeters(),
        from.zones());
  }

  /// Like the list that it is given, it works out no item before that is read.
  private static List<OpenEpisode> episodesOf(
      List<dev.waypost.legacy.frozen.query.OpenEpisode> all) {
    return new AbstractList<>() {
      @Override
      public OpenEpisode get(int index) {
        var from = all.get(index);
        return new OpenEpisode(
            from.device(),
            from.deviceHash(),
            from.zone(),
            from.revision(),
            from.episode(),
            from.enteredAtMillis(),
            from.lastInsideAtMillis(),
            from.unobservedMillis(),
            from.lingered());
      }

      @Override
      public int size() {
        return all.size();
      }
    };
  }

  private static Usage usageOf(dev.waypost.legacy.frozen.state.Usage from) {
    // That engine does not tell its bytes apart.
    long waitingBytes = from.heldPositions() > 0 ? from.heapBytes() : 0;
    return new Usage(
        from.devices(),
        from.openPairs(),
        from.heldPositions(),
        from.openGaps(),
        0,
        from.heapBytes(),
        waitingBytes,
        waitingBytes);
  }
}
