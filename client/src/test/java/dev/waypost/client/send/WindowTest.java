package dev.waypost.client.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostException;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One thread sends the devices of three shards, of which the first answers nothing.
@Timeout(120)
class WindowTest implements Transport {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final SlotRange FIRST = SlotRange.ALL.split(3).getFirst();
  private static final List<String> DEVICES =
      IntStream.range(0, 3_000).mapToObj(i -> "van-" + i).toList();

  /// So many rounds give the first shard about four windows.
  private static final int ROUNDS = 160;

  private static final int FLOOD_ROUNDS = 5 * ROUNDS;

  private final ScheduledExecutorService pump =
      OrderedSender.newPump(Thread.ofPlatform().daemon().factory());
  private final Map<String, Long> nextSeq = new HashMap<>();
  private final Map<Long, Long> nextBatch = new HashMap<>();
  private final List<String> overtaking = new ArrayList<>();
  private final List<CompletableFuture<Void>> unanswered = new ArrayList<>();
  private final Random random = new Random(1);
  private final AtomicLong sentBytes = new AtomicLong();
  private volatile List<SlotRange> ranges = SlotRange.ALL.split(3);
  private Predicate<SlotRange> stopped = FIRST::overlaps;
  private double refusalRate;
  private OrderedSender sender;

  @TempDir Path folder;

  @AfterEach
  void close() {
    sender.close();
    pump.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOthersGoOnForManyWindowsAndItsRowsFollowInOrder(boolean splits) throws Exception {
    open(folder);
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    for (int seq = 0; seq < ROUNDS; seq++) {
      sends.add(send(seq, _ -> true));
      if (splits && seq == ROUNDS / 2) {
        ranges = SlotRange.ALL.split(3).stream().flatMap(all -> all.split(2).stream()).toList();
      }
    }
    awaitThat(() -> haveSaved(ROUNDS, slot -> !FIRST.contains(slot)));
    assertThat(sends).noneMatch(Future::isDone);
    assertThat(folder).isEmptyDirectory();

    goOn();
    sends.forEach(CompletableFuture::join);
    assertThat(haveSaved(ROUNDS, _ -> true)).isTrue();
    assertThat(overtaking).isEmpty();
  }

  @Test
  void untilTheFileIsFullAndThenASendWithNoRowsForItStillPasses() throws Exception {
    open(folder);
    FutureTask<Void> flood = floodUntilItBlocks(15L * WINDOW_BYTES);
    assertThat(sentBytes.get()).isLessThan(18L * WINDOW_BYTES);

    send(1, slot -> !FIRST.contains(slot)).join();
    sender.close();
    assertThatThrownBy(flood::get).hasMessageContaining("closed");
  }

  @Test
  void withNoRoomOnDiskItHasTheWindowAndLosesNothing() throws Exception {
    open(folder.resolve("missing"));
    FutureTask<Void> flood = floodUntilItBlocks(WINDOW_BYTES / 2);
    assertThat(sentBytes.get()).isLessThan(2L * WINDOW_BYTES);

    goOn();
    flood.get();
    assertThat(haveSaved(FLOOD_ROUNDS, FIRST::contains)).isTrue();
    assertThat(overtaking).isEmpty();
  }

  @Test
  void closingFailsTheSendsWhoseRowsAreInTheFile() throws InterruptedException {
    open(folder);
    List<CompletableFuture<Void>> sends = new ArrayList<>();
    for (int seq = 0; seq < ROUNDS; seq++) {
      sends.add(send(seq, _ -> true));
    }
    close();
    assertThat(sends).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aCallerThatIsBehindAnywayPutsNoMoreInTheFileThanHasLeftIt() {
    open(folder);
    var aside = new SetAside(new SpillFile(folder, 1 << 20), null, List.of());
    Runnable addOne =
        () -> aside.add(new byte[OpenBatch.FULL_BYTES], 0, OpenBatch.FULL_BYTES, new Receipt(0));
    IntStream.range(0, 3).forEach(_ -> addOne.run());
    aside.store(true);
    IntStream.range(0, 2).forEach(_ -> addOne.run());
    aside.store(false);
    assertThat(aside.bytes() / OpenBatch.FULL_BYTES).isEqualTo(3);

    aside.next();
    aside.store(false);
    assertThat(aside.bytes() / OpenBatch.FULL_BYTES).isEqualTo(2);
    assertThat(aside.abandon()).hasSize(4);
  }

  private void open(Path temporary) {
    var policy = new SendPolicy(Duration.ZERO, Duration.ofMinutes(5), true, _ -> {});
    sender = new OrderedSender(this, policy, new Window(WINDOW_BYTES, temporary), pump);
  }

  /// The other shards are kept in use meanwhile, or nothing would be gained by making room.
  private FutureTask<Void> floodUntilItBlocks(long leastBytes) throws InterruptedException {
    var flood =
        new FutureTask<Void>(
            () -> {
              List<CompletableFuture<Void>> sends = new ArrayList<>();
              for (int seq = 0; seq < FLOOD_ROUNDS; seq++) {
                sends.add(send(seq, FIRST::contains));
              }
              sends.forEach(CompletableFuture::join);
              return null;
            });
    Thread thread = Thread.ofPlatform().daemon().start(flood);
    while (sentBytes.get() < leastBytes || thread.getState() != Thread.State.WAITING) {
      send(0, slot -> !FIRST.contains(slot)).join();
    }
    return flood;
  }

  private CompletableFuture<Void> send(int seq, Predicate<Integer> slots)
      throws InterruptedException {
    var rows = new PositionWriter();
    DEVICES.stream()
        .filter(device -> slots.test(DeviceKey.slot("acme", device)))
        .forEach(device -> rows.add(Position.of("acme", device, seq, seq, 52, 21)));
    var sent = sender.sendWhenThereIsRoom(rows.array(), 0, rows.size(), System::nanoTime);
    sentBytes.addAndGet(slots.test(0) ? rows.size() : 0);
    return sent;
  }

  /// The shard gets a new owner, which refuses a batch now and then.
  private synchronized void goOn() {
    stopped = _ -> false;
    refusalRate = 0.05;
    unanswered.forEach(answer -> answer.completeExceptionally(misdirected()));
  }

  private synchronized boolean haveSaved(long rounds, Predicate<Integer> slots) {
    return DEVICES.stream()
        .filter(device -> slots.test(DeviceKey.slot("acme", device)))
        .allMatch(device -> nextSeq.getOrDefault(device, 0L) == rounds);
  }

  private synchronized CompletableFuture<Void> save(
      SlotRange slots, long stream, long batch, byte[] rows) {
    if (stopped.test(slots)) {
      unanswered.add(new CompletableFuture<>());
      return unanswered.getLast();
    }
    if (batch != nextBatch.getOrDefault(stream, 0L) || random.nextDouble() < refusalRate) {
      return CompletableFuture.failedFuture(misdirected());
    }
    nextBatch.put(stream, batch + 1);
    for (var row = PositionCursor.over(rows); row.next(); ) {
      long expected = nextSeq.getOrDefault(row.device(), 0L);
      if (row.seq() > expected || !slots.contains(row.slot())) {
        overtaking.add(row.device());
      }
      nextSeq.put(row.device(), Math.max(expected, row.seq() + 1));
    }
    return CompletableFuture.completedFuture(null);
  }

  private static WaypostException misdirected() {
    return new WaypostException(WaypostException.MISDIRECTED, "planted");
  }

  private static void awaitThat(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  @Override
  public List<SlotRange> ranges() {
    return ranges;
  }

  @Override
  public Route route(SlotRange slots, int failures) {
    return (stream, batch, _, rows) -> save(slots, stream, batch, rows);
  }
}
