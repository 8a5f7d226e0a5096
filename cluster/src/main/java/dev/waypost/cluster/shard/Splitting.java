package dev.waypost.cluster.shard;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries out one replica's [Command.Split]s.
///
/// Every replica cuts at the same entry, so the founders of the new shard start out equal. The old
/// shard goes on at once, and the new one's files are the entry's [Machine.Sequel]. So a crash at
/// any step leads back here, and the new replica takes no entry until its files are on disk.
final class Splitting {
  private static final Logger LOG = LoggerFactory.getLogger(Splitting.class);

  /// By then a large shard's other half has an owner, and has caught up.
  private static final Duration SETTLING = Duration.ofSeconds(2);

  private final Surroundings node;

  /// By the new shard's first slot. Each completes when its files have been written, or have
  /// failed.
  private final Map<Integer, CompletableFuture<Void>> founding = new ConcurrentHashMap<>();

  private Machine.@Nullable Sequel sequel;
  private volatile long settledNanos = System.nanoTime();

  Splitting(Surroundings node) {
    this.node = node;
  }

  /// The caller holds the state's monitor.
  ///
  /// @param judges whether the new replica should start with an engine, as the old one has
  /// @param stopping completes when the replica stops
  void carryOut(Command.Split split, Shard shard, boolean judges, Future<?> stopping)
      throws IOException {
    long startNanos = System.nanoTime();
    ShardState state = shard.state();
    SlotRange whole = shard.slots();
    long captureBytes = EngineRoom.captureBytes(shard.footprint().bytes());
    long settlingNanos = shard.devices() < Shard.LARGE_DEVICES ? 0 : SETTLING.toNanos();
    Voter self = node.raft().storedVoter(shard.group());
    if (!split.founders().contains(self)) {
      var _ = state.splitAt(split.at());
      LOG.info("Shard {} has split at slot {}", whole, split.at());
      return;
    }
    // Before the slots narrow, or the node could start the new shard blank.
    var founded = new CompletableFuture<Void>();
    founding.put(split.at(), founded);
    ShardState.Half half = state.splitAt(split.at());
    SlicedEngine slices = half.slices();
    Inheritance inheritance =
        judges && slices != null
            ? new Inheritance(slices, half.ledger(), state.zones(), shard.isOwner())
            : null;
    long stoodMillis = millisSince(startNanos);
    sequel =
        () -> {
          try (var _ = node.roles().room().awaitCopy(captureBytes, stopping::isDone)) {
            found(half.image().get(), state.history().folder(), split.founders(), self);
          } catch (IOException | RuntimeException | Error e) {
            founded.completeExceptionally(e);
            throw e;
          }
          node.onFounded().accept(GroupPlacement.shardGroup(split.at()), inheritance);
          settledNanos = System.nanoTime() + settlingNanos;
          founded.complete(null);
          founding.remove(split.at());
          LOG.info(
              "Shard {} has split at slot {}, in {} ms, of which it stood for {}",
              whole,
              split.at(),
              millisSince(startNanos),
              stoodMillis);
        };
  }

  private static long millisSince(long nanos) {
    return (System.nanoTime() - nanos) / 1_000_000;
  }

  /// Whether a checkpoint of the old shard would now take the cores and the disk from the new one.
  boolean isSettling() {
    return System.nanoTime() - settledNanos < 0;
  }

  /// For the thread that applies entries.
  Optional<Machine.Sequel> takeSequel() {
    Optional<Machine.Sequel> taken = Optional.ofNullable(sequel);
    sequel = null;
    return taken;
  }

  /// Completes once this replica owes the shard that begins at this slot no files.
  CompletableFuture<Void> founding(int slot) {
    return founding.getOrDefault(slot, CompletableFuture.completedFuture(null));
  }

  /// The replica has stopped, and will apply again what it has not finished.
  void release() {
    sequel = null;
    var why = new NotLeaderException("the replica stopped amid a split");
    founding.values().forEach(each -> each.completeExceptionally(why));
    founding.clear();
  }

  private void found(
      ShardState.Image image, SegmentFolder segments, List<Voter> founders, Voter self)
      throws IOException {
    try {
      found(node.raft(), image.preamble(), segments, image.engine(), founders, self);
    } finally {
      image.engine().release();
    }
  }

  /// Writes the files of one founder of a new shard, unless the node has that shard already. The
  /// segments must be on the node's disk.
  static void found(
      RaftHost raft,
      Preamble preamble,
      SegmentFolder segments,
      ShardEngine.Saved engine,
      List<Voter> founders,
      Voter self)
      throws IOException {
    raft.found(
        GroupPlacement.shardGroup(preamble.ledger().slots().from()),
        founders,
        self,
        replica -> {
          ShardState.segments(replica).linkFrom(segments, preamble.manifest());
          return out -> {
            preamble.writeTo(out);
            engine.writeTo(out);
          };
        });
  }
}
