package dev.waypost.cli;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.chore.CarrierWatch;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.formats.value.TimeZones;
import dev.waypost.server.Porch;
import dev.waypost.server.Server;
import dev.waypost.server.ServerOptions;
import dev.waypost.server.auth.AdminKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node, until it is stopped or removed from its cluster.",
    footer = {
      "",
      "To found a cluster on three machines, give each the same secret and the same --join:",
      "  waypost node --data /var/lib/waypost --listen 10.0.0.1:7400 --secret-file secret \\",
      "    --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400",
      "Later nodes start the same way. The admin key is in DIR/admin.key."
    })
final class NodeCommand implements Callable<Integer> {
  private static final Duration SLOW_START = Duration.ofMinutes(2);
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(20);

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Where the node keeps everything. An empty folder makes a new node.")
  private Path data;

  @Mixin private NodeFlags flags;
  @Mixin private ServerFlags serverFlags;

  private final Logger log = LoggerFactory.getLogger("node");
  private final CompletableFuture<Void> stopAsked = new CompletableFuture<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile boolean serving;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Chore _ = CarrierWatch.start();
        DataFolder folder = DataFolder.lock(data)) {
      NodeConfig config = flags.config(folder);
      folder.keep(config.secret());
      Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "stop"));
      for (Restart restart; (restart = serve(folder, config)) != null; ) {
        if (restart.distrust() != null) {
          folder.setAside(restart.distrust());
        }
      }
      return 0;
    } finally {
      stopped.countDown();
    }
  }

  /// @param distrust why the node's data cannot be trusted, if that is the cause
  private record Restart(@Nullable String distrust) {}

  /// Returns null if the node is to exit.
  private @Nullable Restart serve(DataFolder folder, NodeConfig config)
      throws IOException, InterruptedException {
    ServerOptions options = serverFlags.options();
    try (Porch porch = Porch.open(config.listen(), options);
        Node node = start(folder, config)) {
      Restart restart;
      try (var _ = Server.start(publishingAdminKey(node, folder), options, porch)) {
        serving = true;
        restart = awaitEnd(node, folder);
      }
      if (restart != null && node.claimed().isDone()) {
        node.bequeath();
      }
      return restart;
    } finally {
      serving = false;
    }
  }

  private @Nullable Restart awaitEnd(Node node, DataFolder folder) throws InterruptedException {
    log.info(
        "Node {} is serving on {}. The admin key is in {}, and the join secret in {}",
        node.peers().self().id(),
        node.config().listen(),
        folder.adminKeyFile(),
        folder.secretFile());
    log.info("Opening hours go by the time zone rules of IANA release {}", TimeZones.RELEASE);
    CompletableFuture<Void> forked = node.catalog().forked();
    CompletableFuture.anyOf(
            stopAsked, node.removed(), node.distrusted(), node.claimed(), node.refused(), forked)
        .join();
    if (node.claimed().isDone()) {
      return new Restart(node.claimed().join());
    }
    if (node.distrusted().isDone()) {
      return new Restart(node.distrusted().join());
    }
    if (forked.isDone() && !stopAsked.isDone()) {
      log.warn("Starting again, to fetch the zone catalog from the other nodes");
      return new Restart(null);
    }
    log.info(node.removed().isDone() ? "Removed from the cluster; stopping" : "Stopping");
    node.handOver();
    return null;
  }

  private static Node start(DataFolder folder, NodeConfig config)
      throws IOException, InterruptedException {
    try (var _ = new StartWatch(folder.root().resolve("slow-start.txt"), SLOW_START)) {
      return Node.start(folder, config);
    }
  }

  /// The file is right before any client is served, and follows each rotation.
  private Node publishingAdminKey(Node node, DataFolder folder) {
    Runnable publish =
        () -> {
          try {
            folder.keepAdminKey(AdminKey.in(node.control().view()).text(node.config().secret()));
          } catch (IOException e) {
            log.warn("Could not write {}", folder.adminKeyFile(), e);
          }
        };
    publish.run();
    node.control().watch(_ -> publish.run());
    return node;
  }

  /// A node that is still starting owns nothing, and may simply be cut short.
  private void stop() {
    stopAsked.complete(null);
    try {
      if (serving && !stopped.await(STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        log.warn("Did not stop within {} s; exiting anyway", STOP_PATIENCE.toSeconds());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
