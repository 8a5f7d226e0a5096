package dev.waypost.cluster.owner;

import dev.waypost.cluster.owner.BatchQueue.Batch;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/// The batches of one flow, in the order in which they leave: that of their coming, but for those
/// that have been put ahead. Guarded by its [BatchQueue].
final class Line {
  private record Ahead(long rankNanos, long number, Batch batch) {}

  private static final Comparator<Ahead> OLDEST_FIRST =
      Comparator.comparingLong(Ahead::rankNanos).thenComparingLong(Ahead::number);

  private final Queue<Ahead> ahead = new PriorityQueue<>(1, OLDEST_FIRST);
  private final Queue<Batch> rest = new ArrayDeque<>();
  private long putAhead;

  void add(Batch batch) {
    rest.add(batch);
  }

  /// The lowest rank leaves first.
  void putAhead(Batch batch, long rankNanos) {
    ahead.add(new Ahead(rankNanos, putAhead++, batch));
  }

  boolean isEmpty() {
    return ahead.isEmpty() && rest.isEmpty();
  }

  Batch element() {
    return ahead.isEmpty() ? rest.element() : ahead.element().batch();
  }

  Batch remove() {
    return ahead.isEmpty() ? rest.remove() : ahead.remove().batch();
  }

  List<Batch> all() {
    return Stream.concat(ahead.stream().sorted(OLDEST_FIRST).map(Ahead::batch), rest.stream())
        .toList();
  }
}
