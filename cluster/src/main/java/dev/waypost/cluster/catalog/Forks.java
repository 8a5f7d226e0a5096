package dev.waypost.cluster.catalog;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds out whether this node's copy has edits that the catalog group has gone on without, as
/// after a disk went back. Any difference between two copies raises a doubt, and the leader's copy
/// settles it. Safe for any thread.
final class Forks {
  private static final Logger LOG = LoggerFactory.getLogger(Forks.class);
  private static final String MARK = "catalog.mark";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /// The leader's [ZoneStore#mark] of the version that was asked for, or else of its last.
  private record Mark(long term, long version, @Nullable Long mark) {}

  private final LocalCopy copy;
  private final RaftHost host;
  private final Control control;
  private final LostEdits lost;
  private final CompletableFuture<Void> found = new CompletableFuture<>();

  Forks(LocalCopy copy, RaftHost host, Control control, LostEdits lost) {
    this.copy = copy;
    this.host = host;
    this.control = control;
    this.lost = lost;
    host.serveOnLeader(
        MARK,
        (group, asked) ->
            CompletableFuture.supplyAsync(
                () -> Json.write(own(group, Json.read(asked, Long.class))),
                Thread::startVirtualThread));
  }

  /// Completes once those edits are safe. The copy is then replaced at the next start.
  CompletableFuture<Void> found() {
    return found;
  }

  /// Settles the copy's doubt, if it has one. For one thread, and it blocks.
  void runOnce() throws IOException {
    CompletableFuture<Void> doubt = copy.cleared();
    if (doubt.isDone() || found.isDone()) {
      return;
    }
    RaftGroup replica = host.group(GroupPlacement.CATALOG);
    if (replica != null && replica.isElected()) {
      doubt.complete(null);
      return;
    }
    Mark last = leaders(copy.store().version());
    if (agrees(last)) {
      doubt.complete(null);
    } else if (replica == null || hasReached(replica.logEnd(), last.term)) {
      long shared = lastSharedBefore(last.version);
      LOG.warn("The catalog went on without this node's edits after version {}", shared);
      lost.keep(copy.store(), shared, false);
      found.complete(null);
    }
  }

  /// Until then the replica's checkpoint may count those edits, and would wait for them for ever.
  private static boolean hasReached(@Nullable LogEnd log, long term) {
    return log != null && (log.term() >= term || log.isBlank());
  }

  private long lastSharedBefore(long differing) {
    long shared = 0;
    while (differing - shared > 1) {
      long middle = (shared + differing) / 2;
      if (agrees(leaders(middle))) {
        shared = middle;
      } else {
        differing = middle;
      }
    }
    return shared;
  }

  private boolean agrees(Mark theirs) {
    return theirs.mark == null || copy.agrees(theirs.version, theirs.mark);
  }

  private Mark own(RaftGroup group, long asked) {
    long version = Math.min(asked, copy.store().version());
    OptionalLong mark = copy.mark(version);
    return new Mark(group.term(), version, mark.isPresent() ? mark.getAsLong() : null);
  }

  private Mark leaders(long version) {
    List<NodeId> holders = control.view().placement(GroupPlacement.CATALOG).holders();
    return Json.read(
        Peers.await(
            host.callLeader(GroupPlacement.CATALOG, holders, MARK, Json.write(version), TIMEOUT)),
        Mark.class);
  }
}
