package dev.waypost.engine.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DoubtedTest {
  private static Doubted.Entry entry(long seq) {
    Fix fix = new Fix();
    fix.seq = seq;
    return Doubted.Entry.of(fix, seq);
  }

  @Test
  void aLongQueueTakesLittleHeap() {
    Ledger ledger = new Ledger();
    Doubted doubted = new Doubted();
    ledger.doubted = doubted;
    for (int seq = 0; seq < 1_000; seq++) {
      doubted.add(entry(seq), Spill.HEAP);
    }

    assertThat(ledger.heldPositions()).isEqualTo(1_000);
    assertThat(ledger.heapBytes()).isLessThan(8_000);
  }

  @Test
  void keepsItsOrderThroughCheckpointsAsItGrowsAndShrinks() {
    var random = new SplittableRandom(1);
    Doubted doubted = new Doubted();
    Deque<Long> expected = new ArrayDeque<>();
    for (long step = 0; step < 2_000; step++) {
      if (expected.isEmpty() || random.nextInt(10) < (step / 200 % 2 == 0 ? 7 : 2)) {
        doubted.add(entry(step), Spill.HEAP);
        expected.add(step);
      } else {
        assertThat(doubted.last().seq).isEqualTo(expected.getLast());
        assertThat(doubted.removeFirst().fix().seq).isEqualTo(expected.remove());
      }
      if (random.nextInt(20) == 0) {
        StateWriter state = new StateWriter();
        doubted.writeTo(state);
        doubted = Doubted.readFrom(Stowed.of(state, Spill.HEAP).open(Spill.HEAP));
      }
      assertThat(doubted.size()).isEqualTo(expected.size());
      assertThat(doubted.entries().map(Doubted.Entry::hash)).containsExactlyElementsOf(expected);
    }
  }
}
