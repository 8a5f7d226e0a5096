package dev.waypost.cluster.shard;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.model.HeapPlan;
import dev.waypost.store.ArchiveReads;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What all the shard replicas on a node share.
///
/// @param limited the operators that have limits of their own
/// @param helping has the threads of the [Helpers]
/// @param onChange a replica has opened, closed, split, or gained or lost its ownership
/// @param onFounded a split has written the files of the group with this name
public record Surroundings(
    NodeId self,
    RaftHost raft,
    CatalogSource catalog,
    SegmentTransfer segments,
    ArchiveReads archive,
    RoleOrders roles,
    DiskSpace disk,
    Ownership.Factory owners,
    ShardMetrics metrics,
    Cores cores,
    HeapPlan heap,
    Supplier<Set<String>> limited,
    Executor helping,
    Runnable onChange,
    BiConsumer<String, @Nullable Inheritance> onFounded) {}
