package dev.waypost.engine.state;

import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;

/// Bounds the heap that devices with long pasts take. A past is a ledger and the outages that are
/// remembered with it, for a day. Beyond the room that the [Spill] gives, those that were used
/// longest ago go there, and come back when they are needed. Replicas may differ in which those
/// are: it never affects an alert. Short pasts are [packed][#packIdle] instead.
public final class PastCache {
  private static final int NONE = -1;

  /// The next position of a device with any of these flags is likely to need its extras.
  private static final int IN_DEMAND =
      Device.BUSY
          | Device.WATCHED
          | Device.OVERTAKEN
          | (Device.EXTRAS & ~(Device.LEDGER | Device.OUTAGES));

  private final World world;
  private final Device probe;

  /// The devices whose pasts have been used since [#packIdle], some more than once.
  private final IntArrayList used = new IntArrayList(0);

  // One block keeps a whole file of a spill, so blocks of unlike lives do not share any.
  private final Spill ofLive;
  private final Spill ofRetired;

  private final Shelf resting = new Shelf(1);

  /// Devices that hold positions or are in demand have more room, since they keep coming back.
  /// Those that are large mainly for what they hold are not listed, as their waits will free that.
  private final Shelf waiting = new Shelf(3);

  /// The devices that may have room in [#ofLive], oldest first.
  private final IntLinkedOpenHashSet housed = new IntLinkedOpenHashSet(0);

  private long roomBytes;
  private int inUse = NONE;
  private int pinned = NONE;

  PastCache(World world) {
    this.world = world;
    probe = new Device(world);
    ofLive = world.spill.apart();
    ofRetired = world.spill.apart();
  }

  /// Keeps a device's past on the heap while others are used, until another is pinned.
  public void pin(int device) {
    pinned = device;
  }

  /// Notes that a device's past is about to be used. No caller may still have another's in hand,
  /// but for the one before it and the pinned one.
  void use(int device) {
    if ((used.isEmpty() || used.topInt() != device) && hasOneForm()) {
      used.add(device);
    }
    if (device != inUse && roomBytes < Long.MAX_VALUE) {
      int before = inUse;
      inUse = device;
      Extras extras = before == NONE ? null : world.rows.extras.object(before);
      if (extras != null && isLong(extras)) {
        resting.remove(before);
        waiting.remove(before);
        long size = extras.heapBytes();
        if (extras.heldPositions() == 0) {
          (hasOneForm() && isInDemand(probe.moveTo(before)) ? waiting : resting).add(before, size);
        } else if (2 * extras.pastBytes() > size) {
          waiting.add(before, size);
        }
      }
    }
  }

  /// Packs the extras that have been used and are at rest again. No caller may have any in hand.
  public void packIdle() {
    if (used.isEmpty()) {
      return;
    }
    ExtrasRows all = world.rows.extras;
    for (int i = 0; i < used.size(); i++) {
      int device = used.getInt(i);
      Extras extras = isInDemand(probe.moveTo(device)) ? null : all.object(device);
      if (extras != null && all.pack(device)) {
        probe.operator().tally.forget(extras);
        probe.operator().tally.countPacked(probe, 1);
      }
    }
    used.clear();
    all.trim();
  }

  private static boolean isInDemand(Device device) {
    return device.has(GapNotes.has(device) ? IN_DEMAND & ~Device.WATCHED : IN_DEMAND);
  }

  private boolean hasOneForm() {
    return world.has(Provision.STATE_HAS_ONE_FORM);
  }

  private boolean isLong(Extras extras) {
    return extras.hasPastLongerThan(hasOneForm() ? Extras.SHORT_PAST : Extras.SHORT_UNPACKED_PAST);
  }

  /// Leaves nothing of the forms in which earlier rules stowed pasts, as those differ between
  /// replicas.
  public void encodeAfresh(int devices) {
    for (int device = 0; device < devices; device++) {
      Extras extras = world.rows.extras.object(device);
      if (extras != null) {
        extras.unstow(world.spill);
        probe.moveTo(device).operator().tally.recount(extras);
        use(device);
        packIdle();
      }
    }
    world.operators.select(null).forEach(operator -> operator.retired.encodeAfresh(this));
  }

  /// The same for a retired device.
  void encodeAfresh(Extras extras) {
    extras.unstow(world.spill);
    stowRetired(extras);
  }

  private final class Shelf {
    private final int rooms;

    /// The bytes of each long past on the heap, by device, least recently used first.
    private final Int2LongLinkedOpenHashMap listed = new Int2LongLinkedOpenHashMap(0);

    private long bytes;

    Shelf(int rooms) {
      this.rooms = rooms;
    }

    void remove(int device) {
      bytes -= listed.remove(device);
    }

    void add(int device, long size) {
      if (bytes / rooms > roomBytes && world.has(Provision.LONG_PASTS_ARE_STOWED)) {
        trim();
      }
      listed.put(device, size);
      bytes += size;
    }

    private void trim() {
      roomBytes = world.spill.heapBytesForPasts();
      for (int left = listed.size(); left > 0 && bytes / rooms > roomBytes; left--) {
        int device = listed.firstIntKey();
        if (device == inUse || device == pinned) {
          listed.getAndMoveToLast(device);
        } else {
          remove(device);
          stow(device);
        }
      }
    }
  }

  private void stow(int device) {
    Extras extras = world.rows.extras.object(device);
    if (extras != null && isLong(extras)) {
      long takenBytes = extras.stow(ofLive, hasOneForm());
      probe.moveTo(device).operator().tally.recount(extras);
      if (takenBytes > 0) {
        moveOldest(takenBytes);
        housed.addAndMoveToLast(device);
      }
    }
  }

  /// Moves as many bytes as have been added, so that silent devices do not keep old files.
  private void moveOldest(long owedBytes) {
    for (int left = housed.size(); left > 0 && owedBytes > 0; left--) {
      int device = housed.removeFirstInt();
      Extras extras = world.rows.extras.object(device);
      if (extras != null && extras.locker != null) {
        owedBytes -= extras.locker.moveTo(ofLive);
        housed.add(device);
      }
    }
  }

  /// For the extras of a device that no longer has a row.
  void stowRetired(Extras extras) {
    if (isLong(extras) && world.has(Provision.LONG_PASTS_ARE_STOWED)) {
      extras.locker = null;
      extras.stow(ofRetired, hasOneForm());
    }
  }
}
