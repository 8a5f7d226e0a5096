package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadDebtTest {
  private static final long SECOND = 1_000_000_000;

  private final ReadDebt debt = new ReadDebt(0);

  @Test
  void aDebtFromABusyMomentIsPaidAtTheRateThatFollows() {
    debt.book(2 * SECOND, 0, 0.02);
    long ticket = debt.book(0, 0, 0.02);

    assertThat(debt.waitNanos(ticket, SECOND, 0.02)).isBetween(98 * SECOND, 99 * SECOND);
    assertThat(debt.waitNanos(ticket, 2 * SECOND, 2)).isNotPositive();
  }

  @Test
  void anIdleHourSavesUpOnlyAShortBurst() {
    long now = 3_600 * SECOND;

    assertThat(debt.waitNanos(debt.book(SECOND, now, 1), now, 1)).isNotPositive();
    assertThat(debt.waitNanos(debt.book(0, now, 1), now, 1)).isEqualTo(SECOND * 85 / 100);
  }
}
