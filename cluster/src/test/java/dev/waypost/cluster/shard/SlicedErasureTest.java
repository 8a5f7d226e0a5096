package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Alert;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// An erasure does to a shard of eight slices what it does to a shard of one.
class SlicedErasureTest {
  private static final int VANS = 100;
  private static final int ERASED = 24;

  @TempDir Path folder;
  private VanShard sliced;
  private VanShard whole;

  @BeforeEach
  void parkTheVansInTheDepot() throws IOException {
    sliced = new VanShard(folder.resolve("sliced"), 1);
    whole = new VanShard(folder.resolve("whole"), 1);
    send(1, false);
    ((SlicedEngine) sliced.engine()).halvingAbove(1);
    send(2, true);
    send(3, true);
    assertThat(((SlicedEngine) sliced.engine()).slices()).hasSize(8);
  }

  private void send(int seq, boolean inside) throws IOException {
    for (VanShard shard : List.of(sliced, whole)) {
      shard.nowMillis = VanShard.timeOf(seq);
      shard.send(
          IntStream.range(0, VANS)
              .mapToObj(
                  i ->
                      Position.of(
                          OPERATOR, "v" + i, seq, shard.nowMillis, inside ? 52 : 52.003, 21))
              .toList());
    }
  }

  private void erase(Erasure order) throws IOException {
    sliced.erase(order);
    whole.erase(order);
  }

  private static Map<String, List<Alert>> alertsOf(VanShard shard) throws IOException {
    return shard.alerts().stream().collect(groupingBy(Alert::device));
  }

  /// Half of the periods hold the last position, and half lie between that and the next.
  @Test
  void devicesLoseTheStaysThatReachIntoTheirPeriods() throws IOException {
    for (int i = 0; i < ERASED; i++) {
      long fromMillis = VanShard.timeOf(3) + (i % 2 == 0 ? -1_000 : 1_000);
      erase(
          new Erasure(
              "e" + i, OPERATOR, "v" + i, fromMillis, VanShard.timeOf(4), sliced.nowMillis));
    }
    for (int seq = 20; seq < 30; seq++) {
      send(seq, seq < 25);
    }

    assertThat(alertsOf(sliced)).isEqualTo(alertsOf(whole));
    assertThat(sliced.notes()).isEqualTo(whole.notes());
    assertThat(sliced.closedVisits())
        .filteredOn(visit -> visit.enteredAtMillis() == VanShard.timeOf(2))
        .hasSize(VANS - ERASED);
  }

  @Test
  void anOperatorLeavesEverySlice() throws IOException {
    erase(new Erasure("all", OPERATOR, null, 0, VanShard.timeOf(10), VanShard.timeOf(10)));

    assertThat(sliced.engine().count(Counter.DEVICES)).isZero();
    assertThat(sliced.alerts()).isEmpty();
  }
}
