package dev.waypost.cluster.feed;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.limit.FeedRoom;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.limit.Readers;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Erased;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
  private static final Duration NO_WAIT = Duration.ZERO;
  private static final Duration LONG_WAIT = Duration.ofSeconds(30);

  @TempDir Path root;
  private final long seed = Seeds.ofThisRun();
  private final Random random = new Random(seed);
  private BareShards shards;
  private Feed feed;

  /// Holds its cursor as text, as a user does.
  private final class Reader {
    final String operator;
    final List<Alert> seen = new ArrayList<>();
    String cursor = "start";
    int longestCursor;

    Reader(String operator) {
      this.operator = operator;
    }

    FeedPage read(int limit, Duration wait) throws InterruptedException {
      FeedPage page = feed.read(operator, FeedCursor.parse(cursor), limit, wait);
      List<Alert> alerts = AlertCursor.over(page.groups()).drain();
      assertThat(alerts).hasSize(page.alerts()).hasSizeLessThanOrEqualTo(limit);
      seen.addAll(alerts);
      cursor = page.cursor().toString();
      longestCursor = Math.max(longestCursor, cursor.length() - slowness(page.cursor()));
      return page;
    }

    /// The characters that a slow run of this test adds. A cursor holds differences between stamps,
    /// which are real times, and one of over 2^20 µs takes a fourth byte.
    private static int slowness(FeedCursor cursor) {
      int bytes = 0;
      long stamp = cursor.round();
      for (FeedCursor.Run run : cursor.runs(SlotRange.ALL)) {
        long micros = Math.abs(run.place().stamp() - stamp);
        bytes += micros >= 1 << 20 && micros < 1 << 27 ? 1 : 0;
        stamp = run.place().stamp();
      }
      return bytes * 4 / 3;
    }

    void assertCatchesUp() throws InterruptedException {
      for (int pages = 0; !read(500, NO_WAIT).caughtUp(); pages++) {
        assertThat(pages).as("seed %d", seed).isLessThan(1000);
      }
      assertThat(byDevice(seen))
          .as("seed %d", seed)
          .isEqualTo(
              byDevice(
                  shards.logged.stream()
                      .filter(alert -> operator == null || alert.operator().equals(operator))
                      .toList()));
    }
  }

  @Test
  void aReaderThatWaitsHoldsNoRoomForALongPage() throws Exception {
    start(2);
    var memory = new MemoryBudget(1 << 30);
    var readers =
        new Readers(
            new OperatorLimits(new MemoryControl()),
            memory,
            new ReadTurns(1),
            new DoubtedErasures(new MemoryControl()));
    try (var reader = readers.openFeed(null, 64)) {
      FeedRoom room = reader.pages(10_000, 64);
      assertThat(room.take()).isEqualTo(10_000);
      var page =
          new FutureTask<>(
              () ->
                  feed.read(
                      Subject.ALERTS, null, SlotRange.ALL, FeedCursor.START, room, LONG_WAIT));
      Thread.startVirtualThread(page);
      await().until(() -> memory.heldBytes(MemoryBudget.Use.ANSWERS) < 50_000);
      logSome(30);
      assertThat(page.get().alerts()).isPositive();
    }
  }

  @Test
  void aReaderOfAllWhoKeepsUpIsSentAlertsWithoutAsking() throws Exception {
    start(1);
    var reader = new Reader(null);
    int sent = 0;
    for (int round = 0; round < 20; round++) {
      var page = new FutureTask<>(() -> reader.read(100, LONG_WAIT));
      Thread thread = Thread.startVirtualThread(page);
      Thread.sleep(100);
      await().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
      int reads = shards.reads.get();
      shards.log("acme", "van", 1, Duration.ZERO);
      assertThat(page.get().alerts()).isOne();
      sent += shards.reads.get() == reads ? 1 : 0;
    }

    assertThat(sent).isGreaterThan(10);
    reader.assertCatchesUp();
  }

  @Test
  void whatWasSentBeforeAnErasureIsNotGivenToALaterReader() throws Exception {
    start(1);
    var early = new Reader(null);
    var late = new Reader(null);
    for (int round = 0; round < 5; round++) {
      late.cursor = early.cursor;
      var page = new FutureTask<>(() -> early.read(100, LONG_WAIT));
      Thread.startVirtualThread(page);
      Thread.sleep(50);
      shards.log("acme", "van", 1, Duration.ZERO);
      assertThat(page.get().alerts()).isOne();
    }
    long stamp = shards.at(0).lastStamp() + 1;
    var order = new Erasure("1", "acme", "van", Long.MIN_VALUE, Long.MAX_VALUE, stamp / 1000);
    shards.at(0).setErased(new Erased(List.of(new Erased.Logged(order, stamp, stamp, Set.of()))));

    assertThat(late.read(100, Duration.ofMillis(50)).alerts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "12, 200", "30, 450", "600, 450"})
  void everyReaderGetsEachAlertOnceAndInOrderThroughSplits(int count, int longestCursor)
      throws Exception {
    start(count);
    List<Reader> readers = List.of(new Reader(null), new Reader("acme"), new Reader("acme"));
    for (int step = 1; step <= 40; step++) {
      logSome(30);
      if (step % 8 == 0) {
        shards.split(random.nextInt(SlotRange.SLOTS));
      } else if (step % 8 == 4) {
        shards.publishMap();
      }
      readers.get(0).read(1 + random.nextInt(100), NO_WAIT);
      readers.get(1).read(1 + random.nextInt(4), NO_WAIT);
      readers.get(2).read(1 + random.nextInt(100), Duration.ofMillis(1));
    }
    for (Reader reader : readers) {
      reader.assertCatchesUp();
      assertThat(reader.longestCursor).as("seed %d", seed).isLessThanOrEqualTo(longestCursor);
    }
  }

  @Test
  void aCursorOfFarMoreRunsThanThereAreShardsIsRefused() throws Exception {
    start(12);
    FeedCursor madeUp = FeedCursor.START;
    for (SlotRange run : SlotRange.ALL.split(2_000)) {
      madeUp = madeUp.with(run, AlertPlace.after(run.to()));
    }
    String text = madeUp.toString();
    assertThatThrownBy(() -> feed.resolve(text)).isInstanceOf(MalformedException.class);
  }

  @Test
  void aLargeClustersCursorIsOneRunOnceCaughtUpAndAnIdleReaderLogsNothing() throws Exception {
    start(2000);
    logSome(3000);
    var reader = new Reader(null);
    reader.assertCatchesUp();
    assertThat(reader.cursor).hasSizeLessThan(32);
    int ticks = shards.ticks.get();
    assertThat(reader.read(10, NO_WAIT).caughtUp()).isTrue();
    assertThat(shards.ticks).hasValue(ticks);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 100})
  void aShardWhoseClockJumpedIsStillRead(int count) throws Exception {
    start(count);
    var reader = new Reader(null);
    for (int i = 0; i < 3; i++) {
      shards.log("acme", "truck-1", 2, Duration.ofDays(400));
      logSome(50);
      reader.assertCatchesUp();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 100})
  void aShardThatIsDownDelaysOnlyItselfAndIsNeverTakenForEmpty(int count) throws Exception {
    start(count);
    logSome(500);
    shards.down.add(shards.at(DeviceKey.slot("acme", "truck-1")).slots().from());
    shards.log("acme", "truck-1", 1, Duration.ZERO);
    var reader = new Reader(null);
    assertThat(reader.read(100_000, NO_WAIT).caughtUp()).isFalse();
    assertThat(reader.seen).hasSizeGreaterThan(shards.logged.size() / 2);
    assertThatThrownBy(() -> reader.read(10, NO_WAIT)).isInstanceOf(UnansweredException.class);
    shards.down.clear();
    reader.assertCatchesUp();
  }

  @Test
  void ownersWhoseClocksDifferStillGiveAWholeAnswerAndAShortCursor() throws Exception {
    start(400);
    shards.skew = slots -> Duration.ofMillis(slots.from() % 301 - 150);
    logSome(300);
    var reader = new Reader(null);
    reader.assertCatchesUp();
    assertThat(reader.cursor).hasSizeLessThan(32);

    logSome(300);
    reader.cursor = feed.resolve("now").toString();
    shards.logged.retainAll(reader.seen);
    logSome(300);
    reader.assertCatchesUp();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 40})
  void aWaitingReaderThatIsToldItHasCaughtUpHasEverything(int count) throws Exception {
    start(count);
    var reader = new Reader(null);
    for (int i = 0; i < 100; i++) {
      logSome(3);
      for (int pages = 0; !reader.read(1000, Duration.ofMillis(1)).caughtUp(); pages++) {
        assertThat(pages).isLessThan(1000);
      }
      assertThat(reader.seen).hasSameSizeAs(shards.logged);
    }
  }

  @Test
  void aNodeThatReachesNoShardSendsAWaitingReaderAway() throws Exception {
    start(12);
    shards.ranges().forEach(slots -> shards.down.add(slots.from()));
    assertThatThrownBy(() -> new Reader(null).read(10, LONG_WAIT))
        .isInstanceOf(UnansweredException.class);
  }

  @Test
  void aWaitingReaderIsWokenByItsOwnOperatorAndAsksNothingForOthers() throws Exception {
    start(4);
    logSome(100);
    var reader = new Reader("quiet");
    for (int before = -1; before != shards.reads.get(); ) {
      before = shards.reads.get();
      reader.read(10, Duration.ofMillis(50));
    }
    int reads = shards.reads.get();
    logSome(100);
    reader.read(10, Duration.ofMillis(50));
    assertThat(shards.reads).hasValue(reads);

    var waiting = new FutureTask<>(() -> reader.read(10, LONG_WAIT));
    Thread.startVirtualThread(waiting);
    shards.log("quiet", "van", 1, Duration.ZERO);
    assertThat(waiting.get().alerts()).isEqualTo(1);
  }

  @Test
  void aLargeClustersReaderAsksOnlyTheShardsThatHaveAlertsForIt() throws Exception {
    start(100);
    var reader = new Reader("quiet");
    shards.log("quiet", "van", 1, Duration.ZERO);
    while (reader.seen.isEmpty()) {
      reader.read(10, LONG_WAIT);
    }
    for (int before = -1; before != shards.reads.get(); ) {
      before = shards.reads.get();
      reader.read(10, Duration.ofMillis(300));
    }
    int reads = shards.reads.get();
    logSome(300);
    assertThat(reader.read(10, Duration.ofMillis(300)).caughtUp()).isTrue();
    assertThat(shards.reads).hasValue(reads);

    var waiting = new FutureTask<>(() -> reader.read(10, LONG_WAIT));
    Thread.startVirtualThread(waiting);
    shards.log("quiet", "van", 1, Duration.ZERO);
    assertThat(waiting.get().alerts()).isEqualTo(1);
  }

  @Test
  void waitingReadersOfALargeBusyClusterMissNothing() throws Exception {
    start(64);
    List<Reader> readers = List.of(new Reader(null), new Reader("acme"), new Reader("rare"));
    for (int step = 1; step <= 40; step++) {
      logSome(10);
      shards.log(step % 7 == 0 ? "rare" : "other", "van-" + step, 1, Duration.ZERO);
      shards.ranges().forEach(slots -> shards.tick(slots.from(), NO_WAIT).join());
      if (step == 20) {
        shards.split(random.nextInt(SlotRange.SLOTS));
      } else if (step == 25) {
        shards.publishMap();
      }
      for (Reader reader : readers) {
        reader.read(1 + random.nextInt(200), Duration.ofMillis(15));
      }
    }
    for (Reader reader : readers) {
      reader.assertCatchesUp();
    }
  }

  @Test
  void anExpiredCursorSaysSoAndOffersOneThatRepeatsNothing() throws Exception {
    start(12);
    logSome(200);
    var reader = new Reader(null);
    reader.read(50, NO_WAIT);
    shards.expireAll();
    shards.logged.retainAll(reader.seen);
    logSome(100);
    reader.cursor =
        catchThrowableOfType(ExpiredCursorException.class, () -> reader.read(10, NO_WAIT))
            .resumeCursor();
    reader.assertCatchesUp();

    logSome(100);
    shards.expireAll();
    assertThatThrownBy(() -> reader.read(10, NO_WAIT)).isInstanceOf(ExpiredCursorException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 100})
  void nowSkipsWhatWasLogged(int count) throws Exception {
    start(count);
    logSome(100);

    var reader = new Reader("acme");
    reader.cursor = feed.resolve("now").toString();
    shards.logged.clear();
    logSome(100);
    reader.assertCatchesUp();
  }

  @Test
  void nowForSomeSlotsNeedsNoOtherShard() throws Exception {
    start(100);
    logSome(100);
    SlotRange mine = shards.at(DeviceKey.slot("acme", "truck-1")).slots();
    shards.log("acme", "truck-1", 1, Duration.ZERO);
    shards.ranges().stream().filter(s -> !s.equals(mine)).forEach(s -> shards.down.add(s.from()));
    FeedCursor now = feed.resolve("now", mine);
    shards.log("acme", "truck-1", 3, Duration.ZERO);
    assertThat(feed.read(null, mine, now, 100, NO_WAIT).alerts()).isEqualTo(3);
  }

  @Test
  void aCursorThatWasCutOrChangedIsRefused() throws Exception {
    start(12);
    logSome(100);
    String cursor = feed.end(SlotRange.ALL).toString();
    for (String wrong :
        List.of("", "?", cursor.substring(0, cursor.length() - 2), "AQ" + cursor, "12:30")) {
      assertThatThrownBy(() -> FeedCursor.parse(wrong)).isInstanceOf(MalformedException.class);
    }
  }

  private void start(int count) throws IOException {
    shards = new BareShards(root, count);
    feed = new Feed(shards, new ReadTurns(64), () -> 0, Restores.NONE);
  }

  private void logSome(int positions) {
    for (int i = 0; i < positions; i++) {
      shards.log(
          random.nextBoolean() ? "acme" : "other",
          "truck-" + random.nextInt(300),
          1 + random.nextInt(5),
          Duration.ZERO);
    }
  }

  private static Map<List<String>, List<Alert>> byDevice(List<Alert> alerts) {
    return alerts.stream().collect(groupingBy(alert -> List.of(alert.operator(), alert.device())));
  }

  @Test
  void aPageOfLargeAlertsStaysSmallHoweverManyShardsHaveSome() throws Exception {
    start(32);
    shards.zonePrefix = "z".repeat(240);
    for (int device = 0; device < 400; device++) {
      shards.log("acme", "truck-" + device, 100, Duration.ZERO);
    }
    var reader = new Reader("acme");

    assertThat(reader.read(50_000, NO_WAIT).groups().length).isLessThan(6 << 20);
    reader.assertCatchesUp();
  }
}
