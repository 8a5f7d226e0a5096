package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class VarintsTest {
  @Test
  void aValueOfAnyLengthIsPutAsAWriterWritesIt() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      long power = 1L << bit;
      for (long value : new long[] {power, power - 1, -power, -power - 1, 0x1234_5677L * power}) {
        byte[] bytes = new byte[1 + Varints.MOST_BYTES];

        int end = Varints.putSigned(bytes, 1, value);

        assertThat(Arrays.copyOfRange(bytes, 1, end))
            .as("%d", value)
            .isEqualTo(new ByteWriter().signed(value).toByteArray());
      }
    }
  }
}
