package dev.waypost.record;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/// Tells the positions that have come late since a device's last review from those that were
/// overtaken meanwhile, and yet judged in their place.
///
/// @param stamp when the first came, in microseconds. No entry that brought any has a lower stamp
/// @param spans the times of each entry's, or none if the entries are too many
record Latecomers(long stamp, List<Span> spans) {
  static final Latecomers NONE = new Latecomers(Dossier.NONE, List.of());

  /// For when only the first part of their stretch has been reviewed. A stay that goes on beyond
  /// that part has had all their gaps taken off.
  static final Latecomers IN_PART = new Latecomers(0, List.of());

  /// For when a review has left out those that the engine had yet to reach.
  static final Latecomers LEFT_OUT = new Latecomers(1, List.of());

  private static final int MOST_SPANS = 32;

  record Span(long fromMillis, long toMillis) {}

  Latecomers and(long entry, long fromMillis, long toMillis) {
    return new Latecomers(
        Math.min(stamp, entry),
        isVague() || spans.size() == MOST_SPANS
            ? List.of()
            : Stream.concat(spans.stream(), Stream.of(new Span(fromMillis, toMillis))).toList());
  }

  /// Those that were taken after a time.
  Latecomers after(long millis) {
    List<Span> later =
        spans.stream()
            .filter(span -> span.toMillis > millis)
            .map(span -> new Span(Math.max(span.fromMillis, millis + 1), span.toMillis))
            .toList();
    return later.isEmpty() ? NONE : new Latecomers(stamp, later);
  }

  /// When the first came, or `Long.MAX_VALUE` if a review has seen them all.
  long firstCameMillis() {
    return stamp == Dossier.NONE || stamp <= LEFT_OUT.stamp ? Long.MAX_VALUE : stamp / 1000;
  }

  boolean isVague() {
    return stamp != Dossier.NONE && spans.isEmpty();
  }

  boolean mayHave(SavedRow row) {
    return row.arrivalMillis() >= stamp / 1000 && (isVague() || spans(row));
  }

  boolean spans(SavedRow row) {
    long millis = row.timeMillis();
    return spans.stream().anyMatch(span -> span.fromMillis <= millis && millis <= span.toMillis);
  }

  void writeTo(ByteWriter out) {
    out.varint(stamp).varint(spans.size());
    spans.forEach(span -> out.signed(span.fromMillis).signed(span.toMillis));
  }

  static Latecomers readFrom(ByteReader in) {
    return new Latecomers(
        in.varint(),
        Stream.generate(() -> new Span(in.signed(), in.signed())).limit(in.count()).toList());
  }
}
