package dev.waypost.cluster.chore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

/// On one thread, with a clock that only the test moves.
class TickerTest {
  private final Queue<Runnable> givenThreads = new ArrayDeque<>();
  private final List<String> rounds = new ArrayList<>();
  private long nanos;
  private boolean hasThreads = true;
  private final Ticker ticker = new Ticker(() -> nanos, this::giveThread);
  private Runnable during = () -> {};

  @Test
  void briefChoresShareTheTicksThreadWithTheBriefestFirst() {
    add("longer", 1, 200);
    add("shorter", 1, 100);
    add("rarer", 2, 300);

    assertThat(tick()).containsExactly("shorter", "longer");
    assertThat(tick()).containsExactly("shorter", "longer", "rarer");
    assertThat(givenThreads).isEmpty();
  }

  @Test
  void aSlowChoreGetsAThreadUntilItHasLongBeenBrief() {
    during = () -> nanos += 20_000_000;
    add("slow", 1, 100);
    during = () -> {};

    for (int i = 0; i < 10; i++) {
      assertThat(tick()).isEmpty();
      assertThat(runGivenThreads()).containsExactly("slow");
    }
    for (int i = 0; i < 10; i++) {
      tick();
      runGivenThreads();
    }
    assertThat(tick()).containsExactly("slow");
  }

  @Test
  void thoseBehindOneThatBlocksGetThreadsAtTheNextTick() {
    add("blocks", 1, 100);
    add("second", 1, 200);
    add("third", 1, 300);
    List<String> meanwhile = new ArrayList<>();
    during =
        () -> {
          during = () -> {};
          meanwhile.addAll(tick());
          meanwhile.addAll(runGivenThreads());
        };

    tick();

    assertThat(meanwhile).containsExactly("second", "third");
  }

  @Test
  void wakingItBringsOneMoreRoundAndNeverTwoAtOnce() {
    Schedule schedule = add("woken", 1_000, 100);
    schedule.wake();
    schedule.wake();
    during =
        () -> {
          during = () -> {};
          schedule.wake();
          assertThat(givenThreads).isEmpty();
        };

    assertThat(runGivenThreads()).containsExactly("woken", "woken");
    assertThat(tick()).isEmpty();
  }

  @Test
  void noRoundBeginsOnceItIsStopped() {
    add("first", 1, 100);
    Schedule pausing = add("pausing", 2, 100);
    Schedule inLine = add("in line", 1, 200);
    Schedule woken = add("woken", 2, 100);
    pausing.stop();
    woken.wake();
    woken.stop();
    during = inLine::stop;

    assertThat(tick()).containsExactly("first");
    pausing.wake();
    assertThat(runGivenThreads()).isEmpty();
    assertThat(tick()).containsExactly("first");
  }

  private Schedule add(String name, int ticks, int micros) {
    Schedule schedule =
        ticker.add(
            name,
            Ticker.TICK.multipliedBy(ticks),
            () -> {
              rounds.add(name);
              nanos += 1_000L * micros;
              during.run();
            });
    assertThat(runGivenThreads()).containsExactly(name);
    return schedule;
  }

  private List<String> tick() {
    nanos = (Ticker.tickAt(nanos) + 1) * Ticker.TICK.toNanos();
    rounds.clear();
    ticker.tick();
    return List.copyOf(rounds);
  }

  private List<String> runGivenThreads() {
    rounds.clear();
    while (!givenThreads.isEmpty()) {
      givenThreads.remove().run();
    }
    return List.copyOf(rounds);
  }

  @Test
  void aRoundThatGetsNoThreadIsDueAgainAndHoldsUpNoOther() {
    during = () -> nanos += 20_000_000;
    add("slow", 1, 100);
    during = () -> {};
    add("brief", 1, 100);

    hasThreads = false;
    assertThat(tick()).containsExactly("brief");
    assertThat(tick()).containsExactly("brief");
    hasThreads = true;
    tick();

    assertThat(runGivenThreads()).containsExactly("slow");
  }

  private void giveThread(Runnable task) {
    if (!hasThreads) {
      throw new RejectedExecutionException("unable to create native thread");
    }
    givenThreads.add(task);
  }
}
