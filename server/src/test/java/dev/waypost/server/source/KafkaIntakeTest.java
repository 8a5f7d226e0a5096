package dev.waypost.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.FakeShards;
import dev.waypost.server.http.Budget;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KafkaIntakeTest {
  @Test
  void aSourceThatMixesOperatorsSendsRowsAndDelaysUnderItsOwnId() {
    var appended = new CompletableFuture<Message.Append>();
    var shards = new FakeShards(1);
    shards.down =
        batch -> {
          appended.complete(batch);
          return false;
        };
    var credit = new Credit(32 << 20, () -> 0);
    try (var ingest = new Ingest(shards, new Budget(new MemoryBudget(1L << 30)), credit)) {
      var intake = new KafkaIntake(ingest, "fleet", null);
      var rows = new PositionWriter();
      rows.add(Position.of("acme", "van", 1, 1, 52, 21));
      intake.submit(rows.array(), rows.size()).join();
      assertThat(appended.join().origin().sender()).isEqualTo(Origin.source("fleet"));

      var _ = intake.holdUp(false, Duration.ofSeconds(5));
      assertThat(credit.tick()).extracting(Holdup::sender).containsExactly(Origin.source("fleet"));
    }
  }
}
