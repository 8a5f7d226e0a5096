package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DurableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Runs [Schedule]s side by side, since they mostly wait. `-Dwaypost.schedules`, `-Dwaypost.seed`
/// and `-Dwaypost.abreast` say how many, from which seed on, and how many at a time.
class FaultSchedulesTest {
  private static final boolean LONG = System.getProperty("waypost.long") != null;

  @Test
  void nothingAcknowledgedIsEverOnFewerThanAMajorityOfDisks(@TempDir Path directory) {
    int count = Integer.getInteger("waypost.schedules", LONG ? 200 : 3);
    long first = Long.getLong("waypost.seed", 1);
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    LongAdder acknowledged = new LongAdder();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(Integer.getInteger("waypost.abreast", 12))) {
      for (long next = first; next < first + count; next++) {
        long seed = next;
        var _ =
            threads.submit(
                () -> {
                  Path folder = directory.resolve("seed-" + seed);
                  try {
                    acknowledged.add(new Schedule(seed).run(folder));
                    DurableFiles.deleteTree(folder);
                  } catch (Exception | Error e) {
                    failures.add("seed " + seed);
                    System.err.println("Seed " + seed + " failed: " + e.getMessage());
                  }
                });
      }
    }
    System.out.printf(
        "schedules=%d failed=%d acknowledged=%d%n", count, failures.size(), acknowledged.sum());
    assertThat(List.copyOf(failures)).isEmpty();
  }
}
