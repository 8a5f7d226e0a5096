package dev.waypost.engine.storage;

import dev.waypost.model.ByteReader;
import dev.waypost.model.LittleEndian;
import java.util.Arrays;

/// A short string of bytes for each of some devices, by number. The strings lie in pages, so the
/// collector sees no object for any, and a place that is given up goes to the next of its size.
///
/// ```
/// place: i32 length, or the next free place of its size | bytes
/// ```
public final class Slabs {
  public static final int MOST_BYTES = 2_000;

  private static final int UNIT_BYTES = 32;
  private static final int PAGE_UNITS = 512;
  private static final int NONE = 0;

  /// So many units may lie free, besides as many as are in use.
  private static final int SPARE_UNITS = 8 * PAGE_UNITS;

  /// By size, the first free place.
  private final int[] free = new int[unitsFor(MOST_BYTES) + 1];

  /// By device, the number of its first unit.
  private int[] places = new int[0];

  private byte[][] pages = new byte[0][];
  private int end = NONE + 1;
  private int usedUnits;

  public void reserve(int devices) {
    places = Arrays.copyOf(places, devices);
  }

  public boolean has(int device) {
    return places[device] != NONE;
  }

  /// What a device's string takes, which is 0 if it has none.
  public int heapBytes(int device) {
    return has(device) ? unitsAt(places[device]) * UNIT_BYTES : 0;
  }

  /// Points `into` at a device's string. It is good until the next change.
  public ByteReader read(int device, ByteReader into) {
    int place = places[device];
    return into.wrap(page(place), offset(place) + Integer.BYTES, head(place));
  }

  /// Gives a device a string of at most [#MOST_BYTES], in place of any that it had.
  public void put(int device, byte[] bytes, int offset, int length) {
    drop(device);
    places[device] = add(bytes, offset, length);
  }

  public void drop(int device) {
    int place = places[device];
    if (place != NONE) {
      int units = unitsAt(place);
      places[device] = NONE;
      usedUnits -= units;
      LittleEndian.putInt(page(place), offset(place), free[units]);
      free[units] = place;
    }
  }

  /// Gives memory back, if most of it lies free.
  public void trim() {
    if (end <= 2L * usedUnits + SPARE_UNITS + places.length / 8) {
      return;
    }
    byte[][] old = pages;
    pages = new byte[0][];
    end = NONE + 1;
    usedUnits = 0;
    Arrays.fill(free, NONE);
    for (int device = 0; device < places.length; device++) {
      if (has(device)) {
        byte[] page = old[places[device] / PAGE_UNITS];
        int at = offset(places[device]);
        places[device] = add(page, at + Integer.BYTES, LittleEndian.getInt(page, at));
      }
    }
  }

  private int add(byte[] bytes, int offset, int length) {
    int units = unitsFor(length);
    int place = free[units];
    if (place == NONE) {
      place = extend(units);
    } else {
      free[units] = head(place);
    }
    usedUnits += units;
    LittleEndian.putInt(page(place), offset(place), length);
    System.arraycopy(bytes, offset, page(place), offset(place) + Integer.BYTES, length);
    return place;
  }

  private int extend(int units) {
    int number = Math.addExact(end, units - 1) / PAGE_UNITS;
    int place = Math.max(end, number * PAGE_UNITS);
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, 2 * number + 1);
    }
    if (pages[number] == null) {
      pages[number] = new byte[PAGE_UNITS * UNIT_BYTES];
    }
    end = place + units;
    return place;
  }

  private byte[] page(int place) {
    return pages[place / PAGE_UNITS];
  }

  private static int offset(int place) {
    return place % PAGE_UNITS * UNIT_BYTES;
  }

  private int head(int place) {
    return LittleEndian.getInt(page(place), offset(place));
  }

  private int unitsAt(int place) {
    return unitsFor(head(place));
  }

  private static int unitsFor(int length) {
    return Math.ceilDiv(Integer.BYTES + length, UNIT_BYTES);
  }
}
