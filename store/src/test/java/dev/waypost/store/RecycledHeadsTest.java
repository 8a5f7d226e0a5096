package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A head's memory goes to later heads, but only once nobody can read it.
class RecycledHeadsTest {
  private static final int ROWS = 100_000;

  private final Queue<Runnable> writes = new ArrayDeque<>();
  private SegmentFolder folder;
  private ShardHistory history;

  @BeforeEach
  void open(@TempDir Path path) throws IOException {
    folder = new SegmentFolder(path);
    history = ShardHistory.open(folder, SlotRange.ALL, Manifest.empty(SlotRange.ALL), writes::add);
    fillAndCut(rowsAt(0));
    fillAndCut(rowsAt(0));
  }

  @Test
  void laterHeadsTakeLittleNewMemory() {
    PositionBatch rows = rowsAt(1);
    fillAndCut(rows);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    append(rows);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4L * ROWS);
  }

  @Test
  void aSlowReaderKeepsTheHeadThatItReads() throws IOException {
    long since = history.lastStamp() + 1;
    append(rowsAt(1));
    List<Integer> latitudes = new ArrayList<>();
    history
        .positions()
        .forEachLiveSince(
            since,
            row -> {
              for (int later = 2; latitudes.isEmpty() && later < 6; later++) {
                history.cut();
                runWrites();
                append(rowsAt(later));
              }
              return latitudes.add(row.latE7());
            });

    assertThat(latitudes.equals(Collections.nCopies(ROWS, 10_000_000))).isTrue();
  }

  @Test
  void aCheckpointKeepsTheHeadThatItHasYetToWrite() throws IOException {
    long since = history.lastStamp() + 1;
    append(rowsAt(1));
    var checkpoint = history.checkpoint();
    Runnable slow = writes.remove();
    append(new PositionBatch());
    history.cut();
    runWrites();
    append(new PositionBatch());
    fillAndCut(rowsAt(2));
    slow.run();

    List<Integer> latitudes = new ArrayList<>();
    ShardHistory.open(folder, SlotRange.ALL, checkpoint.join(), Runnable::run)
        .positions()
        .forEachLiveSince(since, row -> latitudes.add(row.latE7()));
    assertThat(latitudes.equals(Collections.nCopies(ROWS, 10_000_000))).isTrue();
  }

  @Test
  void onlyAWaitForAWriteUnderWayGoesThroughTheWaiter() {
    var waits = new AtomicInteger();
    folder.awaitWritesWith(
        wait -> {
          waits.incrementAndGet();
          runWrites();
          wait.run();
        });
    append(rowsAt(1));
    history.cut();
    assertThat(waits).hasValue(0);

    append(rowsAt(2));
    history.cut();
    assertThat(waits).hasValue(1);
  }

  private void fillAndCut(PositionBatch rows) {
    append(rows);
    history.cut();
    runWrites();
    append(new PositionBatch());
  }

  private void runWrites() {
    while (!writes.isEmpty()) {
      writes.remove().run();
    }
  }

  private void append(PositionBatch rows) {
    history.append(history.lastStamp() + 1, rows, new byte[0], 0);
  }

  private static PositionBatch rowsAt(int latitude) {
    var rows = new PositionWriter();
    for (int i = 0; i < ROWS; i++) {
      rows.add(Position.of("acme", "van" + i % 5_000, i, i, latitude, 21));
    }
    return new PositionBatch().decode(rows.array(), 0, rows.size());
  }
}
