package dev.waypost.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.membership.DiskRoom.Disk;
import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
  private static final long RESERVE = 1_000;

  private long nanos;
  private Disk own = disk("here", 100_000);
  private CompletableFuture<List<Disk>> answer = completedFuture(List.of());
  private final DiskRoom room = new DiskRoom(() -> own, () -> answer, () -> nanos);

  @Test
  void anotherNodesReserveIsOnlyForDeletionsUntilItHasRoomAgain() {
    answer = completedFuture(List.of(disk("there", RESERVE - 1)));
    assertRefusedFor("there", () -> room.take(1));
    room.takeFromReserve(700);
    assertRefusedFor("there", () -> room.takeFromReserve(100));

    answer = completedFuture(List.of(disk("there", 100_000)));
    nanos += Duration.ofSeconds(1).toNanos();
    assertThatCode(() -> room.take(5_000)).doesNotThrowAnyException();
  }

  @Test
  void anotherNodeThatSomethingElseHasFilledStopsNoDeletionOrKey() {
    answer = completedFuture(List.of(disk("there", 0)));
    assertRefusedFor("there", () -> room.take(1));
    assertThatCode(() -> room.takeFromReserve(100)).doesNotThrowAnyException();
  }

  @Test
  void whatWasLetInCountsUntilTheReportsShowIt() {
    own = disk("here", RESERVE + 500);
    assertRefusedFor("here", () -> room.take(501));
    room.take(300);
    nanos += Duration.ofSeconds(2).toNanos();
    assertRefusedFor("here", () -> room.take(300));
    nanos += Duration.ofSeconds(2).toNanos();
    assertThatCode(() -> room.take(300)).doesNotThrowAnyException();
  }

  @Test
  void withNoControlLeaderItsOwnDiskDecides() {
    answer = failedFuture(new IOException("no leader"));
    room.take(1);
    answer = new CompletableFuture<>();
    nanos += Duration.ofSeconds(1).toNanos();
    room.take(1);
    own = disk("here", RESERVE);
    assertRefusedFor("here", () -> room.take(1));
  }

  private static void assertRefusedFor(String node, Runnable change) {
    assertThatThrownBy(change::run)
        .isInstanceOf(DiskRoom.FullException.class)
        .hasMessageStartingWith("the disk of node " + node + " is nearly full");
  }

  private static Disk disk(String node, long freeBytes) {
    return new Disk(new NodeId(node), freeBytes, RESERVE);
  }
}
