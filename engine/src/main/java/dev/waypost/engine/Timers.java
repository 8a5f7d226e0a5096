package dev.waypost.engine;

import java.util.Arrays;

/// Devices by when they next need attention, the lower-numbered first among equals: a binary heap
/// in two arrays. An entry counts only while it matches [Device#wakeAt], so none is ever removed
/// early, and the heap can be rebuilt from the rows.
final class Timers {
  private long[] times = new long[64];
  private int[] devices = new int[64];
  private int size;

  /// Makes sure that the device is woken by `clock`.
  void wakeBy(Device device, long clock) {
    if (clock < device.wakeAt()) {
      device.setWakeAt(clock);
      add(clock, device.index());
    }
  }

  void add(long time, int device) {
    if (size == times.length) {
      times = Arrays.copyOf(times, size * 2);
      devices = Arrays.copyOf(devices, size * 2);
    }
    int at = size++;
    while (at > 0 && before(time, device, (at - 1) / 2)) {
      at = move((at - 1) / 2, at);
    }
    times[at] = time;
    devices[at] = device;
  }

  /// Drops the entries that no longer count, once they are most of the heap.
  void compact(DeviceTable table, Device device) {
    if (size > 2 * table.size() + 64) {
      size = 0;
      for (int index = 0; index < table.size(); index++) {
        long wakeAt = device.moveTo(index).wakeAt();
        if (wakeAt != Limits.NEVER) {
          add(wakeAt, index);
        }
      }
    }
  }

  long firstTime() {
    return size == 0 ? Limits.NEVER : times[0];
  }

  /// Fills `into` with some of the first devices that are due by `clock`, and returns how many.
  int dueBy(long clock, int[] into) {
    int count = 0;
    for (int at = 0; at < Math.min(size, 4 * into.length) && count < into.length; at++) {
      into[count] = devices[at];
      count += times[at] <= clock ? 1 : 0;
    }
    return count;
  }

  int firstDevice() {
    return devices[0];
  }

  int removeFirst() {
    int first = devices[0];
    long time = times[--size];
    int device = devices[size];
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      if (child + 1 < size && before(times[child + 1], devices[child + 1], child)) {
        child++;
      }
      if (before(time, device, child)) {
        break;
      }
      at = move(child, at);
    }
    times[at] = time;
    devices[at] = device;
    return first;
  }

  private boolean before(long time, int device, int entry) {
    return time < times[entry] || (time == times[entry] && device < devices[entry]);
  }

  private int move(int from, int to) {
    times[to] = times[from];
    devices[to] = devices[from];
    return from;
  }
}
