package dev.waypost.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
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
}
