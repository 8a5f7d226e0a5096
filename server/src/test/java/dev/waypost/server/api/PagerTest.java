package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.query.Page;
import dev.waypost.cluster.query.UnansweredException;
import dev.waypost.server.TestNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PagerTest {
  private int asked;

  @Test
  void anExportThatIsUnderWayOutlastsAShardThatDoesNotAnswer() {
    assertThat(Pager.persisting(this::failTwice, () -> true)).isEqualTo(3);
  }

  @Test
  void anExportThatHasNotBegunIsRefusedAtOnce() {
    assertThatThrownBy(() -> Pager.persisting(this::failTwice, () -> false))
        .isInstanceOf(UnansweredException.class);
    assertThat(asked).isEqualTo(1);
  }

  @Test
  void anExportHasEachStepOnceThoughOneThatWasReadAheadFails() {
    Shares shares = Shares.of(new TestNodes.OneNodeControl());
    var calls = new AtomicInteger();
    Pager.Query<List<Integer>> query =
        (cursor, _) -> {
          if (calls.incrementAndGet() == 3) {
            throw new UnansweredException("it is busy");
          }
          int number = cursor == null ? 0 : Integer.parseInt(cursor);
          return new Page<>(List.of(number), number == 4 ? null : "" + (number + 1));
        };

    List<Integer> read = new ArrayList<>();
    try (var pager = new Pager<>(shares.readers(), "acme", 1, 100, List::size, query)) {
      Page<List<List<Integer>>> step = pager.step(null, () -> true);
      await().until(() -> calls.get() == 2);
      for (; step.cursor() != null; step = pager.step(step.cursor(), () -> true)) {
        step.items().forEach(read::addAll);
      }
      step.items().forEach(read::addAll);
    }

    assertThat(read).containsExactly(0, 1, 2, 3, 4);
    assertThat(shares.memory().heldBytes(MemoryBudget.Use.ANSWERS)).isZero();
  }

  private int failTwice() {
    if (++asked <= 2) {
      throw new UnansweredException("it is busy");
    }
    return asked;
  }
}
