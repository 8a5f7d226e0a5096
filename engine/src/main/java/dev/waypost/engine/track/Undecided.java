package dev.waypost.engine.track;

/// A device's usable positions that the filter has yet to rule on, oldest first: those held so far,
/// then the newest. Times never decrease. Reused from device to device.
public final class Undecided {
  /// The filter always rules on a window of this size.
  public static final int CAPACITY = 5;

  final long[] timeMillis = new long[CAPACITY];
  final int[] latE7 = new int[CAPACITY];
  final int[] lonE7 = new int[CAPACITY];
  final int[] accuracyDm = new int[CAPACITY];
  final int[] speedDmps = new int[CAPACITY];
  private int size;

  public void add(long time, int lat, int lon, int accuracy, int speed) {
    timeMillis[size] = time;
    latE7[size] = lat;
    lonE7[size] = lon;
    accuracyDm[size] = accuracy;
    speedDmps[size] = speed;
    size++;
  }

  public void removeFirst() {
    size--;
    for (int i = 0; i < size; i++) {
      timeMillis[i] = timeMillis[i + 1];
      latE7[i] = latE7[i + 1];
      lonE7[i] = lonE7[i + 1];
      accuracyDm[i] = accuracyDm[i + 1];
      speedDmps[i] = speedDmps[i + 1];
    }
  }

  public void removeLast() {
    size--;
  }

  boolean startsAt(int lat, int lon) {
    return latE7[0] == lat && lonE7[0] == lon;
  }

  /// Whether all are at one place.
  boolean isOnePlace() {
    for (int i = 1; i < size; i++) {
      if (!startsAt(latE7[i], lonE7[i])) {
        return false;
      }
    }
    return true;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }
}
