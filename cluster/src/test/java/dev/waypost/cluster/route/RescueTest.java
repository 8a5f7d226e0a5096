package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.cluster.rescue.Rescue;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.ErasedRows;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Erasure;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.PositionArchive.Place;
import dev.waypost.store.Retention;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Position 2 ends up on A's disk alone. It was acknowledged and C's disk went back, or it never
/// reached C. The disks are the same either way, and B and C go on without it.
@Execution(ExecutionMode.CONCURRENT)
class RescueTest {
  @TempDir Path folder;
  private TestShards cluster;
  private NodeId a;
  private NodeId b;
  private NodeId c;
  private int rowsPerBatch = 1;
  private long firstMillis = 1_700_000_000_123L;
  private long hours;
  private HistoryImports imports;
  private Runnable alsoAcknowledged = () -> {};
  private final Map<NodeId, Rescue> rescues = new HashMap<>();

  @BeforeEach
  void saveTheFirst() throws IOException {
    cluster = new TestShards(folder);
    save(1);
    await().until(() -> IDS.stream().map(id -> group(id).logEnd().index()).distinct().count() == 1);
    a = cluster.owner(FIRST);
    b = IDS.get((IDS.indexOf(a) + 1) % 3);
    c = IDS.get((IDS.indexOf(a) + 2) % 3);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anAcknowledgedPositionComesBackWithTheReplicaThatHasIt() throws IOException {
    acknowledgeAndRollBack(false);

    goOnWithoutA(3);

    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
  }

  @Test
  void soDoesABatchThatWasLongEnoughToBePacked() throws IOException {
    rowsPerBatch = 40;
    acknowledgeAndRollBack(false);
    rowsPerBatch = 1;

    goOnWithoutA(42);

    assertThat(savedAfterRescue()).startsWith(1L, 42L, 2L).hasSize(42).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatWasNeverAcknowledgedIsSavedOnce(boolean sentAgain) throws IOException {
    cluster.cut(a, b);
    cluster.cut(a, c);
    assertThat(send(a, 2)).failsWithin(Duration.ofSeconds(30));
    IDS.forEach(cluster::stop);
    cluster.heal();

    goOnWithoutA(sentAgain ? 2 : 3);

    assertThat(savedAfterRescue()).isEqualTo(sentAgain ? List.of(1L, 2L) : List.of(1L, 3L, 2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andFromACopyThatAnEarlierReleaseSetAsideThoughItWasSound(boolean checkpoint)
      throws IOException {
    acknowledgeAndRollBack(checkpoint);
    saveWithoutA(3);
    Files.writeString(
        folder.resolve(a.text() + "/groups/" + FIRST + "/suspect"),
        "the zones of catalog version 7 are no longer kept");
    returnA();

    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
  }

  /// C is found out when A returns, so B needs A's vote.
  @Test
  void anAcknowledgedPositionComesBackFromACheckpointWithoutC() throws IOException {
    acknowledgeAndRollBack(true);
    saveWithoutA(3);
    cluster.stop(c);

    returnA();

    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
    assertThat(group(a).rebuilds()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andWhenTheOthersHaveTrimmedTheirLogs(boolean checkpoint) throws IOException {
    acknowledgeAndRollBack(checkpoint);
    saveWithoutA(3);
    for (int round = 0; round < 3; round++) {
      Shard owner = cluster.replica(cluster.owner(FIRST), FIRST);
      Stream.generate(() -> owner.putNote("ballast", new byte[32_000]))
          .limit(300)
          .toList()
          .forEach(CompletableFuture::join);
      List.of(b, c).forEach(id -> group(id).checkpoint().join());
    }

    returnA();

    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andFromAReplicaThatIsDeletedWithoutCatchingUp(boolean checkpoint) throws IOException {
    acknowledgeAndRollBack(checkpoint);
    saveWithoutA(3);
    group(cluster.owner(FIRST)).setVoters(List.of(b, c)).join();
    start(a);

    await().ignoreExceptions().untilAsserted(() -> cluster.nodes.get(a).shards().delete(FIRST));

    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void importedHistoryAndARetirementComeBackAsWhatTheyWere(boolean checkpoint) throws IOException {
    cluster
        .nodes
        .get(a)
        .shards()
        .append(SlotRange.ALL, 7, 0, Origin.anonymous(0), rowOf("sold", 0))
        .join();
    await().until(() -> IDS.stream().map(id -> group(id).syncedIndex()).distinct().count() == 1);
    alsoAcknowledged =
        () -> {
          imports.save(rowOf("old", 9));
          Stream.of("sold", "van").forEach(device -> owner().retire(OPERATOR, device).join());
          await().until(() -> !knows("sold"));
        };
    acknowledgeAndRollBack(checkpoint);
    goOnWithoutA(3);
    await().ignoreExceptions().until(() -> knows("sold"));

    assertThat(savedAfterRescue()).containsExactlyInAnyOrder(0L, 1L, 2L, 3L, -9L);
    await().until(() -> !knows("sold"));
    assertThat(knows("old")).isFalse();
    assertThat(knows("van")).as("heard after its retirement").isTrue();
  }

  @Test
  void anErasedPositionDoesNotComeBackThoughItsClockWasAhead() throws IOException {
    firstMillis = System.currentTimeMillis() + 7_200_000;
    acknowledgeAndRollBack(false);
    goOnWithoutA(3);
    cluster.control.put(ErasureOrders.ALL, "e", erasureOf("van"));

    assertThat(savedAfterRescue()).containsExactly(1L, 3L);
  }

  @Test
  void anExpiredPositionDoesNotComeBack() throws IOException {
    acknowledgeAndRollBack(false);
    saveWithoutA(2);
    owner().log(new Command.Checkpoint(true, false)).join();
    owner().retain(new Retention(owner().ledger().stamp(), 0, 0, Map.of())).join();
    returnA();

    assertThat(savedAfterRescue()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsThatALimitRefusesWaitAndHoldUpNoErasureOfOthers(boolean checkpoint) throws IOException {
    acknowledgeAndRollBack(checkpoint);
    goOnWithoutA(3);
    cluster.verdicts.set(
        Map.of(
            OPERATOR, new LimitVerdict(LimitVerdict.Action.REFUSE_POSITIONS, "devices", "a test")));
    var dropped = new DroppedRows(cluster.nodes.get(a).raft());

    await()
        .until(
            () -> {
              rescues.get(a).runOnce(Duration.ofHours(hours++).toNanos());
              return hours > 1 && !new ErasedRows(List.of(erasureOf("car"))).mayBeIn(dropped);
            });

    assertThat(new ErasedRows(List.of(erasureOf("van"))).mayBeIn(dropped)).isTrue();
    cluster.verdicts.set(Map.of());
    assertThat(savedAfterRescue()).containsExactly(1L, 3L, 2L);
  }

  private static Erasure erasureOf(String device) {
    return new Erasure(
        "e", OPERATOR, device, Long.MIN_VALUE, Long.MAX_VALUE, System.currentTimeMillis());
  }

  private static byte[] rowOf(String device, int seq) {
    var rows = new PositionWriter();
    rows.add(Position.of(OPERATOR, device, seq, 1_600_000_000_000L, 52.5, 21.5));
    return rows.toByteArray();
  }

  private Shard owner() {
    return cluster.replica(cluster.owner(FIRST), FIRST);
  }

  private boolean knows(String device) {
    owner().tick().join();
    return owner().withEngine(engine -> engine.queries().has(OPERATOR, device));
  }

  private void acknowledgeAndRollBack(boolean checkpoint) throws IOException {
    IDS.forEach(cluster::stop);
    Path disk = folder.resolve(c.text());
    Path snapshot = folder.resolve("snapshot");
    try (Stream<Path> paths = Files.walk(disk)) {
      for (Path path : paths.toList()) {
        Files.copy(path, snapshot.resolve(disk.relativize(path)));
      }
    }
    start(a, c);
    save(2);
    alsoAcknowledged.run();
    if (checkpoint) {
      await().ignoreExceptions().until(() -> group(a).barrier().join() == null);
      group(a).checkpoint().join();
    }
    List.of(a, c).forEach(cluster::stop);
    DurableFiles.deleteTree(disk);
    Files.move(snapshot, disk);
  }

  /// B and C save that position, and then A returns and catches up.
  private void goOnWithoutA(int seq) throws IOException {
    saveWithoutA(seq);
    returnA();
  }

  private void saveWithoutA(int seq) throws IOException {
    cluster.doubted.add(a);
    start(b, c);
    save(seq);
    cluster.doubted.clear();
  }

  private void returnA() throws IOException {
    start(a);
    long term = group(b).logEnd().term();
    await().until(group(a)::logEnd, end -> end != null && end.term() >= term);
  }

  private void start(NodeId... ids) throws IOException {
    for (NodeId id : ids) {
      TestShards.Node node = cluster.start(id);
      imports = new HistoryImports(node.shards(), new ReadTurns(1));
      rescues.put(
          id, new Rescue(node.shards(), imports, node.raft(), cluster.control, node.metrics()));
    }
  }

  /// Imported positions have negative numbers.
  private List<Long> savedAfterRescue() throws IOException {
    var dropped = new DroppedRows(cluster.nodes.get(a).raft());
    await()
        .until(
            () -> {
              rescues.get(a).runOnce(Duration.ofHours(hours++).toNanos());
              return dropped.files().isEmpty();
            });
    byte[] rows =
        cluster
            .replica(cluster.owner(FIRST), FIRST)
            .history()
            .positions()
            .read(Selection.of(OPERATOR), SlotRange.ALL, Place.START, 100)
            .rows();
    List<Long> seqs = new ArrayList<>();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      seqs.add(row.isImported() ? -row.seq() : row.seq());
    }
    return seqs;
  }

  private void save(int seq) {
    await().ignoreExceptions().until(() -> send(cluster.owner(FIRST), seq).join() != null);
  }

  private CompletableFuture<Shards.Saved> send(NodeId through, int seq) {
    var rows = new PositionWriter();
    for (int next = seq; next < seq + rowsPerBatch; next++) {
      rows.add(Position.of(OPERATOR, "van", next, firstMillis + next, 52.5, 21.5));
    }
    long stream = ThreadLocalRandom.current().nextLong();
    return cluster
        .nodes
        .get(through)
        .shards()
        .append(SlotRange.ALL, stream, 0, Origin.anonymous(0), rows.toByteArray());
  }

  private RaftGroup group(NodeId id) {
    return cluster.nodes.get(id).raft().group(FIRST);
  }
}
