package dev.waypost.store;

import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/// Which segments are merged into [Pack]s. Retention drops whole files, so it sets these limits.
///
/// @param bytes a file of this size is merged no further
/// @param spanMicros no pack covers more time than this
/// @param narrows whether files from before a split are replaced by the shard's own part of them
public record Packing(long bytes, long spanMicros, boolean narrows) {
  public static final Packing UNLIMITED = new Packing(64 << 20, Long.MAX_VALUE);

  /// So many small files may wait for enough to fill a pack. Then they are merged for the meantime.
  private static final int MOST_SMALL_FILES = 8;

  public Packing(long bytes, long spanMicros) {
    this(bytes, spanMicros, false);
  }

  /// A spool stays as it is, since it has a limit of its own.
  boolean isTooWide(SegmentId segment, SlotRange slots) {
    return narrows
        && !segment.isArchived()
        && segment.spooled().isEmpty()
        && !segment.slots().equals(slots);
  }

  /// The runs to merge, each of two or more.
  ///
  /// @param segments oldest first
  List<List<SegmentId>> plan(
      List<SegmentId> segments, Predicate<SegmentId> eligible, ToLongFunction<SegmentId> size) {
    List<List<SegmentId>> runs = new ArrayList<>();
    List<SegmentId> run = new ArrayList<>();
    long runBytes = 0;
    for (SegmentId segment : segments) {
      long segmentBytes = eligible.test(segment) ? size.applyAsLong(segment) : bytes;
      if (!run.isEmpty() && (runBytes >= bytes || segmentBytes >= bytes || !fits(run, segment))) {
        runs.add(run);
        run = new ArrayList<>();
        runBytes = 0;
      }
      if (segmentBytes < bytes) {
        run.add(segment);
        runBytes += segmentBytes;
      }
    }
    if (runBytes >= bytes) {
      runs.add(run);
    } else if (run.size() >= MOST_SMALL_FILES) {
      runs.add(newestOf(run, runBytes, size));
    }
    return runs.stream().filter(each -> each.size() > 1).toList();
  }

  boolean isTooLong(SegmentId segment) {
    return segment.lastStamp() - segment.afterStamp() > spanMicros;
  }

  private boolean fits(List<SegmentId> run, SegmentId next) {
    return run.getLast().lastStamp() == next.afterStamp()
        && next.lastStamp() - run.getFirst().afterStamp() <= spanMicros;
  }

  /// Leaves out those that outweigh all that follow, so a byte is copied only as its file doubles.
  private static List<SegmentId> newestOf(
      List<SegmentId> run, long runBytes, ToLongFunction<SegmentId> size) {
    int first = 0;
    for (long left = runBytes;
        first < run.size() - 2 && 2 * size.applyAsLong(run.get(first)) > left;
        first++) {
      left -= size.applyAsLong(run.get(first));
    }
    return run.subList(first, run.size());
  }
}
