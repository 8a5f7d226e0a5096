package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.ClientOptions;
import dev.waypost.fleet.local.FreePorts;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// The Helm chart, whose pods run as [LocalPod]s. The test plays the StatefulSet's controller.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ChartIT {
  private static final String LIVE = "livenessProbe";
  private static final String READY = "readinessProbe";
  private static final String VALUES = "-f values.yaml --kube-version 1.35.0 ";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final List<LocalPod> pods = new ArrayList<>();
  private Shell shell;
  private int port;

  @BeforeEach
  void writeValues() throws Exception {
    Programs.require("helm");
    port = FreePorts.find(4);
    shell = new Shell(folder).export("KUBECONFIG", "/dev/null");
    shell.lines("mkdir -p secrets/ours && openssl rand -hex 32 >secrets/ours/secret");
    shell.write(
        "values.yaml",
        """
        image: waypost:test
        joinSecret: ours
        port: %d
        extraArgs: [--initial-shards, 6]
        javaOptions: -XX:MaxRAM=2g -XX:TieredStopAtLevel=1
        """
            .formatted(port));
  }

  @AfterEach
  void killPods() {
    pods.forEach(LocalPod::kill);
  }

  @Test
  void theSettingsOfABucketComeFromTheirSecret() throws Exception {
    assertThat(render("").container().has("envFrom")).isFalse();
    assertThat(render("--set bucketSecret=s3").container().at("/envFrom/0/secretRef/name").asText())
        .isEqualTo("s3");
  }

  @Test
  void aPodHasItsOwnAccountAndGoesByTheCoresThatItRequests() throws Exception {
    assertThat(render("").pod().has("serviceAccountName")).isFalse();
    assertThat(render("--set serviceAccount=s3").pod().path("serviceAccountName").asText())
        .isEqualTo("s3");
    assertThat(render("").container().toString()).contains("-XX:ActiveProcessorCount=2 ");
    assertThat(render("--set resources.requests.cpu=2500m").container().toString())
        .contains("-XX:ActiveProcessorCount=3 ");
    assertThat(render("--set resources.requests.cpu=null").container().toString())
        .doesNotContain("ActiveProcessorCount");
  }

  @Test
  void foundsRollsOutGrowsAndShrinksWithNothingLost() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      found(render(""), http);
      try (var shuttles = new Shuttles(signIn("http"), 20)) {
        shuttles.awaitProgress();
        assertThat(racks()).containsExactly("zone-0", "zone-1", "zone-2");

        List<LocalPod> founders = List.copyOf(pods);
        Chart upgraded = render("--set image=waypost:next");
        apply(upgraded, http);
        assertThat(pods).doesNotContainAnyElementsOf(founders);
        shuttles.awaitProgress();

        List<LocalPod> three = List.copyOf(pods);
        apply(render("--set image=waypost:next,replicas=4"), http);
        await().atMost(Shuttles.PATIENCE).until(() -> status(".settled").contains("true"));
        assertThat(racks()).containsExactly("zone-0", "zone-0", "zone-1", "zone-2");

        shell.export("LAST", address(3)).lines("waypost cluster drain $LAST --wait");
        apply(upgraded, http);
        shell.lines("waypost cluster remove $LAST --wait");
        assertThat(racks()).containsExactly("zone-0", "zone-1", "zone-2");
        assertThat(pods).as("a change of size restarts no pod").isEqualTo(three);

        shuttles.awaitProgress();
        shuttles.assertNothingLostOrRepeated();
      }
    }
  }

  @Test
  void servesOverTlsWherePodsAreNotToldTheirZone() throws Exception {
    shell.lines(
        """
        mkdir secrets/ours-tls && cd secrets/ours-tls
        openssl req -x509 -newkey rsa:2048 -nodes -keyout tls.key -out tls.crt -days 2 \
          -subj /CN=node -addext subjectAltName=IP:127.0.0.1,IP:127.0.0.2,IP:127.0.0.3
        """);
    Path certificate = folder.resolve("secrets/ours-tls/tls.crt");
    var trust = ClientOptions.of(address(0), "").trusting(certificate).tls();
    Chart chart = render("--kube-version 1.30.0 --set tlsSecret=ours-tls");
    for (int i = 0; i < 3; i++) {
      pods.add(new LocalPod(chart, i, "", folder));
    }
    try (HttpClient http = HttpClient.newBuilder().sslContext(trust).build()) {
      pods.forEach(pod -> pod.awaitPassing(LIVE, http));
      apply(chart, http);
    }
    try (var shuttles = new Shuttles(signIn("https").trusting(certificate), 20)) {
      shuttles.awaitProgress();
      shuttles.assertNothingLostOrRepeated();
    }
  }

  @Test
  void podsAreNotRootAndAreSpreadAndEvictedOneAtATime() throws Exception {
    Chart chart = render("");
    JsonNode user = chart.pod().path("securityContext");
    assertThat(user.path("runAsUser").asInt()).isPositive();
    assertThat(user.path("runAsUser") + ":" + user.path("fsGroup"))
        .isEqualTo(LocalPod.dockerfile("USER"));

    JsonNode budget = chart.object("PodDisruptionBudget", Chart.RELEASE).path("spec");
    assertThat(budget.path("maxUnavailable").asInt()).isOne();
    JsonNode labels = chart.statefulSet().requiredAt("/template/metadata/labels");
    assertThat(budget.at("/selector/matchLabels")).isEqualTo(labels);
    assertThat(chart.statefulSet().findValues("matchLabels")).containsOnly(labels);
    assertThat(chart.headlessService().at("/spec/selector")).isEqualTo(labels);
    assertThat(chart.object("Service", Chart.RELEASE).at("/spec/selector")).isEqualTo(labels);

    assertThat(chart.pod().findValuesAsText("topologyKey"))
        .containsExactly("kubernetes.io/hostname", "topology.kubernetes.io/zone");
    assertThat(render("--set zones=false,onePerMachine=false").pod().findValues("topologyKey"))
        .isEmpty();
  }

  @Test
  void refusesValuesThatAreMissingMisspeltOrUnsafe() throws Exception {
    assertThat(refusal("--set joinSecret=")).contains("joinSecret");
    assertThat(refusal("--set replicaCount=5")).contains("replicaCount");
    assertThat(refusal("--set replicas=2")).contains("replicas");
    assertThat(refusal("--set replicas=4 --kube-version 1.34.0")).contains("not told its zone");
  }

  /// Two pods of three are alive but not ready, which is why the chart must start all at once and
  /// name them before they are ready.
  private void found(Chart chart, HttpClient http) throws Exception {
    assertThat(chart.statefulSet().path("podManagementPolicy").asText()).isEqualTo("Parallel");
    assertThat(chart.headlessService().at("/spec/publishNotReadyAddresses").asBoolean()).isTrue();
    pods.add(start(chart, 0));
    pods.add(start(chart, 1));
    for (LocalPod pod : pods) {
      pod.awaitPassing(LIVE, http);
      assertThat(pod.passes(READY, http)).isFalse();
    }
    apply(chart, http);
  }

  /// Changes the size, and then replaces outdated pods from the last to the first, each as soon as
  /// the one before it is ready.
  private void apply(Chart chart, HttpClient http) throws Exception {
    int replicas = chart.statefulSet().path("replicas").asInt();
    while (pods.size() < replicas) {
      pods.add(start(chart, pods.size()));
    }
    while (pods.size() > replicas) {
      pods.getLast().delete();
      pods.removeLast();
    }
    for (int i = replicas - 1; i >= 0; i--) {
      if (pods.get(i).isOutdatedBy(chart)) {
        pods.get(i).delete();
        pods.set(i, start(chart, i));
        pods.get(i).awaitPassing(READY, http);
      }
    }
    pods.forEach(pod -> pod.awaitPassing(READY, http));
  }

  private LocalPod start(Chart chart, int ordinal) throws IOException {
    return new LocalPod(chart, ordinal, "zone-" + ordinal % 3, folder);
  }

  private ClientOptions signIn(String scheme) throws IOException {
    String urls =
        IntStream.range(0, 3)
            .mapToObj(i -> scheme + "://" + address(i))
            .collect(Collectors.joining(","));
    String key = shell.read(Chart.RELEASE + "-0/var/lib/waypost/admin.key").strip();
    shell.export("WAYPOST_URL", urls).export("WAYPOST_KEY", key);
    return ClientOptions.of(urls, key);
  }

  private String address(int ordinal) {
    return LocalPod.host(ordinal) + ":" + port;
  }

  private List<String> racks() throws Exception {
    return status("[.nodes[].rack] | sort[]");
  }

  private List<String> status(String query) throws Exception {
    return shell.lines("waypost cluster status --json | jq -r '%s'".formatted(query));
  }

  private Chart render(String options) throws Exception {
    return Chart.render(shell, VALUES + options);
  }

  private String refusal(String options) throws Exception {
    Shell.Result result = shell.run(Chart.TEMPLATE + VALUES + options);
    assertThat(result.exitCode()).isNotZero();
    return result.err();
  }
}
