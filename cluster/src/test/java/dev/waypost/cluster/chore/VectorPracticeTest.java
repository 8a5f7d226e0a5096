package dev.waypost.cluster.chore;

import static dev.waypost.cluster.chore.VectorPractice.BUSY_POSITIONS;
import static dev.waypost.cluster.chore.VectorPractice.BUSY_ROUNDS;
import static dev.waypost.cluster.chore.VectorPractice.MOST_BUSY_ROUNDS;
import static dev.waypost.cluster.chore.VectorPractice.MOST_SLOW_ROUNDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class VectorPracticeTest implements VectorPractice.Pupil {
  private long positions;
  private long runs;
  private boolean isBehind;
  private boolean isCompiled;
  private boolean isOn;
  private final VectorPractice practice =
      new VectorPractice(() -> Optional.of(this), () -> positions, () -> isBehind);

  @Override
  public boolean practise() {
    runs++;
    return isCompiled;
  }

  @Override
  public void use(boolean on) {
    isOn = on;
  }

  @Test
  void aQuietNodeNeverPractises() {
    rounds(1_000, BUSY_POSITIONS - 1);

    assertThat(runs).isZero();
  }

  @Test
  void vectorsAreOnOnlyWhileTheyAreCompiled() {
    rounds(BUSY_ROUNDS - 1, BUSY_POSITIONS);
    assertThat(runs).isZero();
    rounds(5, BUSY_POSITIONS);
    assertThat(runs).isPositive();
    assertThat(isOn).isFalse();

    isCompiled = true;
    rounds(1, 0);
    assertThat(isOn).isTrue();

    isCompiled = false;
    rounds(1, 0);
    assertThat(isOn).isFalse();
  }

  @Test
  void aNodeThatIsBehindPutsItOffButNotForEver() {
    isBehind = true;
    rounds(MOST_BUSY_ROUNDS - 1, BUSY_POSITIONS);
    assertThat(runs).isZero();

    rounds(1, BUSY_POSITIONS);
    assertThat(runs).isPositive();
  }

  @Test
  void itEndsOnAProcessorForWhichTheyAreNeverCompiled() {
    rounds(BUSY_ROUNDS + MOST_SLOW_ROUNDS, BUSY_POSITIONS);
    long before = runs;

    rounds(10, BUSY_POSITIONS);

    assertThat(runs).isEqualTo(before);
    assertThat(isOn).isFalse();
  }

  private void rounds(int count, int positionsInEach) {
    for (int i = 0; i < count; i++) {
      positions += positionsInEach;
      practice.run();
    }
  }
}
