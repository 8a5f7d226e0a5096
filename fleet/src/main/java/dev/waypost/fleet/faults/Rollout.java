package dev.waypost.fleet.faults;

import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/// Restarts nodes as a StatefulSet does: one at a time, as soon as all say that they are ready, and
/// with a change of mode to every file, as `fsGroup` makes at each mount.
record Rollout(LocalCluster cluster, Consumer<String> log) {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  /// Fails if a node takes its own folder for a copy.
  void restart(List<LocalNode> nodes) throws IOException, InterruptedException {
    awaitReady(nodes);
    for (LocalNode node : nodes.reversed()) {
      int setAside = foldersSetAside(node);
      log.accept("rolling " + node);
      node.stop();
      Process chmod =
          new ProcessBuilder("chmod", "-R", "g+rwX", node.dataFolder().toString())
              .inheritIO()
              .start();
      if (chmod.waitFor() != 0) {
        throw new IOException("could not change the mode of " + node.dataFolder());
      }
      cluster.start(node.index());
      awaitReady(nodes);
      if (foldersSetAside(node) > setAside) {
        throw new IOException("the rollout made " + node + " set its data aside");
      }
    }
    log.accept("every node is ready");
  }

  private static int foldersSetAside(LocalNode node) throws IOException {
    Path folder = node.dataFolder().resolve("set-aside");
    return Files.exists(folder) ? DurableFiles.list(folder).size() : 0;
  }

  private static void awaitReady(List<LocalNode> nodes) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (LocalNode node : nodes) {
        while (!isReady(node, http)) {
          if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
            throw new IOException(
                node + " did not get ready. The end of its log:\n" + node.logTail());
          }
          Thread.sleep(PROBE_INTERVAL);
        }
      }
    }
  }

  private static boolean isReady(LocalNode node, HttpClient http) throws InterruptedException {
    var probe = HttpRequest.newBuilder(URI.create(node.url() + "/readyz")).timeout(PROBE_TIMEOUT);
    try {
      return http.send(probe.build(), BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
