package dev.waypost.cluster.membership.joining;

import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How a node was started.
///
/// @param listen the address that it binds
/// @param advertise the address at which other nodes and clients reach it
/// @param join where to look for the cluster, or for the nodes to found one with
/// @param rack what fails together with it, or empty
/// @param initialNodes how many nodes a new cluster waits for
/// @param initialShards a new cluster's shards, or 0 to suit its nodes
/// @param rebuildAfter how long a node may be silent before its replicas are rebuilt elsewhere
/// @param restore the place of a backup that a new cluster starts from
/// @param erasures a file of the erasures that were ordered since that backup
/// @param restoreArchive the URL to which that backup's archived history goes, instead of to the
///   disks
/// @param sameSerials whether a copy of its disk may have that disk's serial number
public record NodeConfig(
    Address listen,
    Address advertise,
    List<Address> join,
    JoinSecret secret,
    String rack,
    int initialNodes,
    int initialShards,
    Duration rebuildAfter,
    @Nullable ObjectStore restore,
    @Nullable Path erasures,
    @Nullable String restoreArchive,
    boolean sameSerials) {

  public static final Duration DEFAULT_REBUILD_AFTER = Duration.ofSeconds(60);

  public NodeConfig {
    join = List.copyOf(join);
  }

  public static NodeConfig of(Address listen, List<Address> join, JoinSecret secret) {
    return new NodeConfig(
        listen, listen, join, secret, "", 1, 0, DEFAULT_REBUILD_AFTER, null, null, null, false);
  }
}
