package dev.waypost.server.api;

import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.feed.FeedPage;
import dev.waypost.model.SlotRange;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import org.jspecify.annotations.Nullable;

/// What the feeds of alerts and of visits share: the parameters `cursor` and `wait`.
final class FeedPolls {
  /// How often a wait looks whether its reader is still there, and an event stream shows life.
  static final int KEEP_ALIVE_SECONDS = 5;

  private static final int MAX_WAIT_SECONDS = 60;

  interface Read {
    FeedPage page(FeedCursor from, int waitSeconds);
  }

  interface Blocking<T> {
    T get() throws InterruptedException;
  }

  private FeedPolls() {}

  /// The first page that holds anything, or an empty one once the call's wait is over.
  static FeedPage await(Call call, Feed feed, Read read) {
    int waitSeconds = call.intParam("wait", 0, 0, MAX_WAIT_SECONDS);
    FeedCursor from = resolve(feed, call.param("cursor"), SlotRange.ALL);
    FeedPage page;
    do {
      int seconds = Math.min(waitSeconds, KEEP_ALIVE_SECONDS);
      waitSeconds -= seconds;
      page = read.page(from, seconds);
      from = page.cursor();
    } while (call.isOpen() && page.alerts() == 0 && waitSeconds > 0);
    return page;
  }

  static FeedCursor resolve(Feed feed, @Nullable String cursor, SlotRange slots) {
    return blocking(() -> cursor == null ? FeedCursor.START : feed.resolve(cursor, slots));
  }

  static <T> T blocking(Blocking<T> step) {
    try {
      return step.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw Problem.unavailable("this node is stopping");
    }
  }
}
