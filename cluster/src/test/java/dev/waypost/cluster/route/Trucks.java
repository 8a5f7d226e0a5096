package dev.waypost.cluster.route;

import static dev.waypost.cluster.route.TestShards.OPERATOR;
import static dev.waypost.cluster.route.TestShards.await;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/// Trucks that cross the edge of one zone with each position, so each position is one alert.
final class Trucks {
  private final TestShards cluster;
  private final int count;
  private int rounds;

  Trucks(TestShards cluster, int count) {
    this.cluster = cluster;
    this.count = count;
  }

  int rounds() {
    return rounds;
  }

  void drive(int more) {
    for (int i = 0; i < more; i++) {
      int seq = ++rounds;
      untilSaved(() -> cluster.any().ranges(), seq);
    }
  }

  /// Sends the next round's positions of one shard only.
  void beginRound(SlotRange slots) {
    untilSaved(() -> List.of(slots), rounds + 1);
  }

  void endRound(SlotRange rest) {
    untilSaved(() -> List.of(rest), ++rounds);
  }

  private void untilSaved(Supplier<List<SlotRange>> shards, int seq) {
    await()
        .ignoreExceptions()
        .until(
            () -> {
              for (SlotRange slots : shards.get()) {
                long stream = ThreadLocalRandom.current().nextLong();
                cluster
                    .any()
                    .append(slots, stream, 0, Origin.anonymous(0), rows(slots, seq))
                    .join();
              }
              return true;
            });
  }

  byte[] rows(SlotRange slots, int seq) {
    PositionWriter rows = new PositionWriter();
    for (int truck = 0; truck < count; truck++) {
      if (slots.contains(DeviceKey.slot(OPERATOR, "t" + truck))) {
        double lon = seq % 2 == 1 ? 21.5 : 23;
        rows.add(
            Position.of(OPERATOR, "t" + truck, seq, 1_700_000_000_000L + seq * 5000L, 52.5, lon));
      }
    }
    return rows.toByteArray();
  }

  void assertComplete(NodeId id) throws IOException {
    TestShards.Node node = cluster.nodes.get(id);
    for (RaftGroup group : node.raft().groups()) {
      await().ignoreExceptions().until(() -> group.isCaughtUp() && group.barrier().join() == null);
    }
    List<Alert> alerts = new ArrayList<>();
    Set<String> saved = new HashSet<>();
    for (Shard shard : node.shards().local()) {
      AlertLog.Page read = null;
      while (read == null || !read.complete()) {
        AlertPlace from = read == null ? AlertPlace.START : read.next();
        read = shard.history().alerts().read(OPERATOR, shard.slots(), from, Long.MAX_VALUE, 10_000);
        alerts.addAll(AlertCursor.over(read.groups()).drain());
      }
      var page =
          shard
              .history()
              .positions()
              .read(Selection.of(OPERATOR), shard.slots(), PositionArchive.Place.START, 1_000_000);
      for (var row = PositionCursor.over(page.rows()); row.next(); ) {
        saved.add(row.device() + " " + row.seq());
      }
    }
    assertThat(saved).hasSize(count * rounds);
    assertThat(alerts).hasSize(count * rounds);
    List<Long> everyRound = IntStream.rangeClosed(1, rounds).mapToObj(Long::valueOf).toList();
    assertThat(alerts.stream().collect(groupingBy(Alert::device, mapping(Alert::seq, toList()))))
        .hasSize(count)
        .allSatisfy((_, seqs) -> assertThat(seqs).isEqualTo(everyRound));
  }
}
