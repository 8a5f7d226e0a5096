package dev.waypost.fleet.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Node processes on this machine, with all their files under one folder:
///
/// ```
/// cluster.properties  env  secret  node-0/  node-0.log  node-0.pid  node-1/ ...
/// ```
///
/// The nodes outlive this object unless it is closed.
public final class LocalCluster implements AutoCloseable {
  /// Node `i` serves HTTP on the first port plus `i` times this.
  public static final int PORT_STEP = 10;

  /// The system property that makes [#close] fail if any replicas' digests have differed. The nodes
  /// mend that by themselves, so a test would not notice.
  private static final String REPLICAS_MUST_AGREE = "waypost.replicasMustAgree";

  private static final Pattern DIVERGENCE = Pattern.compile("The replicas of \\S+ differ");
  private static final String SETTINGS = "cluster.properties";
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int BINARY_PORT_OFFSET = 1;
  private static final int PEER_PORT_OFFSET = 2;
  private static final int MAX_JOIN_ADDRESSES = 7;

  /// A node that has waited this long for others to join counts as started.
  private static final Duration WAITING_COUNTS_AFTER = Duration.ofSeconds(15);

  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path folder;
  private final int port;
  private int size;
  private List<String> javaOptions = List.of();
  private IntFunction<List<String>> nodeArguments = _ -> List.of();
  private IntFunction<List<String>> commandPrefix = _ -> List.of();
  private @Nullable Path certificate;

  private LocalCluster(Path folder, int size, int port) throws IOException {
    this.folder = folder.toRealPath();
    this.size = size;
    this.port = port;
  }

  /// A cluster in `folder`, with room among its ports to grow to `mostNodes`. Starts nothing.
  public static LocalCluster onFreePorts(Path folder, int nodes, int mostNodes) throws IOException {
    return at(folder, nodes, FreePorts.find(mostNodes * PORT_STEP));
  }

  /// A cluster in `folder`, new or not. Starts nothing.
  public static LocalCluster at(Path folder, int nodes, int port) throws IOException {
    if (nodes < 1 || port < 1 || port + (long) nodes * PORT_STEP > 65_536) {
      throw new IllegalArgumentException(
          "expected at least one node and ports from 1 to 65535, found %d nodes from port %d"
              .formatted(nodes, port));
    }
    return new LocalCluster(Files.createDirectories(folder), nodes, port);
  }

  /// The cluster that was last started in `folder`.
  public static Optional<LocalCluster> find(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(SETTINGS))) {
      return Optional.empty();
    }
    Properties settings = new Properties();
    try (Reader reader = Files.newBufferedReader(folder.resolve(SETTINGS))) {
      settings.load(reader);
    }
    return Optional.of(
        at(
            folder,
            Integer.parseInt(settings.getProperty("nodes", "0").strip()),
            Integer.parseInt(settings.getProperty("port", "0").strip())));
  }

  /// JVM options for nodes started from now on. They override the defaults and `WAYPOST_JAVA_OPTS`.
  public LocalCluster withJavaOptions(List<String> options) {
    javaOptions = List.copyOf(options);
    return this;
  }

  /// More arguments for `waypost node`, by node index.
  public LocalCluster withNodeArguments(IntFunction<List<String>> arguments) {
    nodeArguments = arguments;
    return this;
  }

  /// Says that the nodes' arguments have them serve TLS with this certificate.
  public LocalCluster withCertificate(Path pem) {
    certificate = pem;
    return this;
  }

  /// Words before `java`, such as `taskset -c 0-3`. The program must `exec` the rest.
  public LocalCluster withCommandPrefix(IntFunction<List<String>> prefix) {
    commandPrefix = prefix;
    return this;
  }

  /// Gives a new cluster this join secret, and keeps it for later starts.
  public LocalCluster withSecret(String secret) throws IOException {
    Path kept = folder.resolve("secret");
    if (!Files.exists(kept)) {
      writePrivate("secret", secret + "\n");
    } else if (!Files.readString(kept).strip().equals(secret)) {
      throw new IllegalArgumentException(
          folder
              + " already has another join secret; to change it, restore a backup into a new folder");
    }
    return this;
  }

  /// Makes room for more nodes, without starting them. Never shrinks.
  public LocalCluster growTo(int nodes) {
    size = Math.max(size, nodes);
    return this;
  }

  public Path folder() {
    return folder;
  }

  public int size() {
    return size;
  }

  public LocalNode node(int index) {
    if (index < 0 || index >= size) {
      throw new IllegalArgumentException(
          "expected a node from 0 to " + (size - 1) + ", found " + index);
    }
    String scheme = certificate == null ? "http" : "https";
    return new LocalNode(folder, index, scheme, "127.0.0.1", port + PORT_STEP * index);
  }

  public List<LocalNode> nodes() {
    return IntStream.range(0, size).mapToObj(this::node).toList();
  }

  public boolean isRunning() {
    return nodes().stream().anyMatch(LocalNode::isRunning);
  }

  /// Every node's URL, as `WAYPOST_URL` holds them.
  public String urls() {
    return nodes().stream().map(LocalNode::url).collect(joining(","));
  }

  /// Known once a node has started.
  public String adminKey() throws IOException {
    return Files.readString(folder.resolve("admin.key")).strip();
  }

  public ClientOptions clientOptions() throws IOException {
    return clientOptions(urls());
  }

  private ClientOptions clientOptions(String urls) throws IOException {
    ClientOptions options = ClientOptions.of(urls, adminKey());
    return certificate == null ? options : options.trusting(certificate);
  }

  /// Starts these nodes, or all if none is given, unless they are running. Returns once they have
  /// started, which may be before they serve.
  public LocalCluster start(int... indexes) throws IOException, InterruptedException {
    List<LocalNode> chosen =
        indexes.length == 0
            ? nodes()
            : Arrays.stream(indexes).sorted().distinct().mapToObj(this::node).toList();
    boolean founding = !Files.exists(folder.resolve("admin.key"));
    if (!Files.exists(folder.resolve("secret"))) {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      writePrivate("secret", HexFormat.of().formatHex(secret) + "\n");
    }
    Files.writeString(folder.resolve(SETTINGS), "nodes=%d\nport=%d\n".formatted(size, port));
    Map<LocalNode, Process> started = new LinkedHashMap<>();
    for (LocalNode node : chosen) {
      if (!node.isRunning()) {
        if (!node.awaitFreePort()) {
          throw new IOException(node + " needs port " + node.port() + ", which is in use");
        }
        List<String> command = command(node, founding ? chosen : nodes(), founding);
        started.put(node, node.launch(command, environment()));
      }
    }
    long startNanos = System.nanoTime();
    for (var entry : started.entrySet()) {
      boolean restores =
          nodeArguments.apply(entry.getKey().index()).stream()
              .anyMatch(argument -> argument.startsWith("--restore"));
      awaitStart(entry.getKey(), entry.getValue(), startNanos, restores);
    }
    writePrivate("admin.key", newestAdminKey());
    writePrivate(
        "env", "export WAYPOST_URL=%s\nexport WAYPOST_KEY=%s\n".formatted(urls(), adminKey()));
    return this;
  }

  /// The answer to `GET /v1/cluster` from a running node.
  public JsonNode status() throws IOException {
    String running =
        nodes().stream().filter(LocalNode::isRunning).map(LocalNode::url).collect(joining(","));
    if (running.isEmpty()) {
      throw new IOException("no node is running in " + folder);
    }
    ClientOptions options = clientOptions(running).withPatience(Duration.ofSeconds(10));
    try (WaypostClient client = WaypostClient.connect(options)) {
      return JSON.readTree(client.http().get("/v1/cluster"));
    }
  }

  /// A node's entry in [#status], if it is up.
  public Optional<JsonNode> statusOf(LocalNode node) throws IOException {
    return entryOf(node, status());
  }

  /// Waits until every running node is a member and every group has an owner.
  public LocalCluster awaitServing() throws IOException, InterruptedException {
    return await("serve", status -> status.path("serving").asBoolean() && seesAllRunning(status));
  }

  /// Waits until, besides, every replica is up and current, so that any one node may stop.
  public LocalCluster awaitHealthy() throws IOException, InterruptedException {
    return await("recover", status -> status.path("healthy").asBoolean() && seesAllRunning(status));
  }

  /// Waits until, besides, nothing is left to move and owners are spread evenly.
  public LocalCluster awaitSettled() throws IOException, InterruptedException {
    return await("settle", status -> status.path("settled").asBoolean() && seesAllRunning(status));
  }

  /// Waits up to three minutes for a condition on [#status]. `goal` completes "did not ...".
  public LocalCluster await(String goal, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    String last = "";
    for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); ) {
      try {
        JsonNode status = status();
        if (condition.test(status)) {
          return this;
        }
        last = status.path("problems").toString();
      } catch (WaypostException e) {
        last = String.valueOf(e.getMessage());
      }
      Thread.sleep(200);
    }
    throw new IOException("the cluster in %s did not %s: %s".formatted(folder, goal, last));
  }

  /// Stops every node in an orderly way.
  public void stop() throws InterruptedException {
    nodes().forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
    for (LocalNode node : nodes()) {
      node.stop();
    }
  }

  /// Kills every node at once, and keeps their files.
  @Override
  public void close() {
    nodes().forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    try {
      for (LocalNode node : nodes()) {
        node.kill();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (Boolean.getBoolean(REPLICAS_MUST_AGREE)) {
      nodes().forEach(LocalCluster::requireNoDivergence);
    }
  }

  private static void requireNoDivergence(LocalNode node) {
    try (Stream<String> log =
        Files.exists(node.logFile()) ? Files.lines(node.logFile(), ISO_8859_1) : Stream.empty()) {
      Optional<String> found = log.filter(DIVERGENCE.asPredicate()).findFirst();
      if (found.isPresent()) {
        throw new IllegalStateException(
            "expected equal replicas, but " + node + " logged: " + found.get());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Later keys sort last. A node that was down during a rotation still has an earlier one.
  private String newestAdminKey() throws IOException {
    NavigableSet<String> keys = new TreeSet<>();
    for (LocalNode node : nodes()) {
      Path file = node.dataFolder().resolve("admin.key");
      if (Files.exists(file)) {
        keys.add(Files.readString(file));
      }
    }
    return keys.last();
  }

  private boolean seesAllRunning(JsonNode status) {
    return nodes().stream()
        .filter(LocalNode::isRunning)
        .allMatch(node -> entryOf(node, status).isPresent());
  }

  private static Optional<JsonNode> entryOf(LocalNode node, JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(entry -> entry.path("listen").asText().equals(node.address()))
        .findAny();
  }

  private List<String> command(LocalNode node, List<LocalNode> others, boolean founding) {
    List<String> command = new ArrayList<>(commandPrefix.apply(node.index()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:MaxRAMPercentage=" + Math.clamp(60 / size, 1, 25));
    String fromEnvironment =
        System.getenv().getOrDefault("WAYPOST_NODE_JAVA_OPTS", "")
            + " "
            + System.getenv().getOrDefault("WAYPOST_JAVA_OPTS", "");
    Arrays.stream(fromEnvironment.split("\\s+")).filter(s -> !s.isEmpty()).forEach(command::add);
    command.addAll(javaOptions);
    command.addAll(List.of("dev.waypost.cli.Main", "node"));
    command.addAll(List.of("--data", node.dataFolder().toString(), "--listen", node.address()));
    command.addAll(List.of("--secret-file", folder.resolve("secret").toString()));
    command.addAll(List.of("--sink-networks", "loopback"));
    command.add("--join");
    command.add(
        others.stream().limit(MAX_JOIN_ADDRESSES).map(LocalNode::address).collect(joining(",")));
    List<String> given = nodeArguments.apply(node.index());
    if (founding && given.stream().noneMatch(argument -> argument.startsWith("--initial-nodes"))) {
      command.addAll(List.of("--initial-nodes", Integer.toString(others.size())));
    }
    command.addAll(given);
    return command;
  }

  /// The class path stays off the command line, of which the JDK reads only the first 4 KiB.
  private static Map<String, String> environment() {
    return Map.of(
        "CLASSPATH", System.getProperty("waypost.jar", System.getProperty("java.class.path")));
  }

  /// A node that knows its cluster waits for nobody, and has its admin key only once it serves. Its
  /// HTTP port opens before that, and its binary port then.
  ///
  /// @param restores whether it may be reading a backup, which can take any time
  static void awaitStart(LocalNode node, Process process, long startNanos, boolean restores)
      throws IOException, InterruptedException {
    while (!node.listensOn(BINARY_PORT_OFFSET)) {
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (!process.isAlive() || (!restores && waited.compareTo(PATIENCE) > 0)) {
        throw new IOException(
            "%s did not start. The end of %s:\n%s".formatted(node, node.logFile(), node.logTail()));
      }
      if (waited.compareTo(WAITING_COUNTS_AFTER) > 0
          && node.listensOn(PEER_PORT_OFFSET)
          && !Files.exists(node.dataFolder().resolve("state/control-view"))) {
        return;
      }
      Thread.sleep(50);
    }
  }

  private void writePrivate(String name, String text) throws IOException {
    DurableFiles.write(
        folder.resolve(name),
        out -> out.write(text.getBytes(StandardCharsets.UTF_8)),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
