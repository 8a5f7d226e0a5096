package dev.waypost.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.util.OpenCloseState;
import org.junit.jupiter.api.Test;

class QuietEndTest {
  @Test
  void onlyAThreadThatFindsTheLogClosedEndsQuietly() throws Exception {
    List<Throwable> passedOn = new CopyOnWriteArrayList<>();
    var outer =
        new ThreadGroup("outer") {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            passedOn.add(failure);
          }
        };
    ThreadGroup group =
        CompletableFuture.supplyAsync(
                () -> new QuietEnd("replica"), Thread.ofPlatform().group(outer)::start)
            .join();
    var log = new OpenCloseState("log");
    log.open();
    log.close();

    Thread.ofPlatform().group(new ThreadGroup(group, "division")).start(log::assertOpen).join();
    assertThat(passedOn).isEmpty();

    Thread.ofPlatform().group(group).start(new OpenCloseState("never opened")::assertOpen).join();
    assertThat(passedOn).hasSize(1);
  }
}
