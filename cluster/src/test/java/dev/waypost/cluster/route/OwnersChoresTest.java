package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.Corrector;
import dev.waypost.cluster.upkeep.Recaller;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.usage.UsageWatch;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.state.Usage;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Reviews and look-ups, which here happen only when a test has them done.
class OwnersChoresTest {
  private static final double IN = 21.999;
  private static final double OUT = 22.001;

  private TestShards cluster;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new TestShards(directory);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofMinutes(1)).join();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aDeviceThatWaitsDoesNotHideAnothersReview() {
    ClusterQueries queries =
        cluster.nodes.values().stream().map(this::queriesOn).toList().getFirst();
    saveALatePosition();
    assertThat(queries.waiting(OPERATOR)).isEqualTo(1);

    save(new PositionWriter().add(at("truck", 1, 1, OUT)).add(at("truck", 100, 100, OUT)));

    assertThat(queries.waiting(OPERATOR)).isEqualTo(2);
  }

  @Test
  void lookUpsAreAnsweredThoughTheirAnswersOutgrowAnEntry() throws Exception {
    IntStream.rangeClosed(1, 40).forEach(step -> save(fleetWithNoSeq(step, OUT)));
    awaitNoWaits();
    IntStream.rangeClosed(5, 10).forEach(step -> save(fleetWithNoSeq(step, IN)));
    await().ignoreExceptions().until(this::askers, count -> count == 1_000);
    var recaller = new Recaller(() -> List.of(owned()), new ReadTurns(1), () -> 0);

    await()
        .ignoreExceptions()
        .until(
            () -> {
              recaller.run();
              return askers() == 0;
            });
  }

  private ClusterQueries queriesOn(TestShards.Node node) {
    var shares = Shares.of(cluster.control);
    var corrector =
        new Corrector(
            List::of, () -> RetentionPolicy.NONE, shares.turns(), () -> 0, node.metrics());
    return new ClusterQueries(node.shards(), shares, cluster.control, corrector);
  }

  private int askers() {
    return owned()
        .withEngine(
            engine ->
                ((CurrentEngine) engine)
                    .slices().stream()
                        .mapToInt(slice -> slice.recalls().askers(2_000).size())
                        .sum());
  }

  @Test
  void aReviewThatIsDueCountsAsMemory() {
    saveALatePosition();
    long ofEngine =
        owned().withEngine(engine -> engine.queries().usage(OPERATOR)).values().stream()
            .mapToLong(Usage::heapBytes)
            .sum();
    TestShards.Node node = requireNonNull(cluster.nodes.get(cluster.owner(FIRST)));
    Shares shares = Shares.of(new MemoryControl());
    try (var _ = new UsageWatch(node.shards(), node.peers(), shares, node.metrics())) {
      await().until(() -> shares.memory().heldBytes(MemoryBudget.Use.DEVICES) > ofEngine + 500);
    }
  }

  @Test
  void memoryIsCountedWhileAShardIsBusy() {
    saveALatePosition();
    TestShards.Node node = requireNonNull(cluster.nodes.get(cluster.owner(FIRST)));
    Shares shares = Shares.of(new MemoryControl());
    owned()
        .withEngine(
            _ -> {
              try (var _ = new UsageWatch(node.shards(), node.peers(), shares, node.metrics())) {
                await().until(() -> shares.memory().heldBytes(MemoryBudget.Use.DEVICES) > 0);
              }
              return true;
            });
  }

  private void saveALatePosition() {
    var rows = new PositionWriter();
    IntStream.of(1, 2, 4, 5).forEach(seq -> rows.add(at("van", seq, seq, OUT)));
    save(rows);
    awaitNoWaits();
    save(new PositionWriter().add(at("van", 3, 3, IN)));
    awaitNoWaits();
  }

  private void awaitNoWaits() {
    await()
        .ignoreExceptions()
        .until(() -> owned().withEngine(engine -> engine.queries().waiting(null)) == 0);
  }

  private Shard owned() {
    return cluster.replica(cluster.owner(FIRST), FIRST);
  }

  private void save(PositionWriter rows) {
    await()
        .ignoreExceptions()
        .until(
            () ->
                cluster
                        .any()
                        .append(SlotRange.ALL, 1, 0, Origin.anonymous(0), rows.toByteArray())
                        .join()
                    != null);
  }

  private static PositionWriter fleetWithNoSeq(int step, double lon) {
    var rows = new PositionWriter();
    for (int i = 0; i < 1_000; i++) {
      rows.add(at("%0256d".formatted(i), Position.ABSENT, step, lon));
    }
    return rows;
  }

  private static Position at(String device, long seq, int step, double lon) {
    return Position.of(OPERATOR, device, seq, 1_700_000_000_000L + 5_000L * step, 52.5, lon);
  }
}
