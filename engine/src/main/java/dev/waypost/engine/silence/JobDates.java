package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.NEVER;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.longs.LongHeaps;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// For each device, the seconds by which one of its job zones is yet to change. They count as its
/// operator's memory.
final class JobDates {
  /// The objects that list one device, without its key and its dates.
  private static final int DEVICE_BYTES = 150;

  /// In a snapshot it stands where a date would, before a key and all of that device's dates.
  private static final long BY_DEVICE = 1;

  /// One device's dates.
  private static final class Diary {
    static final Comparator<Diary> ORDER =
        Comparator.comparingLong(Diary::first).thenComparing(diary -> diary.key, Arrays::compare);

    final byte[] key;

    /// A heap, in which a date may repeat.
    long[] millis = new long[1];

    int size;

    Diary(byte[] key) {
      this.key = key;
    }

    long first() {
      return millis[0];
    }

    void add(long wallMillis) {
      if (size == millis.length) {
        long[] kept = inOrder();
        size = kept.length;
        millis = Arrays.copyOf(kept, size + size / 2 + 1);
      }
      millis[size++] = wallMillis;
      LongHeaps.upHeap(millis, size, size - 1, null);
    }

    void removeFirst() {
      for (long date = first(); size > 0 && first() == date; ) {
        millis[0] = millis[--size];
        if (size > 0) {
          LongHeaps.downHeap(millis, size, 0, null);
        }
      }
    }

    long[] inOrder() {
      long[] sorted = Arrays.copyOf(millis, size);
      Arrays.sort(sorted);
      return IntStream.range(0, size)
          .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
          .mapToLong(i -> sorted[i])
          .toArray();
    }

    Diary copy() {
      var copy = new Diary(key);
      copy.millis = inOrder();
      copy.size = copy.millis.length;
      return copy;
    }

    long heapBytes() {
      return size == 0 ? 0 : DEVICE_BYTES + key.length + (long) Long.BYTES * millis.length;
    }
  }

  private final World world;
  private final TreeMap<byte[], Diary> byKey = new TreeMap<>(Arrays::compare);
  private final TreeSet<Diary> byFirst = new TreeSet<>(Diary.ORDER);

  JobDates(World world) {
    this.world = world;
  }

  /// @param key all of an array that never changes
  void add(byte[] key, long wallMillis) {
    Diary diary = byKey.computeIfAbsent(key, Diary::new);
    long bytes = diary.heapBytes();
    boolean comesFirst = diary.size == 0 || wallMillis < diary.first();
    if (comesFirst) {
      byFirst.remove(diary);
    }
    diary.add(wallMillis);
    if (comesFirst) {
      byFirst.add(diary);
    }
    recount(diary, bytes);
  }

  long firstMillis() {
    return byFirst.isEmpty() ? NEVER : byFirst.first().first();
  }

  /// Drops the first date, and returns its device's key.
  byte[] removeFirst() {
    Diary diary = byFirst.removeFirst();
    long bytes = diary.heapBytes();
    diary.removeFirst();
    if (diary.size == 0) {
      byKey.remove(diary.key);
    } else {
      byFirst.add(diary);
    }
    recount(diary, bytes);
    return diary.key;
  }

  void forget(Predicate<byte[]> isGone) {
    for (byte[] key : byKey.keySet().stream().filter(isGone).toList()) {
      Diary diary = requireNonNull(byKey.remove(key));
      long bytes = diary.heapBytes();
      byFirst.remove(diary);
      diary.size = 0;
      recount(diary, bytes);
    }
  }

  private void recount(Diary diary, long bytesBefore) {
    if (diary.heapBytes() != bytesBefore) {
      Operator operator = world.operators.named(DeviceKey.operator(diary.key, 0));
      operator.tally.countJobs(diary.heapBytes() - bytesBefore);
    }
  }

  void writeTo(StateWriter out) {
    if (world.has(Provision.JOB_DATES_BY_DEVICE)) {
      out.each(
          byKey.values(),
          diary -> {
            long[] dates = diary.inOrder();
            out.bytes.signed(BY_DEVICE).blob(diary.key, 0, diary.key.length).varint(dates.length);
            for (int i = 0; i < dates.length; i++) {
              out.bytes.signed(dates[i] - (i == 0 ? 0 : dates[i - 1]));
            }
          });
      return;
    }
    Queue<Diary> copies = new PriorityQueue<>(Diary.ORDER);
    byKey.values().forEach(diary -> copies.add(diary.copy()));
    out.bytes.varint(copies.stream().mapToLong(diary -> diary.size).sum());
    for (Diary next = copies.poll(); next != null; next = copies.poll()) {
      out.bytes.signed(next.first()).blob(next.key, 0, next.key.length);
      next.removeFirst();
      if (next.size > 0) {
        copies.add(next);
      }
    }
  }

  void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    in.each(
        () -> {
          long first = bytes.signed();
          byte[] key = bytes.blob();
          if (first != BY_DEVICE) {
            add(key, first);
            return;
          }
          long date = 0;
          for (int left = bytes.count(); left > 0; left--) {
            date += bytes.signed();
            add(key, date);
          }
        });
  }
}
