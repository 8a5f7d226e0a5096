package dev.waypost.cluster.feed;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shards;
import dev.waypost.cluster.shard.Shards.Freshness;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import dev.waypost.store.ShardHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Follows which operators a shard raises alerts for, on behalf of all of a node's waiting readers.
///
/// It keeps one question parked at the shard's owner. Readers ask the shard only when it has
/// something for them, so thousands of idle ones cost the cluster no more than one does.
final class ShardWatch {
  private static final String QUESTION = "feed.watch/1";
  private static final Duration PARK = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
  private static final long UNUSED_NANOS = Duration.ofSeconds(10).toNanos();

  private final ShardPort shards;
  private final AlertSignals signals;
  private final int slot;

  /// For each operator alerted after `knownAfter`, a stamp no earlier than its last alert's.
  private final Map<String, Long> latest = new HashMap<>();

  private @Nullable SlotRange slots;
  private long knownAfter;
  private long knownThrough;
  private long latestOfAll;
  private long confirmedNanos;
  private long confirmedThrough;
  private @Nullable String failure;
  private long usedNanos;
  private boolean running;

  ShardWatch(ShardPort shards, AlertSignals signals, int slot) {
    this.shards = shards;
    this.signals = signals;
    this.slot = slot;
    confirmedNanos = System.nanoTime() - UNUSED_NANOS;
  }

  static void serve(ShardPort shards) {
    shards.serve(QUESTION, ShardWatch::answer);
  }

  /// The shard's last stamp, whether it can tell who was alerted since the one asked about, and
  /// who.
  private static byte[] answer(ShardHistory history, byte[] question) throws InterruptedException {
    long after = new ByteReader(question).varint();
    CountDownLatch signal = history.signals().next(null);
    if (history.alerts().alertedAfter(after).filter(Set::isEmpty).isPresent()) {
      var _ = signal.await(PARK.toNanos(), TimeUnit.NANOSECONDS);
    }
    var out = new ByteWriter().varint(history.lastStamp());
    Optional<Set<String>> alerted = history.alerts().alertedAfter(after);
    out.bool(alerted.isPresent());
    alerted.orElse(Set.of()).forEach(out::text);
    return out.toByteArray();
  }

  /// Keeps the watch going for a while longer, and says why the shard is not answering, if it is
  /// not.
  synchronized @Nullable String use() {
    usedNanos = System.nanoTime();
    if (!running) {
      running = true;
      Thread.ofVirtual().name("feed-watch-" + slot).start(this::run);
    }
    return failure;
  }

  /// The stamp through which these slots are known to have no alert of this operator, or of any if
  /// null, from a place on. It is 0 if they may have one.
  synchronized long quietThrough(@Nullable String operator, SlotRange asked, AlertPlace from) {
    long last = operator == null ? latestOfAll : latest.getOrDefault(operator, 0L);
    return slots != null && slots.contains(asked) && from.stamp() > Math.max(knownAfter, last)
        ? knownThrough
        : 0;
  }

  /// Whether a run is past all that its shard had logged at some moment since `sinceNanos`.
  synchronized boolean vouchesFor(FeedCursor.Run run, long sinceNanos) {
    return slots != null
        && slots.contains(run.slots())
        && confirmedNanos - sinceNanos > 0
        && run.place().stamp() > confirmedThrough;
  }

  private synchronized void confirmed(long askedNanos) {
    confirmedNanos = askedNanos;
    confirmedThrough = knownThrough;
  }

  private void run() {
    // A busy shard answers at every entry, and confirming each would cost a round trip more.
    boolean busy = false;
    long confirmedAt = 0;
    while (goesOn()) {
      try {
        try {
          long askedAt = System.nanoTime();
          boolean confirm = !busy || askedAt - confirmedAt > PARK.toNanos();
          Freshness freshness = confirm ? Freshness.CURRENT : Freshness.COMMITTED;
          busy = learn(shards.ask(slot, QUESTION, freshness, question(), TIMEOUT).get());
          if (confirm) {
            confirmedAt = askedAt;
            confirmed(askedAt);
          }
        } catch (ExecutionException e) {
          fail(Peers.messageOf(e));
          busy = false;
          Thread.sleep(RETRY_PAUSE);
        }
      } catch (InterruptedException _) {
        fail("this node is stopping");
        return;
      }
    }
  }

  private synchronized boolean goesOn() {
    running = System.nanoTime() - usedNanos < UNUSED_NANOS;
    if (!running) {
      slots = null;
      failure = null;
    }
    return running;
  }

  /// At first, and after a failure, it asks about stamp 0, which is answered at once.
  private synchronized byte[] question() {
    return new ByteWriter().varint(slots == null ? 0 : Math.max(1, knownThrough)).toByteArray();
  }

  private synchronized void fail(String cause) {
    failure = cause;
    slots = null;
    signals.signalAll();
  }

  /// Returns whether there were alerts.
  private synchronized boolean learn(Shards.Answer answer) {
    var in = new ByteReader(answer.bytes());
    knownThrough = in.varint();
    boolean unbroken = in.bool() && answer.slots().equals(slots);
    slots = answer.slots();
    failure = null;
    if (!unbroken) {
      knownAfter = knownThrough;
      latest.clear();
      signals.signalAll();
      return false;
    }
    Set<String> alerted = new HashSet<>();
    while (in.hasMore()) {
      alerted.add(in.text());
    }
    if (!alerted.isEmpty()) {
      latestOfAll = knownThrough;
      alerted.forEach(operator -> latest.put(operator, knownThrough));
      signals.signal(alerted);
    }
    return !alerted.isEmpty();
  }
}
