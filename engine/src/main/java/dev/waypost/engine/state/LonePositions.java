package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.storage.Slabs;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// For each device that holds one position and has no ledger open for it, that position. Such a
/// device has [Device#GAPS] without [Device#BUSY]. See `LoneGap`.
public final class LonePositions {
  private static final Fix ZERO = new Fix();

  private final Slabs slabs = new Slabs();
  private final ByteWriter writer = new ByteWriter(0);
  private final ByteReader reader = new ByteReader();
  private final Fix peeked = new Fix();

  public static boolean has(Device device) {
    return (device.flags() & (Device.GAPS | Device.BUSY)) == Device.GAPS;
  }

  void reserve(int devices) {
    slabs.reserve(devices);
  }

  public void hold(Device device, Fix fix) {
    writer.clear();
    fix.writeTo(writer);
    slabs.put(device.index(), writer.array(), 0, writer.size());
    device.set(Device.GAPS, true);
    device.operator().tally.countLone(device, 1);
  }

  /// Fills in and returns `into`.
  public Fix get(Device device, Fix into) {
    return Fix.readAfter(ZERO, slabs.read(device.index(), reader), into);
  }

  /// The same in an instance that is good until the next call.
  public Fix peek(Device device) {
    return get(device, peeked);
  }

  public void letGo(Device device) {
    device.operator().tally.countLone(device, -1);
    device.set(Device.GAPS, false);
    slabs.drop(device.index());
  }

  void drop(int device) {
    slabs.drop(device);
  }

  void copy(LonePositions from, int fromDevice, int device) {
    if (from.slabs.has(fromDevice)) {
      ByteReader bytes = from.slabs.read(fromDevice, reader);
      slabs.put(device, bytes.array(), bytes.position(), bytes.remaining());
    }
  }

  void write(Device device, ByteWriter out) {
    if (has(device)) {
      ByteReader bytes = slabs.read(device.index(), reader);
      out.blob(bytes.array(), bytes.position(), bytes.remaining());
    }
  }

  void read(Device device, ByteReader in) {
    if (has(device)) {
      int length = in.count();
      slabs.put(device.index(), in.array(), in.skip(length), length);
    }
  }

  int heapBytes(int device) {
    return slabs.heapBytes(device);
  }

  /// See `ReadAhead`.
  public long touch(int[] devices, int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += slabs.heapBytes(devices[i]);
    }
    return read;
  }
}
