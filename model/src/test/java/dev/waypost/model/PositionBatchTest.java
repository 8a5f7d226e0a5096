package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PositionBatchTest {
  /// The last row is shorter than a head, and ends its array.
  private static final List<String> DEVICES =
      List.of("a", "b".repeat(21), "c".repeat(200), "d", "e");

  @Test
  void eachPartHasItsRowsInOrderAndTheHeadsOfTheirKeys() {
    var writer = new PositionWriter();
    DEVICES.forEach(device -> writer.add(Position.of("o", device, device.length(), 5, 52, 21)));
    byte[] rows = writer.toByteArray();
    PositionBatch whole = new PositionBatch().decode(rows, 0, rows.length);
    PositionBatch[] parts = {new PositionBatch(), new PositionBatch(), new PositionBatch()};
    whole.deal(new byte[] {1, 1, 1, 1, 1}, new int[] {0, 5, 0}, parts);

    whole.deal(new byte[] {2, 0, 2, 0, 2}, new int[] {2, 0, 3}, parts);

    assertThat(parts).extracting(PositionBatch::size).containsExactly(2, 0, 3);
    for (int row = 0; row < whole.size(); row++) {
      assertThat(describe(parts[row % 2 == 0 ? 2 : 0], row / 2)).isEqualTo(describe(whole, row));
    }
  }

  private static List<Object> describe(PositionBatch batch, int row) {
    int head = batch.headOffset(row);
    int length = Math.min(DeviceKey.length(batch.heads(), head), PositionBatch.HEAD_BYTES);
    return List.of(
        Arrays.toString(Arrays.copyOfRange(batch.heads(), head, head + length)),
        DeviceKey.device(batch.keys(), batch.offset(row)),
        batch.length(row),
        batch.keyHash(row),
        batch.tableHash(row),
        batch.seq(row),
        batch.place(row));
  }
}
