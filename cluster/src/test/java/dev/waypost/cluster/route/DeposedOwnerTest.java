package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static dev.waypost.cluster.route.TestShards.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeposedOwnerTest {
  private static final Duration SHORTEST_ELECTION = Duration.ofMillis(750);

  @Test
  void anOwnerThatIsCutOffAnswersNothingOnceAnotherMayHaveBeenElected(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestShards(directory)) {
      NodeId owner = cluster.owner(FIRST);
      Shards shards = cluster.nodes.get(owner).shards();
      for (TestShards.Node node : cluster.nodes.values()) {
        node.shards().serve("alerts", Shards.Freshness.UNOPPOSED, (_, question) -> question);
      }
      await().ignoreExceptions().until(() -> ask(shards) != null);

      for (NodeId other : IDS) {
        if (!other.equals(owner)) {
          cluster.cut(owner, other);
          cluster.cut(other, owner);
        }
      }
      Thread.sleep(SHORTEST_ELECTION);

      assertThatThrownBy(() -> ask(shards)).isInstanceOf(CompletionException.class);
    }
  }

  @Test
  void theCatalogKeepsNoFormerOwnersShardThoughNoZoneIsEdited(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestShards(directory)) {
      NodeId owner = cluster.owner(FIRST);
      cluster.send(SlotRange.ALL);
      CompletableFuture<?> nextEdit =
          cluster.zones(owner).await(cluster.zones(owner).version() + 1);
      await().until(() -> nextEdit.getNumberOfDependents() > 0);
      var shard = new WeakReference<>(cluster.replica(owner, FIRST));

      cluster.stop(owner);

      await()
          .pollInterval(Duration.ofSeconds(1))
          .until(
              () -> {
                System.gc();
                return shard.refersTo(null);
              });
      assertThat(nextEdit).isNotDone();
    }
  }

  private static Shards.Answer ask(Shards shards) {
    return shards.ask(0, "alerts", new byte[0], Duration.ofSeconds(1)).join();
  }
}
