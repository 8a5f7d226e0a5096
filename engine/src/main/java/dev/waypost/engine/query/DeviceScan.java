package dev.waypost.engine.query;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Finds an operator's first devices that have something to list, in the unsigned order of their
/// hashes. It reads a slice of rows at a time, so that entries can be applied in between, and so it
/// may miss what only became true of a device after it started.
public final class DeviceScan implements EngineQuestions.Sliced<List<DeviceScan.Found>> {
  private static final int SLICE_ROWS = 8_192;

  /// A device, and how many items it has to list.
  public record Found(String device, long hash, int items) {}

  private record Kept(byte[] key, long hash, int items) {
    static final Comparator<Kept> ORDER = (a, b) -> Long.compareUnsigned(a.hash, b.hash);
  }

  /// Which devices to look among.
  ///
  /// @param afterHash only those with a greater hash, unless it is null
  public record Range(String operator, SlotRange slots, @Nullable Long afterHash) {
    public boolean contains(long hash) {
      return slots.contains(DeviceKey.slot(hash))
          && (afterHash == null || Long.compareUnsigned(hash, afterHash) > 0);
    }
  }

  private final DeviceTable table;
  private final Device device;
  private final Range range;
  private final int operatorIndex;
  private final int flags;
  private final ToIntFunction<Device> items;
  private final int wanted;
  private final byte[] scratch = new byte[InlineKey.BYTES];

  /// The last on top. Without it, the rest have fewer items than are wanted.
  private final PriorityQueue<Kept> first = new PriorityQueue<>(Kept.ORDER.reversed());

  private long total;
  private int next;

  /// @param flags a device with none of these is passed over
  DeviceScan(Pipeline pipeline, Range range, int flags, ToIntFunction<Device> items, int wanted) {
    table = pipeline.table;
    device = new Device(pipeline.world);
    Operator operator = pipeline.world.operators.find(range.operator);
    operatorIndex = operator == null ? -1 : operator.index;
    next = operator == null ? Integer.MAX_VALUE : 0;
    this.range = range;
    this.flags = flags;
    this.items = items;
    this.wanted = wanted;
  }

  /// Looks at the next slice, on the engine's thread. Once it has seen them all, returns the fewest
  /// first devices that have the items wanted, or all that have any.
  @Override
  public @Nullable List<Found> advance() {
    for (long left = SLICE_ROWS; left > 0 && next < table.size(); left--) {
      device.moveTo(next++);
      if (device.operatorIndex() == operatorIndex && device.has(flags)) {
        left -= consider();
      }
    }
    if (next < table.size()) {
      return null;
    }
    List<Kept> kept = new ArrayList<>(first);
    kept.sort(Kept.ORDER);
    return kept.stream()
        .map(each -> new Found(DeviceKey.device(each.key, 0), each.hash, each.items))
        .toList();
  }

  /// Returns the work that it took, in rows.
  private int consider() {
    byte[] key = device.key(scratch);
    long hash = DeviceKey.hash(key, 0);
    if (!range.contains(hash)
        || (total >= wanted && Long.compareUnsigned(hash, first.element().hash) > 0)) {
      return 1;
    }
    int count = items.applyAsInt(device);
    if (count > 0) {
      first.add(new Kept(Arrays.copyOf(key, DeviceKey.length(key, 0)), hash, count));
      total += count;
      while (total - first.element().items >= wanted) {
        total -= first.remove().items;
      }
    }
    return 4 + device.episodeCount() / 4;
  }
}
