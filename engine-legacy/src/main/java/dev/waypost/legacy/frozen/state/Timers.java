package dev.waypost.legacy.frozen.state;

import dev.waypost.legacy.frozen.tick.Limits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/// Devices by when they next need attention, the lower-numbered first among equals. An entry counts
/// only while it matches [Device#wakeAt], so none is ever removed early, and all can be rebuilt
/// from the rows.
///
/// Most waits end before their time. So entries lie unsorted in buckets of a quarter second, and
/// only those that still count when their bucket comes up go into a binary heap.
public final class Timers {
  private static final int BUCKET_SHIFT = 8;

  private final Device probe;
  private final Long2ObjectOpenHashMap<IntArrayList> buckets = new Long2ObjectOpenHashMap<>();
  private final LongHeapPriorityQueue bucketOrder = new LongHeapPriorityQueue();
  private long bucketed;

  private long[] times = new long[64];
  private int[] devices = new int[64];
  private int size;

  /// Keeps early reads from being optimised away.
  long readSum;

  public Timers(World world) {
    probe = new Device(world);
  }

  /// Makes sure that the device is woken by `clock`.
  public void wakeBy(Device device, long clock) {
    if (clock < device.wakeAt()) {
      device.setWakeAt(clock);
      add(clock, device.index());
    }
  }

  public void add(long time, int device) {
    IntArrayList bucket = buckets.get(time >> BUCKET_SHIFT);
    if (bucket == null) {
      bucket = new IntArrayList();
      buckets.put(time >> BUCKET_SHIFT, bucket);
      bucketOrder.enqueue(time >> BUCKET_SHIFT);
    }
    bucket.add(device);
    bucketed++;
  }

  /// The time of the first entry, if that is by `until`, and otherwise some later time.
  public long firstTime(long until) {
    while (!bucketOrder.isEmpty()
        && bucketOrder.firstLong() <= Math.min(until, firstSorted()) >> BUCKET_SHIFT) {
      sort(bucketOrder.dequeueLong());
    }
    return firstSorted();
  }

  private long firstSorted() {
    return size == 0 ? Limits.NEVER : times[0];
  }

  private void sort(long number) {
    IntArrayList bucket = buckets.remove(number);
    bucketed -= bucket.size();
    for (int i = 0; i < bucket.size(); i++) {
      readSum += probe.moveTo(bucket.getInt(i)).wakeAt();
    }
    for (int i = 0; i < bucket.size(); i++) {
      long wakeAt = probe.moveTo(bucket.getInt(i)).wakeAt();
      if (wakeAt >> BUCKET_SHIFT == number) {
        push(wakeAt, bucket.getInt(i));
      }
    }
  }

  private void push(long time, int device) {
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

  /// Drops the entries that no longer count, once they are the most.
  public void compact(DeviceTable table) {
    if (size + bucketed > 2L * table.size() + 64) {
      size = 0;
      bucketed = 0;
      buckets.clear();
      bucketOrder.clear();
      for (int index = 0; index < table.size(); index++) {
        long wakeAt = probe.moveTo(index).wakeAt();
        if (wakeAt != Limits.NEVER && wakeAt != Meter.OVERDUE) {
          add(wakeAt, index);
        }
      }
    }
  }

  /// Fills `into` with some of the first devices that are due by `clock`, and returns how many.
  public int dueBy(long clock, int[] into) {
    int count = 0;
    for (int at = 0; at < Math.min(size, 4 * into.length) && count < into.length; at++) {
      into[count] = devices[at];
      count += times[at] <= clock ? 1 : 0;
    }
    return count;
  }

  public int firstDevice() {
    return devices[0];
  }

  public int removeFirst() {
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
