package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.A;
import static dev.waypost.cluster.raft.TestGroup.B;
import static dev.waypost.cluster.raft.TestGroup.C;
import static dev.waypost.cluster.raft.TestGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// C comes back from behind the trimmed log, while each entry brings a checkpoint. As in a shard, a
/// checkpoint's files can be fetched only until the next has replaced it.
@Execution(ExecutionMode.CONCURRENT)
class ReplacedCheckpointTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final AtomicInteger rounds = new AtomicInteger();
  private TestGroup group;

  @BeforeEach
  void leaveOneBehind(@TempDir Path directory) throws IOException {
    group = new TestGroup(directory);
    group.write(1, 1);
    group.assertComplete(C);
    group.stop(C);
    for (int round = 0; round < 2; round++) {
      group.write(6, 1_500_000);
      List.of(A, B).forEach(id -> group.node(id).group().checkpoint().join());
    }
    List.of(A, B).forEach(id -> group.node(id).machine().checkpointsEachEntry = true);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void aFollowerGetsACheckpointThoughItIsSlowerThanTheyCome() throws IOException {
    group.fetch =
        (checkpoint, sender) -> {
          int length = lengthOf(checkpoint);
          awaitWritten(sender);
          int from = rounds.get();
          await().until(() -> rounds.get() > from + 2 || hasCheckpoint());
          awaitWritten(sender);
          if (savedLength(sender) != length) {
            throw new IOException("its files are gone");
          }
        };
    group.start(C);

    await().atMost(PATIENCE).until(() -> writeOne() && hasCheckpoint());

    group.assertComplete(A, B, C);
  }

  @Test
  void oneThatIsStuckPutsOffTheLeadersCheckpointsOnlyForAWhile() throws IOException {
    var fetches = new AtomicInteger();
    var over = new CompletableFuture<Void>();
    var held = new CompletableFuture<Integer>();
    group.fetch =
        (checkpoint, sender) -> {
          int length = lengthOf(checkpoint);
          if (fetches.incrementAndGet() == 1) {
            await().until(() -> savedLength(sender) != length);
            throw new IOException("its files are gone");
          }
          held.complete(length);
          over.join();
        };
    group.start(C);

    try {
      await().atMost(PATIENCE).until(() -> writeOne() && held.isDone());
      group.write(1, 1);
      await().atMost(PATIENCE).until(() -> savedLength(group.leader()) > held.join());
    } finally {
      over.complete(null);
    }
  }

  @Test
  void aNewLeaderSendsNoneToAFollowerThatWasInstallingTheLastLeaders() throws IOException {
    List.of(A, B).forEach(id -> group.node(id).machine().checkpointsEachEntry = false);
    var fetches = new AtomicInteger();
    var over = new CompletableFuture<Void>();
    group.fetch =
        (_, _) -> {
          fetches.incrementAndGet();
          over.join();
        };
    CheckpointReceiver receiver = group.start(C).group().inbox().receiver();

    try {
      await().atMost(PATIENCE).until(() -> fetches.get() == 1);
      group.makeLeader(group.leader().equals(A) ? B : A);
      await().atMost(PATIENCE).until(() -> receiver.keptWaiting() > 0);
    } finally {
      over.complete(null);
    }

    group.write(1, 1);
    group.assertComplete(A, B, C);
    assertThat(fetches).hasValue(1);
  }

  private void awaitWritten(NodeId id) {
    await().until(() -> !group.node(id).group().running().loop().isWriting());
  }

  private boolean hasCheckpoint() {
    return Files.exists(group.folder(C).checkpoint());
  }

  private boolean writeOne() {
    group.write(1, 1);
    rounds.incrementAndGet();
    return true;
  }

  /// That of its lines, which tells one checkpoint from another.
  private static int lengthOf(InputStream checkpoint) throws IOException {
    return new DataInputStream(checkpoint).readInt();
  }

  private int savedLength(NodeId id) throws IOException {
    try (InputStream checkpoint = CheckpointFile.openState(group.folder(id).checkpoint())) {
      return lengthOf(checkpoint);
    }
  }
}
