package dev.waypost.server.source;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;

/// The records of a partition that have been read, and still have a row that waits. It is exact
/// while they lie in few runs. Otherwise a span that is cut has a least and a greatest count.
///
/// @param spans in order, and apart
record KafkaWaiting(List<Span> spans) {
  static final KafkaWaiting NONE = new KafkaWaiting(List.of());

  /// From `least` to `records` of the offsets from `from` to before `to`.
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"from", "to", "records", "least"})
  record Span(long from, long to, long records, long least) {
    Span {
      records = Math.clamp(to - from, 0, records);
      least = Math.clamp(least, 0, records);
    }

    Span within(long first, long end) {
      long start = Math.max(from, first);
      long stop = Math.min(to, end);
      long cut = to - from - Math.max(0, stop - start);
      return new Span(start, stop, records, least - cut);
    }

    Span joined(Span later) {
      long both = later.from < to ? Math.max(least, later.least) : least + later.least;
      return new Span(from, Math.max(to, later.to), records + later.records, both);
    }

    boolean isFull() {
      return least == to - from;
    }
  }

  long count(long from, long to) {
    return spans.stream().mapToLong(span -> span.within(from, to).records()).sum();
  }

  long leastCount(long from, long to) {
    return spans.stream().mapToLong(span -> span.within(from, to).least()).sum();
  }

  KafkaWaiting with(SortedSet<Long> offsets) {
    if (offsets.isEmpty()) {
      return this;
    }
    List<Span> all = new ArrayList<>();
    int taken = 0;
    for (long offset : offsets) {
      while (taken < spans.size() && spans.get(taken).from() <= offset) {
        append(all, spans.get(taken++));
      }
      append(all, new Span(offset, offset + 1, 1, 1));
    }
    spans.subList(taken, spans.size()).forEach(span -> append(all, span));
    return new KafkaWaiting(all);
  }

  /// The same, where any record from `from` on may wait too. None at or after `to` does.
  KafkaWaiting withDoubt(long from, long to) {
    List<Span> all = new ArrayList<>(without(from, Long.MAX_VALUE).spans());
    all.add(new Span(from, to, Long.MAX_VALUE, leastCount(from, to)));
    return new KafkaWaiting(all);
  }

  private static void append(List<Span> all, Span span) {
    Span last = all.isEmpty() ? null : all.getLast();
    if (last != null
        && (span.from() < last.to()
            || (span.from() == last.to() && span.isFull() && last.isFull()))) {
      all.set(all.size() - 1, last.joined(span));
    } else {
      all.add(span);
    }
  }

  KafkaWaiting without(long from, long to) {
    if (from >= to || spans.isEmpty()) {
      return this;
    }
    List<Span> left = new ArrayList<>();
    for (Span span : spans) {
      left.add(span.within(0, from));
      left.add(span.within(to, Long.MAX_VALUE));
    }
    left.removeIf(span -> span.records() == 0);
    return new KafkaWaiting(left);
  }

  /// The same in at most `most` spans. Only small ones are joined, so that none errs by much.
  KafkaWaiting coarsened(int most) {
    if (spans.size() <= most) {
      return this;
    }
    // Any two neighbours that stay apart have more than this between them.
    long share = Math.ceilDiv(count(0, Long.MAX_VALUE), most / 2);
    List<Span> fewer = new ArrayList<>();
    for (Span span : spans) {
      if (!fewer.isEmpty() && fewer.getLast().records() + span.records() <= share) {
        fewer.add(fewer.removeLast().joined(span));
      } else {
        fewer.add(span);
      }
    }
    return new KafkaWaiting(fewer);
  }
}
