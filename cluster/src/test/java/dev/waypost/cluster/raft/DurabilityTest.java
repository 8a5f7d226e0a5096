package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.chaos.FaultyDisk.Loss;
import dev.waypost.cluster.raft.FaultyGroup.Node;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class DurabilityTest {
  private FaultyGroup group;
  private Node first;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    group = new FaultyGroup(directory);
    group.assertSound();
    first = group.awaitLeaderAmong(group.nodes());
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void aRepeatOfEntriesThatReplaceOthersIsNotConfirmedBeforeTheyAreSynced() throws Exception {
    group.others(first).forEach(other -> group.cut(first, other));
    for (int i = 0; i < 3; i++) {
      var _ = group.write(first, 0);
    }
    Node second = group.awaitLeaderAmong(group.others(first));
    Node third = group.others(first, second).getFirst();
    group.cut(second, third);
    CompletableFuture<?> entry = group.write(second, 0);

    group.dropConnections(first);
    group.heal(first, second);
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> second.id().equals(first.group().orElseThrow().leader()));
    first.stallSyncs(700);
    while (!entry.isDone()) {
      Thread.sleep(250);
      group.dropConnections(second);
    }

    group.cutPower(group.nodes(), Loss.EVERYTHING, new Random(1));
    group.network.heal();
    first.stallSyncs(0);
    first.start();
    third.start();
    group.assertSound();
  }

  @ParameterizedTest
  @EnumSource
  void aSaveOutlastsAPowerCutAmidTheNext(Loss loss) throws IOException {
    group.write(first, 0).join();
    group.nodes().forEach(node -> node.group().orElseThrow().checkpoint().join());
    Path save = first.disk.folder().resolve("groups").resolve(TestGroup.NAME).resolve("save");
    await().until(() -> group.write(first, 0).join() == null && Files.exists(save));
    Path draft = DurableFiles.draftOf(save);
    first.stallSyncs(50);
    // A write takes as long as a draft lasts, so the draft is also looked for during one.
    var writing = new AtomicReference<CompletableFuture<?>>(group.write(first, 0));
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              if (writing.get().isDone()) {
                writing.get().join();
                writing.set(group.write(first, 0));
              }
              return Files.exists(draft);
            });

    group.cutPower(List.of(first), loss, new Random(1));
    group.heal();

    group.assertSound();
    assertThat(group.savesLoaded).hasValue(1);
  }

  @Test
  void aLeaderWhoseDiskHangsGivesWay() throws IOException {
    first.stallSyncs(60_000);
    var _ = group.write(first, 0);

    group.write(group.awaitLeaderAmong(group.others(first)), 0).join();

    group.heal();
    group.assertSound();
  }

  @Test
  void aLeaderWhoseDisksAreAllSlowKeepsItsTerm() throws IOException {
    long term = first.group().orElseThrow().term();
    for (Node node : group.nodes()) {
      node.stallSyncs(RatisSettings.ELECTION_MAX.toMillis() * 3 / 2);
    }
    group.write(first, 0).join();
    group.write(first, 0).join();

    assertThat(first.group().orElseThrow().term()).isEqualTo(term);
  }

  @Test
  void aSlowWriteOfTheTermIsNotTakenForAFailedOne() throws Exception {
    Node slow = group.others(first).getFirst();
    Replica run = slow.group().orElseThrow().running();
    long term = run.term();
    slow.stallSyncs(60_000);
    var _ =
        first.group().orElseThrow().transferLeadership(group.others(first, slow).getFirst().id());
    await().until(() -> run.term() > term);
    Thread.sleep(RatisSettings.CALL_TIMEOUT.plusSeconds(1));

    group.heal();
    group.assertSound();
    assertThat(List.of(slow.group().orElseThrow().running())).containsExactly(run);
  }

  @Test
  void votersWhoseSyncsOutlastAnElectionStillElect() throws IOException {
    for (Node node : group.others(first)) {
      node.stallSyncs(RatisSettings.ELECTION_MAX.toMillis() * 3 / 2);
    }
    group.kill(List.of(first));

    await().until(() -> group.others(first).stream().anyMatch(DurabilityTest::isElected));

    group.heal();
    group.assertSound();
  }

  @Test
  void anAcknowledgedEntryThatIsZeroedJustBeforeAPowerCutCountsAsDamage() throws Exception {
    group.write(first, 2_000).join();
    group.cutPower(group.nodes(), Loss.EVERYTHING, new Random(1));
    Path root = first.disk.folder().resolve("groups").resolve(TestGroup.NAME);
    ReplicaFolder folder = new ReplicaFolder(TestGroup.NAME, root, root);
    for (Path file : DurableFiles.list(folder.log())) {
      byte[] bytes = Files.readAllBytes(file);
      int padding = new String(bytes, ISO_8859_1).indexOf(" ".repeat(2_000));
      if (padding >= 0) {
        int sector = (padding / 512 + 1) * 512;
        Arrays.fill(bytes, sector, sector + 512, (byte) 0);
        Files.write(file, bytes);
      }
    }

    assertThatThrownBy(
            () -> LogInspector.inspect(folder.log(), -1, FlushMark.open(folder.flushMark())))
        .isInstanceOf(DamageException.class);
  }

  @Test
  void aFollowerWhoseDiskHangsIsNotCaughtUpHoweverQuietItsGroup() throws IOException {
    Node hung = group.others(first).getFirst();
    hung.stallSyncs(60_000);
    await()
        .ignoreExceptions()
        .until(() -> group.write(group.leader().orElseThrow(), 0).get() == null);

    await().during(Duration.ofSeconds(2)).until(() -> !hung.group().orElseThrow().isCaughtUp());

    group.heal();
    await().until(() -> hung.group().orElseThrow().isCaughtUp());
  }

  private static boolean isElected(Node node) {
    return node.group().filter(RaftGroup::isElected).isPresent();
  }
}
