package dev.waypost.server.sink;

import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Delivers one shard's alerts to one sink, on a virtual thread, while this node owns the shard.
///
/// Its place moves only past what the receiver has taken. A deposed owner may go on for a moment
/// beside the new one: each sends in order from a place that was reached, so that only repeats.
final class SinkLane {
  private static final Logger LOG = LoggerFactory.getLogger(SinkLane.class);
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_LOOK = Duration.ofSeconds(30);
  private static final Duration PAUSE_AFTER_FAULT = Duration.ofSeconds(1);

  private final Outlet outlet;
  private final Shard shard;
  private final SlotRange slots;
  private final Thread thread;
  private volatile FeedCursor cursor;
  private volatile @Nullable String error;
  private volatile boolean stopped;
  private volatile boolean unsaved;
  private CompletableFuture<?> saving = CompletableFuture.completedFuture(null);
  private long savedNanos = System.nanoTime() - SAVE_INTERVAL.toNanos();

  SinkLane(Outlet outlet, Shard shard, SlotRange slots) {
    this.outlet = outlet;
    this.shard = shard;
    this.slots = slots;
    cursor = Progress.saved(outlet.sink(), shard);
    thread =
        Thread.ofVirtual().name("sink-" + outlet.sink().id() + "-" + slots).unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  void stop() {
    stopped = true;
    thread.interrupt();
  }

  /// Why the page in hand has not been delivered yet, if a try has failed.
  @Nullable String error() {
    return error;
  }

  /// The stamp of the first alert that is still to be delivered, or one past the shard's last
  /// stamp.
  long firstUndelivered() throws IOException {
    long first = Long.MAX_VALUE;
    for (FeedCursor.Run run : cursor.runs(slots)) {
      AlertLog.Page page = read(run, 0);
      AlertPlace next =
          page.expired()
              ? read(new FeedCursor.Run(run.slots(), page.next()), 0).next()
              : page.next();
      first = Math.min(first, next.stamp());
    }
    return first;
  }

  private void run() {
    try {
      while (!stopped) {
        CountDownLatch signal = shard.history().signals().next(outlet.sink().operator());
        boolean more = step();
        saveIfDue();
        if (!more) {
          var _ =
              signal.await(
                  (unsaved || !saving.isDone() ? SAVE_INTERVAL : IDLE_LOOK).toNanos(),
                  TimeUnit.NANOSECONDS);
        }
      }
    } catch (InterruptedException _) {
      // The lane was stopped.
    }
  }

  /// Delivers a page, and returns whether to go on at once.
  private boolean step() throws InterruptedException {
    try {
      boolean more = false;
      for (FeedCursor.Run run : cursor.runs(slots)) {
        // What has expired had been delivered, or is from before a redelivery was asked for.
        AlertLog.Page page = read(run, outlet.pageAlerts());
        List<Alert> wanted =
            AlertCursor.over(page.groups()).drain().stream().filter(outlet::wants).toList();
        if (!wanted.isEmpty()) {
          outlet.deliver(wanted, failure -> error = failure.getMessage());
        }
        if (page.alerts() > 0) {
          unsaved = true;
        }
        cursor = cursor.with(run.slots(), page.next());
        error = null;
        more |= !page.complete();
      }
      return more;
    } catch (IOException | RuntimeException e) {
      if (!stopped) {
        LOG.warn("Sink {} cannot go on in shard {}", outlet.sink().id(), slots, e);
        error = Peers.messageOf(e);
        Thread.sleep(PAUSE_AFTER_FAULT);
      }
      return true;
    }
  }

  private AlertLog.Page read(FeedCursor.Run run, int limit) throws IOException {
    return shard
        .history()
        .alerts()
        .read(outlet.sink().operator(), run.slots(), run.place(), Long.MAX_VALUE, limit);
  }

  private void saveIfDue() {
    if (unsaved && saving.isDone() && System.nanoTime() - savedNanos >= SAVE_INTERVAL.toNanos()) {
      unsaved = false;
      savedNanos = System.nanoTime();
      var progress =
          new Progress(outlet.sink().generation(), outlet.controlVersion(), cursor.toString());
      saving =
          shard
              .putNote(Progress.key(outlet.sink()), Json.write(progress))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      unsaved = true;
                    }
                  });
    }
  }
}
