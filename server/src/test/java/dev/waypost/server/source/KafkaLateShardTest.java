package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.FakeShards;
import dev.waypost.server.TestNodes;
import dev.waypost.server.http.Budget;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A whole session, between a topic in memory and three shards of which one takes nothing.
class KafkaLateShardTest implements KafkaStrandings.Cluster, KafkaSession.Ledgers {
  private static final SlotRange LATE = SlotRange.ALL.split(3).get(1);
  private static final List<String> VANS = IntStream.range(0, 30).mapToObj(i -> "v" + i).toList();
  private static final KafkaSource SOURCE =
      new KafkaSource("s", "acme", "none", "t", MessageFormat.POSITIONS, "g", 1, Map.of(), false);

  private final FakeShards shards = new FakeShards(1);
  private final Budget budget = new Budget(new MemoryBudget(1L << 30));
  private final FakeTopic topic = new FakeTopic("t", 2);
  @AutoClose private final Ingest ingest = new Ingest(shards, budget, new Credit(1 << 25, () -> 0));
  private CompletableFuture<Void> session;
  private volatile boolean wanted;
  private int last;

  @BeforeEach
  void begin() {
    shards.ownerHeard = true;
    shards.stall(LATE);
    startReader();
  }

  @AfterEach
  void end() {
    stopReader();
    shards.resume();
    await().until(() -> budget.heldBytes() == 0);
  }

  @Test
  void theOthersGoOnAndNoRecordIsReadTwice() {
    produceRounds(5);
    assertThat(saved(KafkaLateShardTest::isLate)).isEmpty();
    assertThat(topic.committed()).isLessThan(VANS.size());

    long polled = topic.polled();
    shards.resume();
    awaitAll();
    assertThat(shards.saved()).hasSize(5 * VANS.size());
    assertThat(topic.polled()).isEqualTo(polled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextReaderIsOwedOnlyTheLateShardsRows(boolean byRebalance) {
    produceRounds(3);
    await().until(topic::isAllNoted);
    if (byRebalance) {
      topic.rebalance();
    } else {
      stopReader();
      startReader();
    }
    shards.resume();
    produceRounds(2);

    awaitAll();
    assertThat(saved(van -> !isLate(van)).values()).allMatch(track -> track.size() == 5);
  }

  @Test
  void rowsThatALimitThenRefusesAreLeftInTheTopic() {
    String refused = VANS.stream().filter(KafkaLateShardTest::isLate).findFirst().orElseThrow();
    produceRounds(3);
    shards.limited = row -> row.device().equals(refused);
    shards.resume();
    produceRounds(2);
    awaitSaved(van -> !van.equals(refused));
    assertThat(saved(refused::equals)).isEmpty();

    shards.limited = _ -> false;
    awaitAll();
  }

  private void produceRounds(int rounds) {
    for (int round = 0; round < rounds; round++) {
      String row = "{\"seq\":%d,\"lat\":50,\"lon\":10}".formatted(++last);
      VANS.forEach(van -> topic.produce(van.getBytes(UTF_8), row.getBytes(UTF_8)));
      awaitSaved(van -> !isLate(van));
    }
  }

  private void awaitAll() {
    awaitSaved(_ -> true);
    await().atMost(Duration.ofMinutes(1)).until(() -> topic.committed() == last * VANS.size());
  }

  private void awaitSaved(Predicate<String> chosen) {
    List<Long> all = LongStream.rangeClosed(1, last).boxed().toList();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(saved(chosen))
                    .hasSize((int) VANS.stream().filter(chosen).count())
                    .allSatisfy(
                        (_, track) -> assertThat(track.stream().distinct()).isEqualTo(all)));
  }

  private Map<String, List<Long>> saved(Predicate<String> chosen) {
    return shards.saved().stream()
        .filter(row -> chosen.test(row.device()))
        .collect(groupingBy(Position::device, mapping(Position::seq, toList())));
  }

  private static boolean isLate(String van) {
    return LATE.contains(DeviceKey.slot("acme", van));
  }

  private void startReader() {
    var control = new TestNodes.OneNodeControl();
    var way = new WayIn("kafka", new MalformedList(() -> 0), new SimpleMeterRegistry());
    var intake = new KafkaIntake(ingest, SOURCE);
    var reading =
        new KafkaSession(
            SOURCE,
            topic.newConsumer(),
            topic.admin(),
            new KafkaGaps(SOURCE, control, way),
            new KafkaRecords(SOURCE, way, control::view),
            new KafkaSaver(rows -> intake.submit(rows.array(), rows.size()), this, way),
            this,
            intake,
            () -> {
              if (!wanted) {
                throw new CancellationException();
              }
            });
    wanted = true;
    session =
        CompletableFuture.runAsync(
            () -> {
              try (reading) {
                reading.run(_ -> {});
              } catch (CancellationException _) {
                // It is no longer wanted.
              }
            },
            Thread.ofPlatform()::start);
  }

  private void stopReader() {
    wanted = false;
    session.join();
  }

  @Override
  public SlotRange shardAt(int slot) {
    return ingest.shardAt(slot);
  }

  @Override
  public CompletableFuture<Boolean> isStranded(PositionWriter row) {
    return completedFuture(true);
  }

  @Override
  public void leave(List<KafkaPlace.Ledger> ledgers) {
    assertThat(ledgers).isEmpty();
  }

  @Override
  public Map<UUID, KafkaPlace.Ledger> find(Set<UUID> ids) {
    return Map.of();
  }
}
