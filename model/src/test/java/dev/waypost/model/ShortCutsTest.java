package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Reading a word at a time gives what reading byte by byte would, also at an array's end.
class ShortCutsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 127, 128, 16_383, 16_384, Integer.MAX_VALUE})
  void readsACountOnlyIfItIsPresent(int count) {
    for (int spare = 0; spare < 6; spare++) {
      var out = new ByteWriter().varint(count);
      IntStream.range(0, spare).forEach(_ -> out.u8(0xff));
      var in = new ByteReader(out.toByteArray());

      assertThat(in.countIf(0)).isEqualTo(Position.UNKNOWN);
      assertThat(in.countIf(1)).isEqualTo(count);
      assertThat(in.remaining()).isEqualTo(spare);
    }
  }

  @Test
  void tellsKeysAndOperatorsApartByAnyByte() {
    List<String> ids =
        IntStream.range(0, 12)
            .mapToObj("a"::repeat)
            .flatMap(stem -> Stream.of(stem + "a", stem + "b", "c" + stem))
            .toList();
    List<byte[]> keys =
        ids.stream()
            .flatMap(id -> Stream.of(DeviceKey.of(id, "van-1"), DeviceKey.of("acme", id)))
            .toList();
    for (byte[] one : keys) {
      for (byte[] other : keys) {
        byte[] row = new ByteWriter().raw(other).i64(-1).toByteArray();
        String operator = DeviceKey.operator(one, 0);

        assertThat(DeviceKey.same(one, 0, row, 0)).isEqualTo(Arrays.equals(one, other));
        assertThat(DeviceKey.operatorCode(one, 0)).isEqualTo(DeviceKey.operatorCode(operator));
        assertThat(DeviceKey.operatorCode(row, 0) == DeviceKey.operatorCode(operator))
            .isEqualTo(operator.equals(DeviceKey.operator(other, 0)));
      }
    }
  }
}
