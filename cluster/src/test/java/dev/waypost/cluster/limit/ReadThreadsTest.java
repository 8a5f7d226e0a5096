package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadThreadsTest {
  @Test
  void manyOperatorsThatReadASlowDiskTakeOnlySoManyThreads() throws InterruptedException {
    var turns = new ReadTurns(4);
    var disk = new CountDownLatch(1);
    var reading = new AtomicInteger();
    List<Thread> readers =
        IntStream.range(0, ReadTurns.MOST_SCANS + 50)
            .mapToObj(
                operator ->
                    Thread.startVirtualThread(
                        new FutureTask<>(
                            () ->
                                turns.run(
                                    "fleet-" + operator,
                                    () -> {
                                      reading.incrementAndGet();
                                      disk.await();
                                      return true;
                                    }))))
            .toList();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  reading.get() >= ReadTurns.MOST_SCANS
                      && readers.stream()
                          .allMatch(each -> each.getState() != Thread.State.RUNNABLE));
      assertThat(reading).hasValue(ReadTurns.MOST_SCANS);
    } finally {
      disk.countDown();
    }
    for (Thread reader : readers) {
      reader.join();
    }
  }
}
