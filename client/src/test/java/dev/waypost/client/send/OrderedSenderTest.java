package dev.waypost.client.send;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OrderedSenderTest {
  private static final List<SlotRange> SHARDS = SlotRange.ALL.split(2);
  private static final SendPolicy POLICY =
      new SendPolicy(Duration.ZERO, Duration.ofMinutes(5), true, _ -> {});

  @Test
  void whileOneShardHoldsItsSourceUpItKeepsTellingTheOther() throws InterruptedException {
    BlockingQueue<SlotRange> told = new LinkedBlockingQueue<>();
    Transport firstHangs =
        new Transport() {
          @Override
          public List<SlotRange> ranges() {
            return SHARDS;
          }

          @Override
          public boolean isHeldUp() {
            return true;
          }

          @Override
          public Route route(SlotRange slots, int failures) {
            return (_, _, _, rows) -> {
              if (rows.length == 0) {
                told.add(slots);
              }
              return slots.from() == 0
                  ? new CompletableFuture<>()
                  : CompletableFuture.completedFuture(null);
            };
          }
        };
    var rows = new PositionWriter();
    for (int truck = 0; truck < 20; truck++) {
      rows.add(Position.of("acme", "truck-" + truck, 1, 0, 52, 21));
    }
    try (var sender = new OrderedSender(firstHangs, POLICY)) {
      var saved = sender.send(rows.array(), 0, rows.size());

      assertThat(told.poll(30, TimeUnit.SECONDS)).isEqualTo(SHARDS.getLast());
      assertThat(told.poll(30, TimeUnit.SECONDS)).isEqualTo(SHARDS.getLast());
      assertThat(saved).isNotDone();
    }
  }
}
