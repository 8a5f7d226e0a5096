package dev.waypost.cluster.chore;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ChoreTest {
  @Test
  void itOutlivesExceptionsAndErrors() {
    AtomicInteger rounds = new AtomicInteger();
    Chore.Task task =
        () -> {
          switch (rounds.incrementAndGet()) {
            case 1 -> throw new IllegalStateException("on purpose");
            case 2 -> throw new StackOverflowError("on purpose");
            default -> {}
          }
        };
    try (var _ = new Chore("pass", Duration.ofMillis(1), task)) {
      await().until(() -> rounds.get() > 2);
    }
  }

  @Test
  void itGoesOnWhileAnyNumberOfOthersBlock() {
    var gate = new Semaphore(0);
    var rounds = new AtomicInteger();
    List<Chore> chores = new ArrayList<>();
    try (var _ = new Chore("count", Ticker.TICK, rounds::incrementAndGet)) {
      for (int i = 1; i <= 6; i++) {
        gate.release(3);
        chores.add(new Chore("block", Ticker.TICK, gate::acquire));
        await().until(() -> gate.getQueueLength() == chores.size());
        int before = rounds.get();
        await().until(() -> rounds.get() > before + 1);
      }
    } finally {
      chores.forEach(Chore::stop);
      gate.release(chores.size());
    }
  }

  @Test
  void anInterruptEndsOnlyItsRound() {
    var rounds = new AtomicInteger();
    Chore.Task task =
        () -> {
          rounds.incrementAndGet();
          Thread.currentThread().interrupt();
        };
    try (var _ = Chore.punctual("count", Duration.ofMillis(1), task)) {
      await().until(() -> rounds.get() > 2);
    }
  }
}
