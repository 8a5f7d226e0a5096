package dev.waypost.geo;

import java.util.SplittableRandom;
import java.util.stream.LongStream;

/// The same seeds each run. `-Dseeds=N` draws N times as many afresh, and `-Dseed=N` repeats one.
public final class Seeds {
  private Seeds() {}

  public static LongStream of(int count) {
    Long seed = Long.getLong("seed");
    if (seed != null) {
      return LongStream.of(seed);
    }
    Long times = Long.getLong("seeds");
    return times == null
        ? new SplittableRandom(1).longs(count, 0, Long.MAX_VALUE)
        : new SplittableRandom().longs(count * times, 0, Long.MAX_VALUE);
  }
}
