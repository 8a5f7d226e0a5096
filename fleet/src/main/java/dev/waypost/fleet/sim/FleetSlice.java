package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Vehicle;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;

/// One process's share of a fleet. The slices of a count are disjoint, and together they send
/// exactly what the whole fleet would.
///
/// @param index from 0
/// @param byOwner whether a slice is a range of slots, and so talks to few shards, or holds any
///   devices
public record FleetSlice(int index, int count, boolean byOwner) {
  public static final FleetSlice WHOLE = new FleetSlice(0, 1, false);

  public FleetSlice {
    if (count < 1 || count > SlotRange.SLOTS || index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "a slice is I/N, with I from 0 to N-1, not " + index + "/" + count);
    }
  }

  public boolean holds(Vehicle device) {
    return count == 1 || holds(keyHash(device));
  }

  static int slotOf(Vehicle device) {
    return DeviceKey.slot(keyHash(device));
  }

  private static long keyHash(Vehicle device) {
    return DeviceKey.hash(DeviceKey.of(device.operator(), device.name()), 0);
  }

  public boolean holds(long keyHash) {
    return byOwner
        ? slots().contains(DeviceKey.slot(keyHash))
        : Integer.remainderUnsigned((int) keyHash, count) == index;
  }

  /// Whether this slice looks after the `number`th of some things that are dealt out in turn.
  public boolean takesTurn(long number) {
    return number % count == index;
  }

  /// The same share, as a range of slots.
  public FleetSlice asSlots() {
    return new FleetSlice(index, count, true);
  }

  /// The slots that its devices can be in.
  public SlotRange slots() {
    return byOwner ? new SlotRange(boundary(index), boundary(index + 1)) : SlotRange.ALL;
  }

  private int boundary(int slice) {
    return (int) ((long) SlotRange.SLOTS * slice / count);
  }
}
