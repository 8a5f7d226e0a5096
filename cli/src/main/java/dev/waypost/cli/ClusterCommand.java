package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.status.ClusterStatus;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.peer.Json;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Run a cluster on this machine, or look after any cluster.")
final class ClusterCommand {
  private static final int DEFAULT_NODES = 3;
  private static final int DEFAULT_PORT = 7400;
  private static final String DIR = "The folder of the local cluster.";
  private static final String NODE = "An id or address from 'cluster status'.";
  private static final String WAIT = "Return only once its replicas have moved.";

  @Command(description = "Start the local nodes that are not running. Then: source DIR/env")
  void up(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description = "Default: 3, or as before. More than before grows the cluster.")
          @Nullable Integer nodes,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              description = "Node i serves HTTP on this plus 10i. Default: 7400, or as before.")
          @Nullable Integer port,
      @Option(
              names = "--only",
              split = ",",
              paramLabel = "I",
              description = "Start only these nodes, counted from 0.")
          int @Nullable [] only,
      @Option(names = "--wait", description = "Return only once every shard serves.") boolean wait,
      @Parameters(paramLabel = "OPTION", description = "After --, options for 'waypost node'.")
          @Nullable List<String> nodeOptions)
      throws IOException, InterruptedException {
    Optional<LocalCluster> before = LocalCluster.find(dir);
    int knownPort = before.map(cluster -> cluster.node(0).port()).orElse(DEFAULT_PORT);
    if (port != null && port != knownPort && before.filter(LocalCluster::isRunning).isPresent()) {
      throw new IllegalArgumentException(
          "this cluster is running from port " + knownPort + "; stop it to change --port");
    }
    int size = Objects.requireNonNullElse(nodes, before.isPresent() ? 1 : DEFAULT_NODES);
    var arguments = new NodeArguments(Objects.requireNonNullElse(nodeOptions, List.of()));
    for (String own : List.of("--data", "--listen", "--join")) {
      if (arguments.value(own).isPresent()) {
        throw new IllegalArgumentException(
            "'cluster up' sets " + own + " itself, from --dir, --port and --nodes");
      }
    }
    Optional<String> secretFile = arguments.take("--secret-file").stream().findFirst();
    LocalCluster cluster =
        LocalCluster.at(dir, size, Objects.requireNonNullElse(port, knownPort))
            .growTo(before.map(LocalCluster::size).orElse(0))
            .withNodeArguments(_ -> arguments.words());
    if (secretFile.isPresent()) {
      cluster.withSecret(new JoinSecret(Files.readString(Path.of(secretFile.get()))).text());
    }
    Path kept = dir.resolve("node-options");
    List<String> asBefore = arguments.keepIn(kept);
    if (!asBefore.isEmpty()) {
      System.err.println("As before, from " + kept + ": " + String.join(", ", asBefore));
    }
    arguments.value("--tls-cert").map(Path::of).ifPresent(cluster::withCertificate);
    cluster.start(only == null ? new int[0] : only);
    if (wait) {
      cluster.awaitServing();
    }
    long running = cluster.nodes().stream().filter(LocalNode::isRunning).count();
    System.err.printf(
        "%d of %s running. To use the cluster: source %s%n",
        running, Words.count(cluster.size(), "node"), dir.resolve("env"));
  }

  @Command(description = "Stop the local nodes. Their data stays.")
  void down(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir)
      throws IOException, InterruptedException {
    LocalCluster.find(dir).orElseThrow(() -> new IOException(dir + " holds no cluster")).stop();
  }

  @Command(description = "Show the nodes and shards, and what needs attention.")
  void status(
      @Option(names = "--json", description = "Print the body of GET /v1/cluster.") boolean json,
      @Mixin ClusterOptions cluster) {
    try (var client = cluster.connect()) {
      String answer = client.http().get("/v1/cluster");
      System.out.println(json ? answer.strip() : StatusText.of(parse(answer)));
    }
  }

  @Command(description = "Move every replica off a node. It stays a member, and relays requests.")
  void drain(
      @Parameters(paramLabel = "NODE", description = NODE) String node,
      @Option(names = "--cancel", description = "Let it take replicas again.") boolean cancel,
      @Option(names = "--wait", description = WAIT) boolean wait,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    setState(cluster, node, cancel ? "active" : "draining", wait && !cancel);
  }

  @Command(
      description = "Move every replica off a node, live or dead, and forget it. It then exits.")
  void remove(
      @Parameters(paramLabel = "NODE", description = NODE) String node,
      @Option(names = "--wait", description = WAIT) boolean wait,
      @Mixin ClusterOptions cluster)
      throws IOException, InterruptedException {
    setState(cluster, node, "leaving", wait);
  }

  @Command(description = "Give your word on what the cluster cannot know, and end its wait.")
  void confirm(
      @Parameters(paramLabel = "WAIT", description = "Its name, from 'cluster status'.")
          String name,
      @Mixin ClusterOptions cluster)
      throws IOException {
    try (var client = cluster.connect()) {
      String path = "/v1/cluster/waits/" + HttpApi.escape(name) + "/confirm";
      boolean ended = Answers.post(client.http(), path, Map.of()).required("ended").asBoolean();
      System.err.println(ended ? "Confirmed." : "Nothing waits for that, so nothing was changed.");
    }
  }

  @Command(
      description = {
        "Go on although data may be lost. Without --confirm, only says what it would do.",
        "Each group without a quorum goes on from its furthest replica, and the nodes that it"
            + " waits for are barred. Use it only when their disks are gone for good."
      })
  int override(
      @Option(
              names = "--data",
              paramLabel = "DIR",
              description =
                  "Instead, vouch that this stopped node's folder is its latest data, although it"
                      + " was copied, restored or had its owner changed.")
          @Nullable Path data,
      @Option(
              names = "--replica",
              paramLabel = "GROUP",
              description =
                  "With --data: only bring back the replica of this group that was set aside.")
          @Nullable String replica,
      @Option(names = "--confirm", description = "Do it.") boolean confirm,
      @Mixin ClusterOptions cluster)
      throws IOException {
    if (data != null) {
      return replica == null ? vouchFor(data, confirm) : bringBack(data, replica, confirm);
    }
    if (replica != null) {
      throw new IllegalArgumentException("--replica needs --data");
    }
    try (var client = cluster.connect()) {
      JsonNode steps =
          Answers.post(client.http(), "/v1/cluster/override", Map.of("confirm", confirm))
              .required("steps");
      steps.forEach(step -> System.out.println(step.asText()));
      if (steps.isEmpty()) {
        System.err.println("Every group has a quorum, so there is nothing to override.");
      } else if (!confirm) {
        System.err.println("Nothing was changed. To do this, add --confirm.");
        return 1;
      } else {
        parse(client.http().get("/v1/cluster")).waits().forEach(w -> System.err.println(w.text()));
      }
      return 0;
    }
  }

  private static int vouchFor(Path data, boolean confirm) throws IOException {
    requireFolder(data);
    if (!confirm) {
      System.err.println(
          "If the node ran after this copy was made, acknowledged positions may be lost."
              + " Nothing was changed. If it did not, add --confirm.");
      return 1;
    }
    try (DataFolder folder = DataFolder.lock(data)) {
      System.err.println(data + " will start as node " + Foothold.vouchFor(folder) + ".");
      return 0;
    }
  }

  private static int bringBack(Path data, String group, boolean confirm) throws IOException {
    requireFolder(data);
    if (!confirm) {
      System.err.println("Nothing was changed. To bring that replica back, add --confirm.");
      return 1;
    }
    try (DataFolder folder = DataFolder.lock(data)) {
      Foothold.bringBack(folder, group);
      System.err.println(
          "Start the node. If " + group + " has no quorum, 'cluster override' can go on from it.");
      return 0;
    }
  }

  private static void requireFolder(Path data) throws IOException {
    if (!Files.isDirectory(data)) {
      throw new IOException(data + " is not a folder");
    }
  }

  private static void setState(ClusterOptions cluster, String node, String state, boolean wait)
      throws IOException, InterruptedException {
    try (var client = cluster.connect()) {
      HttpApi http = client.http();
      String path = "/v1/cluster/nodes/" + HttpApi.escape(node);
      String id = Answers.post(http, path, Map.of("state", state)).required("id").asText();
      System.err.println("Node " + id + " is " + state + ".");
      if (wait) {
        awaitEmpty(http, id);
      }
    }
  }

  private static void awaitEmpty(HttpApi http, String id) throws InterruptedException {
    for (int told = -1; ; Thread.sleep(Duration.ofMillis(500))) {
      Optional<ClusterStatus.Node> found =
          parse(http.get("/v1/cluster")).nodes().stream()
              .filter(member -> member.id().text().equals(id))
              .findAny();
      if (found.isEmpty() || found.get().state().equals("drained")) {
        return;
      }
      if (found.get().state().equals("active")) {
        throw new IllegalStateException("node " + id + " was made active again meanwhile");
      }
      if (found.get().replicas() != told) {
        told = found.get().replicas();
        System.err.println(Words.count(told, "shard") + " left on it.");
      }
    }
  }

  private static ClusterStatus parse(String answer) {
    return Json.read(answer.getBytes(StandardCharsets.UTF_8), ClusterStatus.class);
  }
}
