package dev.waypost.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.placement.Census;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.DiskSpace;
import java.io.File;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Keeps the changes that every node stores, such as zone edits, out of every node's reserve of
/// disk. No node can pass such a change by, so the fullest disk decides. The control leader knows
/// it from its [Census], and is asked when a change comes. Safe for any thread; calls may block.
///
/// See `journal/the-fullest-disk-decides.md`.
public final class DiskRoom {
  /// About what the smallest of changes takes on a disk.
  public static final int LEAST_BYTES = 512;

  private static final String FULLEST = "cluster.fullestDisks";
  private static final Duration FRESH = Duration.ofMillis(500);

  /// A change waits no longer for a control leader.
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /// So long after a change was let in, the reports show what it took.
  private static final Duration UNSEEN = Duration.ofSeconds(2);

  /// What every change leaves of the reserve, as one part in so many, for logs and checkpoints.
  private static final int LAST_PART = 4;

  /// A change is refused, and may be sent again once there is room.
  public static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FullException(NodeId node) {
      super(DiskSpace.refusal(node), null, false, false);
    }
  }

  record Disk(NodeId node, long freeBytes, long reserveBytes) {
    long spareBytes() {
      return freeBytes - reserveBytes;
    }

    long spareWithReserve() {
      return freeBytes - reserveBytes / LAST_PART;
    }
  }

  private final Supplier<Disk> own;
  private final Supplier<CompletableFuture<List<Disk>>> askForFullest;
  private final LongSupplier nanoTime;
  private CompletableFuture<List<Disk>> fullest = completedFuture(List.of());
  private List<Disk> lastKnown = List.of();
  private long askedNanos;
  private long periodNanos;
  private long bytesInPeriod;
  private long bytesInLastPeriod;

  DiskRoom(
      Supplier<Disk> own,
      Supplier<CompletableFuture<List<Disk>>> askForFullest,
      LongSupplier nanoTime) {
    this.own = own;
    this.askForFullest = askForFullest;
    this.nanoTime = nanoTime;
    periodNanos = nanoTime.getAsLong();
    askedNanos = periodNanos - FRESH.toNanos();
  }

  static DiskRoom of(NodeId self, File folder, Control control, RaftHost raft, Census census) {
    raft.serveOnLeader(
        FULLEST,
        (_, _) -> {
          Map<NodeId, NodeReport> reports = census.reports();
          control.view().members().stream()
              .filter(member -> member.state() == Member.State.LEAVING)
              .forEach(member -> reports.remove(member.id()));
          return completedFuture(Json.write(fullestOf(reports)));
        });
    return new DiskRoom(
        () -> {
          var disk = new DiskSpace(folder);
          return new Disk(self, disk.freeBytes(), disk.reserveBytes());
        },
        () -> {
          List<NodeId> holders = control.view().placement(GroupPlacement.CONTROL).holders();
          return raft.callLeader(GroupPlacement.CONTROL, holders, FULLEST, new byte[0], TIMEOUT)
              .thenApply(reply -> List.of(Json.read(reply, Disk[].class)));
        },
        System::nanoTime);
  }

  /// The fullest by each measure. A node that cannot write is as good as down, and holds nobody up.
  static List<Disk> fullestOf(Map<NodeId, NodeReport> reports) {
    List<Disk> disks =
        reports.entrySet().stream()
            .filter(each -> !each.getValue().unwritable())
            .map(each -> diskOf(each.getKey(), each.getValue()))
            .toList();
    return Stream.of(
            Comparator.comparingLong(Disk::spareBytes),
            Comparator.comparingLong(Disk::spareWithReserve))
        .flatMap(order -> disks.stream().min(order).stream())
        .toList();
  }

  private static Disk diskOf(NodeId node, NodeReport report) {
    // Release 0.6.0 says only whether it is in its reserve.
    long leastReserve = report.diskFull() ? report.diskFreeBytes() + 1 : 0;
    return new Disk(
        node, report.diskFreeBytes(), Math.max(report.diskReserveBytes(), leastReserve));
  }

  /// Throws [FullException] unless every disk has so much room besides its reserve.
  public void take(long bytes) {
    take(bytes, false);
  }

  /// The same for a deletion, or a key that may replace a leaked one. It may use most of the
  /// reserve, and another node that is already past that does not hold it up.
  public void takeFromReserve(long bytes) {
    take(bytes, true);
  }

  private void take(long bytes, boolean usesReserve) {
    Stream<Disk> heeded =
        others().join().stream().filter(disk -> !usesReserve || disk.spareWithReserve() > 0);
    List<Disk> disks = Stream.concat(Stream.of(own.get()), heeded).toList();
    synchronized (this) {
      long needed = bytes + unseenBytes();
      for (Disk disk : disks) {
        if (needed > (usesReserve ? disk.spareWithReserve() : disk.spareBytes())) {
          throw new FullException(disk.node());
        }
      }
      bytesInPeriod += bytes;
    }
  }

  /// A late answer serves the changes that come after it, and until then the last one stands.
  private synchronized CompletableFuture<List<Disk>> others() {
    long nowNanos = nanoTime.getAsLong();
    if (fullest.isDone() && nowNanos - askedNanos >= FRESH.toNanos()) {
      askedNanos = nowNanos;
      lastKnown = fullest.join();
      fullest = askForFullest.get().exceptionally(_ -> List.of());
    }
    long leftNanos = Math.max(0, askedNanos + PATIENCE.toNanos() - nowNanos);
    return fullest.copy().completeOnTimeout(lastKnown, leftNanos, TimeUnit.NANOSECONDS);
  }

  private long unseenBytes() {
    long periods = (nanoTime.getAsLong() - periodNanos) / UNSEEN.toNanos();
    if (periods > 0) {
      periodNanos += periods * UNSEEN.toNanos();
      bytesInLastPeriod = periods == 1 ? bytesInPeriod : 0;
      bytesInPeriod = 0;
    }
    return bytesInPeriod + bytesInLastPeriod;
  }
}
