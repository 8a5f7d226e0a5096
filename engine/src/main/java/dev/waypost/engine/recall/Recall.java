package dev.waypost.engine.recall;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/// The answer to a [LookUp], whose first five parts it repeats.
///
/// @param oldThroughMillis the run's positions up to this time are a replay, or [#NONE_OLD]
/// @param elsewhere the device was in other places at those times, so they are by another clock
/// @param verdicts one for each position, if [that was asked][LookUp#isOfEach]
public record Recall(
    String operator,
    String device,
    long sinceMillis,
    long run,
    int size,
    long oldThroughMillis,
    boolean elsewhere,
    List<Verdict> verdicts) {
  public static final long NONE_OLD = Long.MIN_VALUE;

  /// None is known to be old, because the track of those times has been dropped.
  public static final long NONE_KEPT = NONE_OLD + 1;

  public void writeTo(ByteWriter out) {
    out.text(operator).text(device).signed(sinceMillis).varint(run).varint(size);
    out.signed(oldThroughMillis).bool(elsewhere).varint(verdicts.size());
    verdicts.forEach(verdict -> out.u8(verdict.ordinal()));
  }

  public static Recall readFrom(ByteReader in) {
    return new Recall(
        in.text(),
        in.text(),
        in.signed(),
        in.varint(),
        in.count(),
        in.signed(),
        in.bool(),
        IntStream.range(0, in.count()).mapToObj(_ -> Verdict.values()[in.u8()]).toList());
  }
}
