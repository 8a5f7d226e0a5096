package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import dev.waypost.engine.storage.ZoneNotes;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ZoneNotesTest {
  @Test
  void theyHoldWhatAMapWouldInLittleHeap() {
    Random random = new Random(1);
    ZoneNotes notes = new ZoneNotes(2);
    Map<Integer, long[]> expected = new HashMap<>();
    for (int turn = 0; turn < 2_000; turn++) {
      long[] note = {turn / 100, random.nextInt(3)};
      int first = random.nextInt(10_000);
      for (int zone = first + (turn % 9 == 0 ? random.nextInt(200) : 0); zone >= first; zone--) {
        notes.put(zone, Spill.HEAP, note);
        expected.put(zone, note);
      }
      if (turn % 300 == 0) {
        StateWriter out = new StateWriter();
        notes.writeTo(out, true);
        notes = new ZoneNotes(2);
        notes.readFrom(Stowed.of(out, Spill.HEAP).open(Spill.HEAP), true);
      }
      assertThat(notes.heapBytes()).isLessThan(6_000);
    }
    for (int zone = 0; zone < 10_300; zone++) {
      assertThat(notes.get(zone)).isEqualTo(expected.get(zone));
    }
    notes.forgetBelow(20);
    assertThat(notes.heapBytes()).isLessThan(200);
  }
}
