package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.cluster.Node;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.model.DeviceKey;
import dev.waypost.server.Porch;
import dev.waypost.server.Server;
import dev.waypost.server.ServerOptions;
import dev.waypost.server.sink.SinkNetworks;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;

/// Whole nodes in this JVM, so that a test can use their interfaces and also see their shards.
final class InProcessNodes implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  record Outcome(int exitCode, String err) {}

  private final JoinSecret secret = JoinSecret.random();
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private final String url;
  private final String urlsOfAll;
  private final WaypostClient client;

  InProcessNodes(Path root, int count) throws Exception {
    this(root, count, null);
  }

  /// @param backup what to restore, which as many nodes took
  InProcessNodes(Path root, int count, @Nullable ObjectStore backup) throws Exception {
    this(root, count, backup, null);
  }

  InProcessNodes(Path root, int count, @Nullable ObjectStore backup, @Nullable Path erasures)
      throws Exception {
    // With fewer, the cluster would split them.
    int shards = 3 * count;
    int port = FreePorts.find(count * Address.PORTS);
    List<Address> all =
        IntStream.range(0, count)
            .mapToObj(i -> new Address("127.0.0.1", port + i * Address.PORTS))
            .toList();
    List<Callable<Boolean>> starts = new ArrayList<>();
    for (Address own : all) {
      var config =
          new NodeConfig(
              own, own, all, secret, "", count, shards, PATIENCE, backup, erasures, null, false);
      starts.add(() -> start(root.resolve("node-" + own.port()), config));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (var started : threads.invokeAll(starts)) {
        started.get();
      }
    }
    url = "http://127.0.0.1:" + port;
    urlsOfAll =
        String.join(",", all.stream().map(own -> "http://127.0.0.1:" + own.port()).toList());
    client = WaypostClient.connect(ClientOptions.of(url, secret.adminKey()));
    parts.push(client);
    await().until(() -> owned().size() == shards);
  }

  private boolean start(Path root, NodeConfig config) throws IOException, InterruptedException {
    DataFolder folder = DataFolder.lock(root);
    parts.push(folder);
    Node node = Node.start(folder, config);
    parts.push(node);
    nodes.add(node);
    var networks = new SinkNetworks(List.of("loopback"));
    var options = new ServerOptions(null, null, null, networks);
    parts.push(Server.start(node, options, Porch.open(node.config().listen(), options)));
    return true;
  }

  /// Adds a node to the cluster.
  Node grow(Path root) throws IOException, InterruptedException {
    var own = new Address("127.0.0.1", FreePorts.find(Address.PORTS));
    start(root, NodeConfig.of(own, List.of(first().config().listen()), secret));
    return nodes.getLast();
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(PATIENCE).pollInterval(Duration.ofMillis(50));
  }

  Node first() {
    return nodes.getFirst();
  }

  List<Shard> owned() {
    return nodes.stream()
        .flatMap(node -> node.shards().local().stream())
        .filter(Shard::isOwner)
        .toList();
  }

  double gauge(String name) {
    return nodes.getLast().registry().get(name).gauge().value();
  }

  /// The replicas of a device's shard.
  List<Shard> replicasOf(String device) {
    return nodes.stream()
        .flatMap(node -> node.shards().local().stream())
        .filter(shard -> shard.slots().contains(DeviceKey.slot("acme", device)))
        .toList();
  }

  Shard ownerOf(String device) {
    return await()
        .until(
            () -> replicasOf(device).stream().filter(Shard::isOwner).findAny(), Optional::isPresent)
        .orElseThrow();
  }

  WaypostClient client() {
    return client;
  }

  /// With the admin key, and every node's address.
  WaypostClient clientOfAll() {
    return WaypostClient.connect(ClientOptions.of(urlsOfAll, secret.adminKey()));
  }

  /// With the admin key, and little patience.
  WaypostClient impatientClient() {
    return client(Duration.ofMillis(100));
  }

  WaypostClient client(Duration patience) {
    return WaypostClient.connect(ClientOptions.of(url, secret.adminKey()).withPatience(patience));
  }

  /// With a new key of an operator.
  WaypostClient clientOf(String operator) throws IOException {
    String key =
        JSON.readTree(client.http().post("/v1/keys?operator=" + operator, "{}"))
            .required("key")
            .asText();
    var own = WaypostClient.connect(ClientOptions.of(url, key));
    parts.push(own);
    return own;
  }

  static void assertRefused(int status, String cause, ThrowingCallable request) {
    assertThatThrownBy(request)
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(
            WaypostException.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  /// A request of the operator `acme`. The body may have single quotes for double ones.
  JsonNode call(String method, String path, String body) throws IOException {
    String query =
        path.matches("retention|cluster|(backup|operators)/.*")
            ? ""
            : (path.contains("?") ? "&" : "?") + "operator=acme";
    byte[] bytes = body.replace('\'', '"').getBytes(UTF_8);
    return JSON.readTree(
        client.http().send(method, "/v1/" + path + query, "application/json", bytes).body());
  }

  JsonNode get(String path) throws IOException {
    return call("GET", path, "");
  }

  /// For every operator.
  JsonNode getOfAll(String path) throws IOException {
    return JSON.readTree(
        client.http().send("GET", "/v1/" + path, "application/json", new byte[0]).body());
  }

  /// The head and the body, with one character for each byte.
  String getOverHttp10(String path) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), URI.create(url).getPort())) {
      String request =
          "GET /v1/"
              + path
              + " HTTP/1.0\r\nAuthorization: Bearer "
              + secret.adminKey()
              + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  /// Saves a circle at 52, 21.
  void putZone(String id, String moreProperties) throws IOException {
    call(
        "PUT",
        "zones/" + id,
        """
        {'type': 'Feature', 'properties': {'radius_m': 500, %s},
         'geometry': {'type': 'Point', 'coordinates': [21, 52]}}"""
            .formatted(moreProperties));
  }

  /// Sends a position in the zones.
  void park(String device) throws IOException {
    call("POST", "positions", parked(device));
  }

  /// As [#park], but does not wait out a refusal.
  void parkAtOnce(String device) {
    try (var impatient = impatientClient()) {
      impatient.http().post("/v1/positions?operator=acme", parked(device));
    }
  }

  private static String parked(String device) {
    return "{\"device\": \"%s\", \"seq\": 1, \"lat\": 52, \"lon\": 21}".formatted(device);
  }

  /// The body for a sink that is never to deliver anything. The node itself would refuse it.
  String unusedWebhook(String moreMembers) {
    return "{'url': '%s/never-called'%s}".formatted(url, moreMembers);
  }

  String url() {
    return url;
  }

  Outcome run(String... words) {
    return runVia(url, words);
  }

  Outcome runVia(String address, String... words) {
    String[] args =
        Stream.concat(Stream.of(words), Stream.of("--url", address, "--key", secret.adminKey()))
            .toArray(String[]::new);
    var err = new StringWriter();
    int exitCode = Main.commandLine(args).setErr(new PrintWriter(err, true)).execute(args);
    return new Outcome(exitCode, err.toString());
  }

  @Override
  public void close() {
    parts.forEach(part -> assertThatCode(part::close).doesNotThrowAnyException());
    parts.clear();
  }
}
