package dev.waypost.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  private long nowNanos;
  private final Laggards laggards = new Laggards(() -> nowNanos);
  private final List<CompletableFuture<String>> asked = new ArrayList<>();

  @Test
  void nobodyWaitsForAShardAgainUntilItHasAnswered() {
    assertThat(ask(0)).isNotDone();
    failAfter(Duration.ofMillis(500));

    assertThat(List.of(ask(0), ask(0))).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(asked).as("one more question at a time").hasSize(2);
    failAfter(Duration.ofMillis(500));
    assertThat(ask(7)).isNotDone();

    assertThat(ask(0)).isCompletedExceptionally();
    asked.getLast().complete("here");
    assertThat(ask(0)).isNotDone();
  }

  @Test
  void aQuickFailureCostsOtherReadersNothing() {
    assertThat(ask(0)).isNotDone();
    failAfter(Duration.ofMillis(5));
    assertThat(ask(0)).isNotDone();
  }

  private CompletableFuture<String> ask(int slot) {
    return laggards.ask(
        slot,
        () -> {
          asked.add(new CompletableFuture<>());
          return asked.getLast();
        });
  }

  private void failAfter(Duration time) {
    nowNanos += time.toNanos();
    asked.getLast().completeExceptionally(new IOException("planted"));
  }
}
