package dev.waypost.geo.search;

import java.util.Arrays;

/// What a [Lookahead] has found in the cells of its steps, so that a [PointSearch] for one of them
/// need only test the shapes. For one thread.
final class Surveys {
  private static final int NONE = -1;

  // A step's numbers.
  private static final int OPERATOR = 0;
  private static final int ENDS = 1;
  private static final int FIRST_ENTRY = 5;
  private static final int END_ENTRY = 6;
  private static final int ROOM = 7;
  private static final int STEP_INTS = ROOM + 4;

  /// An entry is its shape's address, and then its revision above its [StepScan#flags].
  private static final int ENTRY_LONGS = 2;

  private int[] steps = {};
  private long[] coarse = {};
  private long[] entries = {};
  private int entryCount;

  void makeRoom(int mostSteps) {
    steps = Arrays.copyOf(steps, STEP_INTS * mostSteps);
    coarse = Arrays.copyOf(coarse, mostSteps);
    entries = new long[4 * ENTRY_LONGS * mostSteps];
  }

  int room() {
    return coarse.length;
  }

  void begin(
      int step, int operator, int fromLon, int fromLat, int lon, int lat, long coarseClearance) {
    int at = step * STEP_INTS;
    steps[at + END_ENTRY] = NONE;
    steps[at + OPERATOR] = operator;
    steps[at + ENDS] = fromLon;
    steps[at + ENDS + 1] = fromLat;
    steps[at + ENDS + 2] = lon;
    steps[at + ENDS + 3] = lat;
    coarse[step] = coarseClearance;
  }

  /// @param number 0 to 3: the start's longitude and latitude, and the end's
  int coordinate(int step, int number) {
    return steps[step * STEP_INTS + ENDS + number];
  }

  long coarseClearance(int step) {
    return coarse[step];
  }

  void dropEntries() {
    entryCount = 0;
  }

  int entryCount() {
    return entryCount;
  }

  /// Returns whether there was room for it.
  boolean addEntry(int revision, long shapeAddress, int flags) {
    if (ENTRY_LONGS * entryCount == entries.length) {
      return false;
    }
    entries[ENTRY_LONGS * entryCount] = shapeAddress;
    entries[ENTRY_LONGS * entryCount++ + 1] = (long) revision << Integer.SIZE | flags;
    return true;
  }

  long shapeAddress(int entry) {
    return entries[ENTRY_LONGS * entry];
  }

  int revision(int entry) {
    return (int) (entries[ENTRY_LONGS * entry + 1] >> Integer.SIZE);
  }

  int flags(int entry) {
    return (int) entries[ENTRY_LONGS * entry + 1];
  }

  /// Notes that the entries from `firstEntry` on are all that may matter to a step.
  void complete(int step, int firstEntry, StepScan scan) {
    steps[step * STEP_INTS + FIRST_ENTRY] = firstEntry;
    steps[step * STEP_INTS + END_ENTRY] = entryCount;
    scan.saveRoom(steps, step * STEP_INTS + ROOM);
  }

  /// Whether a step is this one, and is complete.
  boolean has(
      int step, int operator, int fromLon, int fromLat, int lon, int lat, long coarseClearance) {
    int at = step * STEP_INTS;
    return steps[at + END_ENTRY] != NONE
        && steps[at + OPERATOR] == operator
        && ((steps[at + ENDS] ^ fromLon)
                | (steps[at + ENDS + 1] ^ fromLat)
                | (steps[at + ENDS + 2] ^ lon)
                | (steps[at + ENDS + 3] ^ lat))
            == 0
        && coarse[step] == coarseClearance;
  }

  int firstEntry(int step) {
    return steps[step * STEP_INTS + FIRST_ENTRY];
  }

  int endEntry(int step) {
    return steps[step * STEP_INTS + END_ENTRY];
  }

  /// Leaves a scan as it was when the step was completed.
  void resume(int step, StepScan scan) {
    scan.resume(coordinate(step, 2), coordinate(step, 3), steps, step * STEP_INTS + ROOM);
  }
}
