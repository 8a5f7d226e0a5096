package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/// Three nodes with one core and a 2 GB heap each, an operator with an ordinary key that is to
/// overload them, and a [Bystander]. `-Dwaypost.cpus=4,5,6` chooses the cores, and `-Dwaypost.warm`
/// the seconds before an abuse.
final class AbuseStage implements AutoCloseable {
  static final String ABUSER = "abuser";
  static final Duration PATIENCE = Duration.ofMinutes(20);
  static final double LON = 21;
  static final double LAT_INSIDE = 52;
  static final double LAT_OUTSIDE = 52.01;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("waypost.warm", 15));

  /// Sets of three cores that no stage is using, so that tests can run side by side.
  private static final BlockingQueue<List<Integer>> FREE_CORES = coreSets();

  /// What the abuser does while the bystander is timed.
  interface Abuse {
    void run() throws Exception;
  }

  private final List<Integer> cores;
  private final LocalCluster cluster;
  private final WaypostClient admin;
  private final String key;
  private final WaypostClient abuser;
  private final Bystander bystander;

  /// @param strict whether the abuser is a strict operator
  AbuseStage(Path folder, boolean strict) throws Exception {
    this(folder, strict, "2g");
  }

  AbuseStage(Path folder, boolean strict, String heap) throws Exception {
    cores = FREE_CORES.take();
    cluster =
        LocalCluster.onFreePorts(folder, 3, 3)
            .withJavaOptions(List.of("-Xmx" + heap, "-Xlog:gc:" + folder.resolve("gc-%p.log")))
            .withCommandPrefix(
                node -> List.of("taskset", "-c", "" + cores.get(node % cores.size())));
    try {
      cluster.start().awaitSettled();
      admin = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE));
      key = createOperator(ABUSER, strict);
      abuser = connect(key, PATIENCE);
      bystander = new Bystander(connect(createOperator("bystander", true), PATIENCE), "bystander");
      Thread.sleep(WARM_UP);
    } catch (Exception e) {
      cluster.close();
      FREE_CORES.add(cores);
      throw e;
    }
  }

  /// From the last that this process may use, unless they are given.
  private static BlockingQueue<List<Integer>> coreSets() {
    List<String> status;
    try {
      status = Files.readAllLines(Path.of("/proc/self/status"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String allowed =
        status.stream()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .map(line -> line.substring(line.indexOf(':') + 1).strip())
            .findAny()
            .orElse("0");
    List<Integer> all =
        Arrays.stream(System.getProperty("waypost.cpus", allowed).split(",", -1))
            .map(range -> Arrays.stream(range.split("-", -1)).mapToInt(Integer::parseInt).toArray())
            .flatMapToInt(ends -> IntStream.rangeClosed(ends[0], ends[ends.length - 1]))
            .boxed()
            .toList()
            .reversed();
    return new LinkedBlockingQueue<>(
        all.stream().gather(Gatherers.windowFixed(3)).limit(Math.max(1, all.size() / 3)).toList());
  }

  private String createOperator(String name, boolean strict) throws IOException {
    String body = "{\"name\": \"%s\", \"strict\": %b}".formatted(name, strict);
    return JSON.readTree(admin.http().post("/v1/operators", body)).required("key").asText();
  }

  private WaypostClient connect(String as, Duration patience) {
    return WaypostClient.connect(ClientOptions.of(cluster.urls(), as).withPatience(patience));
  }

  /// A zone that holds [#LAT_INSIDE] and not [#LAT_OUTSIDE], as one line.
  static String circle(String id) {
    return """
        {"type": "Feature", "id": "%s", "properties": {"radius_m": 200}, \
        "geometry": {"type": "Point", "coordinates": [21, 52]}}
        """
        .formatted(id);
  }

  LocalCluster cluster() {
    return cluster;
  }

  WaypostClient admin() {
    return admin;
  }

  /// The abuser's client, which retries whatever may pass.
  WaypostClient abuser() {
    return abuser;
  }

  /// Another, which gives up after this long.
  WaypostClient abuser(Duration patience) {
    return connect(key, patience);
  }

  String abusersKey() {
    return key;
  }

  /// Runs an abuse, prints the bystander's delays meanwhile, and checks that no node has died.
  void during(String name, Abuse abuse) throws Exception {
    int from = bystander.now();
    abuse.run();
    assertAllRunning();
    System.out.println(
        "Bystander during " + name + ": " + bystander.delays(from, bystander.now() + 1));
  }

  /// Kills all the nodes at once and starts them again.
  void restart() throws Exception {
    assertAllRunning();
    cluster.close();
    long began = System.nanoTime();
    cluster.start().awaitServing();
    bystander.delays(0, bystander.now() + 1);
    System.out.println(
        "Serving " + (System.nanoTime() - began) / 1_000_000_000 + " s after a restart");
  }

  /// Waits until all that the abuser has had acknowledged is judged.
  void awaitJudged() {
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> get("/v1/settled").required("settled").asBoolean());
  }

  /// How much of a limit the abuser has used.
  long used(String limit) throws IOException {
    return get("/v1/operators/abuser/limits").at("/limits/" + limit + "/used").asLong();
  }

  JsonNode get(String path) throws IOException {
    return JSON.readTree(abuser.http().get(path));
  }

  /// The end of each test: the nodes live, and the bystander has had every alert once.
  void assertUnharmed() {
    bystander.assertServed();
    assertAllRunning();
  }

  private void assertAllRunning() {
    assertThat(cluster.nodes()).allMatch(LocalNode::isRunning, "is running");
  }

  @Override
  public void close() {
    cluster.close();
    FREE_CORES.add(cores);
    bystander.close();
    abuser.close();
    admin.close();
  }
}
