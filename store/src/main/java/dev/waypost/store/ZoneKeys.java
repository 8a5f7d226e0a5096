package dev.waypost.store;

import java.util.Arrays;
import java.util.stream.IntStream;

/// Some of an operator's zones, by short hashes of their ids. A few others pass for them.
///
/// @param hashes in order, as [#hashOf] gives them
/// @param sinceStamp what was logged up to this may be of zones that have been forgotten, and so
///   all passes
@SuppressWarnings("ArrayRecordComponent") // It is only passed on, and never changes.
public record ZoneKeys(int[] hashes, long sinceStamp) {
  public static ZoneKeys of(IntStream hashes, long sinceStamp) {
    return new ZoneKeys(hashes.sorted().distinct().toArray(), sinceStamp);
  }

  public static int hashOf(String zone) {
    return AlertKeys.ofZone(zone);
  }

  public boolean mayHave(String zone) {
    return mayHave(hashOf(zone));
  }

  boolean mayHave(int hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }
}
