package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.cluster.owner.Cadence;
import dev.waypost.model.Position;
import dev.waypost.testing.Seeds;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReadRoundsTest {
  private final AtomicInteger rounds = new AtomicInteger();
  private final AtomicInteger oldestMillis = new AtomicInteger();
  private long seq;

  @Test
  void aSteadySenderIsReadAtTheTurnsAndItsBatchesCountTheTimeThatTheyLay() {
    try (var nodes = new TestNodes(1, Seeds.ofThisRun());
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      nodes.shards.down =
          batch -> oldestMillis.accumulateAndGet(batch.origin().ageMillis(), Math::max) < 0;
      nodes.shards.cadence().note(rounds::incrementAndGet, true);

      sendUntilRounds(sender, 2);
      oldestMillis.set(0);
      sendUntilRounds(sender, 8);
      sender.flush();

      assertThat(oldestMillis).hasValueGreaterThan((int) Cadence.PERIOD.toMillis() / 2);
      assertThat(nodes.shards.saved())
          .extracting(Position::seq)
          .containsExactlyElementsOf(LongStream.range(0, seq).boxed().toList());
    }
  }

  @Test
  void oneWhoseBatchesAreRelayedIsNeverLeftUnread() throws InterruptedException {
    try (var nodes = new TestNodes(1, Seeds.ofThisRun());
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      nodes.shards.relays = true;
      send(sender);
      sender.flush();
      nodes.shards.cadence().note(rounds::incrementAndGet, true);

      for (int i = 0; i < 200; i++) {
        send(sender);
        Thread.sleep(20);
      }

      assertThat(rounds).hasValue(0);
    }
  }

  /// An owner is woken after each round that it had to wait for.
  private void sendUntilRounds(PositionSender sender, int count) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              send(sender);
              return rounds.get() >= count;
            });
  }

  private void send(PositionSender sender) {
    var _ = sender.send(Position.of("acme", "truck", seq, 1_000 * seq++, 52, 21));
  }
}
