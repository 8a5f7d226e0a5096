package dev.waypost.engine.slice;

import dev.waypost.engine.query.Backlogs;
import dev.waypost.engine.query.DevicePlace;
import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.query.LargeOperators;
import dev.waypost.engine.query.NearestScan;
import dev.waypost.engine.query.OpenEpisode;
import dev.waypost.engine.query.SoughtEpisodes;
import dev.waypost.engine.state.Usage;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.FilterState;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Puts each question to the slice that has its device, or to one slice after another.
final class SlicedQueries implements EngineQuestions {
  private final Common common;
  private final LargeOperators large;

  SlicedQueries(Common common) {
    this.common = common;
    large =
        new LargeOperators(
            () -> common.current().all().stream().map(slice -> slice.world).toList(),
            common.meter::behind);
  }

  private EngineQuestions of(String operator, String device) {
    return common.current().of(operator, device).engine.queries();
  }

  private Stream<EngineQuestions> each() {
    return common.current().engines().stream().map(slice -> slice.queries());
  }

  @Override
  public Optional<DeviceStatus> device(String operator, String name) {
    return of(operator, name).device(operator, name);
  }

  @Override
  public List<OpenEpisode> openEpisodes(String operator, String name, @Nullable String zoneId) {
    return of(operator, name).openEpisodes(operator, name, zoneId);
  }

  @Override
  public boolean has(String operator, String name) {
    return of(operator, name).has(operator, name);
  }

  @Override
  public long unobservedMillis(String operator, String name) {
    return of(operator, name).unobservedMillis(operator, name);
  }

  @Override
  public Optional<FilterState> filter(String operator, String name) {
    return of(operator, name).filter(operator, name);
  }

  @Override
  public boolean isMending(String operator, String name) {
    return of(operator, name).isMending(operator, name);
  }

  @Override
  public Backlogs backlogs(String operator, String name) {
    return of(operator, name).backlogs(operator, name);
  }

  @Override
  public Optional<DevicePlace> place(String operator, String name) {
    return of(operator, name).place(operator, name);
  }

  @Override
  public boolean countsAsWaiting(String operator, String name) {
    return of(operator, name).countsAsWaiting(operator, name);
  }

  @Override
  public int waiting(@Nullable String operator) {
    return each().mapToInt(slice -> slice.waiting(operator)).sum();
  }

  @Override
  public Map<String, Usage> usageOfLarge(Set<String> named) {
    return large.usage(named);
  }

  @Override
  public long overheadBytes() {
    return large.overheadBytes();
  }

  @Override
  public Map<String, Usage> usage(@Nullable String operator) {
    Map<String, Usage> all = common.engine.queries().usage(operator);
    each()
        .forEach(
            slice ->
                slice.usage(operator).forEach((name, own) -> all.merge(name, own, Usage::plus)));
    return all;
  }

  @Override
  public List<String> operators() {
    return common.engine.queries().operators();
  }

  @Override
  public Sliced<List<DeviceScan.Found>> scanInside(
      DeviceScan.Range range, @Nullable String zoneId, int wanted) {
    return scan(range, wanted, (slice, more) -> slice.scanInside(range, zoneId, more));
  }

  @Override
  public Sliced<List<DeviceScan.Found>> scanFor(
      DeviceScan.Range range, SoughtEpisodes sought, int wanted) {
    return scan(range, wanted, (slice, more) -> slice.scanFor(range, sought, more));
  }

  @Override
  public Sliced<List<DeviceScan.Found>> scanBoxes(
      DeviceScan.Range range, List<Bounds> boxes, int wanted) {
    return scan(range, wanted, (slice, more) -> slice.scanBoxes(range, boxes, more));
  }

  /// Slots are the top bits of the hashes that a scan goes by, so a page reads only its own slices.
  private Sliced<List<DeviceScan.Found>> scan(
      DeviceScan.Range range,
      int wanted,
      BiFunction<EngineQuestions, Integer, Sliced<List<DeviceScan.Found>>> start) {
    Long after = range.afterHash();
    return new Tour<>(
        Math.max(range.slots().from(), after == null ? 0 : DeviceKey.slot(after)),
        range.slots().to(),
        List.of(),
        (slice, found) -> start.apply(slice, (int) (wanted - itemsOf(found))),
        (found, more) -> Stream.concat(found.stream(), more.stream()).toList(),
        found -> itemsOf(found) >= wanted);
  }

  private static long itemsOf(List<DeviceScan.Found> found) {
    return found.stream().mapToLong(DeviceScan.Found::items).sum();
  }

  @Override
  public Sliced<List<NearestScan.Found>> scanNearest(
      String operator, int lonE7, int latE7, int wanted) {
    return new Tour<>(
        0,
        SlotRange.SLOTS,
        List.of(),
        (slice, _) -> slice.scanNearest(operator, lonE7, latE7, wanted),
        (found, more) ->
            Stream.concat(found.stream(), more.stream())
                .sorted(NearestScan.Found.ORDER)
                .limit(wanted)
                .toList(),
        _ -> false);
  }

  @Override
  public Sliced<EditStatus> edit(@Nullable String operator, long version) {
    return new Tour<>(
        0,
        SlotRange.SLOTS,
        new EditStatus(0, 0),
        (slice, _) -> slice.edit(operator, version),
        EditStatus::plus,
        _ -> false);
  }

  /// A long look at one slice after another. It goes by slots, since slices may be halved or given
  /// to another shard meanwhile.
  private final class Tour<T> implements Sliced<T> {
    private final int endSlot;
    private final BiFunction<EngineQuestions, T, Sliced<T>> start;
    private final BinaryOperator<T> join;
    private final Predicate<T> isEnough;
    private T found;
    private int slot;
    private int nextSlot;
    private @Nullable Sliced<T> look;

    Tour(
        int fromSlot,
        int endSlot,
        T nothing,
        BiFunction<EngineQuestions, T, Sliced<T>> start,
        BinaryOperator<T> join,
        Predicate<T> isEnough) {
      slot = Math.max(fromSlot, common.current().slots().from());
      this.endSlot = endSlot;
      found = nothing;
      this.start = start;
      this.join = join;
      this.isEnough = isEnough;
    }

    @Override
    public @Nullable T advance() {
      if (isOver()) {
        return found;
      }
      if (look == null) {
        Slice slice = common.current().at(slot);
        look = start.apply(slice.engine.queries(), found);
        nextSlot = slice.slots.to();
      }
      T more = look.advance();
      if (more != null) {
        found = join.apply(found, more);
        slot = nextSlot;
        look = null;
      }
      return isOver() ? found : null;
    }

    private boolean isOver() {
      return slot >= Math.min(endSlot, common.current().slots().to()) || isEnough.test(found);
    }
  }
}
