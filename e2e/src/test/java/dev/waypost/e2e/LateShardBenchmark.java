package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.bench.BenchSubject;
import dev.waypost.fleet.bench.ClusterBench;
import dev.waypost.fleet.bench.CpuMeter;
import dev.waypost.fleet.drive.Uplink;
import dev.waypost.fleet.drive.Webhooks;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Plays `day` while one shard is stopped for 30 s, times the alerts of the other shards, and
/// checks those of all. It runs only when named: see `docs/internals/benchmarks.md`.
class LateShardBenchmark {
  /// Whether the shard loses its majority, of five nodes. Otherwise its owner hangs, on three.
  private static final boolean OWNERLESS = Boolean.getBoolean("ownerless");

  private static final double SCALE = Double.parseDouble(System.getProperty("scale", "0.05"));
  private static final int GATEWAYS = Integer.getInteger("gateways", 3);
  private static final String SHARDS = System.getProperty("shards", "6");
  private static final int WINDOW_BYTES = Integer.getInteger("window", 16 << 20);
  private static final long SEED = Long.getLong("seed", 1);

  private static final Duration WARM_UP = Duration.ofSeconds(40);
  private static final Duration STOP = Duration.ofSeconds(30);
  private static final Duration MARGIN = Duration.ofSeconds(2);

  @TempDir Path folder;

  @Test
  void measure() throws Exception {
    int nodes = OWNERLESS ? 5 : 3;
    try (LocalCluster cluster = LocalCluster.onFreePorts(folder, nodes, nodes)) {
      cluster
          .withJavaOptions(
              List.of("-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0"))
          .withNodeArguments(_ -> List.of("--initial-shards", SHARDS))
          .start()
          .awaitSettled();
      JsonNode shards = cluster.status().required("shards");
      List<String> frozen = new ArrayList<>(replicasOf(shards.get(0)));
      frozen.remove(shards.get(0).required("owner").asText());
      List<SlotRange> stopped =
          shards
              .valueStream()
              .filter(shard -> replicasOf(shard).containsAll(frozen))
              .limit(OWNERLESS ? shards.size() : 1)
              .map(
                  s ->
                      new SlotRange(s.required("from_slot").asInt(), s.required("to_slot").asInt()))
              .toList();
      System.out.printf("%d of %d shards will stop%n", stopped.size(), shards.size());
      Duration measured = STOP.plus(MARGIN.multipliedBy(3));
      var plan =
          new ClusterBench.Plan(
              List.of(1.0),
              WARM_UP,
              measured,
              false,
              Duration.ofMillis(100),
              null,
              32,
              false,
              false,
              List.of(Path.of(System.getProperty("timeline", folder + "/timeline.csv"))));
      Scenario scenario = Scenario.of(Workload.DAY, SEED, SCALE, plan.timetableMillis());
      Load load = new Fleet(new Territory(scenario), FleetSlice.WHOLE, GATEWAYS);
      var subject =
          new BenchSubject("late-shard", untimedIn(stopped, load), scenario, FleetSlice.WHOLE);
      ClusterBench.Mishap stop =
          pace -> {
            pace.sleepUntil(WARM_UP.plus(MARGIN).toMillis());
            if (OWNERLESS) {
              freeze(nodesOf(cluster, frozen));
            } else {
              JsonNode shard = cluster.status().required("shards").get(0);
              hang(
                  nodesOf(cluster, List.of(shard.required("owner").asText())).getFirst(),
                  shard.required("name").asText() + "-owner");
            }
            return null;
          };
      try (WaypostClient client =
          WaypostClient.connect(cluster.clientOptions().withWindowBytes(WINDOW_BYTES))) {
        Zones.load(load, client.http(), System.out::println);
        var none = new Webhooks.Settings(Webhooks.Kind.NONE, "127.0.0.1", 0);
        var bench = new ClusterBench(subject, plan, CpuMeter.of(cluster), System.out::println);
        assertThat(bench.run(client, () -> Uplink.binary(client), none, stop, System.out))
            .as("the promises held")
            .isTrue();
      }
    }
  }

  private static List<String> replicasOf(JsonNode shard) {
    return shard.required("replicas").valueStream().map(JsonNode::asText).toList();
  }

  private static List<LocalNode> nodesOf(LocalCluster cluster, List<String> ids)
      throws IOException {
    List<String> addresses =
        cluster
            .status()
            .required("nodes")
            .valueStream()
            .filter(node -> ids.contains(node.required("id").asText()))
            .map(node -> node.required("listen").asText())
            .toList();
    return cluster.nodes().stream().filter(node -> addresses.contains(node.address())).toList();
  }

  /// An alert is timed only if the load knows when its position was due.
  private static Load untimedIn(List<SlotRange> stopped, Load load) {
    return (Load)
        Proxy.newProxyInstance(
            Load.class.getClassLoader(),
            new Class<?>[] {Load.class},
            (_, method, args) -> {
              if (method.getName().equals("departure")) {
                int slot = DeviceKey.slot((String) args[0], (String) args[1]);
                if (stopped.stream().anyMatch(slots -> slots.contains(slot))) {
                  return null;
                }
              }
              return method.invoke(load, args);
            });
  }

  private static void freeze(List<LocalNode> nodes) throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.pause();
    }
    Thread.sleep(STOP);
    for (LocalNode node : nodes) {
      node.resume();
    }
  }

  /// Suspends a thread between two of its turns, when it holds no lock.
  private static void hang(LocalNode node, String name) throws IOException, InterruptedException {
    var connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.name().endsWith("ProcessAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("pid").setValue(Long.toString(node.process().orElseThrow().pid()));
    try {
      VirtualMachine debugged = connector.attach(arguments);
      ThreadReference thread =
          debugged.allThreads().stream()
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElseThrow();
      for (thread.suspend(); !thread.frame(2).location().method().name().equals("run"); ) {
        thread.resume();
        Thread.sleep(1);
        thread.suspend();
      }
      Thread.sleep(STOP);
      debugged.dispose();
    } catch (IllegalConnectorArgumentsException | IncompatibleThreadStateException e) {
      throw new IOException(e);
    }
  }
}
