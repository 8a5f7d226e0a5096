package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.FIRST;
import static dev.waypost.cluster.route.TestShards.IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.limit.LimitVerdict;
import dev.waypost.cluster.owner.Owner;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.Causes;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// An owner says which rows it refuses a batch for, to its own node and to others.
class RefusedRowsTest {
  private long stream;

  @Test
  void aLimitAndAFullSpoolNameTheRowsThatTheyConcern(@TempDir Path directory) throws IOException {
    try (var cluster = new TestShards(directory)) {
      byte[] known = rows("full/known");
      TestShards.await()
          .ignoreExceptions()
          .until(() -> append(cluster.any(), known).join() != null);
      byte[] mixed = rows("full/known", "full/new", "other/new", "spooled/van", "full/newer");
      for (NodeId id : IDS) {
        cluster.verdicts.set(
            Map.of(
                "full",
                new LimitVerdict(LimitVerdict.Action.REFUSE_NEW_DEVICES, "devices", "too many")));
        assertThat(refused(cluster, id, mixed, Reason.LIMITED))
            .containsExactly("full/new", "full/newer");
        cluster.verdicts.set(Map.of());
        assertThat(refused(cluster, id, mixed, Reason.BLOCKED)).containsExactly("spooled/van");
      }
    }
  }

  @Test
  void aBatchFromBeforeASplitIsRoutedAgainBeforeAnyLimitRefusesIt(@TempDir Path directory)
      throws IOException {
    try (var cluster = new TestShards(directory)) {
      var patiently = TestShards.await().ignoreExceptions();
      patiently.untilAsserted(
          () -> cluster.nodes.get(cluster.owner(FIRST)).shards().split(FIRST, 1).join());
      cluster.verdicts.set(
          Map.of(
              "full",
              new LimitVerdict(LimitVerdict.Action.REFUSE_NEW_DEVICES, "devices", "too many")));
      Owner owner =
          patiently.until(
              () -> (Owner) cluster.replica(cluster.owner(FIRST), FIRST).owner(), Objects::nonNull);

      var saved = owner.append(SlotRange.ALL, 1, 0, Origin.anonymous(0), rows("full/moved"));

      assertThat(((RefusedException) saved.exceptionNow()).reason()).isEqualTo(Reason.NOT_OWNER);
    }
  }

  private List<String> refused(TestShards cluster, NodeId via, byte[] rows, Reason reason) {
    RefusedException refusal =
        TestShards.await()
            .ignoreExceptions()
            .until(
                () -> {
                  cluster
                      .replica(cluster.owner(FIRST), FIRST)
                      .owner()
                      .refuse(Map.of("spooled", "full"));
                  return append(cluster.nodes.get(via).shards(), rows)
                      .handle((_, failure) -> (RefusedException) Causes.unwrap(failure))
                      .join();
                },
                each -> each.reason() == reason);
    List<String> named = new ArrayList<>();
    for (var row = PositionCursor.over(rows); row.next(); ) {
      if (refusal.rows().get(row.offset())) {
        named.add(row.operator() + "/" + row.device());
      }
    }
    return named;
  }

  private CompletableFuture<Shards.Saved> append(Shards shards, byte[] rows) {
    return shards.append(SlotRange.ALL, ++stream, 0, Origin.anonymous(0), rows);
  }

  private static byte[] rows(String... devices) {
    var rows = new PositionWriter();
    for (String device : devices) {
      rows.add(Position.of(device.split("/", 2)[0], device.split("/", 2)[1], 1, 1, 52, 21));
    }
    return Arrays.copyOf(rows.array(), rows.size());
  }
}
