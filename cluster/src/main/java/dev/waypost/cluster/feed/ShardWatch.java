package dev.waypost.cluster.feed;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.AlertSignals;
import dev.waypost.store.ShardHistory;
import java.time.Duration;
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

  final ShardNews news;
  private final ShardPort shards;
  private final AlertSignals signals;
  private final int slot;
  private final OnDemand questions;
  private volatile @Nullable String failure;

  /// A busy shard answers at every entry, and confirming each would cost a round trip more.
  private boolean busy;

  ShardWatch(ShardPort shards, AlertSignals signals, int slot) {
    this.shards = shards;
    this.signals = signals;
    this.slot = slot;
    news = new ShardNews(signals);
    questions = new OnDemand("feed-watch-" + slot, this::ask, this::rest);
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
  @Nullable String use() {
    questions.use();
    return failure;
  }

  /// At first, and after a failure, it asks about stamp 0, which is answered at once.
  private void ask() throws InterruptedException {
    long askedNanos = System.nanoTime();
    boolean confirm = !busy || !news.isConfirmedSince(askedNanos - PARK.toNanos());
    Freshness freshness = confirm ? Freshness.CURRENT : Freshness.COMMITTED;
    byte[] question = new ByteWriter().varint(news.knownThrough()).toByteArray();
    try {
      Shards.Answer answer = shards.ask(slot, QUESTION, freshness, question, TIMEOUT).get();
      failure = null;
      busy = news.learn(answer.slots(), new ByteReader(answer.bytes()));
      if (confirm) {
        news.confirmed(askedNanos);
      }
    } catch (ExecutionException e) {
      failure = Peers.messageOf(e);
      busy = false;
      news.forget();
      signals.signalAll();
      Thread.sleep(RETRY_PAUSE);
    }
  }

  private void rest() {
    news.forget();
    failure = null;
    busy = false;
  }
}
