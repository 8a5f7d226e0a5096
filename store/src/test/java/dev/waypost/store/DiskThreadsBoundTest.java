package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DiskThreadsBoundTest {
  @Test
  void anArchiveThatHangsTakesOnlySoManyThreadsAndNoneOfTheDisks() throws Exception {
    var archive = new CompletableFuture<Boolean>();
    var begun = new Semaphore(0);
    DiskThreads.Read<Boolean> hanging =
        () -> {
          begun.release();
          return archive.join();
        };
    List<Thread> readers =
        Stream.generate(() -> new FutureTask<>(() -> DiskThreads.run(true, hanging)))
            .limit(2L * DiskThreads.MOST_THREADS)
            .map(Thread::startVirtualThread)
            .toList();
    try {
      begun.acquire(DiskThreads.MOST_THREADS);
      while (readers.stream().anyMatch(each -> each.getState() != Thread.State.WAITING)) {
        Thread.sleep(1);
      }
      var ofDisk = new FutureTask<>(() -> DiskThreads.run(() -> "read"));
      Thread.startVirtualThread(ofDisk);

      assertThat(ofDisk.get()).isEqualTo("read");
      assertThat(begun.availablePermits()).isZero();
    } finally {
      archive.complete(true);
    }
  }
}
