package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoresTest {
  private final Cores cores = new Cores(1);

  @Test
  void aTurnIsFreeWhileItsThreadWaitsForTheDisk() {
    try (var _ = cores.turnFor(Cores.Role.OWNER)) {
      cores.awaitAside(() -> assertThat(freeTurns()).isOne());
      assertThat(freeTurns()).isZero();
    }
    cores.awaitAside(() -> assertThat(freeTurns()).isOne());
  }

  private int freeTurns() {
    try (var turn = cores.spareTurn(Cores.Role.OWNER)) {
      return turn == null ? 0 : 1 + freeTurns();
    }
  }
}
