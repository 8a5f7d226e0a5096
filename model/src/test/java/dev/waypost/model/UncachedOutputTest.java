package dev.waypost.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedOutputTest {
  private static final int[] LENGTHS = {0, 1, 100, 4095, 4096, 4097, 8192, 12_288, 50_000};

  @Test
  void theFileHoldsWhatWasWrittenThroughSyncsAndReopenings(@TempDir Path folder)
      throws IOException {
    Path file = Files.createFile(folder.resolve("file"));
    ByteBuffer scratch = ByteBuffer.allocateDirect(16 << 10);
    var expected = new ByteArrayOutputStream();
    Random random = new Random(1);
    for (int opening = 0; opening < 20; opening++) {
      try (var out = new UncachedOutput(file, scratch)) {
        for (int writes = random.nextInt(6); writes > 0; writes--) {
          byte[] bytes = new byte[LENGTHS[random.nextInt(LENGTHS.length)]];
          random.nextBytes(bytes);
          out.write(bytes);
          expected.write(bytes);
          if (random.nextBoolean()) {
            out.sync();
            byte[] padded = Files.readAllBytes(file);
            assertThat(padded.length).isBetween(expected.size(), expected.size() + 4095);
            assertThat(padded).isEqualTo(Arrays.copyOf(expected.toByteArray(), padded.length));
          }
        }
      }
      assertThat(file).hasBinaryContent(expected.toByteArray());
    }
  }
}
