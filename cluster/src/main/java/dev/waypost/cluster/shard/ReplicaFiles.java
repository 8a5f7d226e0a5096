package dev.waypost.cluster.shard;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.DamageException;
import dev.waypost.model.DurableFiles;
import dev.waypost.store.DamagedSegmentException;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The history in one replica's folder: it is opened at a checkpoint, and filled up for the next
/// that the owner sends.
final class ReplicaFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

  private final String name;
  private final Surroundings node;
  private @Nullable ExecutorService background;

  ReplicaFiles(String name, Surroundings node) {
    this.name = name;
    this.node = node;
  }

  /// Releases up to 0.5.0 kept a copy there during a split, and may have crashed in one.
  void deleteLeftovers() throws IOException {
    DurableFiles.deleteTree(folder().resolve("split"));
  }

  /// For the checkpoint that lies in the folder.
  Preamble readOwn(InputStream checkpoint) throws IOException {
    return Preamble.readOwn(checkpoint, folder());
  }

  /// The state has no engine yet. [#close] must follow.
  ShardState open(Preamble preamble) throws IOException {
    background =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name(name + "-store").factory());
    try {
      ShardHistory history =
          ShardHistory.open(
              ShardState.segments(folder(), node.archive()),
              preamble.ledger().slots(),
              preamble.manifest(),
              background,
              new EarlyExpiry(folder()).goneFrom(preamble.manifest()));
      history.folder().compareWith(node.segments().copiesIn(name));
      history.folder().awaitWritesWith(node.cores()::awaitAside);
      var spill = new FileSpill(folder(), node.disk(), () -> node.raft().groups().size());
      return new ShardState(preamble, history, node.catalog(), spill);
    } catch (DamagedSegmentException e) {
      throw new DamageException(String.valueOf(e.getMessage()), e);
    }
  }

  /// Gets the segments that another's checkpoint lists, while the replica runs or is blank.
  void fetch(Preamble preamble, NodeId sender, @Nullable Shard current, BooleanSupplier isCaughtUp)
      throws IOException {
    if (current != null) {
      new MissedSplits(node).keep(current, preamble.ledger().slots().to());
    }
    if (current != null && node.disk().isSpent() && !isCaughtUp.getAsBoolean()) {
      new EarlyExpiry(folder()).makeRoom(current.history(), preamble.manifest());
      new EarlyArchiving(folder()).makeRoom(current.history(), preamble.manifest());
    }
    try {
      if (current != null) {
        current.history().mergeLike(preamble.manifest());
      }
    } catch (IOException e) {
      LOG.info("Fetching the packs of {}, as they cannot be made here: {}", name, e.toString());
    }
    node.segments().fetchMissing(name, folder(), preamble.manifest(), sender);
  }

  boolean hasSegmentsOf(Preamble preamble) throws IOException {
    return ShardState.segments(folder()).missing(preamble.manifest()).isEmpty();
  }

  /// Waits for the segments that are being written.
  void close() {
    if (background != null) {
      background.close();
      background = null;
    }
  }

  private Path folder() {
    return node.raft().folder(name);
  }
}
