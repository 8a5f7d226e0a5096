package dev.waypost.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.DurableFiles;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  /// On a lone node, no other copy can give them back.
  @Test
  @KnownBug("lone-node-cuts-damaged-journal")
  void damageToOneRecordDestroysNoLaterOnes(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("zones.journal");
    try (Journal journal = new Journal(file, MemoryShare.none())) {
      journal.recover(_ -> {});
      address = journal.append(RECORD);
      journal.append("a later zone".getBytes(ISO_8859_1));
      journal.sync();
    }
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) address] ^= 1;
    Files.write(file, bytes);

    try (Journal journal = new Journal(file, MemoryShare.none())) {
      journal.recover(_ -> {});
    }

    assertThat(DurableFiles.list(folder))
        .anySatisfy(kept -> assertThat(kept).content(ISO_8859_1).contains("a later zone"));
  }
}
