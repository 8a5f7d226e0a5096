package dev.waypost.cli;

import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a node finds and faces the other nodes.
final class NodeFlags {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "HTTP; the next three ports serve the binary protocol, other nodes and MQTT. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:7400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where nodes and clients reach this one. Default: as --listen.")
  private @Nullable String advertise;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT,...",
      description =
          "Nodes of the cluster, perhaps including this one. If all are new and name each other,"
              + " they found it. Without --join, a new node founds a cluster alone, if it makes"
              + " its own secret, or is on the loopback with no member's folder beside it.")
  private String join = "";

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "Holds the cluster's join secret. Default: $WAYPOST_SECRET, else the one in DIR, else"
              + " a node that founds alone makes one.")
  private @Nullable Path secretFile;

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "What fails together with this node. Replicas are spread across racks.")
  private String rack = "";

  @Option(
      names = "--rebuild-after",
      paramLabel = "DURATION",
      description = "How long a node may be silent before its replicas are rebuilt. Default: 60s.")
  private Duration rebuildAfter = NodeConfig.DEFAULT_REBUILD_AFTER;

  @Option(
      names = "--initial-nodes",
      paramLabel = "N",
      description = "When founding, wait until this many nodes are there.")
  private int initialNodes = 1;

  @Option(
      names = "--initial-shards",
      paramLabel = "N",
      description = "When founding, start with this many shards. Default: 2 a node, at least 6.")
  private int initialShards;

  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description =
          "When founding, start from this folder or s3://BUCKET/PATH. Every founder needs it.")
  private @Nullable ObjectStore restore;

  @Option(
      names = "--erasures",
      paramLabel = "FILE",
      description =
          "With --restore: erase these before serving. It is what 'waypost erasures list' printed.")
  private @Nullable Path erasures;

  @Option(
      names = "--restore-archive",
      paramLabel = "URL",
      description =
          "With --restore: put archived history in this s3://BUCKET/PATH, and not on the disks.")
  private @Nullable String restoreArchive;

  /// It keeps a copy of a cluster from deleting the original's archive. It is off since it makes
  /// deletions wait after each power cut; turn it on where virtual disks all have one serial
  /// number. See journal/waiting-for-an-administrator.md.
  @Option(
      names = "--same-serials",
      description =
          "A copy of this node's disk would have its serial number. After all machines have booted,"
              + " nothing is then deleted from the archive until you confirm it.")
  private boolean sameSerials;

  NodeConfig config(DataFolder folder) throws IOException {
    Address bound = Address.parse(listen);
    Address reached = advertise == null ? bound : Address.parse(advertise);
    if (isWildcard(reached)) {
      throw new IllegalArgumentException(
          "other nodes cannot reach " + reached + "; give this machine's address as --advertise");
    }
    if (initialShards < 0 || initialShards > SlotRange.SLOTS) {
      throw new IllegalArgumentException("--initial-shards must be from 1 to " + SlotRange.SLOTS);
    }
    if (erasures != null && restore == null) {
      throw new IllegalArgumentException("--erasures goes with --restore");
    }
    if (restoreArchive != null && restore == null) {
      throw new IllegalArgumentException("--restore-archive goes with --restore");
    }
    List<Address> others =
        Arrays.stream(join.split(",")).filter(s -> !s.isBlank()).map(Address::parse).toList();
    return new NodeConfig(
        bound,
        reached,
        others,
        secret(folder, others.stream().allMatch(reached::equals)),
        rack.strip(),
        initialNodes,
        initialShards,
        rebuildAfter,
        restore,
        erasures,
        restoreArchive == null ? null : new BucketStore(restoreArchive).toString(),
        sameSerials);
  }

  private JoinSecret secret(DataFolder folder, boolean alone) throws IOException {
    String given =
        secretFile != null ? Files.readString(secretFile) : System.getenv("WAYPOST_SECRET");
    Optional<JoinSecret> secret =
        given != null ? Optional.of(new JoinSecret(given)) : folder.secret();
    if (secret.isEmpty() && !alone) {
      throw new IllegalArgumentException(
          "--join needs the cluster's join secret, from --secret-file or $WAYPOST_SECRET. Every"
              + " node keeps it in DIR/secret. For a new cluster: openssl rand -hex 32 > secret");
    }
    return secret.orElseGet(JoinSecret::random);
  }

  private static boolean isWildcard(Address address) {
    try {
      return InetAddress.getByName(address.host()).isAnyLocalAddress();
    } catch (UnknownHostException _) {
      return false;
    }
  }
}
