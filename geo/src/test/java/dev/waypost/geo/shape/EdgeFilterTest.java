package dev.waypost.geo.shape;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EdgeFilterTest {
  private final long seed = Long.getLong("seed", System.nanoTime());
  private final Random random = new Random(seed);

  @Test
  void findsTheEdgesNearAWindowInRunsOfEveryLengthAndWidth() {
    for (int edges = 1; edges <= ShapeCursor.MAX_RUN_EDGES; edges++) {
      for (int span : new int[] {8, 0x8000, 1_000_000}) {
        int[] x = random.ints(edges + 1, -span, span).toArray();
        int[] y = random.ints(edges + 1, -span, span).toArray();
        Shape line = ShapeEncoder.encode(Shape.Kind.CORRIDOR, 1, List.of(new Chain(x, y, false)));
        ShapeCursor cursor = new ShapeCursor().open(MemorySegment.ofArray(line.bytes()), 0);
        for (int trial = 0; trial < 200; trial++) {
          int west = random.nextInt(-2 * span, span);
          int south = random.nextInt(-2 * span, span);
          int east = west + random.nextInt(2 * span);
          int north = south + random.nextInt(2 * span);
          cursor.rewind();
          long found =
              cursor.nextRun(west, south, east, north)
                  ? cursor.edgesMeeting(west, south, east, north)
                  : 0;
          long missed = meeting(x, west, east) & meeting(y, south, north) & ~found;
          long extra = found & ~(meeting(x, west - 1, east + 1) & meeting(y, south - 1, north + 1));
          assertThat(missed | extra).as("%d edges, seed %d", edges, seed).isZero();
        }
      }
    }
  }

  private static long meeting(int[] values, int low, int high) {
    long bits = 0;
    for (int i = 0; i + 1 < values.length; i++) {
      if (Math.max(values[i], values[i + 1]) >= low && Math.min(values[i], values[i + 1]) <= high) {
        bits |= 1L << i;
      }
    }
    return bits;
  }
}
