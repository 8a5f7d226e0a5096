package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.chaos.FaultyDisk;
import dev.waypost.chaos.FaultyDisk.Loss;
import dev.waypost.chaos.SyncAgent;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/// Splits of a shard that is large enough to have slices.
@Execution(ExecutionMode.CONCURRENT)
class SplitTest {
  private static final int MIDDLE = SlotRange.SLOTS / 2;

  @TempDir Path directory;
  private final Map<NodeId, FaultyDisk> disks = new HashMap<>();
  private TestShards cluster;
  private Trucks trucks;

  private void start(int count) throws IOException {
    cluster = new TestShards(directory);
    trucks = new Trucks(cluster, count);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, Duration.ofSeconds(30)).join();
    trucks.drive(2);
  }

  @AfterEach
  void stop() {
    disks.values().forEach(FaultyDisk::detach);
    cluster.close();
  }

  @Test
  void theOwnerHandsItsSlicesOverAsTheyAreOnceEveryFollowerHasACheckpoint() throws IOException {
    start(12_000);
    // With `-Dwaypost.level`, the shard has got its devices under older rules.
    cluster.control.commit(Level.raise(cluster.control.view(), List.of(Level.KNOWN)));
    NodeId owner = cluster.owner(FIRST);
    await().until(() -> tickedSlices(cluster.replica(owner, FIRST)).size() == 8);
    List<Engine> before = slicesOf(cluster.replica(owner, FIRST));
    long stamp = cluster.replica(owner, FIRST).ledger().stamp();

    splitAt(MIDDLE);

    String second = GroupPlacement.shardGroup(MIDDLE);
    cluster.owner(second);
    await().ignoreExceptions().until(() -> slicesOf(cluster.replica(owner, second)) != null);
    // The new shard's first entry halves some of them again.
    assertThat(slicesOf(cluster.replica(owner, second)))
        .containsAnyElementsOf(before.subList(4, 8));
    assertThat(IDS)
        .allMatch(id -> cluster.replica(id, FIRST).history().savedStamp() > stamp, "was readied");
    trucks.drive(2);
    assertComplete();
  }

  private static List<Engine> tickedSlices(Shard shard) {
    shard.tick().join();
    return slicesOf(shard);
  }

  private static List<Engine> slicesOf(Shard shard) throws NotLeaderException {
    return ((CurrentEngine) shard.engine()).slices();
  }

  /// Each node dies at another of the split's syncs, of which there are about thirty. A loss of
  /// `NAMES` keeps all bytes, as a kill does.
  @ParameterizedTest
  @CsvSource({
    "1, EVERYTHING, 32768",
    "4, NAMES, 32768",
    "7, SOME, 20001",
    "10, EVERYTHING, 32768",
    "13, BYTES, 32768",
    "16, EVERYTHING, 20001",
    "19, NAMES, 32768",
    "22, SOME, 32768",
    "25, EVERYTHING, 32768",
    "28, BYTES, 20001"
  })
  void aPowerCutOfAllNodesAmidASplitLosesNothing(int syncs, Loss loss, int slot) throws Exception {
    startOnFaultyDisks();
    Shards owner = cluster.nodes.get(cluster.owner(FIRST)).shards();
    assertThat(slicesOf(owner.local(FIRST))).hasSizeBetween(4, 8);

    IDS.forEach(id -> disks.get(id).hangAfter(syncs + IDS.indexOf(id)));
    CompletableFuture<Void> split = owner.split(FIRST, slot);
    await()
        .until(
            () -> {
              var _ = owner.local(FIRST).checkpoint(); // So that there are syncs enough.
              return disks.values().stream().filter(FaultyDisk::hangs).count() >= 2;
            });
    disks.values().forEach(FaultyDisk::failSyncs);
    split.cancel(false);
    cutPower(loss, syncs);

    splitAt(slot);
    trucks.drive(2);
    assertComplete();
  }

  /// Segments are written under their folder's monitor, and the new shard's files wait for those.
  @ParameterizedTest
  @EnumSource(names = {"EVERYTHING", "NAMES"})
  void theOldShardGoesOnBeforeTheNewOneHasFilesAndAPowerCutThenLosesNothing(Loss loss)
      throws Exception {
    startOnFaultyDisks();
    var lower = new SlotRange(0, MIDDLE);
    List<Shard> replicas = IDS.stream().map(id -> cluster.replica(id, FIRST)).toList();

    synchronized (replicas.get(0).history().folder()) {
      synchronized (replicas.get(1).history().folder()) {
        synchronized (replicas.get(2).history().folder()) {
          await()
              .ignoreExceptions()
              .until(
                  () -> {
                    Shards owner = cluster.nodes.get(cluster.owner(FIRST)).shards();
                    var _ = owner.split(FIRST, MIDDLE);
                    return owner.local(FIRST).slots().equals(lower);
                  });
          trucks.beginRound(lower);
          for (NodeId id : IDS) {
            var _ = cluster.nodes.get(id).raft().group(FIRST).checkpoint();
            assertThat(cluster.nodes.get(id).raft().stored()).containsExactly(FIRST);
          }
          disks.values().forEach(FaultyDisk::failSyncs);
        }
      }
    }
    cutPower(loss, 1);

    splitAt(MIDDLE);
    trucks.endRound(new SlotRange(MIDDLE, SlotRange.SLOTS));
    trucks.drive(1);
    assertComplete();
  }

  /// That checkpoint would stand in for the split, which the replica would then never finish.
  @Test
  void aReplicaThatCannotWriteTheNewShardsFilesTakesNoLaterCheckpointUntilItHas() throws Exception {
    start(1_200);
    NodeId owner = cluster.owner(FIRST);
    NodeId hindered = IDS.stream().filter(id -> !id.equals(owner)).findFirst().orElseThrow();
    RaftHost raft = cluster.nodes.get(hindered).raft();
    Path drafts = raft.directory().resolve("passing");
    Files.deleteIfExists(drafts);
    Files.createFile(drafts);

    splitAt(MIDDLE);
    trucks.drive(1);
    Set<Shard> runs = new HashSet<>();
    await()
        .until(
            () -> {
              Optional.ofNullable(cluster.nodes.get(hindered).shards().local(FIRST))
                  .ifPresent(runs::add);
              return runs.size() > 2;
            });
    try (InputStream checkpoint = RaftHost.openCheckpointIn(raft.folder(FIRST))) {
      assertThat(cluster.any().slotsAt(checkpoint)).isEqualTo(SlotRange.ALL);
    }
    Files.delete(drafts);

    trucks.drive(1);
    assertComplete();
  }

  private void startOnFaultyDisks() throws IOException {
    SyncAgent.install(ByteBuddyAgent.install());
    for (NodeId id : IDS) {
      disks.put(id, new FaultyDisk(directory.resolve(id.text()), directory.resolve(id + "-disk")));
      disks.get(id).attach();
    }
    start(1_200);
  }

  private void cutPower(Loss loss, int seed) throws IOException {
    IDS.parallelStream().forEach(cluster::stop);
    for (NodeId id : IDS) {
      disks.get(id).cutPower(loss, new Random(seed));
      disks.get(id).attach();
      cluster.start(id);
    }
  }

  private void splitAt(int slot) {
    await()
        .ignoreExceptions()
        .until(
            () ->
                cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, slot).join() == null);
  }

  private void assertComplete() throws IOException {
    // A replica shows its checkpoint before its group is listed, and only that can be waited for.
    for (TestShards.Node node : cluster.nodes.values()) {
      await().until(() -> node.shards().local().size() == 2 && node.raft().groups().size() == 2);
    }
    // So many alerts at once are more than one entry's allowance.
    for (Shard shard : cluster.any().local()) {
      await()
          .until(
              () ->
                  !cluster
                      .replica(cluster.owner(shard.group()), shard.group())
                      .engine()
                      .isBehind(OPERATOR));
    }
    for (NodeId id : IDS) {
      trucks.assertComplete(id);
      assertThat(cluster.nodes.get(id).raft().groups()).allMatch(group -> group.rebuilds() == 0);
      assertThat(cluster.nodes.get(id).metrics().counter("waypost.shard.divergences").count())
          .isZero();
    }
  }
}
