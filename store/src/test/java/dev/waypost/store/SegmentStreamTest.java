package dev.waypost.store;

import static dev.waypost.store.PageReader.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentStreamTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSegmentOrPackPassesOnlyIfItIsWholeAndUnchanged(int first) throws IOException {
    for (byte[] sound : List.of(segment(first), pack(first), pack(first, 1, 3))) {
      assertThat(copy(sound)).isEqualTo(sound);
      for (int at = 0; at < sound.length; at += PAGE_BYTES / 2) {
        // A pack's first part is a whole segment.
        if (at != first * PAGE_BYTES) {
          assertDamaged(Arrays.copyOf(sound, at));
        }
        byte[] changed = sound.clone();
        changed[at] ^= 1;
        assertDamaged(changed);
      }
    }
  }

  private static void assertDamaged(byte[] bytes) {
    assertThatThrownBy(() -> copy(bytes)).isInstanceOf(DamagedSegmentException.class);
  }

  private static byte[] copy(byte[] bytes) throws IOException {
    var out = new ByteArrayOutputStream();
    SegmentStream.copy("a.segment", new ByteArrayInputStream(bytes), out);
    return out.toByteArray();
  }

  private static byte[] segment(int pages) throws IOException {
    var out = new ByteArrayOutputStream();
    var writer = new PageWriter(out);
    writer.write(new byte[pages * 4000], 0, pages * 4000);
    writer.finish(new ByteWriter());
    return out.toByteArray();
  }

  private byte[] pack(int... parts) throws IOException {
    var out = new ByteArrayOutputStream();
    var pack = new Pack(out);
    for (int pages : parts) {
      try (var part = PageReader.of(Files.write(folder.resolve("part"), segment(pages)), null)) {
        pack.add(new Pack.Part(0, 1, part));
      }
    }
    pack.finish();
    return out.toByteArray();
  }
}
