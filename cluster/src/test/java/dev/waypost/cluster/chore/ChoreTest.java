package dev.waypost.cluster.chore;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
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
}
