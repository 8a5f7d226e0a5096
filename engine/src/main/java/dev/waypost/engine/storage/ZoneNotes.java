package dev.waypost.engine.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.LittleEndian;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A few numbers for each of any number of zones, in a few kilobytes of heap at most. It is a
/// log-structured merge tree: the newest notes are in a map, and the rest in sorted runs that are
/// [Stowed]. Neighbouring zones with equal notes share one range, as stacked zones mostly do.
///
/// ```
/// run: i64 the greatest first word | ranges, each i32 first zone, i32 last zone, i64 for each word
/// ```
public final class ZoneNotes {
  private static final int MOST_IN_MAP = 16;
  private static final ValueLayout.OfInt INT = JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG = JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private final int words;
  private @Nullable Int2ObjectMap<long[]> newest;

  /// Oldest first, and each over twice as long as the next.
  private List<Stowed> runs = List.of();

  /// For notes of this many numbers.
  public ZoneNotes(int words) {
    this.words = words;
  }

  /// Shares the runs, which never change.
  public ZoneNotes copy() {
    ZoneNotes copy = new ZoneNotes(words);
    copy.newest = newest == null ? null : new Int2ObjectOpenHashMap<>(newest);
    copy.runs = runs;
    return copy;
  }

  /// How many notes are not in runs.
  public int unstowed() {
    return newest == null ? 0 : newest.size();
  }

  public boolean hasRuns() {
    return !runs.isEmpty();
  }

  /// The zone's note, which must not be changed.
  public long @Nullable [] get(int zone) {
    long[] note = newest == null ? null : newest.get(zone);
    for (int i = runs.size() - 1; note == null && i >= 0; i--) {
      note = new Ranges(runs.get(i)).find(zone);
    }
    return note;
  }

  /// The first number of the zone's note, or 0 if it has none.
  public long first(int zone) {
    long[] note = get(zone);
    return note == null ? 0 : note[0];
  }

  /// Hands over the first number of every note, and of some that were replaced, in no order.
  public void forEachFirst(LongConsumer action) {
    for (Stowed run : runs) {
      Ranges ranges = new Ranges(run);
      for (int i = 0; i < ranges.size; i++) {
        action.accept(ranges.note(i)[0]);
      }
    }
    if (newest != null) {
      newest.values().forEach(note -> action.accept(note[0]));
    }
  }

  /// With no `spill` it makes no run, as releases before 0.3.0 can read none.
  public void put(int zone, @Nullable Spill spill, long... note) {
    Int2ObjectMap<long[]> map = newest == null ? new Int2ObjectOpenHashMap<>(0) : newest;
    map.put(zone, note);
    newest = map;
    if (spill != null && map.size() >= MOST_IN_MAP) {
      newest = null;
      int[] zones = map.keySet().toIntArray();
      Arrays.sort(zones);
      RunWriter run = new RunWriter();
      for (int each : zones) {
        run.add(each, each, map.get(each));
      }
      addRun(run.finish(), spill);
    }
  }

  private void addRun(byte[] newRun, Spill spill) {
    runs = new ArrayList<>(runs);
    byte[] run = newRun;
    while (!runs.isEmpty() && runs.getLast().bytes().size() <= 2L * run.length) {
      run = merge(new Ranges(runs.removeLast()), new Ranges(Stowed.of(run, Spill.HEAP)));
    }
    runs.add(Stowed.of(run, spill));
  }

  private byte[] merge(Ranges older, Ranges newer) {
    RunWriter run = new RunWriter();
    long from = Integer.MIN_VALUE;
    for (int i = 0, k = 0; i < older.size || k < newer.size; ) {
      long newerFirst = k < newer.size ? newer.first(k) : Long.MAX_VALUE;
      long olderFirst = i < older.size ? Math.max(from, older.first(i)) : Long.MAX_VALUE;
      if (i < older.size && older.last(i) < from) {
        i++;
      } else if (newerFirst <= olderFirst) {
        run.add(newer.first(k), newer.last(k), newer.note(k));
        from = newer.last(k++) + 1L;
      } else {
        from = Math.min(older.last(i) + 1L, newerFirst);
        run.add((int) olderFirst, (int) (from - 1), older.note(i));
      }
    }
    return run.finish();
  }

  /// Forgets many of the notes whose first number is below `least`. That number must never have
  /// fallen for any zone.
  public void forgetBelow(long least) {
    if (newest != null) {
      newest.values().removeIf(note -> note[0] < least);
    }
    if (hasRuns()) {
      runs = runs.stream().filter(run -> run.bytes().view().get(LONG, 0) >= least).toList();
    }
  }

  /// Hands over every note, after any that it has replaced.
  public void forEach(BiConsumer<Integer, long[]> action) {
    for (Stowed run : runs) {
      Ranges ranges = new Ranges(run);
      for (int i = 0; i < ranges.size; i++) {
        long[] note = ranges.note(i);
        IntStream.rangeClosed(ranges.first(i), ranges.last(i))
            .forEach(zone -> action.accept(zone, note));
      }
    }
    if (newest != null) {
      newest.forEach((zone, note) -> action.accept(zone, note));
    }
  }

  /// Moves each note to another zone, or forgets it if that is negative.
  public void renumber(IntUnaryOperator zones, Spill spill) {
    SortedMap<Integer, long[]> all = new TreeMap<>();
    forEach((zone, note) -> all.put(zones.applyAsInt(zone), note));
    runs = List.of();
    newest = null;
    all.tailMap(0).forEach((zone, note) -> put(zone, spill, note));
  }

  /// An estimate.
  public long heapBytes() {
    long bytes = newest == null ? 0 : 120 + newest.size() * (4L + words) * Long.BYTES;
    for (int i = 0; i < runs.size(); i++) {
      bytes += runs.get(i).heapBytes();
    }
    return bytes;
  }

  /// As release 0.2.0 wrote them: notes of one number have no sign, and longer ones are sorted.
  public void writeTo(StateWriter out, boolean withRuns) {
    out.bytes.varint(unstowed());
    if (newest != null) {
      (newest.size() == 1 || (words == 1 && !out.isCanonical) ? newest : new TreeMap<>(newest))
          .forEach(
              (zone, note) -> {
                out.bytes.varint(zone);
                if (words == 1) {
                  out.bytes.varint(note[0]);
                } else {
                  Arrays.stream(note).forEach(out.bytes::signed);
                }
              });
    }
    if (withRuns) {
      out.each(runs, run -> run.writeTo(out));
    }
  }

  /// Fills notes that are empty.
  public void readFrom(StateReader in, boolean withRuns) {
    in.each(
        () -> {
          int zone = in.bytes().count();
          long[] note = new long[words];
          Arrays.setAll(note, _ -> words == 1 ? in.bytes().varint() : in.bytes().signed());
          put(zone, null, note);
        });
    if (withRuns) {
      List<Stowed> read = new ArrayList<>(0);
      in.each(() -> read.add(Stowed.readFrom(in)));
      runs = List.copyOf(read);
    }
  }

  /// The ranges of one run, by number.
  private final class Ranges {
    private final MemorySegment bytes;
    final int size;

    Ranges(Stowed run) {
      bytes = run.bytes().view();
      size = (int) ((bytes.byteSize() - Long.BYTES) / ((1L + words) * Long.BYTES));
    }

    private long offset(int range) {
      return (1 + range * (1L + words)) * Long.BYTES;
    }

    int first(int range) {
      return bytes.get(INT, offset(range));
    }

    int last(int range) {
      return bytes.get(INT, offset(range) + Integer.BYTES);
    }

    long[] note(int range) {
      long[] note = new long[words];
      MemorySegment.copy(bytes, LONG, offset(range) + Long.BYTES, note, 0, words);
      return note;
    }

    long @Nullable [] find(int zone) {
      for (int low = 0, high = size - 1; low <= high; ) {
        int middle = (low + high) >>> 1;
        if (zone < first(middle)) {
          high = middle - 1;
        } else if (zone > last(middle)) {
          low = middle + 1;
        } else {
          return note(middle);
        }
      }
      return null;
    }
  }

  /// Takes rising ranges, and joins those that it can.
  private static final class RunWriter {
    private final ByteWriter out = new ByteWriter().i64(0);
    private long greatest = Long.MIN_VALUE;
    private long[] lastNote = {};
    private int lastZone;
    private int lastZoneOffset;

    void add(int first, int last, long[] note) {
      if (first == lastZone + 1L && Arrays.equals(note, lastNote)) {
        out.patchI32(lastZoneOffset, last);
      } else {
        lastZoneOffset = out.i32(first).size();
        out.i32(last);
        for (long word : note) {
          out.i64(word);
        }
      }
      greatest = Math.max(greatest, note[0]);
      lastNote = note;
      lastZone = last;
    }

    byte[] finish() {
      LittleEndian.putLong(out.array(), 0, greatest);
      return out.toByteArray();
    }
  }
}
