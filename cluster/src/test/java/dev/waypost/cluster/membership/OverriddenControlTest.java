package dev.waypost.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

class OverriddenControlTest {
  private static final Table<Boolean> REVOKED =
      new Table<>(SuspendedKeys.KEYS_TABLE, Boolean.class);

  @Test
  void anOverrideKeepsWhatTheSurvivorHasOnlyInItsLog(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2).awaitHealthy();
      Path saved = cluster.node(0).foothold().stateFolder().resolve("control-view");
      byte[] before = Files.readAllBytes(saved);
      cluster.control(0).put(REVOKED, "key", true);
      cluster.awaitEqualLogs();
      cluster.stop(0, 1, 2);
      Files.write(saved, before);

      cluster.start(0).admin(0).override(true);

      assertThat(cluster.control(0).refresh().get(REVOKED, "key")).contains(true);
    }
  }

  @Test
  void anOverrideKeepsWhatOnlyAnotherSurvivorHasHeard(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2, 3).awaitHealthy();
      List<NodeId> voters =
          await()
              .atMost(Duration.ofSeconds(90))
              .until(
                  () -> cluster.control(0).refresh().placements(),
                  all -> all.stream().allMatch(GroupPlacement::isSettled))
              .stream()
              .filter(each -> each.group().equals(GroupPlacement.CONTROL))
              .findAny()
              .orElseThrow()
              .replicas();
      int[] voting = IntStream.range(0, 4).filter(i -> voters.contains(cluster.id(i))).toArray();
      int asked = IntStream.range(0, 4).sum() - IntStream.of(voting).sum();
      // Or it might come upon the news by chance.
      cluster.node(asked).membership().close();
      cluster.stop(voting[1], voting[2]);
      cluster.awaitStatus(status -> status.control().owner() == null);
      Mirror knowing = cluster.node(voting[0]).foothold().mirror();
      knowing.advance(knowing.view().with(new Change().put(REVOKED, "key", true)).orElseThrow());

      cluster.admin(asked).override(true);

      assertThat(cluster.control(asked).refresh().get(REVOKED, "key")).contains(true);
    }
  }

  /// The survivor is down during a revocation, so its disk says the same of both keys.
  @Nested
  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  class ARevocationThatNoSurvivorHeard {
    private ControlView overridden = ControlView.EMPTY;
    private List<ClusterStatus.Wait> waits = List.of();
    private ControlView revokedAgain = ControlView.EMPTY;

    @BeforeAll
    void override(@TempDir Path root) throws IOException {
      try (var cluster = new ToyCluster(root)) {
        cluster.start(0, 1, 2).awaitHealthy();
        List.of("stolen", "sound").forEach(key -> cluster.control(0).put(REVOKED, key, false));
        cluster.awaitEqualLogs();
        cluster.stop(0);
        await()
            .atMost(Duration.ofSeconds(90))
            .ignoreExceptions()
            .until(() -> cluster.control(1).commit(new Change().put(REVOKED, "stolen", true)));
        assertThat(cluster.control(1).refresh().get(REVOKED, "stolen")).contains(true);
        cluster.stop(1, 2);

        cluster.start(0).admin(0).override(true);

        overridden = cluster.control(0).refresh();
        waits = cluster.admin(0).status().waits();
        cluster.control(0).put(REVOKED, "stolen", true);
        cluster.confirm(Doubt.KEYS);
        revokedAgain = cluster.control(0).refresh();
      }
    }

    @Test
    void isLikeNone() {
      for (String key : List.of("stolen", "sound")) {
        assertThat(overridden.get(REVOKED, key)).as(key).contains(false);
      }
      assertThat(revokedAgain.get(REVOKED, "stolen")).contains(true);
    }

    @Test
    void soNoKeyWorksUntilAnAdministratorHasGoneThroughThem() {
      assertThat(SuspendedKeys.in(overridden)).isTrue();
      assertThat(waits)
          .extracting(ClusterStatus.Wait::command)
          .containsExactly("waypost cluster confirm keys");
      assertThat(SuspendedKeys.in(revokedAgain)).isFalse();
    }
  }
}
