package dev.waypost.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.FirstClusters;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.membership.joining.Enrolment;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.joining.Parts;
import dev.waypost.cluster.membership.placement.Mover;
import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Most of these tests' time is spent waiting, so they run side by side.
@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
  private static final Table<Integer> COUNTS = new Table<>("counts", Integer.class);

  private ToyCluster cluster;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    cluster = new ToyCluster(root);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void tablesAreSharedUpdatedAtomicallyAndReadableWithoutAQuorum() throws IOException {
    cluster.start(0, 1, 2, 3).awaitHealthy();
    IntStream.range(0, 4)
        .mapToObj(
            node -> CompletableFuture.runAsync(() -> addFive(node), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    for (int node = 0; node < 4; node++) {
      var control = cluster.control(node);
      await().until(() -> control.view().get(COUNTS, "n").equals(Optional.of(20)));
    }

    cluster.stop(0, 1, 2, 3);
    assertThat(cluster.start(3).control(3).view().get(COUNTS, "n")).contains(20);
  }

  @Test
  void aWipedNodeAndAStaleOneWaitForTheNodeThatKnows() throws IOException {
    cluster.start(0, 1, 2).awaitHealthy();
    NodeId knowing = cluster.id(0);
    NodeId wiped = cluster.id(2);
    cluster.stop(1);
    cluster.write();
    cluster.stop(0, 2);
    DurableFiles.deleteTree(cluster.folder(2));

    ClusterStatus status = cluster.start(1, 2).admin(1).status();
    assertThat(cluster.id(2)).isNotEqualTo(wiped);
    assertThat(status.shards())
        .allSatisfy(
            shard -> {
              assertThat(shard.state()).isEqualTo("no_quorum");
              assertThat(shard.waitingFor()).containsExactlyInAnyOrder(knowing, wiped);
            });

    cluster.start(0).awaitHealthy();
    cluster.assertNothingLost();
  }

  @Test
  void aDeadNodesReplicasAreRebuiltAndItDropsThemWhenItReturns() throws IOException {
    cluster.rebuildAfter = Duration.ofSeconds(1);
    cluster.start(0, 1, 2).write();
    cluster.stop(2);
    cluster.start(3).awaitStatus(ClusterStatus::healthy);
    cluster.write();

    cluster.admin(0).setState(cluster.address(2).toString(), Member.State.DRAINING);
    var returned = cluster.start(2).node(2).foothold().raft();
    await().atMost(Duration.ofSeconds(60)).until(() -> returned.stored().isEmpty());
    cluster.assertNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedNodeIsReadyOnlyOnceTheNextMayStop(boolean newAddress) throws IOException {
    cluster.rebuildAfter = Duration.ofSeconds(3);
    cluster.start(0, 1, 2).write();
    cluster.stop(2);
    DurableFiles.deleteTree(cluster.folder(2));
    if (newAddress) {
      cluster.readdress(2);
    }

    cluster.start(2);
    await().atMost(Duration.ofSeconds(90)).until(cluster.node(2).membership()::isReady);

    assertThat(cluster.control(2).view().placements())
        .allMatch(placement -> placement.replicas().contains(cluster.id(2)));
    cluster.stop(0);
    cluster.write();
  }

  @Test
  void aNodeIsReadyWhileTheCatalogGroupHasNoQuorum() throws IOException {
    cluster.start(0, 1, 2).awaitHealthy();
    for (int node : new int[] {0, 1}) {
      cluster.node(node).foothold().raft().remove(GroupPlacement.CATALOG);
    }
    cluster.awaitStatus(status -> status.catalog().owner() == null);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> IntStream.range(0, 3).allMatch(n -> cluster.node(n).membership().isReady()));
    assertThat(cluster.admin(2).status().catalog().owner()).isNull();
  }

  @Test
  void aRemovedNodeHandsEverythingOverAndIsToldToExit() throws Exception {
    cluster.start(0, 1, 2).write();
    String leaver = cluster.id(0).text();
    assertThatThrownBy(() -> cluster.admin(1).setState(leaver, Member.State.LEAVING))
        .hasMessageContaining("add a node first");

    cluster.start(3).awaitHealthy();
    cluster.admin(3).setState(leaver, Member.State.LEAVING);
    cluster.node(0).membership().removed().get(60, TimeUnit.SECONDS);
    cluster.stop(0);
    cluster.awaitHealthy();
    cluster.assertNothingLost();
  }

  @Test
  void aNodeIsNotRemovedWhileItHasDroppedPositionsToSave() throws Exception {
    cluster.start(0, 1, 2).start(3).awaitHealthy();
    RaftHost raft = cluster.node(0).foothold().raft();
    Path dropped = Files.createDirectories(raft.directory().resolve("dropped"));
    Path rows = Files.createFile(dropped.resolve("some.rows"));
    var removed = cluster.node(0).membership().removed();

    cluster.admin(3).setState(cluster.id(0).text(), Member.State.LEAVING);
    await().atMost(Duration.ofSeconds(90)).until(() -> raft.groups().isEmpty());
    await().during(Duration.ofSeconds(2)).until(() -> !removed.isDone());

    // As if it had not answered for a moment.
    cluster.control(3).delete(Member.TABLE, cluster.id(0).text());
    cluster.control(0).refresh();
    await().during(Duration.ofSeconds(1)).until(() -> !removed.isDone());

    Files.delete(rows);
    removed.get(60, TimeUnit.SECONDS);
  }

  @Test
  void allNodesMayComeBackAtNewAddresses() throws IOException {
    cluster.start(0, 1, 2).write();
    NodeId first = cluster.id(0);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      cluster.readdress(node);
    }
    cluster.start(0, 1, 2).awaitHealthy();
    assertThat(cluster.id(0)).isEqualTo(first);
    cluster.assertNothingLost();
  }

  @Test
  void anOverrideGoesOnFromTheSurvivorAndBarsTheOthers() throws IOException {
    cluster.start(0, 1, 2).awaitHealthy();
    cluster.control(0).put(COUNTS, "n", 7);
    cluster.write();
    NodeId barred = cluster.id(1);
    cluster.stop(1, 2);
    cluster.awaitStatus(
        s ->
            s.control().owner() == null
                && s.catalog().owner() == null
                && s.shards().stream().allMatch(g -> g.owner() == null));

    assertThat(cluster.admin(0).override(false)).hasSize(2 + ToyCluster.SHARDS);
    assertThat(cluster.admin(0).status().serving()).isFalse();
    cluster.admin(0).override(true);
    cluster.write();

    cluster.start(1, 2).awaitHealthy();
    assertThat(cluster.id(1)).isNotEqualTo(barred);
    assertThat(cluster.control(1).refresh().get(COUNTS, "n")).contains(7);
    cluster.assertNothingLost();
  }

  @Test
  void anOverrideGoesOnFromANodeThatJoinedAndHasSinceRestarted() throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.stop(2);
    DurableFiles.deleteTree(cluster.folder(2));
    cluster.start(2).awaitHealthy();
    cluster.write();
    cluster.awaitEqualLogs();
    cluster.stop(0, 1, 2);

    assertThat(cluster.start(2).admin(2).override(true))
        .hasSize(2 + ToyCluster.SHARDS)
        .allMatch(step -> step.contains("goes on from"));

    cluster.write();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void anOverrideInTheMiddleOfASplitGoesOnWithBothHalves(boolean logged, boolean recorded)
      throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.awaitStatus(ClusterStatus::settled);
    if (logged) {
      cluster.splits = ToyShards.Splits.LOGGED;
      cluster.logSplit("shard-0", 1);
      cluster.splits = ToyShards.Splits.REFUSED;
    }
    GroupPlacement whole = cluster.control(0).refresh().placement("shard-0");
    Change change = new Change();
    (recorded ? Mover.halves(whole, 1) : List.of(whole.splittingAt(1)))
        .forEach(shard -> change.put(GroupPlacement.TABLE, shard.group(), shard));
    cluster.control(0).commit(change);
    await().until(() -> !cluster.control(2).view().placement("shard-0").equals(whole));
    cluster.stop(0, 1, 2);
    cluster.splits = ToyShards.Splits.APPLIED;

    assertThat(cluster.start(2).admin(2).override(true))
        .hasSize(3 + ToyCluster.SHARDS)
        .allMatch(step -> step.contains("goes on from"));

    cluster.write();
  }

  @Test
  void anOverrideIsRefusedWhileANodeCannotReadItsReplica() throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.stop(0, 1, 2);
    Path identity = cluster.folder(0).resolve("state/raft/groups/shard-0/identity");
    byte[] newer = Checksums.seal(new ByteWriter().u8(2)).toByteArray();
    Files.write(identity, newer);

    assertThatThrownBy(() -> cluster.start(0).admin(0).override(true))
        .hasMessageContaining("shard-0 that is not running");
    assertThat(identity).hasBinaryContent(newer);
  }

  @Test
  void anOverrideGoesOnFromCopiesThatWereSetAsideAndStartsNoShardEmptyBesideOne()
      throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.awaitEqualLogs();
    setAsideEverywhere("shard-0", "a test");
    List<Path> marks = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      Path raft = cluster.node(node).foothold().raft().directory();
      marks.add(RaftHost.setAsideCopyIn(raft, "shard-0").orElseThrow().resolve("flushed"));
    }
    byte[] sound = Files.readAllBytes(marks.get(1));
    for (Path mark : marks) {
      Files.delete(mark);
    }

    assertThatThrownBy(() -> cluster.admin(0).override(true)).hasMessageContaining("has a copy in");
    Path raft = cluster.node(1).foothold().raft().directory();
    Files.write(RaftHost.setAsideCopyIn(raft, "shard-0").orElseThrow().resolve("flushed"), sound);
    assertThat(cluster.admin(0).override(true)).singleElement().asString().contains("goes on from");

    // A damaged copy may have entries that the survivor lacks, so no erasure may delete it.
    Path damaged = cluster.node(0).foothold().raft().directory();
    assertThat(RaftHost.mayBeUnique(RaftHost.setAsideCopyIn(damaged, "shard-0").orElseThrow()))
        .isTrue();
    cluster.write();
  }

  @Test
  void aShardWhoseReplicasOnlyLackedZonesComesBackByItself() throws IOException {
    cluster.start(0, 1, 2).write();

    setAsideEverywhere("shard-0", "the zones of catalog version 7 are no longer kept");

    cluster.write();
  }

  @Test
  void anOverrideStartsNoHalfEmptyBesideACopyFromBeforeItsSplit() throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.awaitEqualLogs();
    RaftHost raft = cluster.node(0).foothold().raft();
    raft.group("shard-0").checkpoint().join();
    Path copy = Files.createDirectories(raft.directory().resolve("set-aside/shard-0/earlier"));
    Files.copy(raft.folder("shard-0").resolve("checkpoint"), copy.resolve("checkpoint"));
    cluster.awaitStatus(ClusterStatus::settled);
    Change split = new Change();
    Mover.halves(cluster.control(0).refresh().placement("shard-0"), 1)
        .forEach(half -> split.put(GroupPlacement.TABLE, half.group(), half));
    cluster.control(0).commit(split);

    assertThatThrownBy(() -> cluster.admin(0).override(true)).hasMessageContaining("split off");
  }

  @Test
  void twoNodesServeNothingLessThanWasAcknowledgedAfterADiskWentBackToAStopOfAll()
      throws Exception {
    cluster.start(0, 1, 2).write();
    NodeId absent = cluster.id(0);
    cluster.stop(0, 1, 2);
    cluster.rollBack(2, 0);

    cluster.start(1, 2);

    assertAllWaitFor(absent);
    var rolledBack = cluster.node(2).foothold().distrusted();
    cluster.start(0);
    rolledBack.get(60, TimeUnit.SECONDS);
    cluster.stop(2);
    cluster.start(2).awaitHealthy();
    cluster.assertNothingLost();
  }

  /// The node that stayed up may have been frozen or cut off while the other two went on.
  @Test
  void aNodeThatRestartsBesideOneThatStayedUpWaitsForTheThird() throws IOException {
    cluster.start(0, 1, 2).write();
    NodeId absent = cluster.id(0);
    awaitRunningOn(2, absent);
    cluster.stop(2, 0);

    cluster.start(2);

    assertAllWaitFor(absent);
  }

  @Test
  void afterAStopOfAllTwoNodesGoOnAtAnAdministratorsWordAndTheThirdMayReturn() throws IOException {
    assertThat(cluster.start(0, 1, 2).admin(0).confirm(Doubt.DISKS)).isFalse();
    cluster.write();
    NodeId absent = cluster.id(0);
    cluster.stop(0, 1, 2);

    cluster.start(1, 2).confirm(Doubt.DISKS);

    cluster.write();
    assertThat(cluster.admin(1).status().waits()).isEmpty();
    cluster.start(0).awaitHealthy();
    assertThat(cluster.id(0)).isEqualTo(absent);
    cluster.assertNothingLost();
  }

  /// The two that are up see the same, whether or not the disk went back while one was cut off.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasLongBeenDownIsAwaitedTooSinceItMayHaveBeenBackUnseen(boolean wentBack)
      throws Exception {
    cluster.start(0, 1, 2).write();
    NodeId absent = cluster.id(0);
    cluster.stop(0);
    awaitRunningOn(2, cluster.id(1));
    cluster.stop(2);
    if (wentBack) {
      cluster.rollBackUnseenBy(1, 2, 0);
    }

    cluster.start(2);

    assertAllWaitFor(absent);
    if (wentBack) {
      var rolledBack = cluster.node(2).foothold().distrusted();
      cluster.start(0);
      rolledBack.get(60, TimeUnit.SECONDS);
      cluster.stop(2);
      cluster.start(2).awaitHealthy();
      cluster.assertNothingLost();
    } else {
      cluster.confirm(Doubt.DISKS);
      cluster.write();
    }
  }

  /// A snapshot from such a stop is as old as any, once the first and the last have gone on.
  @Test
  void theNodeThatStoppedFirstIsAwaitedTooAfterEachStart() throws IOException {
    cluster.start(0, 1, 2).write();
    NodeId absent = cluster.id(0);
    cluster.stop(0);
    awaitRunningOn(2, cluster.id(1));
    awaitRunningOn(1, cluster.id(2));
    cluster.stop(1, 2);

    cluster.start(1, 2);
    assertAllWaitFor(absent);
    for (int node : new int[] {1, 2}) {
      cluster.stop(node);
      cluster.start(node);
    }
    assertAllWaitFor(absent);
  }

  /// No group has an owner for eight seconds, and the status says why and what ends that.
  private void assertAllWaitFor(NodeId absent) {
    ClusterStatus status =
        await()
            .during(Duration.ofSeconds(8))
            .atMost(Duration.ofSeconds(60))
            .until(
                () -> cluster.admin(1).status(),
                now -> now.shards().stream().allMatch(shard -> shard.state().equals("no_quorum")));
    assertThat(List.of(status.control(), status.catalog())).allMatch(g -> g.owner() == null);
    assertThat(status.waits())
        .singleElement()
        .matches(wait -> wait.reason().contains(absent.text()))
        .matches(wait -> wait.command().equals("waypost cluster confirm disks"));
    assertThat(status.problems()).anyMatch(text -> text.endsWith("waypost cluster confirm disks"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatRanOnWithAnAbsentOneWaitsForItOrForAnAdministrator(boolean returns)
      throws IOException {
    cluster.start(0, 1, 2).write();
    NodeId absent = cluster.id(0);
    cluster.stop(1);
    awaitRunningOn(2, absent);
    cluster.write();
    cluster.stop(0, 2);

    for (int start = 0; start < 2; start++) {
      cluster.stop(start == 0 ? new int[0] : new int[] {1, 2});
      cluster.start(1, 2);
      await()
          .during(Duration.ofSeconds(4))
          .atMost(Duration.ofSeconds(60))
          .until(
              () ->
                  cluster.admin(1).status().shards().stream()
                      .allMatch(
                          shard ->
                              shard.state().equals("no_quorum")
                                  && shard.waitingFor().equals(List.of(absent))));
    }
    if (!returns) {
      assertThat(cluster.admin(1).override(true))
          .hasSize(2 + ToyCluster.SHARDS)
          .allMatch(step -> step.contains("stops waiting for " + absent));
      cluster.write();
    }

    cluster.start(0).awaitHealthy();
    assertThat(cluster.id(0)).isEqualTo(absent);
    cluster.assertNothingLost();
  }

  @Test
  void nobodyWaitsForTheWordOfANodeThatHasLostItsDisk() throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.stop(1);
    awaitRunningOn(2, cluster.id(0));
    cluster.write();
    cluster.stop(0, 2);
    DurableFiles.deleteTree(cluster.folder(0));

    cluster.start(0, 1, 2).awaitHealthy();
    cluster.assertNothingLost();
  }

  /// Linux opens this process's memory as a file, and fails a read of its first page as it does
  /// that of a bad sector.
  @Test
  @EnabledOnOs(OS.LINUX)
  void aReplicaThatTheDiskCannotReadIsRebuiltOnceTheOthersCanDoWithoutIt() throws IOException {
    cluster.start(0, 1, 2).write();
    cluster.stop(0, 1, 2);
    Path file = cluster.folder(2).resolve("state/raft/groups/shard-0/identity");
    Files.delete(file);
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));

    cluster.start(2);
    await().during(Duration.ofSeconds(3)).until(() -> Files.isSymbolicLink(file));

    cluster.start(0, 1).awaitHealthy();
    cluster.assertNothingLost();
  }

  private void awaitRunningOn(int node, NodeId with) {
    Identity identity = cluster.node(node).foothold().identity();
    long generation = identity.generation().now();
    await().atMost(Duration.ofSeconds(60)).until(() -> identity.lastTold(with) > generation + 2);
  }

  @Test
  void aWipedNodeWithNoJoinFoundsNothingWhereOtherMachinesMayHaveItsSecret() throws IOException {
    cluster.alone = Set.of(0);
    cluster.advertisedHost = "0.0.0.0";

    try (DataFolder folder = DataFolder.lock(cluster.folder(0));
        Parts parts = new Parts()) {
      assertThatThrownBy(() -> Foothold.gain(folder, cluster.config(0), parts, () -> {}))
          .hasMessageContaining("To found a new cluster alone, start with --join");
    }
  }

  @Test
  void aWipedNodeOnTheLoopbackFoundsNoSecondClusterWhileTheOthersAreDown() throws Exception {
    String id = cluster.start(0, 1, 2).awaitHealthy().id();
    cluster.stop(0, 1, 2);
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of(0);

    var starting = cluster.startLater(0);
    await()
        .during(Duration.ofSeconds(8))
        .atMost(Duration.ofSeconds(60))
        .until(() -> !starting.isDone());

    cluster.start(1, 2);
    starting.get(60, TimeUnit.SECONDS);
    assertThat(cluster.awaitHealthy().id()).isEqualTo(id);
    assertThat(Founding.of(cluster.control(0).view()).clusterId()).isEqualTo(id);
  }

  @Test
  void aSecondClusterThatHasGrownAsksOnceTheFirstCalls() throws IOException {
    cluster.start(0, 1, 2).awaitHealthy();
    cluster.stop(0, 1, 2);
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of(0, 3);
    cluster.ownJoin = List.of(cluster.address(0));
    cluster.start(0).start(3).awaitStatus(status -> status.settled() && status.nodes().size() == 2);

    cluster.start(1, 2);

    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> FirstClusters.anyUnconfirmedIn(cluster.control(3).view()));
    assertThat(cluster.admin(3).status().waits())
        .singleElement()
        .matches(wait -> wait.command().equals("waypost cluster confirm apart"));
    assertThat(cluster.admin(3).confirm(Doubt.APART)).isTrue();
    await()
        .during(Duration.ofSeconds(4))
        .until(() -> !FirstClusters.anyUnconfirmedIn(cluster.control(3).refresh()));
    assertThat(cluster.node(0).foothold().claimed()).isNotDone();
  }

  private void setAsideEverywhere(String group, String reason) throws IOException {
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      Files.writeString(
          cluster.folder(node).resolve("state/raft/groups/" + group + "/suspect"), reason);
    }
    cluster.start(0, 1, 2).awaitStatus(status -> status.control().owner() != null);
  }

  @Test
  void anOverrideBarsNoNodeThatIsStillStarting() throws Exception {
    cluster.start(0, 1, 2).awaitHealthy();
    cluster.stop(0, 1, 2);
    cluster.start(0);

    try (Parts parts = new Parts();
        DataFolder folder = DataFolder.lock(cluster.folder(1))) {
      Foothold.gain(folder, cluster.config(1), parts, () -> {});
      assertThatThrownBy(() -> cluster.admin(0).override(true))
          .hasMessageContaining("has not said what it holds");
    }
  }

  @Test
  void tablesThatAreLargerThanALogEntrySurviveAnOverride() throws IOException {
    Table<String> texts = new Table<>("texts", String.class);
    cluster.start(0, 1, 2).awaitHealthy();
    for (int i = 0; i < 4; i++) {
      cluster.control(0).put(texts, "text " + i, "x".repeat(1_000_000));
    }
    cluster.stop(0, 1, 2);

    cluster.start(0).admin(0).override(true);

    cluster.control(0).put(COUNTS, "n", 7);
    cluster.start(1, 2).awaitHealthy();
    assertThat(cluster.control(1).refresh().list(texts)).hasSize(4);
  }

  @Test
  void aMemberWhoseAddressANewNodeTookStaysOnceItTurnsUp() throws IOException {
    cluster.start(0, 1, 2).write();
    NodeId moved = cluster.id(2);
    cluster.awaitHealthy();
    cluster.stop(2);
    Member row = cluster.control(0).view().member(moved).orElseThrow();
    // The new node only enrols, so nothing is rebuilt on it meanwhile.
    try (DataFolder blank = DataFolder.lock(cluster.folder(3))) {
      new Enrolment(blank.identify(), cluster.control(0), cluster.config(2), () -> false).runOnce();
    }
    assertThat(cluster.control(0).refresh().member(moved))
        .contains(row.withState(Member.State.LEAVING));

    cluster.readdress(2);
    cluster.start(2);

    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () ->
                assertThat(cluster.control(0).view().member(moved))
                    .contains(new Member(moved, cluster.address(2), "", Member.State.ACTIVE)));
  }

  @Test
  void aSplitIsCalledOffWhenOneOfItsNodesIsDrained() {
    cluster.start(0, 1, 2, 3).awaitStatus(s -> s.settled() && s.nodes().size() == 4);
    GroupPlacement shard = cluster.control(0).refresh().placement("shard-0");
    cluster.control(0).put(GroupPlacement.TABLE, shard.group(), shard.splittingAt(1));

    cluster.admin(0).setState(shard.replicas().getLast().text(), Member.State.DRAINING);

    cluster.awaitStatus(s -> s.nodes().stream().anyMatch(n -> n.state().equals("drained")));
  }

  @Test
  void noVoteIsCastWithANeighbourBeforeItHasSaidWhatItRemembers() throws Exception {
    cluster.start(0, 1, 2).write();
    cluster.stop(0, 1, 2);
    cluster.rollBack(2, 1);

    var old = cluster.start(2).node(2).foothold();
    cluster.start(1);

    await()
        .atMost(Duration.ofSeconds(60))
        .during(Duration.ofSeconds(3))
        .until(() -> old.distrusted().isDone());
    assertThat(old.raft().groups()).noneMatch(RaftGroup::isLeader);
    assertThat(cluster.node(1).foothold().raft().groups()).noneMatch(RaftGroup::isLeader);
  }

  @Test
  void aDiskThatWentBackByAShortRunIsNoticed() throws Exception {
    cluster.start(0, 1, 2).awaitHealthy();
    NodeId node = cluster.id(2);
    cluster.stop(2);
    long snapshot;
    try (DataFolder folder = DataFolder.lock(cluster.folder(2));
        Parts parts = new Parts()) {
      snapshot =
          Foothold.gain(folder, cluster.config(2), parts, () -> {}).identity().generation().now();
    }
    cluster.stop(1);

    Identity witness = cluster.start(1).node(1).foothold().identity();

    assertThat(witness.accept(node, new Identity.Generation(0, snapshot, snapshot))).isFalse();
  }

  @Test
  void aWipedMemberThatHeldNothingIsToldOfItsClusterBeforeItFoundsAnother() throws IOException {
    cluster.start(0, 1, 2).start(3).awaitHealthy();
    String id = cluster.admin(0).status().id();
    cluster.admin(0).setState(cluster.id(3).text(), Member.State.DRAINING);
    cluster.awaitStatus(s -> s.nodes().stream().anyMatch(n -> n.state().equals("drained")));
    cluster.stop(3);
    DurableFiles.deleteTree(cluster.folder(3));
    cluster.alone = Set.of(3);

    assertThat(Founding.of(cluster.start(3).control(3).view()).clusterId()).isEqualTo(id);
  }

  /// Its folder is as empty as at a first start, so only the command line can tell.
  @Test
  void aWipedNodeThatReachesNobodyWaitsForOthersInItsJoinAndFoundsAClusterIfThatNamesOnlyIt()
      throws Exception {
    String id = cluster.start(0, 1, 2).awaitHealthy().id();
    cluster.stop(0, 1, 2);
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of(0);
    cluster.ownJoin = List.of(cluster.address(0));
    assertThat(cluster.start(0).admin(0).status().id()).isNotEqualTo(id);

    cluster.stop(0);
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of();
    var starting = cluster.startLater(0);
    await().during(Duration.ofSeconds(4)).until(() -> !starting.isDone());
    cluster.start(1);
    starting.get(60, TimeUnit.SECONDS);
    assertThat(Founding.of(cluster.control(0).view()).clusterId()).isEqualTo(id);
  }

  @Test
  void aRestoreAtARemovedNodesAddressFoundsItsOwnCluster() throws Exception {
    cluster.start(0, 1, 2).start(3).awaitHealthy();
    cluster.admin(3).setState(cluster.id(0).text(), Member.State.LEAVING);
    cluster.node(0).membership().removed().get(60, TimeUnit.SECONDS);
    cluster.stop(0);
    cluster.awaitHealthy();
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of(0);
    cluster.restoreFrom("drill");

    assertThat(Founding.of(cluster.start(0).control(0).view()).backupId()).isEqualTo("drill");
  }

  @Test
  void aNewNodeAtARemovedNodesAddressJoinsOnlyIfAsked() throws Exception {
    cluster.start(0, 1, 2).start(3).awaitHealthy();
    cluster.admin(3).setState(cluster.id(0).text(), Member.State.LEAVING);
    cluster.node(0).membership().removed().get(60, TimeUnit.SECONDS);
    cluster.stop(0);
    String id = cluster.awaitHealthy().id();
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = Set.of(0);

    try (DataFolder folder = DataFolder.lock(cluster.folder(0));
        Parts parts = new Parts()) {
      assertThatThrownBy(() -> Foothold.gain(folder, cluster.config(0), parts, () -> {}))
          .hasMessageContaining("has no member here");
    }

    cluster.ownJoin = List.of(cluster.address(0));
    assertThat(Founding.of(cluster.start(0).control(0).view()).clusterId()).isNotEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedMemberRejoinsOnlyWithTheBackupThatItsClusterBeganFrom(boolean hasJoin)
      throws IOException {
    cluster.restoreFrom("first");
    String id = cluster.start(0, 1, 2).awaitHealthy().id();
    cluster.stop(0);
    DurableFiles.deleteTree(cluster.folder(0));
    cluster.alone = hasJoin ? Set.of() : Set.of(0);

    cluster.restoreFrom("drill");
    try (DataFolder folder = DataFolder.lock(cluster.folder(0));
        Parts parts = new Parts()) {
      assertThatThrownBy(() -> Foothold.gain(folder, cluster.config(0), parts, () -> {}))
          .hasMessageContaining("start without --restore");
    }

    cluster.restoreFrom("first");
    assertThat(Founding.of(cluster.start(0).control(0).view()).clusterId()).isEqualTo(id);
  }

  private void addFive(int node) {
    for (int i = 0; i < 5; i++) {
      cluster.control(node).update(COUNTS, "n", count -> Optional.of(count.orElse(0) + 1));
    }
  }
}
