package dev.waypost.cluster.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.storage.StateWriter;
import java.io.File;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSpillTest {
  @TempDir Path folder;

  @Test
  void blocksAreMappedAndLeaveNoFiles() {
    FileSpill spill = new FileSpill(folder, new DiskSpace(folder.toFile()), () -> 1);
    Random random = new Random(1);
    List<byte[]> blocks = new ArrayList<>();
    List<MemorySegment> kept = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      blocks.add(new byte[random.nextInt(1, 200_000)]);
      random.nextBytes(blocks.getLast());
      kept.add(spill.keep(blocks.getLast()));
    }
    for (int i = 0; i < blocks.size(); i++) {
      assertThat(kept.get(i).isMapped()).isTrue();
      assertThat(kept.get(i).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(blocks.get(i));
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDiskThatIsShortGetsBackTheFilesThatAreNoLongerUsed() {
    DiskSpace full =
        new DiskSpace(
            new File(folder.toUri()) {
              @Override
              public long getUsableSpace() {
                return 0;
              }
            });
    List<MemorySegment> kept = new ArrayList<>();
    for (byte i = 0; i < 3; i++) {
      kept.add(new FileSpill(folder, full, () -> 1).keep(new byte[] {i}));
    }
    // They have been held long enough to be old.
    System.gc();
    kept.subList(0, 2).clear();

    full.reclaim();

    await().atMost(Duration.ofSeconds(30)).until(() -> full.namelessFiles() == 1);
    assertThat(kept.getFirst().toArray(ValueLayout.JAVA_BYTE)).containsExactly(2);
  }

  @Test
  @SuppressWarnings("restricted") // The file has no name to open it by.
  void waitingPositionsCannotBeReadInTheFile() {
    var spill = new FileSpill(folder, new DiskSpace(folder.toFile()), () -> 1);
    MemorySegment start = spill.keep(new byte[1]);
    var backlog = new Backlog();
    for (int seq = 0; seq < 200; seq++) {
      var fix = new Fix();
      fix.seq = seq;
      fix.latE7 = 520_000_000 + seq * seq;
      backlog.add(fix, seq, spill);
    }
    var state = new StateWriter();
    backlog.writeTo(state);

    byte[] file = start.reinterpret(1 << 16).toArray(ValueLayout.JAVA_BYTE);
    assertThat(state.blocks)
        .isNotEmpty()
        .noneMatch(
            block -> new String(file, ISO_8859_1).contains(new String(block.open(), ISO_8859_1)));
  }

  @Test
  void nothingIsLostIfTheDiskRefuses() {
    MemorySegment kept =
        new FileSpill(folder.resolve("missing"), new DiskSpace(folder.toFile()), () -> 1)
            .keep(new byte[] {1, 2, 3});
    assertThat(kept.toArray(ValueLayout.JAVA_BYTE)).containsExactly(1, 2, 3);
  }
}
