package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.PositionBatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AllowancesTest {
  private static final long WORK_PER_MILLI = 2_500;

  private final Allowances allowances =
      new Allowances(
          CatalogWriter.inMemory(IndexOptions.DEFAULT).catalog(),
          new Verdicts(new MemoryBudget(1L << 30)),
          0);

  private long millisGivenAt(long millis) {
    return allowances.next(new PositionBatch(), 1, millis * 1_000_000).work() / WORK_PER_MILLI;
  }

  @Test
  void theTimeThatALongEntryTookIsMadeUpInTurnsOfTheUsualSize() {
    assertThat(LongStream.of(0, 700, 750, 800, 850, 900).map(this::millisGivenAt))
        .containsExactly(200L, 200L, 200L, 200L, 200L, 100L);
  }

  private long millisUntilWorthPaying(long debtMillis, long millis) {
    return allowances.nanosUntilWorthPaying(debtMillis * WORK_PER_MILLI, 1, millis * 1_000_000)
        / 1_000_000;
  }

  @Test
  void aDebtWaitsForAnEntryThatPaysAllOfItOrALongestTurn() {
    millisGivenAt(0);
    assertThat(LongStream.of(25, 120, 5_000).map(debt -> millisUntilWorthPaying(debt, 10)))
        .containsExactly(0L, 110L, 190L);
  }

  @Test
  void aDebtThatIsPaidLateLosesNoTime() {
    millisGivenAt(0);
    millisGivenAt(450);
    assertThat(millisUntilWorthPaying(5_000, 450)).isZero();
    millisGivenAt(450);
    assertThat(millisUntilWorthPaying(5_000, 450)).isEqualTo(150);
  }

  @Test
  void anIdleShardSavesUpASecondAtMost() {
    assertThat(LongStream.range(0, 10).map(i -> millisGivenAt(60_000 + 100 * i)).sum())
        .isEqualTo(1_000 + 900);
  }
}
