package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdups;
import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.delay.WaitClock;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.LoopWatch;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What a shard's clock of waits makes of an event loop that is slow to turn.
class LoopWatchTest {
  private static final long MILLI = 1_000_000;

  private long nowMillis;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LoopWatch watch = new LoopWatch(() -> nowMillis * MILLI);
  private final Holdups holdups = new Holdups();
  private final WaitClock waits = new WaitClock(new Senders(null, 0), holdups::at, 0);

  @BeforeEach
  void start() {
    watch.watch(Runnable::run);
    watch.watch(tasks::add);
    var _ = waitedIn(5_000, 10);
  }

  @Test
  void aLoopThatKeepsUpHoldsUpNobody() {
    assertThat(waitedIn(60_000, 100)).isEqualTo(60_000);
  }

  @Test
  void waitsStandWhileALoopIsStalledAndThenRunAgain() {
    assertThat(waitedIn(10_000, 10_000)).isLessThan(1_000);
    assertThat(waitedIn(10_000, 10)).isGreaterThan(9_000);
  }

  @Test
  void aRequestThatTakesSeveralSlowTurnsOutlastsNoWait() {
    assertThat(waitedIn(8_000, 2_000)).isLessThan(1_500);
  }

  @Test
  void aLoopThatStaysSlowOrNeverTurnsStopsNoWaitForEver() {
    assertThat(waitedIn(60_000, 1_000)).isGreaterThan(54_000);
    assertThat(waitedIn(60_000, Long.MAX_VALUE)).isGreaterThan(44_000);
  }

  @Test
  void aLoopThatIsShutDownIsLeftAlone() {
    watch.stop();
    assertThat(waitedIn(10_000, Long.MAX_VALUE)).isEqualTo(10_000);
    assertThat(tasks).isEmpty();
  }

  /// How far waits run in so long, while each turn of the loop takes `turnMillis`.
  private long waitedIn(long millis, long turnMillis) {
    for (long passed = 10; passed <= millis; passed += 10) {
      nowMillis += 10;
      if (nowMillis % Credit.TICK.toMillis() == 0) {
        var _ = holdups.add(watch.tick());
        waits.look(nowMillis * MILLI);
      }
      while (passed % turnMillis == 0 && !tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
    return waits.take(nowMillis * MILLI).elapsedMillis();
  }
}
