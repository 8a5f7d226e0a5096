package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A shard whose owners' clocks are ten hours out, and are then put right.
class SetBackClockTest {
  private static final long ERROR = Duration.ofHours(10).toMillis();

  @TempDir Path folder;

  private VanShard shard;
  private int seq;

  @BeforeEach
  void found() throws IOException {
    shard = new VanShard(folder, 1);
    shard.log(List.of(), IntStream.empty());
  }

  @Test
  void laterRowsAreReceivedAtTheRightTime() throws IOException {
    leap(ERROR);
    leap(-ERROR);
    shard.reopen();
    send(Position.ABSENT);

    assertThat(receivedMillis()).containsExactly(shard.nowMillis);
  }

  @Test
  void anErasureTakesWhatCameBeforeItWhateverItsDate() throws IOException {
    leap(ERROR);
    send(Position.ABSENT);
    leap(-ERROR);
    send(Position.ABSENT);
    send(shard.nowMillis + 120_000);

    shard.erase(order());
    shard.reopen();

    assertThat(receivedMillis()).isEmpty();
    assertThat(shard.alerts()).isEmpty();
  }

  @Test
  @KnownBug("erasure-by-a-fast-clock")
  void anErasureThatWasOrderedAheadTakesNothingOnceTheClocksAreRight() throws IOException {
    long erasedMillis = shard.nowMillis;
    leap(ERROR);
    send(erasedMillis);
    send(Position.ABSENT);
    shard.erase(order());
    leap(-ERROR);
    shard.reopen();

    send(erasedMillis);
    send(shard.nowMillis + 1000);

    assertThat(receivedMillis()).containsExactly(shard.nowMillis);
  }

  @Test
  @KnownBug("erasure-by-a-fast-clock")
  void norDoesOneThatReachesTheShardOnlyThen() throws IOException {
    shard.erase(order("1", shard.nowMillis + ERROR));

    send(shard.nowMillis + 1000);

    assertThat(receivedMillis()).hasSize(1);
  }

  @Test
  void clocksThatAreBehindNeitherWidenAnErasureNorEndIt() throws IOException {
    long erasedMillis = shard.nowMillis;
    shard.erase(order());
    leap(-ERROR);
    send(shard.nowMillis + ERROR);
    send(erasedMillis - 2);
    assertThat(receivedMillis()).hasSize(1);
    leap(ERROR);

    send(erasedMillis - 1);

    assertThat(receivedMillis()).hasSize(1);
  }

  @Test
  void anOrderThatIsLoggedWhileTheyAreBehindKeepsItsDate() throws IOException {
    Erasure order = order();
    leap(-ERROR);
    shard.erase(order);
    leap(ERROR);

    send(order.orderedMillis() - 1);

    assertThat(receivedMillis()).isEmpty();
  }

  @Test
  @KnownBug("erasure-by-a-slow-clock")
  void anOrderThatIsGivenWhileTheyAreBehindDropsLateCopies() throws IOException {
    long erasedMillis = shard.nowMillis;
    leap(-ERROR);
    shard.erase(order());
    leap(ERROR);

    send(erasedMillis);

    assertThat(receivedMillis()).isEmpty();
  }

  @Test
  @KnownBug("erasure-by-a-slow-clock")
  void andIfItReachesTheShardOnceTheyAreRightItTakesWhatCameBefore() throws IOException {
    send(shard.nowMillis);
    leap(-ERROR);
    Erasure order = order();
    leap(ERROR);

    shard.erase(order);

    assertThat(receivedMillis()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noSequenceOfWrongClocksNarrowsAnErasure(int seed) throws IOException {
    var random = new Random(seed);
    long[] errors = {-200 * ERROR, -ERROR, -60_000, -20_000, 0, 60_000, ERROR};
    long error = 0;
    for (int run = 0; run < 8; run++) {
      send(Position.ABSENT);
      send(shard.nowMillis + random.nextLong(-ERROR, ERROR));
      Erasure order = order("order-" + run, shard.nowMillis);
      shard.erase(order);
      for (int step = 0; step < 3; step++) {
        long next = errors[random.nextInt(errors.length)];
        leap(next - error);
        error = next;
        shard.log(List.of(), IntStream.empty());
        if (random.nextBoolean()) {
          shard.reopen();
        }
        send(order.orderedMillis() - 1);

        assertThat(receivedMillis()).isEmpty();
        assertThat(shard.alerts()).isEmpty();
        assertThat(shard.logged(order).order()).isEqualTo(order);
      }
    }
  }

  private void leap(long millis) throws IOException {
    shard.nowMillis += millis;
    shard.log(List.of(), IntStream.empty());
  }

  private Erasure order() {
    return order("1", shard.nowMillis);
  }

  private static Erasure order(String id, long millis) {
    return new Erasure(id, VanShard.OPERATOR, "van", Long.MIN_VALUE, Long.MAX_VALUE, millis);
  }

  private void send(long timeMillis) throws IOException {
    var row = new PositionWriter();
    seq++;
    row.add(
        DeviceKey.of(VanShard.OPERATOR, "van"),
        0,
        Position.ABSENT,
        seq,
        timeMillis,
        520_000_000,
        210_000_000,
        Position.UNKNOWN,
        Position.UNKNOWN,
        seq,
        Position.ABSENT);
    shard.send(row);
  }

  private List<Long> receivedMillis() throws IOException {
    byte[] rows =
        shard
            .history()
            .positions()
            .read(Selection.of(VanShard.OPERATOR), SlotRange.ALL, PositionArchive.Place.START, 99)
            .rows();
    List<Long> times = new ArrayList<>();
    for (var row = PositionCursor.over(rows); row.next(); ) {
      times.add(row.receivedAtMillis());
    }
    return times;
  }
}
