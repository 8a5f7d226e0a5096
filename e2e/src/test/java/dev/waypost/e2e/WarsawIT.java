package dev.waypost.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// 647,149 real bus positions against a city's districts, through the commands, held to what GEOS
/// makes of them. The data is not ours to ship, so this runs only where it lies beside the
/// repository.
class WarsawIT {
  private static final Path DATA =
      Path.of(System.getProperty("waypost.root"), "../shared/data/warsaw-buses");
  private static final JsonMapper JSON = new JsonMapper();

  @Test
  void aClusterThatIsKilledGivesTheSameAlertsAsReplayAndGeos(@TempDir Path folder)
      throws Exception {
    assumeTrue(Files.isDirectory(DATA), "the bus traces are not beside the repository");
    Shell shell = new Shell(folder.resolve("user")).export("DATA", DATA);
    Shell.Job replay =
        shell.start(
            "waypost replay --strict --operator ztm --zones $DATA/zones.geojson --positions $DATA/positions.csv.gz");
    List<String> rows = shell.lines("zcat $DATA/positions.csv.gz");

    try (LocalCluster cluster = LocalCluster.onFreePorts(folder.resolve("cluster"), 3, 3)) {
      shell.use(cluster.start().awaitServing());
      shell.export("WAYPOST_KEY", shell.lines("waypost operators create ztm --strict").getFirst());
      shell.lines("waypost zones import $DATA/zones.geojson");
      sendThroughAKill(rows, shell, cluster);

      Map<String, List<String>> expected = byDevice(replay.output().lines().toList());
      assertMatchesGeos(expected, shell);
      assertThat(byDevice(shell.lines("waypost alerts"))).isEqualTo(expected);

      for (LocalNode node : cluster.nodes()) {
        node.kill();
      }
      cluster.start();
      Shell.Job saved = shell.start("waypost positions");
      assertThat(byDevice(shell.lines("waypost alerts"))).isEqualTo(expected);
      assertAllSaved(rows, saved.output());
    }
  }

  /// The pipe is small, so the sender is in full flow at each step.
  private static void sendThroughAKill(List<String> rows, Shell shell, LocalCluster cluster)
      throws Exception {
    Shell.Job send = shell.start("waypost send - --wait");
    int third = rows.size() / 3;
    try (OutputStream pipe = send.process().getOutputStream()) {
      write(rows.subList(0, third), pipe);
      cluster.node(0).kill();
      write(rows.subList(third, 2 * third), pipe);
      cluster.start(0);
      write(rows.subList(2 * third, rows.size()), pipe);
    }
    send.output();
    assertThat(send.await().err()).contains("Saved 647,149 positions.");
  }

  private static void write(List<String> rows, OutputStream pipe) throws IOException {
    pipe.write((String.join("\n", rows) + "\n").getBytes(UTF_8));
    pipe.flush();
  }

  /// A fix within 5 cm of an edge may go either way, which moves the transitions at it and just
  /// after it.
  private static void assertMatchesGeos(Map<String, List<String>> alerts, Shell shell)
      throws Exception {
    Set<String> either = new HashSet<>();
    for (String line : shell.lines("tail -n +2 $DATA/near-edge.csv")) {
      String[] fix = line.split(",", -1);
      for (String type : List.of("enter", "exit")) {
        either.add(String.join(",", fix[0], fix[2], type, fix[1]));
        either.add(
            String.join(",", fix[0], fix[2], type, Long.toString(Long.parseLong(fix[1]) + 1)));
      }
    }
    List<String> ours = new ArrayList<>();
    for (String line : alerts.values().stream().flatMap(List::stream).toList()) {
      JsonNode alert = JSON.readTree(line);
      ours.add(
          List.of("device", "zone", "type", "seq").stream()
              .map(name -> alert.get(name).asText())
              .collect(Collectors.joining(",")));
    }
    List<String> geos = shell.lines("zcat $DATA/expected-strict.csv.gz | tail -n +2");
    assertThat(geos).hasSize(14_027);
    assertThat(ours.stream().filter(row -> !either.contains(row)).sorted().toList())
        .isEqualTo(geos.stream().filter(row -> !either.contains(row)).sorted().toList());
  }

  private static void assertAllSaved(List<String> sent, String saved) {
    Set<String> missing = new HashSet<>();
    for (String row : sent.subList(1, sent.size())) {
      String[] f = row.split(",", -1);
      missing.add(String.join(",", "ztm", f[0], f[1], f[2], "", e7(f[3]), e7(f[4]), "", "", ""));
    }
    // The cluster adds the columns after the tenth.
    Set<String> printed =
        saved
            .lines()
            .skip(1)
            .map(row -> String.join(",", List.of(row.split(",", -1)).subList(0, 10)))
            .collect(Collectors.toSet());
    missing.removeAll(printed);
    assertThat(missing.stream().limit(5)).as("of %d rows not returned", missing.size()).isEmpty();
    assertThat(printed.size()).isEqualTo(sent.size() - 1);
  }

  private static String e7(String degrees) {
    return new BigDecimal(degrees)
        .setScale(7, RoundingMode.HALF_UP)
        .stripTrailingZeros()
        .toPlainString();
  }

  private static Map<String, List<String>> byDevice(List<String> alerts) throws IOException {
    Map<String, List<String>> byDevice = new TreeMap<>();
    for (String line : alerts) {
      byDevice
          .computeIfAbsent(JSON.readTree(line).get("device").asText(), _ -> new ArrayList<>())
          .add(line);
    }
    return byDevice;
  }
}
