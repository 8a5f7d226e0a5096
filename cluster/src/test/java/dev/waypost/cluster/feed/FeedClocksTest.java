package dev.waypost.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.ReadTurns;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A large cluster, read through a node whose clock differs from all the owners'.
class FeedClocksTest {
  @TempDir Path root;
  private BareShards shards;
  private Feed feed;

  @Test
  void nowIsNotInTheFutureOnANodeWithAFastClock() throws Exception {
    start(40, Duration.ofMinutes(-1));
    log(200);
    FeedCursor now = feed.resolve("now");
    log(300);

    assertThat(countFrom(now)).isEqualTo(300);
  }

  @Test
  void aCursorFromANodeWithASlowClockGoesOnOnceThatIsRight() throws Exception {
    Duration lag = Duration.ofSeconds(6);
    start(200, lag);
    shards.ranges().forEach(slots -> shards.tick(slots.from(), lag).join());
    log(100);
    Instant caughtUp = Instant.now().plus(lag);
    FeedPage first = feed.read(null, FeedCursor.START, 1_000, Duration.ZERO);
    shards.skew = _ -> Duration.ZERO;
    await().atMost(lag.multipliedBy(10)).until(() -> Instant.now().isAfter(caughtUp));

    assertThat(first.alerts() + countFrom(first.cursor())).isEqualTo(100);
  }

  private int countFrom(FeedCursor cursor) throws InterruptedException {
    FeedPage page = feed.read(null, cursor, 1_000, Duration.ZERO);
    return page.alerts() + (page.caughtUp() ? 0 : countFrom(page.cursor()));
  }

  private void log(int trucks) {
    for (int truck = 0; truck < trucks; truck++) {
      shards.log("acme", "truck-" + truck, 1, Duration.ZERO);
    }
  }

  private void start(int count, Duration ownersAhead) throws IOException {
    shards = new BareShards(root, count);
    shards.skew = _ -> ownersAhead;
    feed = new Feed(shards, new ReadTurns(64), () -> 0, Restores.NONE);
  }
}
