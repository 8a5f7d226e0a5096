package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.Seeds;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowEndsTest {
  @Test
  void findsTheEndOfARowWithAnyFieldsOfAnyLengths() {
    var random = new Random(Seeds.ofThisRun());
    for (int trial = 0; trial < 50_000; trial++) {
      int flags = trial & PositionRow.ALL_FLAGS;
      var rows =
          new ByteWriter().u8(0).raw(DeviceKey.of("a", "b")).u8(flags).i64(random.nextLong());
      for (int field = 0; field < Integer.bitCount(flags); field++) {
        rows.varint(random.nextInt() >>> random.nextInt(1, Integer.SIZE));
      }
      int end = rows.size();
      byte[] later = new byte[random.nextInt(24)];
      random.nextBytes(later);

      assertThat(PositionCursor.endOfRow(rows.raw(later).toByteArray(), 1, rows.size()))
          .isEqualTo(end);
    }
  }
}
