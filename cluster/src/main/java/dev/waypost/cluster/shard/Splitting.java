package dev.waypost.cluster.shard;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentFolder;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries out a [Command.Split] on one replica.
///
/// Every replica cuts at the same entry, so the founders of the new shard start out equal. The new
/// replica is on disk before the old one gives up its slots. A crash at any step leads back here,
/// since the entry is applied again until a checkpoint follows.
final class Splitting {
  private static final Logger LOG = LoggerFactory.getLogger(Splitting.class);

  private Splitting() {}

  /// The caller holds the state's monitor.
  ///
  /// @param judges whether the new replica should start with an engine, as the old one has
  static void carryOut(Command.Split split, Shard shard, boolean judges, Surroundings node)
      throws IOException {
    long startNanos = System.nanoTime();
    ShardState state = shard.state();
    SlotRange whole = shard.slots();
    Voter self = node.raft().storedVoter(shard.group());
    boolean isFounder = split.founders().contains(self);
    LogTally upper = state.ledger().narrowedTo(new SlotRange(split.at(), whole.to()));
    SlicedEngine slices =
        state.splitAt(
            split.at(),
            isFounder
                ? image ->
                    found(
                        node.raft(),
                        image.preamble(),
                        state.history().folder(),
                        image.engine(),
                        split.founders(),
                        self)
                : null);
    if (isFounder) {
      node.onFounded()
          .accept(
              GroupPlacement.shardGroup(split.at()),
              judges && slices != null
                  ? new Inheritance(slices, upper, state.zones(), shard.isOwner())
                  : null);
    }
    LOG.info(
        "Shard {} has split at slot {}, in {} ms",
        whole,
        split.at(),
        (System.nanoTime() - startNanos) / 1_000_000);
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
