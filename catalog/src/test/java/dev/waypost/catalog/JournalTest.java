package dev.waypost.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalTest {
  private static final byte[] RECORD = {1, 2, 3};

  private long address;
  private boolean failing = true;

  @Test
  void syncsWorkAgainAfterAFailureButNotWhileItHasLostARecord(@TempDir Path folder)
      throws IOException {
    Journal.Force losing =
        channel -> {
          if (failing) {
            channel.write(ByteBuffer.allocate(RECORD.length), address);
            throw new IOException("EIO");
          }
        };
    try (Journal journal = new Journal(folder.resolve("zones.journal"), losing)) {
      journal.recover(_ -> {});
      address = journal.append(RECORD);
      assertThatThrownBy(journal::sync).hasMessage("EIO");
      failing = false;
      assertThatThrownBy(journal::sync).hasMessageContaining("has lost");

      journal.overwrite(address, RECORD);
      journal.sync();
      assertThat(journal.read(address)).isEqualTo(RECORD);
    }
  }

  /// No other copy may be able to give them back. The damage is in the length, the checksum or the
  /// record, and the first makes the length 0.
  @ParameterizedTest
  @CsvSource({"-8, 3", "-8, 1", "-6, 64", "-5, -128", "-4, 1", "0, 1"})
  void damageToOneRecordDestroysNoLaterOnes(int offset, byte bits, @TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("zones.journal");
    try (Journal journal = new Journal(file, MemoryShare.none())) {
      journal.recover(_ -> {});
      address = journal.append(RECORD);
      journal.append("a later zone".getBytes(ISO_8859_1));
      journal.sync();
    }
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) address + offset] ^= bits;
    Files.write(file, bytes);

    try (Journal journal = new Journal(file, MemoryShare.none())) {
      journal.recover(_ -> {});
    }

    assertThat(new CutEnds(file).files())
        .singleElement()
        .satisfies(
            kept ->
                assertThat(kept)
                    .hasBinaryContent(
                        Arrays.copyOfRange(
                            bytes, (int) address - Journal.FRAME_BYTES, bytes.length)));
  }

  @Test
  void aSoundJournalLeavesNoOtherFile(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("zones.journal");
    for (int start = 0; start < 2; start++) {
      try (Journal journal = new Journal(file, MemoryShare.none())) {
        journal.recover(_ -> {});
        journal.append(RECORD);
      }
    }

    assertThat(DurableFiles.list(folder)).containsExactly(file);
  }
}
