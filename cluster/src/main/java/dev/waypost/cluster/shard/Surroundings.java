package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.RaftHost;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/// What all the shard replicas on a node share.
///
/// @param checkpointing how many checkpoints are being written
/// @param onChange a replica has opened, closed, split, or gained or lost its ownership
/// @param onFounded a split has written the files of the group with this name
public record Surroundings(
    Rest rest,
    RaftHost raft,
    CatalogSource catalog,
    SegmentTransfer segments,
    DiskSpace disk,
    Ownership.Factory owners,
    ShardMetrics metrics,
    Cores cores,
    AtomicInteger checkpointing,
    Runnable onChange,
    Consumer<String> onFounded) {}
