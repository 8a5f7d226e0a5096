package dev.waypost.geo;

import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/// New seeds for each run. `-Dseed=N` repeats one, and `-Dseeds=N` multiplies their number.
public final class Seeds {
  private Seeds() {}

  public static LongStream fresh(int count) {
    Long seed = Long.getLong("seed");
    return seed != null
        ? LongStream.of(seed)
        : ThreadLocalRandom.current().longs(count * Long.getLong("seeds", 1), 0, Long.MAX_VALUE);
  }
}
