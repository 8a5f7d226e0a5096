package dev.waypost.cluster.feed;

import dev.waypost.cluster.feed.ShardFeeds.Reply;
import dev.waypost.cluster.feed.ShardFeeds.Request;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSignals;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Follows the alerts that a shard raises, on behalf of all of a node's waiting readers.
///
/// It keeps one question parked at the shard's owner. Readers of one operator ask the shard only
/// when it has named theirs, so thousands of idle ones cost the cluster no more than one does.
/// Readers of all alerts who keep up need not ask at all, since the answer brings the alerts.
///
/// ```
/// question = varint the stamp that is known | bool, without names | bool, with the page
/// ```
final class ShardWatch {
  private static final String QUESTION = "feed.watch/1";
  private static final Duration PARK = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  /// A reader who is further behind asks for the rest itself.
  private static final int MOST_PUSHED = 2_000;

  /// Something that costs the shard more, and is asked for only while readers need it.
  private static final class Want {
    private final long lastsNanos;
    private volatile long untilNanos = System.nanoTime();

    Want(Duration lasts) {
      lastsNanos = lasts.toNanos();
    }

    void renew() {
      untilNanos = System.nanoTime() + lastsNanos;
    }

    boolean holdsAt(long nanos) {
      return untilNanos - nanos > 0;
    }
  }

  /// The answer to a read that nobody had to make. It hides all that was erased before `asOfNanos`.
  private record Pushed(SlotRange slots, AlertPlace from, Reply reply, long asOfNanos) {}

  final ShardNews news;
  private final ShardPort shards;
  private final AlertSignals signals;
  private final int slot;
  private final OnDemand questions;
  private final Want names = new Want(Duration.ofSeconds(10));
  private final Want pages = new Want(Duration.ofSeconds(1));
  private volatile @Nullable String failure;
  private volatile @Nullable Pushed pushed;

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
    shards.serveWatch(QUESTION, ShardWatch::answer);
  }

  private static byte[] answer(ShardHistory history, BooleanSupplier isUnopposed, byte[] question)
      throws InterruptedException, IOException {
    long cameNanos = System.nanoTime();
    var in = new ByteReader(question);
    long after = in.varint();
    boolean nameless = in.hasMore() && in.bool();
    boolean withPage = in.hasMore() && in.bool();
    AlertLog log = history.alerts();
    CountDownLatch signal = history.signals().next(null);
    if (!log.hasAlertsAfter(after).orElse(true)) {
      var _ = signal.await(PARK.toNanos(), TimeUnit.NANOSECONDS);
    }
    long last = history.lastStamp();
    Optional<Boolean> any = log.hasAlertsAfter(after);
    if (!any.orElse(false)) {
      return new Bulletin(last, any.isPresent(), Set.of()).toBytes();
    }
    Set<String> alerted = nameless ? null : log.alertedAfter(after).orElse(null);
    if (alerted == null && !nameless) {
      return new Bulletin(last, false, Set.of()).toBytes();
    }
    long parkedNanos = System.nanoTime() - cameNanos;
    byte[] page =
        withPage && isUnopposed.getAsBoolean()
            ? ShardFeeds.answer(
                history, history.visits(), Memberships.NONE, read(history.slots(), after, last))
            : null;
    return new Bulletin(last, true, alerted, page, parkedNanos).toBytes();
  }

  private static Request read(SlotRange slots, long after, long through) {
    return new Request(
        Subject.ALERTS, null, slots, AlertPlace.after(after), through, Long.MAX_VALUE, MOST_PUSHED);
  }

  /// Keeps the watch going for a while longer, and says why the shard is not answering, if it is
  /// not.
  ///
  /// @param byOperator whether the reader needs to know whose alerts there are. Only such a one may
  ///   wait long beside a busy shard, and must then hear that it has missed nothing
  @Nullable String use(boolean byOperator) {
    if (byOperator) {
      names.renew();
    }
    questions.use();
    return failure;
  }

  /// Says that a reader has all that is known of these slots.
  void onLevel(Request request) {
    if (request.wantsNearlyAll() && news.isOf(request.slots())) {
      pages.renew();
    }
  }

  /// The reply to a request, if the shard has sent it since its reader began, and it fits.
  @Nullable Reply pushedFor(Request request, long begunNanos, int room) {
    Pushed last = pushed;
    if (last == null
        || !request.wantsNearlyAll()
        || !last.from.equals(request.from())
        || !last.slots.equals(request.slots())
        || last.asOfNanos - begunNanos < 0
        || last.reply.page().alerts() > room) {
      return null;
    }
    pages.renew();
    return last.reply;
  }

  /// At first, and after a failure, it asks about stamp 0, which is answered at once.
  private void ask() throws InterruptedException {
    long askedNanos = System.nanoTime();
    boolean confirm =
        !busy || (names.holdsAt(askedNanos) && !news.isConfirmedSince(askedNanos - PARK.toNanos()));
    Freshness freshness = confirm ? Freshness.CURRENT : Freshness.COMMITTED;
    long after = news.knownThrough();
    var question = new ByteWriter(16).varint(after);
    question.bool(!names.holdsAt(askedNanos)).bool(pages.holdsAt(askedNanos));
    try {
      Shards.Answer answer =
          shards.ask(slot, QUESTION, freshness, question.toByteArray(), TIMEOUT).get();
      Bulletin bulletin = Bulletin.fromBytes(answer.bytes());
      failure = null;
      pushed = pushedIn(bulletin, answer.slots(), after, askedNanos);
      busy = news.learn(answer.slots(), bulletin);
      if (confirm) {
        news.confirmed(askedNanos);
      }
    } catch (ExecutionException e) {
      failure = Peers.messageOf(e);
      busy = false;
      pushed = null;
      news.forget();
      signals.signalAll();
      Thread.sleep(RETRY_PAUSE);
    }
  }

  /// The page was read no sooner than the question was asked and then parked. A hundredth of that
  /// is left for the owner's clock running fast.
  private static @Nullable Pushed pushedIn(
      Bulletin bulletin, SlotRange slots, long after, long askedNanos) {
    byte[] page = bulletin.page();
    return page == null
        ? null
        : new Pushed(
            slots,
            AlertPlace.after(after),
            ShardFeeds.reply(slots, page),
            askedNanos + bulletin.parkedNanos() / 100 * 99);
  }

  private void rest() {
    news.forget();
    failure = null;
    pushed = null;
    busy = false;
  }
}
