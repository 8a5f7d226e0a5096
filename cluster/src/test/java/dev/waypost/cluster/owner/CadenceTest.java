package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CadenceTest {
  private static final long TURN = Cadence.PERIOD.toNanos();

  private final Cadence cadence = new Cadence();
  private final List<String> called = new ArrayList<>();
  private final Runnable owner = caller("owner");
  private final Runnable other = caller("other");
  private final Runnable reader = caller("reader");

  @Test
  void readingIsPutOffOnlyWhileThereAreOwnersAndAllAreSteady() {
    assertThat(cadence.putOff(reader, 1)).isFalse();
    cadence.note(owner, true);
    cadence.note(other, false);
    assertThat(cadence.putOff(reader, 1)).isFalse();
    cadence.note(other, true);
    assertThat(cadence.putOff(reader, 1)).isTrue();
  }

  @Test
  void anOwnerAwaitsTheLastReaderFromTheTurnOn() {
    Runnable slower = caller("slower");
    cadence.note(owner, true);
    cadence.putOff(reader, 1);
    cadence.putOff(slower, 2);
    assertThat(cadence.nanosToAwaitReaders(TURN - 1)).isZero();
    assertThat(cadence.nanosToAwaitReaders(TURN)).isPositive();

    cadence.onRead(reader, TURN + 1);
    cadence.putOff(reader, TURN + 1);
    assertThat(called).isEmpty();
    cadence.onRead(slower, TURN + 2);

    assertThat(called).containsExactly("owner");
    assertThat(cadence.nanosToAwaitReaders(TURN + 2)).isZero();
  }

  @Test
  void butNotOneThatHasStalled() {
    cadence.note(owner, true);
    cadence.putOff(reader, 1);

    assertThat(cadence.nanosToAwaitReaders(TURN + Cadence.LONGEST_READING.toNanos())).isZero();
  }

  @Test
  void readersAreCalledBackOnceAnOwnerMayLogSooner() {
    cadence.note(owner, true);
    cadence.putOff(reader, 1);
    cadence.note(other, false);

    assertThat(called).containsOnlyOnce("reader");
    assertThat(cadence.nanosToAwaitReaders(TURN)).isZero();
  }

  @Test
  void andOnceOneStops() {
    cadence.note(owner, true);
    cadence.note(other, true);
    cadence.putOff(reader, 1);
    cadence.leave(other);

    assertThat(called).containsOnlyOnce("reader");
    assertThat(cadence.isSteady()).isTrue();
  }

  private Runnable caller(String name) {
    return () -> called.add(name);
  }
}
