package dev.waypost.legacy.frozen.sequence;

import dev.waypost.legacy.frozen.track.Window;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/// For each device that has one, its possible glitch and the positions after it, oldest first.
///
/// One position in fourteen is held here. So they lie in one array, in places that are lent out:
/// objects cost several cache misses each, and made the collector rescan what pointed to them.
public final class Suspects {
  private static final int PLACE_WORDS = Window.CAPACITY * Fix.WORDS;
  private static final int COUNT_BITS = 3;

  private final IntArrayList freePlaces = new IntArrayList();
  private long[] words = new long[PLACE_WORDS];
  private int places;

  /// By device: its place, then how many it has. Zero for none.
  private int[] held = new int[0];

  public void reserve(int devices) {
    held = Arrays.copyOf(held, devices);
  }

  public int count(int device) {
    return held[device] & ((1 << COUNT_BITS) - 1);
  }

  /// Fills in and returns `into`.
  public Fix read(int device, int index, Fix into) {
    into.load(words, offset(device, index));
    return into;
  }

  public void add(int device, Fix fix) {
    if (held[device] == 0) {
      held[device] = (freePlaces.isEmpty() ? places++ : freePlaces.popInt()) << COUNT_BITS;
      words = LongArrays.grow(words, places * PLACE_WORDS);
    }
    fix.store(words, offset(device, count(device)));
    held[device]++;
  }

  public void drop(int device) {
    if (held[device] != 0) {
      freePlaces.add(held[device] >>> COUNT_BITS);
      held[device] = 0;
    }
  }

  /// See `ReadAhead`.
  public long touch(int[] devices, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += held[devices[i]];
    }
    for (int i = 0; i < count; i++) {
      int first = offset(devices[i], 0);
      int last = first + Math.max(1, count(devices[i])) * Fix.WORDS - 1;
      sum += words[first] + words[last];
      sum += words[Math.min(first + 8, last)] + words[Math.min(first + 16, last)];
    }
    return sum;
  }

  private int offset(int device, int index) {
    return (held[device] >>> COUNT_BITS) * PLACE_WORDS + index * Fix.WORDS;
  }
}
