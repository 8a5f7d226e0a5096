package dev.waypost.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.FakeShards;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Budget;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IngestTest {
  @Test
  void aRequestThatWaitsForOneShardHoldsOnlyThatShardsCreditAndMemory() {
    var shards = new FakeShards(1);
    var credit = new Credit(32 << 20, () -> 0);
    var budget = new Budget(new MemoryBudget(1L << 30));
    SlotRange late = shards.ranges().get(1);
    shards.ownerHeard = true;
    shards.stall(late);
    var rows = new PositionWriter();
    var lateRows = new PositionWriter();
    for (int van = 0; van < 3_000; van++) {
      var position = Position.of("acme", "van-" + van, 1, shards.nowMillis(), 52, 21);
      rows.add(position);
      if (late.contains(DeviceKey.slot("acme", position.device()))) {
        lateRows.add(position);
      }
    }

    try (var ingest = new Ingest(shards, budget, credit)) {
      var saved = ingest.submit(Caller.ADMIN, rows);
      await().atMost(Duration.ofMinutes(1)).until(() -> credit.heldBytes() == lateRows.size());
      assertThat(budget.heldBytes()).isLessThan(rows.size() / 2);
      assertThat(saved).isNotDone();

      shards.resume();
      saved.join();
    }
    assertThat(shards.saved()).hasSize(rows.rows());
    assertThat(credit.heldBytes()).isZero();
    assertThat(budget.heldBytes()).isZero();
  }
}
