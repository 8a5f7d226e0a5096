package dev.waypost.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlUnavailableException;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewsInReachTest {
  private static final Table<Boolean> REVOKED = new Table<>("revoked", Boolean.class);
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @Test
  void withoutTheControlGroupANodeLearnsWhatOthersKnowUnlessItIsCutOff(@TempDir Path root)
      throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2, 3).awaitHealthy();
      int[] pair = awaitPairWithoutControl(cluster);
      cluster.stop(IntStream.range(0, 4).filter(i -> i != pair[0] && i != pair[1]).toArray());
      Mirror knowing = cluster.node(pair[0]).foothold().mirror();
      knowing.advance(
          knowing.view().leap().with(new Change().put(REVOKED, "key", true)).orElseThrow());

      assertThat(cluster.control(pair[1]).newestInReach().get(REVOKED, "key")).contains(true);
      cluster.stop(pair[0]);
      assertThatThrownBy(cluster.control(pair[1])::newestInReach)
          .isInstanceOf(ControlUnavailableException.class);
    }
  }

  @Test
  void aNodeCatchesUpWithoutTheControlGroupAndGivesUpIfItIsCutOff(@TempDir Path root)
      throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2, 3).awaitHealthy();
      int[] pair = awaitPairWithoutControl(cluster);
      // So that it hears nothing unless it asks.
      cluster.node(pair[1]).membership().close();
      cluster.stop(IntStream.range(0, 4).filter(i -> i != pair[0] && i != pair[1]).toArray());
      Mirror knowing = cluster.node(pair[0]).foothold().mirror();
      knowing.advance(
          knowing.view().leap().with(new Change().put(REVOKED, "key", true)).orElseThrow());

      Control behind = cluster.control(pair[1]);
      // On a starved machine it may give up, and is then asked again.
      await().atMost(PATIENCE).until(() -> !takes(Duration.ofSeconds(2), behind::catchUp));
      assertThat(behind.view().get(REVOKED, "key")).contains(true);
      cluster.stop(pair[0]);
      assertTimeoutPreemptively(PATIENCE, behind::catchUp);
    }
  }

  /// It fails however fast the machine is, since the node waits out its whole patience.
  @Test
  @KnownBug("ops-revoked-key-reads-through-thawed-node")
  void aNodeThatWakesWhileTheOthersAreDownHoldsUpNoRequest(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2).awaitHealthy();
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  cluster.control(0).view().placements().stream()
                      .allMatch(group -> group.replicas().size() == 3));
      cluster.stop(1, 2);

      assertThat(takes(Duration.ofSeconds(1), cluster.control(0)::catchUp)).isFalse();
    }
  }

  @Test
  void aChangeHasSpreadOnlyOnceMostOfEachGroupHaveIt(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2, 3).awaitHealthy();
      int[] pair = awaitPairWithoutControl(cluster);
      int[] rest = IntStream.range(0, 4).filter(i -> i != pair[0] && i != pair[1]).toArray();
      Control control = cluster.control(rest[0]);
      cluster.stop(pair);
      await()
          .atMost(PATIENCE)
          .ignoreExceptionsInstanceOf(ControlUnavailableException.class)
          .until(() -> control.commit(new Change().put(REVOKED, "key", true)));
      assertThat(control.spread()).isNotEmpty().doesNotContain(GroupPlacement.CONTROL);

      cluster.start(pair[0]);
      await().atMost(PATIENCE).until(control::spread, List::isEmpty);
      assertThat(cluster.control(pair[0]).view().get(REVOKED, "key")).contains(true);
    }
  }

  @Test
  void duringAnUpgradeAChangeSpreadsToTheNodesThatCanConfirmIt(@TempDir Path root)
      throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2).awaitHealthy();
      // Or the level would be raised again.
      IntStream.range(0, 3).forEach(node -> cluster.node(node).membership().close());
      Control control = cluster.control(0);
      control.put(new Table<>("level", Integer.class), "cluster", 2);

      // One alone might be saved in time by chance.
      for (String key : List.of("a", "b", "c", "d")) {
        control.put(REVOKED, key, true);
        boolean waitedOut =
            takes(Duration.ofMillis(1_500), () -> assertThat(control.spread()).isEmpty());
        for (int node = 0; node < 3; node++) {
          ControlView saved = Mirror.savedIn(cluster.node(node).foothold().stateFolder());
          assertThat(saved.get(REVOKED, key).isPresent() || waitedOut).isTrue();
        }
      }
    }
  }

  /// A log alone does not say whether its last entries were acknowledged. A saved view does.
  @Test
  void aCommittedChangeIsInTheSavedViewsOfMostReplicas(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2).awaitHealthy();
      for (String key : List.of("a", "b", "c", "d")) {
        cluster.control(0).put(REVOKED, key, true);

        int keepers = 0;
        for (int node = 0; node < 3; node++) {
          ControlView saved = Mirror.savedIn(cluster.node(node).foothold().stateFolder());
          keepers += saved.get(REVOKED, key).isPresent() ? 1 : 0;
        }
        assertThat(keepers).isGreaterThan(1);
      }
    }
  }

  private static boolean takes(Duration atLeast, Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    return System.nanoTime() - startNanos >= atLeast.toNanos();
  }

  private static int[] awaitPairWithoutControl(ToyCluster cluster) {
    return await().atMost(PATIENCE).until(() -> pairWithoutControl(cluster), Objects::nonNull);
  }

  /// Two nodes that are a majority of some shard, and not of the control group.
  private static int[] pairWithoutControl(ToyCluster cluster) {
    ControlView view = cluster.control(0).refresh();
    if (!view.placements().stream().allMatch(GroupPlacement::isSettled)) {
      return null;
    }
    for (int one = 0; one < 4; one++) {
      for (int other = 0; other < one; other++) {
        List<NodeId> pair = List.of(cluster.id(one), cluster.id(other));
        if (!view.placement(GroupPlacement.CONTROL).holders().containsAll(pair)
            && view.placements().stream().anyMatch(group -> group.replicas().containsAll(pair))) {
          return new int[] {one, other};
        }
      }
    }
    return null;
  }

  @Test
  void aChangeSpreadsToANodeThatCannotAskTheControlGroup(@TempDir Path root) throws IOException {
    try (var cluster = new ToyCluster(root)) {
      cluster.start(0, 1, 2, 3).awaitHealthy();
      int[] pair = awaitPairWithoutControl(cluster);
      boolean firstHolds =
          cluster
              .control(0)
              .view()
              .placement(GroupPlacement.CONTROL)
              .holders()
              .contains(cluster.id(pair[0]));
      int outside = pair[firstHolds ? 1 : 0];
      int behind = pair[firstHolds ? 0 : 1];
      // So that it hears nothing unless it is told.
      cluster.node(behind).membership().close();
      cluster.stop(IntStream.range(0, 4).filter(i -> i != outside && i != behind).toArray());
      Mirror knowing = cluster.node(outside).foothold().mirror();
      knowing.advance(
          knowing.view().leap().with(new Change().put(REVOKED, "key", true)).orElseThrow());

      cluster.control(outside).spread();

      assertThat(cluster.control(behind).view().get(REVOKED, "key")).contains(true);
    }
  }
}
