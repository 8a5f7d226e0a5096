package dev.waypost.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.store.Retention;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Every kind of cursor gives each alert that was there when its reader began, or a refusal.
class FeedExpiryTest {
  @TempDir Path root;
  private BareShards shards;
  private Feed feed;

  /// How far the other nodes' clocks are ahead of the one that is read through.
  private Duration skew = Duration.ZERO;

  @ParameterizedTest
  @CsvSource({"12, start", "12, 2001-01-01T00:00:00Z", "100, start", "100, 2001-01-01T00:00:00Z"})
  void aReaderSkipsOnlyWhatWasGoneWhenItBegan(int count, String from) throws Exception {
    start(count);
    logAll();
    expireAll();
    logAll();
    assertThat(readAll(from)).containsExactlyInAnyOrderElementsOf(shards.logged);

    String cursor = read(from, 1).cursor().toString();
    assertThat(readAll(cursor)).hasSize(shards.logged.size() - 1);
    expire(shards.at(shards.ranges().getLast().from()));
    assertThatThrownBy(() -> readAll(cursor)).isInstanceOf(ExpiredCursorException.class);
  }

  @Test
  void aReaderThatBeganOnANodeWithAFastClockIsToldOfALoss() throws Exception {
    skew = Duration.ofMinutes(-5);
    start(12);
    logAll();
    String cursor = read("2001-01-01T00:00:00Z", 1).cursor().toString();
    expireAll();

    assertThatThrownBy(() -> readAll(cursor)).isInstanceOf(ExpiredCursorException.class);
  }

  @Test
  void aReaderThatWasToldOfOneLossIsToldOfTheNext() throws Exception {
    start(12);
    String cursor = feed.resolve("now").toString();
    logAll();
    expireAll();
    logAll();
    String resumed = read(resumeCursor(cursor), 20).cursor().toString();
    expireAll();

    assertThatThrownBy(() -> readAll(resumed)).isInstanceOf(ExpiredCursorException.class);
  }

  @Test
  void theCursorOfARefusalSkipsNothingThatIsKept() throws Exception {
    start(12);
    String cursor = feed.resolve("now").toString();
    logAll();
    // Its place is the latest, so the others are read before it.
    expire(shards.at(shards.ranges().getLast().from()));
    List<Alert> kept = readAll("start");

    assertThat(readAll(resumeCursor(cursor)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(kept);
  }

  @Test
  void anIdleReaderThatHadEverythingIsNotRefused() throws Exception {
    start(40);
    logAll();
    String cursor = feed.resolve("now").toString();
    expireAll();
    logAll();

    assertThat(readAll(cursor)).containsExactlyInAnyOrderElementsOf(shards.logged);
  }

  private String resumeCursor(String expired) {
    return catchThrowableOfType(ExpiredCursorException.class, () -> read(expired, 10_000))
        .resumeCursor();
  }

  private FeedPage read(String cursor, int limit) throws InterruptedException {
    return feed.read("acme", FeedCursor.parse(cursor), limit, Duration.ZERO);
  }

  private List<Alert> readAll(String from) throws InterruptedException {
    List<Alert> alerts = new ArrayList<>();
    for (String cursor = from; ; ) {
      FeedPage page = read(cursor, 300);
      alerts.addAll(AlertCursor.over(page.groups()).drain());
      if (page.caughtUp()) {
        return alerts;
      }
      cursor = page.cursor().toString();
    }
  }

  private void logAll() {
    for (int truck = 0; truck < 1_000; truck++) {
      shards.log("acme", "truck-" + truck, 1, Duration.ZERO);
    }
  }

  private void expireAll() throws InterruptedException {
    shards.ranges().forEach(slots -> expire(shards.at(slots.from())));
    shards.logged.clear();
    // Stamps may have run a little ahead of the clock.
    Thread.sleep(5);
  }

  private void expire(ShardHistory history) {
    shards.tick(history.slots().from(), Duration.ZERO).join();
    long stamp = history.lastStamp() + 1;
    history.retain(stamp, new Retention(stamp, stamp, stamp, Map.of()));
  }

  private void start(int count) throws IOException {
    shards = new BareShards(root, count);
    shards.skew = _ -> skew;
    feed = new Feed(shards, new ReadTurns(64), skew::toMillis, Restores.NONE);
  }
}
