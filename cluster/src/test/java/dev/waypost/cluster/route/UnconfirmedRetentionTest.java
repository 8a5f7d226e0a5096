package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.clock.DoubtfulStamps;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlUnavailableException;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.cluster.upkeep.Upkeep;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnconfirmedRetentionTest {
  /// Has a retention of a second, which it cannot confirm until told that it may.
  private static final class CutOff implements Control {
    final AtomicInteger refusals = new AtomicInteger();
    final MemoryControl tables = new MemoryControl();
    volatile boolean mended;

    @Override
    public ControlView view() {
      return tables.view();
    }

    @Override
    public ControlView refresh() {
      if (mended) {
        return view();
      }
      refusals.incrementAndGet();
      throw new ControlUnavailableException("no quorum", new IOException("cut off"));
    }

    @Override
    public boolean commit(Change change) {
      return tables.commit(change);
    }

    @Override
    public void watch(Consumer<ControlView> listener) {
      tables.watch(listener);
    }
  }

  @Test
  void nothingExpiresByARetentionThatMayHaveBeenLifted(@TempDir Path folder) throws IOException {
    var control = new CutOff();
    new RetentionPolicy(1L, null, null, null, null, null, null).saveTo(control.tables);
    try (var cluster = new TestShards(folder)) {
      byte[] row = new PositionWriter().add(Position.of("acme", "van", 1, 0, 52, 21)).toByteArray();
      await()
          .ignoreExceptions()
          .untilAsserted(
              () -> cluster.any().append(SlotRange.ALL, 1, 0, Origin.anonymous(0), row).join());
      NodeId id = cluster.owner(TestShards.FIRST);
      TestShards.Node node = cluster.nodes.get(id);
      cluster.replica(id, TestShards.FIRST).log(new Command.Checkpoint(true, false)).join();
      try (var _ =
          new Upkeep(
              node.shards(),
              control,
              new SureTime(control, System::currentTimeMillis, System::nanoTime),
              id,
              _ -> Map.of(),
              node.metrics())) {
        await().until(() -> control.refusals.get() >= 3 || isEmpty(cluster, id));
        assertThat(isEmpty(cluster, id)).isFalse();

        control.mended = true;
        await().until(() -> isEmpty(cluster, id));
      }
    }
  }

  @Test
  void norByAStampThatIsInDoubt(@TempDir Path folder) throws IOException {
    var control = new MemoryControl();
    new RetentionPolicy(1L, null, null, null, null, null, null).saveTo(control);
    try (var cluster = new TestShards(folder)) {
      await().ignoreExceptions().untilAsserted(() -> cluster.send(SlotRange.ALL));
      NodeId id = cluster.owner(TestShards.FIRST);
      TestShards.Node node = cluster.nodes.get(id);
      Shard shard = cluster.replica(id, TestShards.FIRST);
      long sureMillis = System.currentTimeMillis() + 3_000;
      var doubts =
          new DoubtfulStamps(List.of(new DoubtfulStamps.Span(1, 60_000_000, sureMillis * 1000)));
      shard.log(new Command.Note(DoubtfulStamps.NOTE, doubts.toBytes())).join();
      shard.log(new Command.Checkpoint(true, false)).join();
      await().until(() -> !isEmpty(cluster, id));
      try (var _ =
          new Upkeep(
              node.shards(),
              control,
              new SureTime(control, System::currentTimeMillis, System::nanoTime),
              id,
              _ -> Map.of(),
              node.metrics())) {
        await().until(() -> isEmpty(cluster, id));
        assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(sureMillis + 1_000);
      }
    }
  }

  @Test
  void aShardThatIsHeldUpHoldsUpNoOthersRetention(@TempDir Path folder) throws IOException {
    var control = new MemoryControl();
    new RetentionPolicy(1L, null, null, null, null, null, null).saveTo(control);
    var released = new CompletableFuture<Void>();
    var heldUp = new AtomicReference<Shard>();
    try (var cluster = new TestShards(folder)) {
      NodeId id = ownerOfBothHalves(cluster);
      TestShards.Node node = cluster.nodes.get(id);
      for (Shard shard : node.shards().local()) {
        await().ignoreExceptions().untilAsserted(() -> cluster.send(shard.slots()));
        shard.log(new Command.Checkpoint(true, false)).join();
        await().until(() -> !shard.history().segments().isEmpty());
      }
      try (var _ =
          new Upkeep(
              node.shards(),
              control,
              new SureTime(control, System::currentTimeMillis, System::nanoTime),
              id,
              shard -> {
                if (heldUp.compareAndSet(null, shard)) {
                  released.join();
                }
                return Map.of();
              },
              node.metrics())) {
        await()
            .until(
                () ->
                    node.shards().local().stream()
                        .anyMatch(shard -> shard.history().segments().isEmpty()));
        released.complete(null);
      }
    } finally {
      released.complete(null);
    }
  }

  private static NodeId ownerOfBothHalves(TestShards cluster) {
    int middle = SlotRange.SLOTS / 2;
    await()
        .ignoreExceptions()
        .until(
            () ->
                cluster
                        .nodes
                        .get(cluster.owner(TestShards.FIRST))
                        .shards()
                        .split(TestShards.FIRST, middle)
                        .join()
                    == null);
    NodeId id = cluster.owner(TestShards.FIRST);
    await().until(() -> cluster.nodes.get(id).shards().local().size() == 2);
    for (Shard half : cluster.nodes.get(id).shards().local()) {
      await()
          .until(
              () -> {
                NodeId owner = cluster.owner(half.group());
                if (!owner.equals(id)) {
                  var _ =
                      cluster.nodes.get(owner).raft().group(half.group()).transferLeadership(id);
                }
                return owner.equals(id);
              });
    }
    return id;
  }

  private static boolean isEmpty(TestShards cluster, NodeId id) {
    return cluster.replica(id, TestShards.FIRST).history().segments().isEmpty();
  }
}
