package dev.waypost.e2e;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What each release stored must open whole in this build: a node's folder, and a backup. Each
/// archive in `e2e/stored` also holds the answers that its release gave, and is never remade.
class StoredDataIT {
  private static final Path ARCHIVES = Path.of(System.getProperty("waypost.root"), "e2e/stored");
  static final Path JAR = Path.of(System.getProperty("java.home"), "bin", "jar");

  /// Alerts and positions both show what is presumed, so neither is asked for after the other. An
  /// archive may have further questions, about what was new in its release.
  private static final String EVERYTHING =
      """
      (waypost alerts > alerts & waypost positions | cut -d, -f1-11; wait $!; cat alerts
      waypost zones export; waypost keys list; if [ -f questions ]; then . ./questions; fi) | LC_ALL=C sort""";

  private static final String GO_ON =
      "waypost send next.csv --wait; waypost alerts --from \"$(cat cursor)\" | LC_ALL=C sort";
  private static final String ZONES =
      """
      {"type":"Feature","id":"yard","properties":{"linger_s":60,"tags":["billed"]},"geometry":{"type":"Polygon","coordinates":[[[21,52],[21.02,52],[21.02,52.02],[21,52.02],[21,52]],[[21.001,52.001],[21.002,52.001],[21.002,52.002],[21.001,52.001]]]}}
      {"type":"Feature","id":"Łódź","properties":{"radius_m":300},"geometry":{"type":"Point","coordinates":[21.01,52.01]}}
      {"type":"Feature","id":"Łódź","properties":{"radius_m":500,"linger_s":90},"geometry":{"type":"Point","coordinates":[21.01,52.01]}}
      {"type":"Feature","id":"road","properties":{"radius_m":50},"geometry":{"type":"LineString","coordinates":[[21.01,52.03],[21.01,52.07]]}}
      {"type":"Feature","id":"gone","properties":{"radius_m":50},"geometry":{"type":"Point","coordinates":[20,50]}}
      {"type":"Feature","id":"gone","properties":{},"geometry":null}
      """;

  @TempDir Path folder;

  static List<Path> archives() throws IOException {
    return DurableFiles.list(ARCHIVES);
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("archives")
  void whatAReleaseStoredOpensWholeAndGoesOn(Path archive) throws Exception {
    Shell read = unpack(archive, "read");
    assertThat(onceOpen("read", read, EVERYTHING)).isEqualTo(rewound(read.read("everything")));
    Shell goOn = unpack(archive, "go-on");
    assertThat(onceOpen("go-on", goOn, GO_ON)).isEqualTo(goOn.read("after-cursor"));
    try (var node = restore(folder.resolve("read"), "restored")) {
      read.export("WAYPOST_URL", node.urls());
      assertThat(read.start(EVERYTHING).output()).isEqualTo(rewound(read.read("backed-up")));
    }
  }

  private Shell unpack(Path archive, String name) throws Exception {
    Shell shell = new Shell(folder.resolve(name));
    shell.lines("'%s' -xf '%s'".formatted(JAR, archive));
    shell.lines("waypost cluster override --data node/node-0 --confirm");
    return shell;
  }

  /// Some archives hold a zone edit that reaches silent trucks after 10 s. So each script has a
  /// node of its own, and only its first step depends on the time.
  private String onceOpen(String name, Shell shell, String script) throws Exception {
    try (var node = start(folder.resolve(name).resolve("node"), List.of())) {
      return shell
          .use(node)
          .export("WAYPOST_KEY", shell.read("key").strip())
          .start(script)
          .output();
    }
  }

  /// It runs with the longer form of [CompactionIT].
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0.zip", "0.2.0.zip", "0.3.0.zip"})
  @EnabledIfSystemProperty(named = "waypost.rounds", matches = ".*")
  void whatAReleaseStoredGoesOnAfterACompaction(String archive) throws Exception {
    Shell shell = unpack(ARCHIVES.resolve(archive), "opened");
    try (var node = start(folder.resolve("opened/node"), List.of())) {
      shell
          .use(node)
          .lines(
              """
          waypost retention --positions 1s --alerts 1s --backlog 1s
          while waypost zones history gone --operator acme | grep radius_m; do sleep 0.2; done
          waypost retention --positions none --alerts none""");
      shell.export("WAYPOST_KEY", shell.read("key").strip());
      String expired = shell.read("everything");

      assertThat(shell.lines("waypost send next.csv --wait; waypost alerts | LC_ALL=C sort"))
          .isNotEmpty()
          .isEqualTo(
              shell
                  .read("after-cursor")
                  .lines()
                  .filter(alert -> !expired.contains(alert))
                  .toList());
      assertThat(node.node(0).logFile()).content().contains("to move to the compacted");
    }
  }

  /// Makes one of a release's archives, for `testing/pin-release`.
  ///
  /// The node starts from a backup so that it has checkpoints and segments, and is killed so that
  /// its last entries are only in the log.
  @Test
  @EnabledIfSystemProperty(named = "waypost.release", matches = ".+")
  void storesThisReleasesData() throws Exception {
    String afterCursor =
        store(
            "",
            Map.of(
                "first.csv",
                positions(1, 40, 24),
                "second.csv",
                positions(41, 60, 24),
                "next.csv",
                positions(61, 80, 24)),
            """
            waypost operators create acme > key
            waypost zones import zones.ndjson --operator acme
            waypost send first.csv --operator acme --wait""",
            "waypost send second.csv --wait");
    assertThat(afterCursor)
        .containsPattern("\"exit\".*\"seq\":61,")
        .containsPattern("\"linger\".*\"seq\":61,");
  }

  /// Makes a second, whose trucks are each in the middle of some trouble. It posts their rows,
  /// since `send` would promise that no older ones are to come.
  @Test
  @EnabledIfSystemProperty(named = "waypost.release", matches = ".+")
  void storesThisReleasesUntidyData() throws Exception {
    String post = "curl -fsS -H \"Authorization: Bearer $(cat key)\" \"$WAYPOST_URL/v1/%s\" %s; ";
    String afterCursor =
        store(
            "-untidy",
            Map.of(
                "early.csv",
                    trips("given-up road 1-10", "given-up road 21-25", "retired yard 1-10"),
                "first.csv",
                    trips(
                        "staying yard 1-10",
                        "gap-in-checkpoint road 1-10",
                        "gap-in-checkpoint road 17-22",
                        "restarted road 991-1000",
                        "restarted road 1001-1001"),
                "second.csv",
                    trips(
                        "gap-in-checkpoint road 16-16",
                        "gap-in-tail road 1-10",
                        "gap-in-tail yard 21-22"),
                "next.csv",
                    trips(
                        "staying road 11-12",
                        "gap-in-checkpoint yard 11-15",
                        "gap-in-tail road 11-20",
                        "given-up road 11-12",
                        "given-up yard 13-16",
                        "given-up road 17-20",
                        "restarted yard 1002-1008",
                        "retired yard 1-10")),
            "waypost operators create acme --strict > key; waypost zones import zones.ndjson --operator acme; "
                + post.formatted("positions", "--data-binary @early.csv")
                + post.formatted("devices/retired", "-X DELETE")
                + "sleep 65; "
                + post.formatted("positions", "--data-binary @first.csv")
                + "sleep 5",
            post.formatted("positions", "--data-binary @second.csv") + "true");
    assertThat(afterCursor)
        .contains("staying", "gap-in-checkpoint", "gap-in-tail", "given-up", "restarted")
        .doesNotContain("retired");
  }

  /// Makes a third, with a zone for one truck that ends in the middle of `next.csv`. To 0.3.0 those
  /// properties are plain data, so in its archive all trucks go on visiting the zone.
  @Test
  @EnabledIfSystemProperty(named = "waypost.release", matches = ".+")
  void storesThisReleasesJobs() throws Exception {
    String job =
        """
        {"type":"Feature","id":"job","properties":{"radius_m":300,"only_devices":["truck-7"],"effective_until":"2025-06-15T15:42:00Z"},"geometry":{"type":"Point","coordinates":[21.01,52.01]}}
        """;
    String afterCursor =
        store(
            "-jobs",
            Map.of(
                "job.ndjson",
                job,
                "first.csv",
                positions(57, 60, 24),
                "next.csv",
                positions(61, 80, 24)),
            """
            waypost operators create acme > key
            waypost zones import job.ndjson --operator acme
            waypost send first.csv --operator acme --wait""",
            """
            sed s/job/later-job/ job.ndjson > later.ndjson; waypost zones import later.ndjson
            until waypost alerts | grep later-job; do sleep 1; done""");
    assertThat(afterCursor).contains("truck-7", "\"job\"", "later-job");
  }

  /// Makes a fourth, with opening hours, a lock, and a group that changes before and after the
  /// backup. It has enough trucks for a shard to be cut into slices.
  @Test
  @EnabledIfSystemProperty(named = "waypost.release", matches = ".+")
  void storesThisReleasesHoursAndGroups() throws Exception {
    String gate =
        """
        {"type":"Feature","id":"gate","properties":{"radius_m":300,"locked":true,"opening_hours":{"timezone":"Europe/Warsaw","weekly":["sun 17:00-17:36"]}},"geometry":{"type":"Point","coordinates":[21.01,52.01]}}
        """;
    String afterCursor =
        store(
            "-groups",
            Map.of(
                "gate.ndjson", gate,
                "first.csv", positions(57, 58, 300),
                "second.csv", positions(59, 60, 300),
                "next.csv", positions(61, 62, 300),
                "questions",
                    """
                    waypost groups show parked
                    waypost alerts --group parked --hours out
                    waypost visits totals --by zone --free 10s --hours in
                    """),
            """
            waypost operators create acme --strict > key
            waypost zones import gate.ndjson --operator acme
            waypost groups set parked truck-{1..8} --operator acme
            waypost send first.csv --operator acme --wait
            waypost groups remove parked truck-{1..4} --operator acme""",
            "waypost groups add parked truck-{9..16}; waypost send second.csv --wait");
    assertThat(afterCursor).contains("\"in_hours\":false");
  }

  /// Runs one script before the backup and one after its restore. Returns the alerts of `next.csv`.
  private String store(String suffix, Map<String, String> files, String first, String second)
      throws Exception {
    Path made = folder.resolve("made");
    Shell shell = new Shell(made);
    shell.write("zones.ndjson", ZONES);
    for (var file : files.entrySet()) {
      shell.write(file.getKey(), file.getValue());
    }
    try (var node = start(made.resolve("origin"), List.of())) {
      shell.use(node).lines(first);
      shell.export("KEY", shell.read("key").strip());
      shell.lines(
          """
          waypost backup backup
          export WAYPOST_KEY=$KEY
          %s > backed-up"""
              .formatted(EVERYTHING));
    }
    try (var node = restore(made, "node");
        var client = WaypostClient.connect(node.clientOptions())) {
      String now = client.http().get("/v1/alerts?operator=acme&cursor=now");
      shell.write("cursor", new JsonMapper().readTree(now).required("cursor").asText());
      shell.use(node).export("WAYPOST_KEY", shell.read("key").strip());
      shell.lines(second + "; " + EVERYTHING + " > everything");
    }
    Path archive =
        Files.createDirectories(ARCHIVES)
            .resolve(System.getProperty("waypost.release") + suffix + ".zip");
    shell.lines(
        "'%s' -cMf '%s' node/secret node/node-0 backup key cursor next.csv everything backed-up %s"
            .formatted(JAR, archive, files.containsKey("questions") ? "questions" : ""));
    try (var node = start(made.resolve("node"), List.of())) {
      shell.export("WAYPOST_URL", node.urls()).lines(GO_ON + " > after-cursor");
    }
    shell.lines("'%s' -uMf '%s' after-cursor".formatted(JAR, archive));
    whatAReleaseStoredOpensWholeAndGoesOn(archive);
    return shell.read("after-cursor");
  }

  /// Release 0.1.0 exported the yard's hole counterclockwise, as it was drawn, against RFC 7946.
  private static String rewound(String answers) {
    return answers.replace("[21.002,52.001],[21.002,52.002]", "[21.002,52.002],[21.002,52.001]");
  }

  private static LocalCluster restore(Path parent, String name) throws Exception {
    LocalCluster node =
        start(parent.resolve(name), List.of("--restore", parent.resolve("backup").toString()));
    Waits.confirm(node, "keys", parent);
    return node;
  }

  private static LocalCluster start(Path folder, List<String> arguments) throws Exception {
    return LocalCluster.onFreePorts(folder, 1, 1)
        .withNodeArguments(_ -> arguments)
        .start()
        .awaitServing();
  }

  /// Trucks that stay four positions in the yard and four on the road, each in a phase of its own.
  /// A longer stay would make each move a possible glitch, to be waited for.
  private static String positions(int firstSeq, int lastSeq, int trucks) {
    return IntStream.rangeClosed(firstSeq, lastSeq)
        .boxed()
        .flatMap(seq -> IntStream.range(0, trucks).mapToObj(truck -> position(truck, seq)))
        .collect(joining("", "device,seq,time,lat,lon,accuracy_m\n", ""));
  }

  /// Each stretch names a truck, where it is, and its first and last step of 30 s. Its counter
  /// restarts after step 1000.
  private static String trips(String... stretches) {
    var csv = new StringBuilder("device,seq,time,lat,lon\n");
    for (String stretch : stretches) {
      String[] words = stretch.split(" ", -1);
      String[] steps = words[2].split("-", -1);
      String lat = words[1].equals("yard") ? "52.01" : "52.05";
      for (int step = Integer.parseInt(steps[0]); step <= Integer.parseInt(steps[1]); step++) {
        csv.append(
            "%s,%d,%d,%s,21.01\n"
                .formatted(
                    words[0], step > 1000 ? step - 1000 : step, 1_750_000_000 + 30 * step, lat));
      }
    }
    return csv.toString();
  }

  private static String position(int truck, int seq) {
    String lat = (seq + truck) / 4 % 2 == 0 ? "52.01" : "52.05";
    return "truck-%d,%d,%d,%s%03d,21.01,5\n"
        .formatted(truck, seq, 1_750_000_000 + 30 * seq, lat, truck);
  }
}
