package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.TestGroup.FOUNDERS;
import static dev.waypost.cluster.raft.TestGroup.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnpreparedCheckpointTest {
  private final List<RaftGroup> replicas = new ArrayList<>();
  private final AtomicInteger arrived = new AtomicInteger();
  private final AtomicInteger taken = new AtomicInteger();
  private volatile boolean hasFiles;

  @Test
  void aFollowerTakesNoCheckpointWhoseFilesItHasDeletedAgain(@TempDir Path directory)
      throws IOException {
    try (var nodes = new TestGroup(directory)) {
      for (NodeId id : FOUNDERS) {
        replicas.add(nodes.node(id).host().open("files", FOUNDERS, new WithFiles()));
      }

      offerUntil(() -> arrived.get() >= 4);
      assertThat(taken).hasValue(0);

      hasFiles = true;
      offerUntil(() -> taken.get() > 0);
    }
  }

  private void offerUntil(BooleanSupplier done) {
    await()
        .ignoreExceptions()
        .until(
            () -> {
              RaftGroup leader =
                  replicas.stream().filter(RaftGroup::isLeader).findAny().orElseThrow();
              leader.submit(new byte[1]).join();
              leader.checkpoint().join();
              leader.members().forEach(leader::offerCheckpoint);
              return done.getAsBoolean();
            });
  }

  private final class WithFiles implements Machine {
    @Override
    public void restore(InputStream checkpoint) {}

    @Override
    public byte[] apply(long index, ByteBuffer entry) {
      return new byte[0];
    }

    @Override
    public Capture capture() {
      return out -> out.write(1);
    }

    @Override
    public void prepareFor(InputStream checkpoint, NodeId sender) {
      arrived.incrementAndGet();
    }

    @Override
    public boolean isPreparedFor(InputStream checkpoint) {
      return hasFiles;
    }

    @Override
    public boolean adopt(InputStream checkpoint) {
      return false;
    }

    @Override
    public void skipTo(InputStream checkpoint) {
      taken.incrementAndGet();
    }
  }
}
