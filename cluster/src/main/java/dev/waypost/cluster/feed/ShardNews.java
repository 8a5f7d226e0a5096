package dev.waypost.cluster.feed;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What this node has heard of which operators one shard has raised alerts for. It may be behind,
/// but what it says is committed. Thread-safe.
///
/// ```
/// report: varint last stamp | u8 whether the names are all since the stamp asked about | text...
/// ```
final class ShardNews {
  private final AlertSignals signals;

  /// For each operator alerted after `knownAfter`, a stamp no earlier than its last alert's. In
  /// order of those stamps.
  private final SequencedMap<String, Long> latest = new LinkedHashMap<>();

  private @Nullable SlotRange slots;
  private long knownAfter;
  private long knownThrough;
  private long latestOfAll;
  private long confirmedNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
  private long confirmedThrough;

  /// `signals` is told of the alerts.
  ShardNews(AlertSignals signals) {
    this.signals = signals;
  }

  /// The stamp to ask about next, or 0 if nothing is known.
  synchronized long knownThrough() {
    return slots == null ? 0 : Math.max(1, knownThrough);
  }

  /// The stamp through which these slots are known to have no alert of this operator, or of any if
  /// null, from a place on. It is 0 if they may have one.
  synchronized long quietThrough(@Nullable String operator, SlotRange asked, AlertPlace from) {
    long last = operator == null ? latestOfAll : latest.getOrDefault(operator, 0L);
    return covers(asked) && from.stamp() > Math.max(knownAfter, last) ? knownThrough() : 0;
  }

  synchronized boolean covers(SlotRange asked) {
    return slots != null && slots.contains(asked);
  }

  /// Whether it has heard of all that the shard had logged at some moment since `sinceNanos`.
  synchronized boolean isConfirmedSince(long sinceNanos) {
    return confirmedNanos - sinceNanos > 0;
  }

  /// Whether a run is past all that its shard had logged at some moment since `sinceNanos`.
  synchronized boolean vouchesFor(FeedCursor.Run run, long sinceNanos) {
    return covers(run.slots())
        && isConfirmedSince(sinceNanos)
        && run.place().stamp() > confirmedThrough;
  }

  /// The last report had all that was logged before `askedNanos`.
  synchronized void confirmed(long askedNanos) {
    confirmedNanos = askedNanos;
    confirmedThrough = knownThrough;
  }

  synchronized void forget() {
    slots = null;
  }

  /// Takes in a report of the shard that now has `reporter`. Returns whether there were alerts.
  synchronized boolean learn(SlotRange reporter, ByteReader report) {
    knownThrough = report.varint();
    boolean unbroken = report.bool() && reporter.equals(slots);
    slots = reporter;
    if (!unbroken) {
      knownAfter = knownThrough;
      latest.clear();
      signals.signalAll();
      return false;
    }
    Set<String> alerted = new HashSet<>();
    while (report.hasMore()) {
      alerted.add(report.text());
    }
    if (!alerted.isEmpty()) {
      latestOfAll = knownThrough;
      alerted.forEach(operator -> latest.putLast(operator, knownThrough));
      signals.signal(alerted);
    }
    return !alerted.isEmpty();
  }

  /// Passes on what has happened after a stamp, for another node to [#hear].
  synchronized void tell(long after, ByteWriter out) {
    out.bool(slots != null);
    if (slots != null) {
      boolean unbroken = after > 0 && after >= knownAfter;
      var report = new ByteWriter().varint(Math.max(after, knownThrough)).bool(unbroken);
      latest.reversed().entrySet().stream()
          .takeWhile(entry -> unbroken && entry.getValue() > after)
          .map(Map.Entry::getKey)
          .forEach(report::text);
      slots.writeTo(out);
      out.blob(report.toByteArray()).varint(System.nanoTime() - confirmedNanos);
    }
  }

  synchronized void hear(ByteReader in, long askedNanos) {
    if (in.bool()) {
      var _ = learn(SlotRange.readFrom(in), new ByteReader(in.blob()));
      confirmed(askedNanos - in.varint());
    } else {
      forget();
    }
  }
}
