package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.limit.Fills;
import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Every truck crosses the edge of one zone with each position, so each position is one alert.
@Execution(ExecutionMode.CONCURRENT)
class ShardsTest {
  private static final int TRUCKS = 40;
  private static final int MIDDLE = SlotRange.SLOTS / 2;
  private static final String SECOND = GroupPlacement.shardGroup(MIDDLE);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path directory;
  private TestShards cluster;
  private Trucks trucks;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestShards(directory);
    trucks = new Trucks(cluster, TRUCKS);
    IDS.forEach(id -> cluster.zones(id).add("yard", 22));
    cluster.any().awaitCatalog(2, PATIENCE).join();
    drive(3);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFailoverAndARestartOfEveryNodeChangeNoAlert() throws IOException {
    NodeId first = cluster.owner(FIRST);
    cluster.replica(first, FIRST).putNote("sink", new byte[] {7}).join();
    group(first).checkpoint().join();
    cluster.stop(first);
    drive(3);
    cluster.start(first);
    drive(1);
    IDS.forEach(cluster::stop);
    for (NodeId id : IDS) {
      cluster.start(id);
    }
    drive(2);

    for (NodeId id : IDS) {
      assertComplete(id);
      assertThat(cluster.replica(id, FIRST).notes().get("sink")).containsExactly(7);
      assertThat(group(id).rebuilds()).isZero();
    }
  }

  @Test
  void aKeeperHoldsNoEngineYetServesAllIfTheStandbyIsGone() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    List<NodeId> followers = IDS.stream().filter(id -> !id.equals(owner)).toList();
    NodeId standby = followers.getFirst();
    NodeId keeper = followers.getLast();
    driveUntil(() -> holdsEngine(standby) && !holdsEngine(keeper));
    group(owner).checkpoint().join();
    await().until(() -> hasSkipped(keeper));

    // The keeper then has the longest log, and the only other replica has no engine either.
    cluster.stop(standby);
    drive(2);
    assertThat(holdsEngine(keeper)).isFalse();
    cluster.stop(owner);
    cluster.start(standby);
    drive(2);

    assertComplete(keeper);
    assertComplete(standby);
  }

  @Test
  void aFollowerWithNoRoomStaysAKeeperUntilItHasSome() {
    // A follower that is placed before the owner would be its heir, which keeps its engine.
    NodeId owner = cluster.owner(FIRST);
    List<NodeId> placed = IDS.stream().sorted(comparing(id -> !id.equals(owner))).toList();
    cluster.control.put(GroupPlacement.TABLE, FIRST, GroupPlacement.ofShard(SlotRange.ALL, placed));
    NodeId standby = judgingStandby();
    HeapPlan heap = cluster.heap(standby);

    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.TIGHT));
    driveUntil(() -> !holdsEngine(standby));

    heap.setLiveBytes(0);
    await().atMost(Duration.ofMinutes(2)).until(() -> holdsEngine(standby));
  }

  @Test
  void anOwnerWithAFullHeapWritesItsOpenSegmentThoughNothingComes() {
    drive(1);
    NodeId owner = cluster.owner(FIRST);
    Shard shard = cluster.replica(owner, FIRST);
    assertThat(shard.history().openPositions()).isPositive();

    IDS.stream().map(cluster::heap).forEach(heap -> heap.setLiveBytes(heap.heapBytes()));

    await()
        .until(() -> cluster.replica(cluster.owner(FIRST), FIRST).history().openPositions() == 0);
  }

  @Test
  void aKeeperThatIsElectedHandsOverToTheStandby() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    List<NodeId> followers = IDS.stream().filter(id -> !id.equals(owner)).toList();
    driveUntil(() -> holdsEngine(followers.getFirst()) && !holdsEngine(followers.getLast()));

    cluster.stop(owner);
    drive(2);

    assertThat(cluster.owner(FIRST)).isEqualTo(followers.getFirst());
    assertThat(holdsEngine(followers.getLast())).isFalse();
    assertComplete(followers.getFirst());
  }

  @Test
  void aStandbyWritesTheDevicesOfTheOwnersCheckpointItself() {
    NodeId standby = judgingStandby();

    checkpointOn(standby);

    await().until(() -> matched(standby) == 1);
  }

  @Test
  void aStandbyWhoseNotesDifferFromTheOwnersCheckpointNoticesThat() {
    finishUpgrade();
    NodeId standby = judgingStandby();
    cluster.replica(cluster.owner(FIRST), FIRST).putNote("sink", new byte[] {7}).join();
    checkpointOn(standby);
    assertThat(count(standby, "checkpoints.unmatched")).isZero();

    // A standby that falls behind jumps to the owner's checkpoint, and so gets the owner's notes.
    await()
        .until(
            () -> {
              judgingStandby();
              cluster.replica(standby, FIRST).notes().get("sink")[0] = 8;
              checkpointOn(standby);
              return count(standby, "checkpoints.unmatched") > 0;
            });
  }

  @Test
  void aKeeperIsPassedOverForALargeCheckpointUntilANodeIsGone() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    addCrowd(75_000);
    NodeId standby = judgingStandby();
    NodeId keeper =
        IDS.stream().filter(id -> !List.of(owner, standby).contains(id)).findAny().orElseThrow();
    checkpointOn(keeper);
    assertThat(Files.size(checkpointOf(owner))).isGreaterThan(8 << 20);

    await()
        .until(
            () -> {
              driveUntil(() -> holdsEngine(standby));
              long before = savedStamp(owner);
              cluster.replica(owner, FIRST).log(new Command.Checkpoint(true, true)).join();
              await().until(() -> savedStamp(standby) > before);
              return before == savedStamp(keeper);
            });
    await().during(Duration.ofSeconds(2)).until(() -> savedStamp(keeper) < savedStamp(standby));
    drive(2);
    IDS.forEach(cluster::stop);
    cluster.start(keeper);
    cluster.start(standby);
    drive(2);

    await().until(() -> savedStamp(keeper) == savedStamp(standby));
    assertComplete(keeper);
    assertComplete(standby);
  }

  /// As when an owner has written one and hands over before it has sent that.
  @Test
  void anOwnerDoesNotStayOnAnEarlierCheckpointThanItsFollower() {
    NodeId standby = judgingStandby();
    checkpointOn(standby);
    drive(2);
    long before = savedStamp(standby);
    await()
        .until(
            () -> {
              group(standby).checkpoint().join();
              return savedStamp(standby) > before;
            });

    await().until(() -> IDS.stream().map(this::savedStamp).distinct().count() == 1);
  }

  /// Devices of another operator, which make a checkpoint large.
  private void addCrowd(int devices) {
    for (int first = 0; first < devices; first += 5_000) {
      var rows = new PositionWriter();
      for (int i = first; i < first + 5_000; i++) {
        String id = new UUID(i * 0x9e3779b97f4a7c15L, i).toString().repeat(3);
        rows.add(Position.of("crowd", id, 1, 1_700_000_000_000L, 40 + i / 1e6, 5));
      }
      long stream = ThreadLocalRandom.current().nextLong();
      await()
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  cluster
                      .any()
                      .append(SlotRange.ALL, stream, 0, Origin.anonymous(0), rows.toByteArray())
                      .join());
    }
  }

  private long savedStamp(NodeId id) {
    return cluster.replica(id, FIRST).history().savedStamp();
  }

  /// What becomes of a save before its node starts again.
  enum Fate {
    NOTHING,
    DAMAGED,
    CUT_SHORT,
    OF_AN_EARLIER_CHECKPOINT
  }

  @ParameterizedTest
  @EnumSource
  void afterARestartOfEveryNodeTheOwnerGoesOnFromItsSaveIfThatIsSound(Fate fate)
      throws IOException {
    NodeId owner = cluster.owner(FIRST);
    Path save = awaitSave(owner);
    byte[] saved = Files.readAllBytes(save);
    if (fate == Fate.OF_AN_EARLIER_CHECKPOINT) {
      group(owner).checkpoint().join();
      assertThat(save).doesNotExist();
    }
    drive(2);
    IDS.forEach(cluster::stop);
    saved[saved.length / 2] ^= (byte) (fate == Fate.DAMAGED ? 1 : 0);
    Files.write(save, Arrays.copyOf(saved, fate == Fate.CUT_SHORT ? 20 : saved.length));

    for (NodeId id : IDS) {
      cluster.start(id);
    }
    drive(2);
    group(cluster.owner(FIRST)).transferLeadership(owner).join();
    checkpointOn(judgingStandby());

    assertThat(count(owner, "saves.loaded")).isEqualTo(fate == Fate.NOTHING ? 1 : 0);
    for (NodeId id : IDS) {
      assertComplete(id);
      assertThat(group(id).rebuilds()).isZero();
      assertThat(count(id, "divergences") + count(id, "checkpoints.unmatched")).isZero();
    }
  }

  @Test
  void aSaveGoesWhenItsReplicaTakesAnotherOwnersCheckpoint() {
    NodeId owner = cluster.owner(FIRST);
    NodeId standby = judgingStandby();
    Path save = awaitSave(owner);

    group(owner).transferLeadership(standby).join();
    await().until(() -> cluster.owner(FIRST).equals(standby));
    checkpointOn(owner);

    assertThat(save).doesNotExist();
  }

  /// For what needs the latest rules. A run at an earlier level then tests an upgraded shard.
  private void finishUpgrade() {
    cluster.control.commit(Level.raise(cluster.control.view(), List.of(Level.KNOWN)));
    drive(3);
  }

  private Path awaitSave(NodeId owner) {
    finishUpgrade();
    Path save = cluster.nodes.get(owner).raft().folder(FIRST).resolve("save");
    cluster.replica(owner, FIRST).checkpoint().join();
    drive(130);
    await()
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              drive(1);
              return Files.exists(save);
            });
    return save;
  }

  private double count(NodeId id, String name) {
    return cluster.nodes.get(id).metrics().counter("waypost.shard." + name).count();
  }

  private NodeId judgingStandby() {
    NodeId owner = cluster.owner(FIRST);
    NodeId standby = IDS.stream().filter(id -> !id.equals(owner)).findFirst().orElseThrow();
    driveUntil(() -> holdsEngine(standby));
    return standby;
  }

  /// Returns once the follower has the very bytes of a new checkpoint of the owner's.
  private void checkpointOn(NodeId follower) {
    NodeId owner = cluster.owner(FIRST);
    Shard shard = cluster.replica(owner, FIRST);
    long before = shard.history().savedStamp();
    shard.checkpoint().join();
    await()
        .until(
            () ->
                shard.history().savedStamp() > before
                    && Files.mismatch(checkpointOf(owner), checkpointOf(follower)) < 0);
  }

  private Path checkpointOf(NodeId id) {
    return cluster.nodes.get(id).raft().folder(FIRST).resolve("checkpoint");
  }

  private double matched(NodeId id) {
    return cluster.nodes.get(id).metrics().counter("waypost.shard.checkpoints.matched").count();
  }

  private boolean holdsEngine(NodeId id) {
    try {
      return cluster.replica(id, FIRST).withEngine(_ -> true);
    } catch (NotLeaderException _) {
      return false;
    }
  }

  @Test
  void aReplicaWithADamagedSegmentIsRebuiltWithItsHistory() throws IOException {
    for (NodeId id : IDS) {
      assertComplete(id);
      group(id).checkpoint().join();
    }
    NodeId victim = IDS.getLast();
    Path history = cluster.nodes.get(victim).raft().folder(FIRST).resolve("history");
    cluster.stop(victim);
    Files.write(DurableFiles.list(history).getFirst(), new byte[100]);

    cluster.start(victim);
    drive(2);

    assertComplete(victim);
    assertThat(group(victim).rebuilds()).isOne();
  }

  @Test
  void aSplitKeepsEpisodesAndHistoryWithoutTheControlGroup() throws IOException {
    await()
        .ignoreExceptions()
        .until(
            () ->
                cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, MIDDLE).join()
                    == null);
    drive(2);
    cluster.stop(cluster.owner(SECOND));
    drive(1);
    for (NodeId id : IDS) {
      if (!cluster.nodes.containsKey(id)) {
        cluster.start(id);
      }
    }

    for (NodeId id : IDS) {
      await().until(() -> cluster.nodes.get(id).shards().local().size() == 2);
      assertComplete(id);
      cluster.nodes.get(id).shards().serve("none", Shards.Freshness.CURRENT, (_, _) -> new byte[0]);
    }
    assertThat(cluster.any().askAll(SlotRange.ALL, "none", new byte[0], PATIENCE).join())
        .extracting(Shards.Answer::slots)
        .isEqualTo(SlotRange.ALL.split(2));
  }

  @Test
  void aReplicaWithNoQuorumGivesAllThatItHasToAHalfThatItNeverSplitOff() throws Exception {
    NodeId survivor = cluster.owner(FIRST);
    group(survivor).checkpoint().join();
    drive(2);
    await()
        .until(
            () -> group(survivor).barrier().thenApply(_ -> true).exceptionally(_ -> false).join());
    IDS.forEach(cluster::stop);
    Shards shards = cluster.start(survivor).shards();

    shards.salvage(new SlotRange(MIDDLE, SlotRange.SLOTS));
    group(survivor).forceAlone();
    await().until(() -> shards.local(FIRST).isOwner());
    shards.shed(FIRST, MIDDLE).join();
    drive(2);

    assertComplete(survivor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatCatchesUpPastASplitKeepsTheHalfThatItMissed(boolean failsOnce) throws Exception {
    NodeId owner = cluster.owner(FIRST);
    NodeId away = IDS.stream().filter(id -> !id.equals(owner)).findAny().orElseThrow();
    assertComplete(away);
    Path copies = cluster.nodes.get(away).raft().directory().resolve("missed-splits");
    cluster.stop(away);
    SlotRange upper = new SlotRange(MIDDLE, SlotRange.SLOTS);
    Path obstacle = Files.createDirectories(copies).resolve(upper.from() + "-" + upper.to());
    if (failsOnce) {
      Files.createSymbolicLink(obstacle, Path.of("nowhere"));
    }
    // No replica is made of the other half, as if all were lost. Then the log is trimmed.
    cluster.replica(owner, FIRST).log(new Command.Split(MIDDLE, List.of())).join();
    for (int i = 0; i < 4; i++) {
      cluster
          .replica(owner, FIRST)
          .putNotes(Collections.nCopies(100, new Command.Note("ballast", new byte[60_000])));
      group(owner).checkpoint().join();
    }
    try (var drafts = copies.getFileSystem().newWatchService()) {
      copies.register(drafts, StandardWatchEventKinds.ENTRY_DELETE);
      cluster.start(away);
      if (failsOnce) {
        await().until(() -> drafts.poll() != null);
        Files.delete(obstacle);
      }
    }
    Shards shards = cluster.nodes.get(away).shards();
    await().until(() -> shards.slotsOf(FIRST).equals(Optional.of(new SlotRange(0, MIDDLE))));

    assertThat(shards.missedHalves()).containsExactly(upper);
    shards.salvage(upper);
    shards.forgetMissedHalf(upper);

    assertComplete(away);
    assertThat(shards.missedHalves()).isEmpty();
  }

  @Test
  void soDoesOneThatIsDeletedBetweenTwoRuns() throws Exception {
    NodeId owner = cluster.owner(FIRST);
    NodeId leaving = IDS.stream().filter(id -> !id.equals(owner)).findAny().orElseThrow();
    assertComplete(leaving);
    Shards shards = cluster.nodes.get(leaving).shards();
    RaftHost raft = cluster.nodes.get(leaving).raft();
    // A start fails for as long as it cannot delete that folder.
    Files.createDirectories(raft.folder(FIRST).resolve("checkpoint.incoming").resolve("obstacle"));
    group(leaving).restart(new IOException("it no longer votes"));
    await().until(() -> shards.local(FIRST) == null);
    SlotRange upper = new SlotRange(MIDDLE, SlotRange.SLOTS);
    for (SlotRange half : List.of(new SlotRange(0, MIDDLE), upper)) {
      GroupPlacement placement = GroupPlacement.ofShard(half, IDS);
      cluster.control.put(GroupPlacement.TABLE, placement.group(), placement);
    }

    shards.delete(FIRST);

    assertThat(shards.missedHalves()).containsExactly(upper);
    assertThat(raft.stored()).isEmpty();
  }

  @Test
  void anOwnerWhoseStateDiffersFromTheOthersIsRebuilt() throws IOException {
    NodeId odd = cluster.owner(FIRST);
    for (NodeId id : IDS) {
      cluster.zones(id).add("planted", id.equals(odd) ? 22 : 21.1);
    }
    cluster.any().awaitCatalog(3, PATIENCE).join();
    drive(2);

    BooleanSupplier caught = () -> Files.exists(directory.resolve(odd + "/set-aside/" + FIRST));
    await().until(caught::getAsBoolean);
    cluster.stop(odd);
    drive(1);
    for (NodeId id : cluster.nodes.keySet()) {
      assertComplete(id);
      assertThat(group(id).rebuilds()).isZero();
    }
  }

  @Test
  void aWrongOwnerIsNoticedWhileANodeIsDownAndOutvotedWhenItReturns() throws IOException {
    NodeId odd = cluster.owner(FIRST);
    NodeId standby = IDS.stream().filter(id -> !id.equals(odd)).findFirst().orElseThrow();
    cluster.stop(standby);
    for (NodeId id : IDS) {
      cluster.zones(id).add("planted", id.equals(odd) ? 22 : 21.1);
    }
    cluster.any().awaitCatalog(3, PATIENCE).join();
    drive(2);

    Counter noticed = cluster.nodes.get(odd).metrics().counter("waypost.shard.divergences");
    await().atMost(Duration.ofSeconds(60)).until(() -> noticed.count() > 0);

    cluster.start(standby);
    await().until(() -> Files.exists(directory.resolve(odd + "/set-aside/" + FIRST)));
  }

  @Test
  void replicasThatAllDifferGoOnFromTheOwnersState() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    List<NodeId> followers = IDS.stream().filter(id -> !id.equals(owner)).toList();
    cluster.zones(owner).add("planted", 21.1);
    followers.forEach(id -> cluster.zones(id).add("planted by " + id, 22));
    cluster.any().awaitCatalog(3, PATIENCE).join();
    drive(2);

    await().until(() -> followers.stream().allMatch(this::hasSkipped));
    assertComplete(followers.getLast());
    IDS.forEach(id -> assertThat(group(id).rebuilds()).isZero());
  }

  @Test
  void aCatalogVersionIsLoggedOnlyOnceAMajorityHoldsIt() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    cluster.zones(owner).add("far", 21.1);
    drive(2);
    assertThat(cluster.replica(owner, FIRST).catalogVersion()).isEqualTo(2);

    List<NodeId> others = IDS.stream().filter(id -> !id.equals(owner)).toList();
    assertComplete(others.getLast());
    cluster.zones(others.getFirst()).add("far", 21.1);
    cluster.any().awaitCatalog(3, PATIENCE).join();
    drive(2);
    assertThat(cluster.replica(others.getLast(), FIRST).catalogVersion()).isEqualTo(2);

    cluster.zones(others.getLast()).add("far", 21.1);
    assertComplete(others.getLast());
  }

  private void driveUntil(BooleanSupplier condition) {
    await()
        .pollInterval(Duration.ofMillis(200))
        .until(
            () -> {
              drive(1);
              return condition.getAsBoolean();
            });
  }

  @Test
  void fullDisksRefusePositionsByNameOnlyWhileNoMajorityHasRoom() throws IOException {
    NodeId owner = cluster.owner(FIRST);
    NodeId full = IDS.stream().filter(id -> !id.equals(owner)).findAny().orElseThrow();
    cluster.fullDisks.add(full);
    drive(2);
    cluster.fullDisks.addAll(IDS.stream().filter(id -> !id.equals(owner)).toList());
    byte[] repeats = trucks.rows(SlotRange.ALL, trucks.rounds());
    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () ->
                            cluster
                                .any()
                                .append(
                                    SlotRange.ALL,
                                    ThreadLocalRandom.current().nextLong(),
                                    0,
                                    Origin.anonymous(0),
                                    repeats)
                                .join())
                    .hasMessageFindingMatch("the disk of node [^" + owner + "] is nearly full"));

    cluster.fullDisks.clear();
    drive(2);
    cluster.fullDisks.add(owner);
    await().until(() -> !cluster.owner(FIRST).equals(owner));
    drive(2);
    assertComplete(cluster.owner(FIRST));
  }

  @Test
  void noDeviceFallsSilentWhileFullDisksRefuseIt() {
    NodeId owner = cluster.owner(FIRST);
    Shard shard = requireNonNull(cluster.nodes.get(owner).shards().local(FIRST));
    drive(1);
    long drivenNanos = System.nanoTime();
    cluster.fullDisks.addAll(IDS.stream().filter(id -> !id.equals(owner)).toList());
    await()
        .until(
            () ->
                requireNonNull(shard.owner())
                    .objectionTo(trucks.rows(SlotRange.ALL, trucks.rounds()))
                    .isPresent());
    long limitMillis = Duration.ofNanos(System.nanoTime() - drivenNanos).plusSeconds(3).toMillis();
    IDS.forEach(id -> cluster.zones(id).setSilentAfter(limitMillis));

    await()
        .during(Duration.ofSeconds(6))
        .until(() -> alertsIn(shard), count -> count == trucks.rounds() * TRUCKS);
  }

  @Test
  void noDeviceFallsSilentWhileALimitRefusesIt() {
    Shard shard = cluster.replica(cluster.owner(FIRST), FIRST);
    drive(1);
    cluster.verdicts.set(Map.of(OPERATOR, Fills.ofMemory(OPERATOR, Action.REFUSE_POSITIONS)));
    IDS.forEach(id -> cluster.zones(id).setSilentAfter(1_000));

    await().during(Duration.ofSeconds(4)).until(() -> alertsIn(shard) == trucks.rounds() * TRUCKS);

    cluster.verdicts.set(Map.of());
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> alertsIn(shard) == (trucks.rounds() + 1) * TRUCKS);
  }

  @Test
  void noDeviceFallsSilentWhileItsSinksAreTooFarBehind() {
    Shard shard = cluster.replica(cluster.owner(FIRST), FIRST);
    drive(1);
    shard.refuse(Map.of(OPERATOR, "its spool is full"));
    IDS.forEach(id -> cluster.zones(id).setSilentAfter(1_000));

    await().during(Duration.ofSeconds(4)).until(() -> alertsIn(shard) == trucks.rounds() * TRUCKS);
  }

  private static int alertsIn(Shard shard) throws IOException {
    return shard
        .history()
        .alerts()
        .read(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 100_000)
        .alerts();
  }

  private boolean hasSkipped(NodeId id) {
    return cluster.nodes.get(id).metrics().counter("waypost.shard.rounds.skipped").count() > 0;
  }

  private RaftGroup group(NodeId id) {
    return cluster.nodes.get(id).raft().group(FIRST);
  }

  /// Sends each round until every shard has acknowledged its part.
  private void drive(int more) {
    trucks.drive(more);
  }

  private void assertComplete(NodeId id) throws IOException {
    trucks.assertComplete(id);
  }
}
