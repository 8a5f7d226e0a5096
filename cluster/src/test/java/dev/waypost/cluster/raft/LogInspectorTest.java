package dev.waypost.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The log under test has entries 0 to 4 in a closed segment and 5 to 9 in the open one.
class LogInspectorTest {
  private static final int HEADER = 8;
  private static final int ENTRY = 2 + 2000 + 4;
  private static final int LAST_ENTRY = HEADER + 4 * ENTRY;

  @TempDir Path log;
  private Path closed;
  private Path open;
  private final byte[] five = segment(5);

  @BeforeEach
  void writeLog() throws IOException {
    closed = Files.write(log.resolve("log_0-4"), five);
    open = Files.write(log.resolve("log_inprogress_5"), Arrays.copyOf(five, 1 << 15));
  }

  @Test
  void aSoundLogIsLeftAlone() throws IOException {
    inspect(-1, 9);
    assertThat(open).hasSize(1 << 15);
  }

  @Test
  void anUnsyncedEntryIsCutOffWhicheverOfItsSectorsWasLost() throws IOException {
    for (int sector = LAST_ENTRY / 512; sector * 512 < five.length; sector++) {
      byte[] torn = Arrays.copyOf(five, 1 << 15);
      Arrays.fill(torn, Math.max(LAST_ENTRY, sector * 512), sector * 512 + 512, (byte) 0);
      Files.write(open, torn);
      assertDamaged(-1, 9);
      inspect(-1, 8);
      assertThat(open).hasBinaryContent(segment(4));
    }
  }

  @Test
  void aFileThatEndsEarlyIsTornOnlyIfTheRestWasNeverSynced() throws IOException {
    for (int length : new int[] {0, 3, HEADER, HEADER + 1, HEADER + ENTRY - 1}) {
      Files.write(open, Arrays.copyOf(five, length));
      assertDamaged(-1, 5);
      inspect(-1, 4);
    }
  }

  @Test
  void aFlippedBitIsDamageEvenInTheLastEntry() throws IOException {
    for (Path file : new Path[] {closed, open}) {
      for (int at : new int[] {2, HEADER + 100, LAST_ENTRY + 100, five.length - 1}) {
        byte[] flipped = five.clone();
        flipped[at] ^= 4;
        Files.write(file, flipped);
        assertDamaged(-1, 0);
      }
      Files.write(file, five);
    }
  }

  @Test
  void aMissingSegmentIsDamageUnlessTheCheckpointCoversIt() throws IOException {
    Files.delete(closed);
    assertDamaged(3, 9);
    inspect(4, 9);
    Files.delete(open);
    assertDamaged(4, 9);
  }

  @Test
  void aTruncationThatACrashInterruptedIsDoneOver() throws IOException {
    LogInspector.noteTruncation(log, 3);
    Files.write(closed, segment(3));

    inspect(-1, 9);

    assertThat(log.resolve("log_inprogress_0")).hasBinaryContent(segment(3));
    assertThat(log.toFile().list()).containsOnly("log_inprogress_0", "flushed");
  }

  @Test
  void aLogThatEndsBeforeTheCheckpointIsDropped() throws IOException {
    inspect(20, 9);
    assertThat(log).isDirectoryNotContaining("glob:**/log_*");
  }

  @Test
  void discardingKeepsOnlyEarlierEntries() throws IOException {
    LogInspector.discardFrom(log, 3);
    assertThat(open).doesNotExist();
    assertThat(log.resolve("log_inprogress_0")).hasBinaryContent(segment(3));
  }

  private void assertDamaged(long checkpoint, long synced) {
    assertThatThrownBy(() -> inspect(checkpoint, synced)).isInstanceOf(DamageException.class);
  }

  private void inspect(long checkpoint, long synced) throws IOException {
    FlushMark.create(log.resolve("flushed"));
    FlushMark mark = FlushMark.open(log.resolve("flushed"));
    mark.raise(synced);
    LogInspector.inspect(log, checkpoint, mark);
  }

  private static byte[] segment(int entries) {
    ByteWriter out = new ByteWriter().raw("RaftLog1".getBytes(UTF_8));
    for (int i = 0; i < entries; i++) {
      byte[] entry = new ByteWriter().text("x".repeat(2000)).toByteArray();
      CRC32C crc = new CRC32C();
      crc.update(entry);
      out.raw(entry).i32(Integer.reverseBytes((int) crc.getValue()));
    }
    return out.toByteArray();
  }
}
