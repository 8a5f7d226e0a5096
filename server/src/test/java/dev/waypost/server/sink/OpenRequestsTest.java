package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {
  private static final int MOST = 200;

  private final OpenRequests requests = new OpenRequests(MOST);
  private final List<Thread> threads = new ArrayList<>();

  @AfterEach
  void stopWaiting() throws InterruptedException {
    for (Thread thread : threads) {
      thread.interrupt();
      thread.join();
    }
  }

  /// Returns once the request is open, or waits.
  private Future<Boolean> begin(String receiver) {
    var begun =
        new FutureTask<>(
            () -> {
              requests.begin(receiver);
              return true;
            });
    Thread thread = Thread.startVirtualThread(begun);
    threads.add(thread);
    while (!begun.isDone() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return begun;
  }

  private long beginMany(String receiver) {
    long open = 0;
    for (int i = 0; i < MOST; i++) {
      open += begin(receiver).isDone() ? 1 : 0;
    }
    return open;
  }

  @Test
  void aReceiverThatBeginsToHangLeavesRequestsToOthers() throws Exception {
    assertThat(beginMany("hangs")).isEqualTo(MOST * 3 / 4);
    for (int i = 0; i < MOST / 20; i++) {
      assertThat(begin("sound")).isDone();
    }
    Future<Boolean> next = begin("sound");
    assertThat(next).isNotDone();
    requests.end("sound");
    assertThat(next.get()).isTrue();
  }

  @Test
  void aRequestThatStopsWaitingKeepsNoRoom() throws InterruptedException {
    long open = beginMany("hangs");
    stopWaiting();
    for (int i = 0; i < open; i++) {
      requests.end("hangs");
    }
    assertThat(beginMany("other")).isEqualTo(open);
  }

  @Test
  @KnownBug("hanging-receivers-take-all-requests")
  void anyNumberOfReceiversThatHangLeaveRequestsToOthers() {
    for (int i = 0; i < MOST; i++) {
      var _ = begin("hangs-" + i);
    }
    assertThat(begin("sound")).isDone();
  }
}
