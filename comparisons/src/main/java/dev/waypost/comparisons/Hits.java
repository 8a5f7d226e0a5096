package dev.waypost.comparisons;

import java.util.Arrays;

/** A reusable list of the zones that hold one fix, and its diff against the previous fix. */
final class Hits {
  static final int[] NONE = {};

  interface Alerts {
    void alert(int zone, boolean enter);
  }

  private int[] zones = new int[64];
  int size;

  void add(int zone) {
    if (size == zones.length) zones = Arrays.copyOf(zones, size * 2);
    zones[size++] = zone;
  }

  /**
   * Reports enters and exits, and returns the new sorted set: {@code before} itself if unchanged.
   */
  int[] diff(int[] before, Alerts alerts) {
    Arrays.sort(zones, 0, size);
    if (Arrays.equals(before, 0, before.length, zones, 0, size)) return before;
    for (int b = 0, n = 0; b < before.length || n < size; ) {
      if (n == size || (b < before.length && before[b] < zones[n])) {
        alerts.alert(before[b++], false);
      } else if (b == before.length || zones[n] < before[b]) {
        alerts.alert(zones[n++], true);
      } else {
        b++;
        n++;
      }
    }
    return size == 0 ? NONE : Arrays.copyOf(zones, size);
  }
}
