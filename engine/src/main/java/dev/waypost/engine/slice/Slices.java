package dev.waypost.engine.slice;

import dev.waypost.engine.Engine;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A shard's slices at one moment, in the order of their slots, which they cover with no gap.
final class Slices {
  /// A slice is halved until it has no more than one part in so many of its shard's slots. Twice as
  /// many would add about 6% to the engine's calm cost, as `journal/slices.md` shows.
  static final int MOST = 8;

  private final List<Slice> all;
  private final List<Engine> engines;
  private final SlotRange slots;

  /// Those with more than their part of the slots, the widest first.
  private final List<Slice> wide;

  /// The number of each slot's slice.
  private final byte[] numbers;

  Slices(List<Slice> all) {
    this.all = List.copyOf(all);
    engines = all.stream().map(slice -> slice.engine).toList();
    slots = new SlotRange(all.getFirst().slots.from(), all.getLast().slots.to());
    wide =
        all.stream()
            .filter(slice -> slice.slots.size() > Math.ceilDiv(slots.size(), MOST))
            .sorted(Comparator.comparingInt(slice -> -slice.slots.size()))
            .toList();
    numbers = new byte[all.size() == 1 ? 1 : slots.size()];
    for (int i = 1; i < all.size(); i++) {
      SlotRange own = all.get(i).slots;
      Arrays.fill(numbers, own.from() - slots.from(), own.to() - slots.from(), (byte) i);
    }
  }

  List<Slice> all() {
    return all;
  }

  List<Engine> engines() {
    return engines;
  }

  SlotRange slots() {
    return slots;
  }

  int size() {
    return all.size();
  }

  Slice get(int number) {
    return all.get(number);
  }

  /// For a slot of another shard it gives the nearest slice, which has no such device.
  int numberAt(int slot) {
    return numbers[Math.clamp(slot - slots.from(), 0, numbers.length - 1)];
  }

  Slice at(int slot) {
    return all.get(numberAt(slot));
  }

  Slice of(String operator, String device) {
    return at(DeviceKey.slot(operator, device));
  }

  /// The slice to be halved next, among those with more than so many devices.
  @Nullable Slice widest(int fewDevices) {
    for (Slice slice : wide) {
      if (slice.devices() > fewDevices) {
        return slice;
      }
    }
    return null;
  }

  Slices replacing(Slice whole, List<Slice> parts) {
    List<Slice> next = new ArrayList<>(all);
    next.addAll(all.indexOf(whole), parts);
    next.remove(whole);
    return new Slices(next);
  }

  /// The range must begin and end at the edges of slices.
  Slices within(SlotRange range) {
    return new Slices(all.stream().filter(slice -> range.contains(slice.slots)).toList());
  }
}
