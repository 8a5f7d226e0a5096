package dev.waypost.cluster.feed;

import static java.util.stream.Collectors.toSet;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What this node has heard of which operators one shard has raised alerts for. It may be behind,
/// but what it says is committed. Thread-safe.
final class ShardNews {
  private final AlertSignals signals;

  /// For each operator alerted after `knownAfter`, a stamp no earlier than its last alert's. In
  /// order of those stamps.
  private final SequencedMap<String, Long> latest = new LinkedHashMap<>();

  private @Nullable SlotRange slots;
  private long knownAfter;
  private long knownThrough;

  /// Nobody is known to have had an alert after this.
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
    long last =
        operator == null ? latestOfAll : Math.max(knownAfter, latest.getOrDefault(operator, 0L));
    return covers(asked) && from.stamp() > last ? knownThrough() : 0;
  }

  synchronized boolean isOf(SlotRange asked) {
    return asked.equals(slots);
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

  /// Takes in a bulletin of the shard that now has `reporter`. Returns whether there were alerts.
  synchronized boolean learn(SlotRange reporter, Bulletin bulletin) {
    knownThrough = bulletin.lastStamp();
    boolean unbroken = bulletin.isUnbroken() && reporter.equals(slots);
    slots = reporter;
    Set<String> alerted = bulletin.operators();
    if (!unbroken || alerted == null) {
      knownAfter = knownThrough;
      latestOfAll = knownThrough;
      latest.clear();
      signals.signalAll();
    } else if (!alerted.isEmpty()) {
      latestOfAll = knownThrough;
      Long stamp = knownThrough;
      alerted.forEach(operator -> latest.putLast(operator, stamp));
      signals.signal(alerted);
    }
    return unbroken && bulletin.hasAlerts();
  }

  /// Passes on what has happened after a stamp, for another node to [#hear].
  synchronized void tell(long after, ByteWriter out) {
    out.bool(slots != null);
    if (slots != null) {
      boolean unbroken = after > 0 && after >= knownAfter;
      Set<String> alerted =
          latest.reversed().entrySet().stream()
              .takeWhile(entry -> unbroken && entry.getValue() > after)
              .map(Map.Entry::getKey)
              .collect(toSet());
      slots.writeTo(out);
      out.blob(new Bulletin(Math.max(after, knownThrough), unbroken, alerted).toBytes());
      out.varint(System.nanoTime() - confirmedNanos);
    }
  }

  synchronized void hear(ByteReader in, long askedNanos) {
    if (in.bool()) {
      var _ = learn(SlotRange.readFrom(in), Bulletin.fromBytes(in.blob()));
      confirmed(askedNanos - in.varint());
    } else {
      forget();
    }
  }
}
