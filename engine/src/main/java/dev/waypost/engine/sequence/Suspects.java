package dev.waypost.engine.sequence;

import dev.waypost.engine.track.Undecided;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// For each device that has one, its possible glitch and the positions after it, oldest first.
///
/// One position in fourteen is held here. So they lie in one array, in places that are lent out:
/// objects cost several cache misses each, and made the collector rescan what pointed to them.
public final class Suspects {
  private static final int PLACE_WORDS = Undecided.CAPACITY * Fix.WORDS;
  private static final int COUNT_BITS = 3;

  private final IntArrayList freePlaces = new IntArrayList();
  private final Fix copied = new Fix();
  private long[] words = new long[PLACE_WORDS];
  private int places;

  /// By device, those after a leap for which its place has no room.
  private final Int2ObjectMap<List<Fix>> overflows = new Int2ObjectOpenHashMap<>();

  /// By device: its place, then how many it has. Zero for none.
  private int[] held = new int[0];

  public void reserve(int devices) {
    held = Arrays.copyOf(held, devices);
  }

  public int count(int device) {
    int count = countInPlace(device);
    return count < Undecided.CAPACITY ? count : count + overflow(device);
  }

  /// How many of them take memory beyond the device's place.
  public int overflow(int device) {
    return countInPlace(device) < Undecided.CAPACITY
        ? 0
        : overflows.getOrDefault(device, List.of()).size();
  }

  private int countInPlace(int device) {
    return held[device] & ((1 << COUNT_BITS) - 1);
  }

  /// Fills in and returns `into`.
  public Fix read(int device, int index, Fix into) {
    if (index < Undecided.CAPACITY) {
      into.load(words, offset(device, index));
    } else {
      into.set(overflows.get(device).get(index - Undecided.CAPACITY));
    }
    return into;
  }

  public void add(int device, Fix fix) {
    if (countInPlace(device) == Undecided.CAPACITY) {
      overflows.computeIfAbsent(device, _ -> new ArrayList<>()).add(fix.copy());
      return;
    }
    if (held[device] == 0) {
      held[device] = (freePlaces.isEmpty() ? places++ : freePlaces.popInt()) << COUNT_BITS;
      words = LongArrays.grow(words, places * PLACE_WORDS);
    }
    fix.store(words, offset(device, countInPlace(device)));
    held[device]++;
  }

  public void drop(int device) {
    if (countInPlace(device) == Undecided.CAPACITY) {
      overflows.remove(device);
    }
    if (held[device] != 0) {
      freePlaces.add(held[device] >>> COUNT_BITS);
      held[device] = 0;
    }
  }

  /// Gives a device that has none those of another.
  public void copy(Suspects from, int fromDevice, int device) {
    for (int i = 0; i < from.count(fromDevice); i++) {
      add(device, from.read(fromDevice, i, copied));
    }
  }

  public void write(int device, ByteWriter out) {
    int count = count(device);
    out.varint(count);
    for (int i = 0; i < count; i++) {
      read(device, i, copied).writeTo(out);
    }
  }

  public void read(int device, ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(device, Fix.readFrom(in));
    }
  }

  /// See `ReadAhead`.
  public long touch(int[] devices, int count) {
    return touch(devices, count, devices, count);
  }

  /// The same for some devices that may gain suspects, and some that have them.
  public long touch(int[] gaining, int gainingCount, int[] devices, int count) {
    long sum = 0;
    for (int i = 0; i < gainingCount; i++) {
      sum += held[gaining[i]];
    }
    for (int i = 0; i < count; i++) {
      int first = offset(devices[i], 0);
      int last = first + Math.max(1, countInPlace(devices[i])) * Fix.WORDS - 1;
      sum += words[first] + words[last];
      sum += words[Math.min(first + 8, last)] + words[Math.min(first + 16, last)];
    }
    return sum;
  }

  private int offset(int device, int index) {
    return (held[device] >>> COUNT_BITS) * PLACE_WORDS + index * Fix.WORDS;
  }
}
