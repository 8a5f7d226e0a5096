package dev.waypost.cluster.clock;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// The stamps of a shard's log that may be too early. They are kept in a note, so they reach the
/// next owner, both halves of a split, and backups. Retention counts such rows' age from the latest
/// time at which they may have come.
///
/// @param spans oldest first
public record DoubtfulStamps(List<Span> spans) {
  public static final String NOTE = "doubts";

  /// Beyond this many, the oldest two become one.
  private static final int MOST_SPANS = 16;

  private static final long OPEN = Long.MAX_VALUE;

  /// What is stamped `fromStamp` or later may have come up to `errorMicros` after its stamp, though
  /// not after `sureStamp`.
  public record Span(long fromStamp, long errorMicros, long sureStamp) {
    private boolean isOpen() {
      return sureStamp == OPEN;
    }
  }

  public static DoubtfulStamps in(Map<String, byte[]> notes) {
    List<Span> spans = new ArrayList<>();
    for (var in = new ByteReader(notes.getOrDefault(NOTE, new byte[0])); in.hasMore(); ) {
      spans.add(new Span(in.varint(), in.varint(), in.varint()));
    }
    return new DoubtfulStamps(List.copyOf(spans));
  }

  /// The last stamp up to which everything had surely come by the time `micros`.
  public long surelyBy(long micros) {
    long stamp = micros;
    for (Span span : spans) {
      if (span.fromStamp <= micros && micros < span.sureStamp) {
        stamp = Math.min(stamp, Math.max(span.fromStamp - 1, micros - span.errorMicros));
      }
    }
    return Math.max(0, stamp);
  }

  /// How much too early the stamps of the present may be.
  long openErrorMicros() {
    return spans.stream().filter(Span::isOpen).mapToLong(Span::errorMicros).max().orElse(0);
  }

  /// With a doubt that lasts until it is [#endedAt] some stamp.
  DoubtfulStamps from(long stamp, long errorMicros) {
    List<Span> more = new ArrayList<>(spans);
    more.add(new Span(stamp, errorMicros, OPEN));
    if (more.size() > MOST_SPANS) {
      Span one = more.removeFirst();
      Span other = more.removeFirst();
      more.addFirst(
          new Span(
              Math.min(one.fromStamp, other.fromStamp),
              Math.max(one.errorMicros, other.errorMicros),
              Math.max(one.sureStamp, other.sureStamp)));
    }
    return new DoubtfulStamps(List.copyOf(more));
  }

  DoubtfulStamps endedAt(long sureStamp) {
    return new DoubtfulStamps(
        spans.stream()
            .map(
                span ->
                    span.isOpen()
                        ? new Span(
                            span.fromStamp,
                            Math.min(span.errorMicros, Math.max(0, sureStamp - span.fromStamp)),
                            sureStamp)
                        : span)
            .toList());
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    spans.forEach(
        span -> out.varint(span.fromStamp).varint(span.errorMicros).varint(span.sureStamp));
    return out.toByteArray();
  }
}
