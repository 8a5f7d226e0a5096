package dev.waypost.server.sink;

import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.AlertTypes;
import dev.waypost.server.sink.SavedPlaces.Standing;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.AlertSieve;
import dev.waypost.store.DamagedSegmentException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Delivers one shard's alerts to one sink, while this node owns the shard. It has a virtual thread
/// while it delivers a page, and waits for that among the [LaneStarts]. Safe for any thread.
///
/// Its place moves only past what the receiver has taken. A deposed owner may go on for a moment
/// beside the new one: each sends in order from a place that was reached, so that only repeats.
final class SinkLane {
  private static final Logger LOG = LoggerFactory.getLogger(SinkLane.class);
  private static final Duration PAUSE_AFTER_FAULT = Duration.ofSeconds(1);

  /// The first alert from that place on has this stamp.
  private record Waiting(LanePlace place, long stamp) {}

  final InHand inHand = new InHand();

  private final Outlet outlet;
  private final Shard shard;
  private final OwnerLease ownership;
  private final LaneStarts starts;
  private final Consumer<String> onMoved;
  private volatile LanePlace place;
  private volatile @Nullable String error;
  private volatile @Nullable Waiting waiting;
  private volatile boolean stopped;
  private volatile long wokenNanos;
  private @Nullable Thread thread;

  /// For the lane's thread: whom to tell once it has read.
  private @Nullable Runnable unread;

  private long movedStamp;
  private boolean busy;
  private boolean hasNews;

  /// It is idle until it is woken.
  ///
  /// @param onMoved is given the sink's id whenever it has passed some alerts
  SinkLane(
      Outlet outlet,
      Shard shard,
      OwnerLease ownership,
      LaneStarts starts,
      Standing from,
      Consumer<String> onMoved) {
    this.outlet = outlet;
    this.shard = shard;
    this.ownership = ownership;
    this.starts = starts;
    this.onMoved = onMoved;
    place = from.place();
    movedStamp = from.movedStamp();
  }

  Sink sink() {
    return outlet.sink();
  }

  /// Has it read to the end of the log.
  ///
  /// @param toldStamp it has been woken before for all of its operator's alerts up to this stamp
  synchronized void wake(long toldStamp) {
    hasNews = busy;
    if (!busy) {
      place = standing(toldStamp).place();
      busy = true;
      wokenNanos = System.nanoTime();
      if (sink().pausedBecause() == null && !stopped) {
        starts.add(this::start);
      }
    }
  }

  private synchronized void start(Runnable onRead) {
    hasNews = false;
    if (stopped) {
      onRead.run();
    } else {
      thread = Thread.ofVirtual().name("sink").start(() -> run(onRead));
    }
  }

  /// @param toldStamp as in [#wake], or 0 if nothing is known
  synchronized Standing standing(long toldStamp) {
    return new Standing(
        sink(), busy || toldStamp == 0 ? place : place.past(toldStamp), movedStamp, busy);
  }

  synchronized void stop() {
    stopped = true;
    if (thread != null) {
      thread.interrupt();
    }
  }

  /// Why the page in hand has not been delivered yet, if a try has failed.
  @Nullable String error() {
    return error;
  }

  synchronized boolean isBusy() {
    return busy;
  }

  /// For how long a busy lane has been so.
  Duration busyFor() {
    return Duration.ofNanos(System.nanoTime() - wokenNanos);
  }

  /// Whether nothing but the amount of work is known to keep a busy lane so.
  boolean isGettingOn() {
    return error == null && sink().pausedBecause() == null;
  }

  /// It has delivered all before this stamp.
  long reachedStamp() {
    return place.oldestStamp();
  }

  /// The stamp of its oldest undelivered alert, or the greatest long if there is none. A lane that
  /// is stuck reads the log only once for this.
  long oldestWaitingStamp() throws IOException {
    Standing now = standing(0);
    Waiting known = waiting;
    if (known != null && known.place.equals(now.place())) {
      return known.stamp;
    }
    long lastStamp = shard.history().lastStamp();
    long first = now.busy() ? firstUndelivered(now, shard) : Long.MAX_VALUE;
    if (first > lastStamp) {
      return Long.MAX_VALUE;
    }
    waiting = new Waiting(now.place(), first);
    return first;
  }

  /// As [#firstUndelivered]. What is damaged counts as undelivered, so that it holds up no other
  /// operator's retention.
  static long firstToKeep(Standing standing, Shard shard) throws IOException {
    try {
      return firstUndelivered(standing, shard);
    } catch (DamagedSegmentException _) {
      return standing.place().oldestStamp();
    }
  }

  /// The stamp of the first alert that is still to be delivered, or one past the last that is
  /// known.
  private static long firstUndelivered(Standing standing, Shard shard) throws IOException {
    long first = Long.MAX_VALUE;
    for (FeedCursor.Run run : standing.place().runs()) {
      AlertPlace next = run.place();
      if (standing.busy()) {
        AlertLog.Page page = read(shard, standing.sink(), run, 0);
        next =
            page.expired()
                ? read(shard, standing.sink(), new FeedCursor.Run(run.slots(), page.next()), 0)
                    .next()
                : page.next();
      }
      first = Math.min(first, next.stamp());
    }
    return first;
  }

  private void run(Runnable onRead) {
    unread = onRead;
    try {
      boolean more = takeTurn();
      noteRead();
      endTurn(more);
    } catch (InterruptedException _) {
      // The lane was stopped.
      noteRead();
    }
  }

  /// Returns whether there is more.
  private boolean takeTurn() throws InterruptedException {
    try (var pages =
        new PageDelivery(outlet, ownership, inHand, failure -> error = failure.getMessage())) {
      boolean more = step(pages);
      while (more && !stopped && pages.isRecovering()) {
        more = step(pages);
      }
      return more;
    } catch (RuntimeException | Error e) {
      pauseAfter(e);
      return true;
    }
  }

  private void pauseAfter(Throwable fault) throws InterruptedException {
    if (!stopped) {
      LOG.warn("Sink {} cannot go on in shard {}", sink().id(), shard.slots(), fault);
      error = Peers.messageOf(fault);
      Thread.sleep(PAUSE_AFTER_FAULT);
    }
  }

  private void noteRead() {
    if (unread != null) {
      unread.run();
      unread = null;
    }
  }

  private synchronized void endTurn(boolean more) {
    thread = null;
    busy = more || hasNews;
    if (busy) {
      starts.add(this::start);
    }
  }

  /// Delivers a page, and returns whether there is more.
  private boolean step(PageDelivery pages) throws InterruptedException {
    try {
      boolean more = false;
      for (FeedCursor.Run run : place.runs()) {
        AlertLog.Page page = pages.next(limit -> readInTurn(run, limit));
        pass(run, page);
        if (page.alerts() > 0) {
          onMoved.accept(sink().id());
        }
        more |= !page.complete();
      }
      return more;
    } catch (IOException | RuntimeException e) {
      pauseAfter(e);
      return true;
    }
  }

  private AlertLog.Page readInTurn(FeedCursor.Run run, int limit) throws IOException {
    try {
      AlertLog.Page page = read(shard, sink(), run, limit);
      if (hasUntoldLoss(run.place(), page)) {
        // It stays before the loss until it is resumed, since the pause may fail to be saved.
        outlet.pause(Sink.LOST_ALERTS);
        throw new IOException(Sink.LOST_ALERTS);
      }
      return page;
    } finally {
      noteRead();
    }
  }

  /// What has expired for one operator's sink had been delivered, or is from before it began.
  private boolean hasUntoldLoss(AlertPlace from, AlertLog.Page page) {
    if (sink().onlyOperator() != null || !(page.expired() || from.equals(AlertPlace.START))) {
      return false;
    }
    long knownStamp = FeedCursor.parse(sink().from()).begunStamp();
    long droppedStamp = shard.history().alertsDroppedStamp();
    // A hole that a restore has left was never dropped. Release 0.6.0 noted no stamp for a start.
    return page.expired()
        ? Math.max(droppedStamp, page.next().stamp() - 1) > knownStamp
        : knownStamp != 0 && droppedStamp > knownStamp;
  }

  private synchronized void pass(FeedCursor.Run run, AlertLog.Page page) {
    place = place.with(run.slots(), page.next());
    if (page.alerts() > 0) {
      movedStamp = Math.max(movedStamp, page.next().stamp() - 1);
    }
    error = null;
  }

  private static AlertLog.Page read(Shard shard, Sink sink, FeedCursor.Run run, int limit)
      throws IOException {
    AlertSieve members = new Memberships(shard.notes()).sieve(sink.filter().groups());
    return shard
        .history()
        .alerts()
        .read(
            sink.onlyOperator(),
            AlertTypes.ALL,
            members,
            run.slots(),
            run.place(),
            Long.MAX_VALUE,
            limit);
  }
}
