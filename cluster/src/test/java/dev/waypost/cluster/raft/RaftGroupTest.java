package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.A;
import static dev.waypost.cluster.raft.TestGroup.B;
import static dev.waypost.cluster.raft.TestGroup.C;
import static dev.waypost.cluster.raft.TestGroup.D;
import static dev.waypost.cluster.raft.TestGroup.FOUNDERS;
import static dev.waypost.cluster.raft.TestGroup.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.testing.KnownBug;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.ResourceSemaphore;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RaftGroupTest {
  private static final Duration STALL_LIMIT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private TestGroup group;

  @BeforeEach
  void start() throws IOException {
    group = new TestGroup(directory);
    group.write(5, 1);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  /// With `-Dwaypost.padding=600` (MiB), sending it takes longer than an election time-out.
  @Test
  void aReplicaBehindTheTrimmedLogGetsTheCheckpoint() throws IOException {
    NodeId away = group.leader();
    group.stop(away);
    for (int round = 0; round < 2; round++) {
      group.write(6, 1_500_000);
      for (NodeId id : FOUNDERS) {
        if (!id.equals(away)) {
          group.node(id).machine().paddingMib = round * Integer.getInteger("waypost.padding", 0);
          group.node(id).group().checkpoint().join();
        }
      }
    }
    assertThat(group.folder(away).checkpoint()).doesNotExist();

    group.start(away);
    group.write(2, 1);

    group.assertComplete(A, B, C);
    assertThat(group.folder(away).checkpoint()).exists();
    group.stop(away);
    assertThat(group.start(away).group().rebuilds()).isZero();
    group.assertComplete(away);
  }

  @Test
  void aReplicaCanBeReadThoughItIsJustStarting() throws Exception {
    group.assertComplete(A, B, C);
    RaftGroup replica = group.node(A).group();
    List<ByteBuffer> entries = new ArrayList<>();
    var viewer =
        new LogViewer() {
          @Override
          public void restore(InputStream checkpoint) {}

          @Override
          public void apply(ByteBuffer entry) {
            entries.add(entry);
          }
        };
    var reading =
        new FutureTask<>(
            () -> {
              replica.replay(viewer);
              return entries;
            });

    synchronized (replica) {
      invoke(replica, "stop");
      Thread reader = Thread.ofPlatform().start(reading);
      await().until(() -> reader.getState() == Thread.State.BLOCKED);
      invoke(replica, "tryStart");
    }

    assertThat(reading.get()).hasSizeGreaterThanOrEqualTo(5);
  }

  private static void invoke(RaftGroup replica, String name) throws ReflectiveOperationException {
    Method method = RaftGroup.class.getDeclaredMethod(name);
    method.setAccessible(true);
    method.invoke(replica);
  }

  @Test
  void aFollowerWhoseOwnEndingDiffersGetsTheWholeCheckpoint() {
    group.assertComplete(A, B, C);
    RaftGroup leader = group.makeLeader(A);
    var tried = new AtomicBoolean();
    group.node(B).machine().ending =
        Optional.of(
            out -> {
              tried.set(true);
              out.write(new byte[100]);
            });
    leader.checkpoint().join();

    await()
        .ignoreExceptions()
        .until(
            () -> {
              leader.followers().forEach(follower -> leader.offerCheckpoint(follower.voter()));
              return Files.mismatch(group.folder(A).checkpoint(), group.folder(B).checkpoint()) < 0;
            });

    assertThat(tried).isTrue();
    assertThat(group.node(B).group().rebuilds()).isZero();
  }

  @Test
  void aFounderThatHasHadNoEntryYetHelpsToReplaceTheFirstLeader() throws IOException {
    try (TestGroup young = new TestGroup(directory.resolve("young"), List.of(A, B))) {
      young.write(2, 1);
      young.assertComplete(A, B);
      NodeId first = young.leader();
      young.stop(first);
      young.start(C, FOUNDERS);

      young.write(1, 1);
      young.assertComplete(first.equals(A) ? B : A, C);
    }
  }

  @Test
  void anEntryThatStalledWhileAnotherLedIsNotLoggedOnceItsNodeLeadsAgain() {
    RaftGroup replica = group.makeLeader(A);
    TestGroup.Lines machine = group.node(A).machine();
    long earlier = await().until(() -> machine.ledTerm, term -> term > 0);
    group.makeLeader(B);
    group.write(1, 1);
    group.makeLeader(A);

    assertThatThrownBy(() -> replica.submitIn(earlier, new byte[] {'o'}).join())
        .hasCauseInstanceOf(NotLeaderException.class);
    group.assertComplete(A, B, C);
    await()
        .ignoreExceptions()
        .until(
            () -> group.makeLeader(A).submitIn(machine.ledTerm, new byte[] {'n'}).join() != null);
    assertThat(machine.lines).endsWith("n");
  }

  @Test
  void aBusyLeaderGivesUpOnANewcomerThatFallsSilent() throws IOException {
    group.startAndFallSilent(D);
    RaftGroup leader = group.node(group.leader()).group();
    var change = leader.setVoters(List.of(A, B, C, D));
    // Were it to answer now, it would become a voter, so its node must not delete it yet.
    await().until(() -> leader.countedOn().contains(D));
    assertThat(leader.voters()).doesNotContain(D);
    await()
        .until(
            () -> {
              group.write(1, 1);
              return change.isCompletedExceptionally();
            });
    assertThat(leader.voters()).containsExactlyInAnyOrder(A, B, C);
    await().until(() -> !leader.countedOn().contains(D));
  }

  @Test
  void aReplicaThatIsInALaterTermThanItsLeaderCanJoin() throws IOException {
    ElectionTimer.skipTo(group.start(D).group().running().division(), 1_000);

    group.setVoters(A, B, C, D);

    group.assertComplete(D);
  }

  @Test
  void aReplicaThatRatisHasClosedIsAbsentAtOnce() {
    RaftGroup replica = group.node(C).group();
    // Keeps its supervisor from noticing.
    synchronized (replica) {
      replica.running().division().close();

      var reply =
          replica
              .inbox()
              .handle(Wire.Kind.STANDING, Wire.ANY_INCARNATION, new ByteReader(new byte[0]));

      assertThat(reply.join()).containsExactly(Wire.Status.ABSENT.ordinal());
    }
  }

  @Test
  void aLeaderThatWasElectedAmidARemovalTakesThatVoterBack() throws IOException {
    group.assertComplete(A, B, C);
    group.stop(B);
    NodeId remover = await().until(this::beginToRemoveAllButB, Objects::nonNull);
    NodeId removed = remover.equals(A) ? C : A;
    group.stop(removed);
    group.stop(remover);
    group.start(remover);
    group.start(B);
    group.write(1, 1);
    group.start(removed);

    group.setVoters(A, B, C);

    group.write(1, 1);
    group.assertComplete(A, B, C);
  }

  /// Returns the node that has logged the change, if one has. It cannot commit that without B.
  private NodeId beginToRemoveAllButB() {
    for (NodeId id : List.of(A, C)) {
      RaftGroup each = group.node(id).group();
      if (!each.running().division().getRaftConf().getPreviousPeers().isEmpty()) {
        return id;
      }
      if (each.isLeader()) {
        var _ = each.setVoters(List.of(id, B));
      }
    }
    return null;
  }

  /// A leader that steps down first closes its count of requests, and then answers them. One that
  /// is applied in between gets no answer from Ratis. This test holds that moment open.
  @Test
  void anEntryThatIsAppliedAsItsLeaderStepsDownIsAnswered() {
    RaftGroup leader = group.makeLeader(A);
    group.write(1, 1);
    group.node(A).machine().applyNanos = 500_000_000;
    CompletableFuture<byte[]> reply = leader.submit(new byte[] {'x'});
    FieldSupport fields = FieldSupport.extraction();
    Object state =
        fields
            .fieldValue("role.leaderState", AtomicReference.class, leader.running().division())
            .get();
    fields
        .fieldValue(
            "pendingRequests.pendingRequests.resource", ResourceSemaphore.Group.class, state)
        .close();
    await().until(() -> group.node(A).machine().lines.size() >= 7);

    for (NodeId other : List.of(B, C)) {
      group.cut(A, other);
      group.cut(other, A);
    }

    await().until(reply::isDone);
  }

  @Test
  void aHandOverWaitsUntilTheSuccessorHasAppliedItsQueue() {
    NodeId leader = group.leader();
    NodeId slow = leader.equals(A) ? B : A;
    group.node(slow).machine().applyNanos = 20_000_000;
    group.write(100, 1);
    RaftGroup successor = group.node(slow).group();
    long written = group.node(leader).group().appliedIndex();

    group.node(leader).group().transferLeadership(slow).join();

    assertThat(successor.appliedIndex()).isGreaterThanOrEqualTo(written - 1);
  }

  @Test
  void anElectedReplicaHandsOverWhileItIsStillLoading() {
    NodeId ready = group.leader();
    NodeId keeper = ready.equals(A) ? B : A;
    group.assertComplete(A, B, C);
    group.node(keeper).group().checkpoint().join();
    var loading = new CompletableFuture<Void>();
    var loaded = new CompletableFuture<Void>();
    TestGroup.Lines machine = group.node(keeper).machine();
    machine.pace = Machine.Pace.UNLOADED;
    machine.onResume =
        () -> {
          loading.complete(null);
          loaded.join();
        };
    Replica before = group.node(keeper).group().running();
    group.node(keeper).group().restart(new IOException("to drop its state"));
    await().until(group.node(keeper).group()::running, now -> now != null && !now.equals(before));
    try {
      await()
          .ignoreExceptions()
          .until(
              () -> {
                for (NodeId id : FOUNDERS) {
                  if (group.node(id).group().isLeader()) {
                    Replica leader = group.node(id).group().running();
                    leader.membership().handOver(Voter.founder(keeper)).join();
                  }
                }
                return loading.isDone() && group.node(keeper).group().isElected();
              });

      machine.successor = Optional.of(ready);

      assertThat(group.leader()).isNotEqualTo(keeper);
    } finally {
      loaded.complete(null);
    }
  }

  @Test
  void aFollowerWithAFullDiskIsSentEntriesOnlyWhenItIsNeeded() {
    group.makeLeader(A);
    group.assertComplete(B);
    group.node(B).machine().full = true;
    await()
        .until(
            () -> {
              int before = group.node(B).machine().lines.size();
              group.write(3, 1);
              Thread.sleep(RatisSettings.HEARTBEAT.multipliedBy(3));
              return group.node(B).machine().lines.size() == before;
            });

    group.stop(C);
    group.write(1, 1);
    group.assertComplete(A, B);
  }

  @Test
  void aWipedVoterCannotHelpAStaleOneToAQuorum() throws IOException {
    group.stop(B);
    group.write(5, 1);
    group.stop(A);
    group.stop(C);
    DurableFiles.deleteTree(directory.resolve("c"));

    group.start(B);
    group.start(C);
    await()
        .during(RatisSettings.ELECTION_MAX.multipliedBy(3))
        .until(() -> group.node(B).group().leader() == null);

    group.start(A);
    group.write(1, 1);
    group.assertComplete(A, B, C);
  }

  @Test
  void aDamagedReplicaIsSetAsideAndRebuilt() throws IOException {
    group.assertComplete(C);
    group.node(C).group().checkpoint().join();
    group.stop(C);
    Path checkpoint = group.folder(C).checkpoint();
    byte[] bytes = Files.readAllBytes(checkpoint);
    bytes[bytes.length - 6] ^= 1;
    Files.write(checkpoint, bytes);

    assertThat(group.start(C).group().rebuilds()).isOne();
    group.write(3, 1);

    group.assertComplete(A, B, C);
    Path kept = DurableFiles.list(directory.resolve("c/set-aside/list")).getFirst();
    assertThat(kept.resolve("checkpoint")).hasBinaryContent(bytes);
    assertThat(kept.resolve("reason")).content().contains("checksum");
  }

  @Test
  void filesOfANewerFormatStopAReplicaAndAreNotTakenForDamage() throws IOException {
    group.assertComplete(C);
    group.node(C).group().checkpoint().join();
    group.stop(C);
    ByteWriter checkpoint = new ByteWriter().raw(new byte[] {'W', 'P', 'C', 2, 0});
    checkpoint.i32(Integer.reverseBytes(Checksums.of(checkpoint.array(), 0, checkpoint.size())));
    var newer =
        Map.of("identity", Checksums.seal(new ByteWriter().u8(2)), "checkpoint", checkpoint);
    for (var each : newer.entrySet()) {
      Path file = group.folder(C).root().resolve(each.getKey());
      byte[] own = Files.readAllBytes(file);
      Files.write(file, each.getValue().toByteArray());
      assertThat(group.start(C).group().running()).isNull();
      group.stop(C);
      assertThat(file).hasBinaryContent(each.getValue().toByteArray());
      Files.write(file, own);
    }

    group.start(C);
    group.assertComplete(C);
    assertThat(directory.resolve("c/set-aside")).doesNotExist();
  }

  @Test
  void theEmptyTermFilesThatAFullDiskLeavesLoseNothing() throws IOException {
    FOUNDERS.forEach(group::stop);
    for (NodeId id : FOUNDERS) {
      Files.write(group.folder(id).log().resolve("raft-meta"), new byte[0]);
      assertThat(group.start(id).group().rebuilds()).isZero();
    }
    group.write(1, 1);
    group.assertComplete(A, B, C);
  }

  @Test
  void votersChangeAndTheLeaderHandsOver() throws IOException {
    group.start(D);
    group.makeLeader(A).setVoters(List.of(A, B, D)).join();
    group.stop(C);
    group.stop(B);
    group.write(3, 1);

    group.assertComplete(A, D);
    assertThat(group.node(D).group().voters()).containsExactlyInAnyOrder(A, B, D);
  }

  @Test
  void aReplicaKnowsTheVotersThatCameInPlaceOfItsOverruledEntries() throws IOException {
    RaftGroup first = group.makeLeader(A);
    group.assertComplete(A, B, C);
    long shared = first.syncedIndex();
    group.bars.addAll(List.of(List.of(B, A), List.of(C, A)));
    var _ = first.submit(new byte[] {'x'});
    await().until(() -> first.syncedIndex() > shared);
    group.stop(A);
    group.write(1, 1);
    group.bars.clear();
    group.start(D);
    group.setVoters(A, B, D);
    group.stop(C);
    group.makeLeader(B);

    RaftGroup returned = group.start(A).group();
    group.assertComplete(A, B, D);

    assertThat(returned.logEnd().voters()).map(Voter::node).containsExactlyInAnyOrder(A, B, D);
    group.stop(B);
    group.write(1, 1);
  }

  @Test
  void aReplicaThatMissedAChangeOfVotersVotesForTheNewcomer() throws IOException {
    group.start(D);
    group.stop(B);
    group.setVoters(A, B, D);
    group.stop(C);
    group.write(1, 1);
    group.stop(A);

    group.start(B);
    group.write(1, 1);
    group.assertComplete(B, D);
  }

  @Test
  void aLeaderThatReachesOnlyTheLeavingReplicaBeforeItDiesIsReplaced() throws IOException {
    group.start(D);
    group.setVoters(A, B, C, D);
    group.assertComplete(B, C, D);
    RaftGroup leader = group.makeLeader(A);
    group.cut(A, B);
    group.cut(A, D);
    var change = leader.setVoters(List.of(A, B, D));
    await().until(change::isCompletedExceptionally);
    group.stop(A);

    group.write(1, 1);
    group.assertComplete(B, D);
  }

  @Test
  void votersChangeOneNodeAtATime() throws IOException {
    group.start(D);
    RaftGroup leader = group.makeLeader(A);
    RaftLog log = leader.running().division().getRaftLog();
    long first = log.getNextIndex();
    leader.setVoters(List.of(A, B, D)).join();

    List<Integer> sizes = new ArrayList<>();
    for (long index = first; index < log.getNextIndex(); index++) {
      sizes.add(log.get(index).getConfigurationEntry().getPeersCount());
    }
    assertThat(sizes).startsWith(4, 4, 3, 3);
  }

  /// Closing a log waits for that thread under a lock that the thread may want.
  @Test
  void cacheEvictionEndsBeforeTheLogIsLockedWhenRatisClosesAReplica() throws IOException {
    RaftGroup blank = group.start(D).group();
    Replica replica = blank.running();
    Thread eviction =
        Thread.getAllStackTraces().keySet().stream()
            .filter(
                t -> t.getName().startsWith(replica.division().getMemberId() + "-cacheEviction"))
            .findAny()
            .orElseThrow();
    // This monitor keeps the supervisor from stopping the replica too.
    synchronized (blank) {
      try (var _ = ((SegmentedRaftLog) replica.division().getRaftLog()).readLock()) {
        Thread.startVirtualThread(replica.division()::close);
        await().until(() -> !eviction.isAlive());
      }
    }
  }

  /// `-Dwaypost.rounds=200` makes a soak test of it.
  @Test
  void aLeaderThatDiesWhileChangingTheVotersIsReplaced() throws Exception {
    group.start(D);
    Random random = new Random(Seeds.ofThisRun());
    for (int round = Integer.getInteger("waypost.rounds", 2); round > 0; round--) {
      NodeId leader = group.leader();
      RaftGroup leading = group.node(leader).group();
      List<NodeId> next = new ArrayList<>(List.of(A, B, C, D));
      if (leading.voters().size() == 4) {
        next.remove(next.stream().filter(id -> !id.equals(leader)).toList().get(random.nextInt(3)));
      }
      var _ = leading.setVoters(next);
      Thread.sleep(Duration.ofMillis(random.nextInt(25)));
      group.stop(leader);
      group.write(1, 1);
      group.start(leader);
      await()
          .until(
              () ->
                  group.node(leader).group().leader() != null
                      || !group.node(group.leader()).group().voters().contains(leader));
    }
    group.assertComplete(group.leader());
  }

  @Test
  void aLeaderCutOffNeverAnswersAsIfCurrentUntilOverridden() throws IOException {
    NodeId leader = group.leader();
    RaftGroup survivor = group.node(leader).group();
    survivor.barrier().join();
    List<NodeId> others = FOUNDERS.stream().filter(id -> !id.equals(leader)).toList();
    others.forEach(id -> group.node(id).peers().close());

    assertThatThrownBy(() -> survivor.barrier().join())
        .hasCauseInstanceOf(NotLeaderException.class);
    assertThatThrownBy(
            () ->
                group
                    .node(leader)
                    .host()
                    .submit("other", FOUNDERS, new byte[1], Duration.ofMillis(100))
                    .join())
        .hasCauseInstanceOf(NotLeaderException.class);

    others.forEach(group::stop);
    survivor.forceAlone();
    group.write(2, 1);
    group.assertComplete(leader);
    assertThat(survivor.voters()).containsExactly(leader);
  }

  @Test
  void votersThatHaveStoppedStandingAreRestarted() throws IOException {
    group.makeLeader(A);
    group.write(1, 1);
    group.assertComplete(A, B, C);
    for (NodeId id : List.of(B, C)) {
      Replica replica = group.node(id).group().running();
      replica
          .server()
          .leaderElectionManagement(
              LeaderElectionManagementRequest.newPause(
                  ClientId.randomId(), replica.self().peerId(), replica.groupId(), 0));
    }
    // A node whose threads run late bears a stall for longer, as it does every silence. Only these
    // replicas' time-outs count, since failed elections would stretch those of their successors.
    List<Timeouts> paused =
        Stream.of(B, C).map(id -> group.node(id).group().running().timeouts()).toList();
    group.stop(A);
    long stoppedNanos = System.nanoTime();
    var limit = new AtomicReference<>(STALL_LIMIT);

    await()
        .forever()
        .until(
            () -> {
              for (Timeouts each : paused) {
                limit.set(Collections.max(List.of(limit.get(), each.stretch(STALL_LIMIT))));
              }
              assertThat(Duration.ofNanos(System.nanoTime() - stoppedNanos))
                  .isLessThan(limit.get());
              return Stream.of(B, C).anyMatch(id -> group.node(id).group().isLeader());
            });
    group.write(1, 1);
    assertThat(Duration.ofNanos(System.nanoTime() - stoppedNanos)).isLessThan(limit.get());
    group.assertComplete(B, C);
  }

  @Test
  void aVoterThatAwaitsAnAbsentOneRestartsNobody() {
    group.makeLeader(A);
    group.assertComplete(A, B, C);
    group.awaits.add(List.of(C, A));
    group.stop(A);
    List<Replica> waiting =
        List.of(group.node(B).group().running(), group.node(C).group().running());

    await()
        .during(Duration.ofSeconds(22))
        .atMost(Duration.ofSeconds(40))
        .until(() -> waiting.stream().allMatch(each -> each.failure() == null));
    group.awaits.clear();
    group.write(1, 1);
  }

  /// C and D share a rack, and A and B must remain a majority.
  @Test
  @KnownBug("move-within-rack-depends-on-it")
  void aMoveWithinARackNeverDependsOnThatRack() throws IOException {
    group.start(D);
    RaftLog log = group.makeLeader(A).running().division().getRaftLog();
    long first = log.getNextIndex();
    group.setVoters(A, B, D);
    group.assertComplete(A);

    for (long index = first; index < log.getNextIndex(); index++) {
      assertThat(log.get(index).getConfigurationEntry().getPeersCount()).isLessThan(4);
    }
  }

  @Test
  void oneCutLinkRestartsNobody() {
    group.makeLeader(A);
    group.write(1, 1);
    Replica cutOff = group.node(B).group().running();
    group.cut(A, B);
    group.cut(B, A);

    await()
        .during(Duration.ofSeconds(22))
        .atMost(Duration.ofSeconds(30))
        .until(() -> group.node(B).group().running().equals(cutOff));
  }

  @Test
  void aLeaderGoesOnAfterHandingOverToAFollowerThatHasJustDied() {
    RaftGroup leader = group.makeLeader(A);
    group.write(1, 1);
    await()
        .until(
            () ->
                leader.followers().stream()
                        .filter(each -> each.matchIndex() == leader.appliedIndex())
                        .count()
                    == 2);
    group.stop(C);

    assertThat(leader.running().membership().handOver(Voter.founder(C)))
        .failsWithin(Duration.ofSeconds(30));

    group.write(1, 1);
    group.assertComplete(A, B);
  }

  @Test
  void aCandidateCannotTakeOfficeInATermThatItDidNotWin() throws Exception {
    group.makeLeader(A);
    group.assertComplete(C);
    group.stop(A);
    group.stop(B);
    Replica run = group.node(C).group().running();
    await().until(() -> !run.division().getInfo().isLeader());
    LogEnd before = group.node(C).group().logEnd();

    Throwable refusal = await().until(() -> standAndTakeOffice(run), Objects::nonNull);

    assertThat(refusal).rootCause().hasMessageContaining("did not win");
    await().until(() -> group.node(C).group().running() != run);
    await().until(() -> before.equals(group.node(C).group().logEnd()));
    group.start(B);
    group.write(1, 1);
    group.assertComplete(B, C);
  }

  /// What a thread does that stalled after it had won the election before. With nobody to ask, a
  /// replica is a candidate for only a moment, so this holds Ratis's lock throughout. It gives null
  /// if the replica was no follower.
  private static Throwable standAndTakeOffice(Replica run) throws ReflectiveOperationException {
    Class<?> server = run.division().getClass();
    Method stand = server.getDeclaredMethod("changeToCandidate", boolean.class);
    Method takeOffice = server.getDeclaredMethod("changeToLeader");
    stand.setAccessible(true);
    takeOffice.setAccessible(true);
    synchronized (run.division()) {
      if (!run.division().getInfo().isFollower()) {
        return null;
      }
      stand.invoke(run.division(), true);
      run.ballot().onGranted(run.term() - 1, Voter.founder(B));
      return catchThrowable(() -> takeOffice.invoke(run.division()));
    }
  }

  @Test
  void aFoundingThatFailsLeavesNoFiles() {
    RaftHost host = group.node(A).host();
    Voter self = Voter.founder(A);

    assertThatThrownBy(
            () ->
                host.found(
                    "child",
                    List.of(self),
                    self,
                    folder -> {
                      Files.writeString(folder.resolve("segment"), "positions");
                      throw new IOException("the disk is full");
                    }))
        .hasMessage("the disk is full");

    assertThat(host.directory().resolve("passing")).isEmptyDirectory();
    assertThat(host.folder("child")).doesNotExist();
  }

  /// As after an override. It would be elected for a save that it cannot use.
  @Test
  void aKeeperGivesUpASaveWhoseEntryHasBeenReplaced() throws IOException {
    group.makeLeader(A);
    group.write(1, 1);
    group.assertComplete(B);
    group.node(B).group().checkpoint().join();
    group.stop(B);
    CheckpointFile.Header saved = CheckpointFile.headerOf(group.folder(B).checkpoint());
    var lost = TermIndex.valueOf(1_000, saved.last().getIndex() + 20);
    CheckpointFile.write(
        group.folder(B).save(), new CheckpointFile.Header(lost, saved.membership()), _ -> {});
    group.pace = Machine.Pace.UNLOADED;
    TestGroup.Lines keeper = group.start(B).machine();
    assertThat(keeper.claimsSave).isTrue();

    group.write(20, 1);

    await().until(() -> !keeper.claimsSave && !Files.exists(group.folder(B).save()));
  }

  /// The save may hold what an erasure has taken out of that checkpoint.
  @Test
  void aSaveIsGoneBeforeAnInstalledCheckpointIsShown() throws IOException {
    group.makeLeader(A);
    group.assertComplete(B);
    TestGroup.Lines behind = group.node(B).machine();
    behind.listedBytes = 100;
    behind.full = true;
    await()
        .until(
            () -> {
              int before = behind.lines.size();
              group.write(3, 1);
              Thread.sleep(RatisSettings.HEARTBEAT.multipliedBy(3));
              return behind.lines.size() == before;
            });
    Path save = Files.writeString(group.folder(B).save(), "erased");
    var hadSave = new CompletableFuture<Boolean>();
    behind.onRestore = () -> hadSave.complete(Files.exists(save));
    group.makeLeader(A).checkpoint().join();

    await()
        .until(
            () -> {
              group.makeLeader(A).offerCheckpoint(Voter.founder(B));
              return hadSave.isDone();
            });

    assertThat(hadSave).isCompletedWithValue(false);
  }

  @Test
  void aFollowerWithAFullDiskTakesACheckpointThatListsLessThanItsOwn() throws IOException {
    RaftGroup leader = group.makeLeader(A);
    group.assertComplete(B);
    TestGroup.Lines full = group.node(B).machine();
    full.listedBytes = 100;
    full.full = true;
    await()
        .until(
            () -> {
              int before = full.lines.size();
              group.write(3, 1);
              Thread.sleep(RatisSettings.HEARTBEAT.multipliedBy(3));
              return full.lines.size() == before;
            });
    leader.checkpoint().join();

    await()
        .until(
            () -> {
              group.makeLeader(A).offerCheckpoint(Voter.founder(B));
              return Files.exists(group.folder(B).checkpoint());
            });
    full.full = false;
    group.write(1, 1);
    group.assertComplete(A, B, C);
    assertThat(group.node(B).group().rebuilds()).isZero();
  }

  @Test
  void aCheckpointThatIsDamagedWhileItsReplicaRestsIsNotLoaded() throws IOException {
    group.makeLeader(A);
    group.assertComplete(C);
    group.node(C).group().checkpoint().join();
    group.stop(C);
    group.pace = Machine.Pace.UNLOADED;
    TestGroup.Node resting = group.start(C);
    Path checkpoint = group.folder(C).checkpoint();
    byte[] bytes = Files.readAllBytes(checkpoint);
    bytes[bytes.length - 6] ^= 1;
    Files.write(checkpoint, bytes);

    resting.machine().pace = Machine.Pace.IN_STEP;

    await().until(() -> resting.group().rebuilds() == 1);
    group.assertComplete(C);
  }

  @Test
  void aReplicaWithACheckpointHasNoTermFileThatTheFirstReleaseCouldRead() throws IOException {
    group.assertComplete(C);
    group.node(C).group().checkpoint().join();
    group.stop(C);

    group.start(C);

    assertThat(group.folder(C).log().resolve("raft-meta")).isDirectory();
    group.assertComplete(C);
  }

  @Test
  void aCopyThatWasSetAsideComesBackAsANewVoter() throws IOException {
    group.assertComplete(A, B, C);
    group.node(A).host().setAside(TestGroup.NAME, "a test");
    FOUNDERS.forEach(group::stop);
    assertThatThrownBy(() -> RaftHost.bringBack(directory.resolve("b"), TestGroup.NAME))
        .hasMessageContaining("holds data");

    RaftHost.bringBack(directory.resolve("a"), TestGroup.NAME);

    RaftGroup back = group.start(A).group();
    assertThat(back.logEnd().voters()).doesNotContain(back.logEnd().self());
    back.forceAlone();
    group.write(1, 1);
    group.assertComplete(A);
  }

  @Test
  void replicasThatWereSetAsideInErrorComeBackAsTheVotersThatTheyWere() throws IOException {
    group.assertComplete(A, B, C);
    group.stop(C);
    for (NodeId node : List.of(A, B)) {
      group
          .node(node)
          .host()
          .setAside(TestGroup.NAME, "the zones of catalog version 7 are no longer kept");
      group.stop(node);
    }

    for (NodeId node : List.of(A, B)) {
      RaftGroup blank = group.start(node).group();
      assertThat(blank.wasSetAsideInError()).isTrue();
      blank.undoSetAsideInError();
    }

    group.write(1, 1);
    group.assertComplete(A, B);
  }

  @Test
  void barredReplicasThatElectOneAnotherDoNotTakeOverTheSurvivor() throws IOException {
    group.assertComplete(A, B, C);
    group.stop(B);
    group.stop(C);
    group.bars.addAll(List.of(List.of(A, B), List.of(A, C)));
    group.node(A).group().forceAlone();
    group.write(2, 1);
    group.stop(A);
    group.start(B);
    group.start(C);
    for (int round = 0; round < 2; round++) {
      group.makeLeader(B);
      group.makeLeader(C);
    }

    group.start(A);
    await().during(Duration.ofSeconds(2)).until(() -> group.node(A).group().isLeader());
    group.stop(B);
    group.stop(C);

    group.write(1, 1);
    group.assertComplete(A);
  }

  @Test
  void aLeaderWhoseMachineIsHeldUpGivesWayAndIsNotCaughtUp() {
    RaftGroup first = group.makeLeader(A);

    group.node(A).machine().heldUp = true;

    await().until(() -> !group.leader().equals(A));
    group.write(1, 1);
    await().during(Duration.ofSeconds(1)).until(() -> !first.isCaughtUp());
  }

  @Test
  void aCheckpointThatFailsIsTriedAgainOnlyAfterAPause() {
    group.makeLeader(A);
    TestGroup.Lines machine = group.node(A).machine();
    machine.refusesCheckpoints = true;
    machine.checkpointsEachEntry = true;
    while (machine.refusedNanos.size() < 3) {
      group.write(1, 1);
    }

    assertThat(Duration.ofNanos(machine.refusedNanos.get(2) - machine.refusedNanos.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofMillis(1_500));
  }
}
