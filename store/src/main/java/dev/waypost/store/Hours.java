package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A few runs of hours that cover every time in a segment, so that a query for another period need
/// not read it. One run would not do, since a single clock that says 1970 would stretch it over all
/// history.
public record Hours(List<Run> runs) {
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int MOST_RUNS = 8;

  /// In hours since 1970, both included.
  public record Run(long first, long last) {}

  boolean overlap(Selection period) {
    return runs.stream()
        .anyMatch(
            run -> period.overlaps(run.first * HOUR_MILLIS, (run.last + 1) * HOUR_MILLIS - 1));
  }

  boolean overlap(Hours other) {
    return runs.stream()
        .anyMatch(
            run ->
                other.runs.stream()
                    .anyMatch(its -> run.first <= its.last && its.first <= run.last));
  }

  /// The last time that it covers, leaving out those after a limit.
  OptionalLong lastMillisUpTo(long limitMillis) {
    return runs.stream()
        .filter(run -> run.first * HOUR_MILLIS <= limitMillis)
        .mapToLong(run -> Math.min(limitMillis, (run.last + 1) * HOUR_MILLIS - 1))
        .max();
  }

  void writeTo(ByteWriter out) {
    out.varint(runs.size());
    runs.forEach(run -> out.signed(run.first).signed(run.last));
  }

  static Hours readFrom(ByteReader in) {
    return new Hours(
        Stream.generate(() -> new Run(in.signed(), in.signed())).limit(in.count()).toList());
  }

  static final class Builder {
    private final Long2LongMap lastByFirst = new Long2LongOpenHashMap();

    /// A clock that was set back can end a visit before its start.
    void add(long oneMillis, long otherMillis) {
      lastByFirst.mergeLong(
          Math.floorDiv(Math.min(oneMillis, otherMillis), HOUR_MILLIS),
          Math.floorDiv(Math.max(oneMillis, otherMillis), HOUR_MILLIS),
          Math::max);
    }

    /// Keeps the gaps that are widest for their distance from the segment's own time, around which
    /// the rest of the history lies.
    Hours build(long arrivalMillis) {
      List<Run> all = disjointRuns();
      long arrival = arrivalMillis / HOUR_MILLIS;
      Stream<Integer> afterGaps =
          IntStream.range(1, all.size())
              .boxed()
              .sorted(Comparator.comparingDouble(i -> -worth(all.get(i - 1), all.get(i), arrival)))
              .limit(MOST_RUNS - 1)
              .sorted();
      List<Run> runs = new ArrayList<>();
      int start = 0;
      for (int end : Stream.concat(afterGaps, Stream.of(all.size())).toList()) {
        if (start < end) {
          runs.add(new Run(all.get(start).first, all.get(end - 1).last));
        }
        start = end;
      }
      return new Hours(List.copyOf(runs));
    }

    private List<Run> disjointRuns() {
      List<Run> runs = new ArrayList<>();
      for (long first : lastByFirst.keySet().longStream().sorted().toArray()) {
        var run = new Run(first, lastByFirst.get(first));
        if (!runs.isEmpty() && first <= runs.getLast().last + 1) {
          Run before = runs.removeLast();
          run = new Run(before.first, Math.max(before.last, run.last));
        }
        runs.add(run);
      }
      return runs;
    }

    private static double worth(Run before, Run after, long arrival) {
      long distance = Math.min(Math.abs(before.last - arrival), Math.abs(after.first - arrival));
      return (after.first - before.last) / (1.0 + distance);
    }
  }
}
