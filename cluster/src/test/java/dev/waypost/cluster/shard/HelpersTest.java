package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A helper runs within the call that starts it, or when the test says so.
class HelpersTest {
  private final Cores cores = new Cores(4);
  private final List<Runnable> called = new ArrayList<>();
  private final List<Integer> done = new ArrayList<>();
  private long nanos;
  private boolean isBehind;
  private Cores.Role role = Cores.Role.OWNER;
  private final Helpers helpers =
      new Helpers(cores, called::add, () -> nanos, () -> role, () -> isBehind);

  HelpersTest() {
    var _ = cores.turnFor(Cores.Role.OWNER);
  }

  private void applyTaking(Duration all) {
    helpers.forEach(
        16,
        slice -> {
          nanos += all.toNanos() / 16;
          done.add(slice);
        });
  }

  @Test
  void aCalmEntryStaysOnItsThread() {
    applyTaking(Helpers.LONG.dividedBy(2));
    assertThat(called).isEmpty();
  }

  @Test
  void aLongOneCallsEveryFreeCoreAndDoesNotWaitForAHelperThatHasNotBegun() {
    applyTaking(Helpers.LONG.multipliedBy(2));

    assertThat(called).hasSize(3);
    assertThat(done).isEqualTo(IntStream.range(0, 16).boxed().toList());
    called.forEach(Runnable::run);
    assertThat(done).hasSize(16);
    assertThat(IntStream.range(0, 4).filter(_ -> cores.spareTurn(role) != null)).hasSize(3);
  }

  @Test
  void soDoesACalmOneThatOthersWaitBehind() {
    isBehind = true;
    applyTaking(Helpers.LONG.dividedBy(2));
    assertThat(called).hasSize(3);
  }

  @Test
  void aFollowerLeavesOneCoreToTheOwners() {
    role = Cores.Role.FOLLOWER;
    applyTaking(Helpers.LONG.multipliedBy(2));
    assertThat(called).hasSize(2);
  }

  @Test
  void aHelperGivesItsCoreToAnotherShardAfterOneSlice() {
    var _ = cores.turnFor(Cores.Role.OWNER);
    var _ = cores.turnFor(Cores.Role.OWNER);
    var eager = new Helpers(cores, Runnable::run, () -> nanos, () -> role, () -> false);
    var other = new CompletableFuture<Cores.Turn>();

    eager
        .atOnce()
        .forEach(
            16,
            slice -> {
              nanos++;
              if (slice == 1) {
                Thread.startVirtualThread(() -> other.complete(cores.turnFor(Cores.Role.OWNER)));
                await().until(cores::isAwaited);
              } else {
                other.join();
              }
            });

    assertThat(eager.takeLentNanos()).isOne();
  }

  @Test
  void aHelpersFailureIsTheCallers() {
    var eager = new Helpers(cores, Runnable::run, () -> nanos, () -> role, () -> false);
    var failure = new IllegalStateException();

    assertThatThrownBy(
            () ->
                eager
                    .atOnce()
                    .forEach(
                        16,
                        slice -> {
                          if (slice == 5) {
                            throw failure;
                          }
                        }))
        .isSameAs(failure);
  }
}
