package dev.waypost.engine.state;

import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;

/// Bounds the heap that devices with long pasts take. A past is a ledger and the outages that are
/// remembered with it, for a day. Beyond the room that the [Spill] gives, those that were used
/// longest ago go there, and come back when they are needed. Replicas may differ in which those
/// are: it never affects an alert.
public final class PastCache {
  private static final int NONE = -1;

  private final World world;

  // One block keeps a whole file of a spill, so blocks of unlike lives do not share any.
  private final Spill ofLive;
  private final Spill ofRetired;

  private final Shelf resting = new Shelf(1);

  /// Devices that hold positions have more room, since their timers keep bringing them back. Those
  /// that are large mainly for what they hold are not listed, as their waits will free that.
  private final Shelf waiting = new Shelf(3);

  /// The devices that may have room in [#ofLive], oldest first.
  private final IntLinkedOpenHashSet housed = new IntLinkedOpenHashSet(0);

  private long roomBytes;
  private int inUse = NONE;
  private int pinned = NONE;

  PastCache(World world) {
    this.world = world;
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
    if (device != inUse && roomBytes < Long.MAX_VALUE) {
      int before = inUse;
      inUse = device;
      Extras extras = before == NONE ? null : world.rows.extras[before];
      if (extras != null && extras.hasLongPast()) {
        resting.remove(before);
        waiting.remove(before);
        long size = extras.heapBytes();
        if (extras.heldPositions() == 0) {
          resting.add(before, size);
        } else if (2 * extras.pastBytes() > size) {
          waiting.add(before, size);
        }
      }
    }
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
    Extras extras = world.rows.extras[device];
    if (extras != null && extras.hasLongPast()) {
      long takenBytes = extras.stow(ofLive);
      new Device(world).moveTo(device).operator().tally.recount(extras);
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
      Extras extras = world.rows.extras[device];
      if (extras != null && extras.locker != null) {
        owedBytes -= extras.locker.moveTo(ofLive);
        housed.add(device);
      }
    }
  }

  /// For the extras of a device that no longer has a row.
  void stowRetired(Extras extras) {
    if (extras.hasLongPast() && world.has(Provision.LONG_PASTS_ARE_STOWED)) {
      extras.locker = null;
      extras.stow(ofRetired);
    }
  }
}
