package dev.waypost.fleet.drive;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.ObjLongConsumer;

/// Follows alert feeds. A thread for each reads and notes the time, and one other hands the pages
/// on, so that the work done on one page is not counted as the next one's latency.
public final class Reader implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int PAGES_QUEUED = 256;

  private record Page(byte[] groups, long readMillis, boolean last) {}

  private final List<AlertFeed> feeds;
  private final BlockingQueue<Page> pages = new ArrayBlockingQueue<>(PAGES_QUEUED);
  private final Workers crew = new Workers();
  private volatile boolean finishing;

  /// Starts reading. `listener` gets each page's bytes and when they were read, in order.
  public Reader(List<AlertFeed> feeds, RunClocks pace, ObjLongConsumer<byte[]> listener) {
    this.feeds = List.copyOf(feeds);
    crew.start(
        "feed-listener",
        () -> {
          for (int reading = feeds.size(); reading > 0; ) {
            Page page = pages.take();
            listener.accept(page.groups(), page.readMillis());
            reading -= page.last() ? 1 : 0;
          }
        });
    feeds.forEach(feed -> crew.start("feed-reader", () -> read(feed, pace)));
  }

  public void check() throws InterruptedException {
    crew.check();
  }

  /// Reads on until the log holds nothing more, and returns once the listener has had it all.
  public void finish() throws InterruptedException {
    finishing = true;
    crew.join();
  }

  @Override
  public void close() {
    crew.close();
    feeds.forEach(AlertFeed::close);
  }

  private void read(AlertFeed feed, RunClocks pace) throws InterruptedException {
    boolean last = false;
    try {
      while (!last) {
        boolean askedToFinish = finishing;
        AlertPage page = feed.next(POLL);
        last = askedToFinish && page.caughtUp() && page.bytes().length == 0;
        pages.put(new Page(page.bytes(), pace.nowMillis(), false));
      }
    } finally {
      pages.put(new Page(new byte[0], pace.nowMillis(), true));
    }
  }
}
