package dev.waypost.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// In steps of 100 ms.
class AftermathTest {
  private static final long MILLI = 1_000_000;

  enum Trouble {
    FREEZE,
    OUTAGE,
    SLOW_SAVE,
    REFUSALS,
    RESTART
  }

  private long nowMillis;
  private final Aftermath aftermath = new Aftermath(() -> nowMillis * MILLI);

  AftermathTest() {
    step(false);
  }

  /// The gateway's oldest row is as old as the trouble, and it gains on the present as fast as its
  /// spare time allows.
  @ParameterizedTest
  @CsvSource({
    "FREEZE,11,0.625",
    "FREEZE,11,0.8",
    "OUTAGE,120,0.75",
    "SLOW_SAVE,8,0.5",
    "REFUSALS,40,0.75",
    "RESTART,60,0.75"
  })
  void aGatewaysQueueIsOurDelayUntilItIsShorterThanAnyWait(
      Trouble trouble, int seconds, double busy) {
    suffer(trouble, 1_000L * seconds);
    for (double age = 1_000.0 * seconds; age > 2_500; age -= 100 * (1 / busy - 1)) {
      assertThat(delayAfter("acme", nowMillis - (long) age)).isEqualTo((long) age);
    }
  }

  @Test
  void freshRowsAndOldBacklogsPayNothing() {
    suffer(Trouble.OUTAGE, 11_000);
    assertThat(delayAfter("acme", nowMillis - 200)).isZero();
    assertThat(delayAfter("acme", nowMillis - 3_600_000)).isZero();
    assertThat(delayAfter("acme", nowMillis + 60_000)).isZero();
    assertThat(delayAfter("acme", nowMillis, nowMillis - 8_000, nowMillis)).isZero();
  }

  @Test
  void norDoesAnotherOperator() {
    suffer(Trouble.REFUSALS, 11_000);
    assertThat(delayAfter("other", nowMillis - 5_000)).isZero();
  }

  @Test
  void rowsWithNoTimeAreTakenToBeAsOldAsTheDebtUntilThatHasFaded() {
    suffer(Trouble.OUTAGE, 10_000);
    assertThat(delayAfter("acme", Position.ABSENT)).isEqualTo(10_000);
    for (int i = 0; i < 400; i++) {
      step(false);
    }
    assertThat(aftermath.owesAny()).isFalse();
  }

  @Test
  void slowSavesAddUpOnlyAfterAnOutage() {
    saveSlowly();
    assertThat(delayAfter("acme", nowMillis - 4_000)).isZero();
    step(true);
    saveSlowly();
    assertThat(delayAfter("acme", nowMillis - 4_000)).isEqualTo(4_000);
  }

  private void saveSlowly() {
    for (int i = 0; i < 100; i++) {
      step(false, holdup(Kind.LATE, 1_000));
    }
  }

  private void suffer(Trouble trouble, long millis) {
    long began = nowMillis;
    nowMillis += trouble == Trouble.FREEZE ? millis - 100 : 0;
    if (trouble == Trouble.RESTART) {
      aftermath.tick(List.of(), List.of(holdup(Kind.OUTAGE, millis)));
      return;
    }
    while (nowMillis < began + millis) {
      switch (trouble) {
        case FREEZE, RESTART -> step(false);
        case OUTAGE -> step(true);
        case SLOW_SAVE -> step(false, holdup(Kind.LATE, nowMillis + 100 - began));
        case REFUSALS -> step(false, holdup(Kind.REFUSED, 0));
      }
    }
  }

  private Holdup holdup(Kind kind, long delayMillis) {
    return new Holdup(kind, "acme", delayMillis * MILLI, (nowMillis + 400) * MILLI);
  }

  private long delayAfter(String operator, long... timesMillis) {
    var rows = new PositionWriter();
    for (long millis : timesMillis) {
      rows.add(Position.of(operator, "van", 1, millis, 52, 21));
    }
    aftermath.onRows(Set.of(operator), rows.cursor(), nowMillis);
    return step(false).stream()
        .filter(queue -> queue.kind() == Kind.LATE && queue.operator().equals(operator))
        .mapToLong(queue -> queue.delayNanos() / MILLI)
        .sum();
  }

  private List<Holdup> step(boolean outage, Holdup... held) {
    nowMillis += 100;
    return aftermath.tick(List.of(held), outage ? List.of(holdup(Kind.OUTAGE, 0)) : List.of());
  }
}
