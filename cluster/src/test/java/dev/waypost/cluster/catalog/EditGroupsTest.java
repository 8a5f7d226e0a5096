package dev.waypost.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.catalog.StagedZones;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EditGroupsTest implements EditGroups.Log {
  private static final long INTERVAL = EditGroups.INTERVAL.toNanos();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> delays = new ArrayList<>();
  private final List<Integer> entrySizes = new ArrayList<>();
  private long nowNanos;
  private Runnable preparing = () -> {};
  private boolean hasQuorum = true;
  private final EditGroups groups =
      new EditGroups(
          this,
          () -> nowNanos,
          (task, nanos) -> {
            tasks.add(task);
            delays.add(nanos);
          });

  @Override
  public void prepare() {
    preparing.run();
  }

  /// Answers each edit with its length.
  @Override
  public CompletableFuture<long[]> submit(List<byte[]> entries) {
    entrySizes.add(entries.size());
    return hasQuorum
        ? CompletableFuture.completedFuture(entries.stream().mapToLong(e -> e.length).toArray())
        : CompletableFuture.failedFuture(new IllegalStateException("no leader"));
  }

  private CompletableFuture<Long> add(int bytes) {
    return groups.add(() -> new byte[bytes]);
  }

  @Test
  void editsShareAnEntryAndOneThatIsCalledOffTakesNoOtherWithIt() {
    var revoked = new IllegalStateException("revoked");
    var first = add(1);
    var calledOff =
        groups.add(
            () -> {
              throw revoked;
            });
    var last = add(2);
    tasks.remove().run();

    assertThat(entrySizes).containsExactly(2);
    assertThat(List.of(first.resultNow(), last.resultNow())).containsExactly(1L, 2L);
    assertThat(calledOff.exceptionNow()).isSameAs(revoked);
  }

  @Test
  void anEditNeverReliesOnNewsThatWasAskedForBeforeItCame() {
    List<CompletableFuture<Long>> late = new ArrayList<>();
    preparing = () -> late.add(add(2));
    var _ = add(1);
    tasks.remove().run();
    assertThat(late.getFirst()).isNotDone();

    tasks.remove().run();
    assertThat(late.getFirst()).isCompletedWithValue(2L);
  }

  @Test
  void aQuietNodeLogsAtOnceAndABusyOneInTurns() {
    nowNanos = 100 * INTERVAL;
    for (int i = 0; i < EditGroups.TURNS_SAVED + 2; i++) {
      var _ = add(1);
      nowNanos += delays.getLast();
      tasks.remove().run();
    }
    assertThat(delays).containsExactly(0L, 0L, 0L, 0L, INTERVAL, INTERVAL);
  }

  @Test
  void aGroupIsDividedToFitItsEntries() {
    int half = StagedZones.MAX_STAGE_BYTES / 2;
    var large = List.of(add(half), add(half), add(2 * half + 100), add(1));
    tasks.remove().run();

    assertThat(entrySizes).containsExactly(2, 1, 1);
    assertThat(large).allMatch(CompletableFuture::isDone);
  }

  @Test
  void withNoQuorumEveryEditOfTheGroupFails() {
    hasQuorum = false;
    var edits = new ArrayList<>(List.of(add(1), add(2)));
    tasks.remove().run();
    preparing =
        () -> {
          throw new CatalogUnavailableException(new IllegalStateException());
        };
    edits.addAll(List.of(add(1), add(2)));
    tasks.remove().run();

    assertThat(edits).allMatch(edit -> edit.exceptionNow() instanceof CatalogUnavailableException);
  }
}
