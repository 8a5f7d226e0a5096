package dev.waypost.e2e;

import static java.lang.management.ManagementFactory.getPlatformMXBean;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.VirtualMachine;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.fleet.sim.Fleet;
import dev.waypost.fleet.sim.FleetSlice;
import dev.waypost.fleet.sim.Gateway;
import dev.waypost.fleet.world.Scenario;
import dev.waypost.fleet.world.Territory;
import dev.waypost.fleet.world.Workload;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Bounds the bytes that a position costs three nodes, from its socket to its alerts. These are
/// counts, which a busy machine hardly moves. It looks only from outside, so that it outlasts any
/// rewrite of that way.
///
/// Each batch waits for the last one's acknowledgement, so that entries have the same sizes on
/// every run. The optimising compiler is off, since the garbage that it saves depends on when it
/// gets to run.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class CostsIT {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration REST = Duration.ofSeconds(15);

  /// 8,000 devices, so that a batch has 1,000 positions for each shard.
  private static final double SCALE = 0.002;

  private static final int SHARDS = 8;
  private static final long BATCH_MILLIS = Scenario.Timing.USUAL_INTERVAL_MILLIS;
  private static final int WARM_UP_BATCHES = 40;
  private static final int COUNTED_BATCHES = 200;
  private static final long RUN_MILLIS = (WARM_UP_BATCHES + COUNTED_BATCHES) * BATCH_MILLIS;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Fleet fleet =
      new Fleet(
          new Territory(Scenario.of(Workload.DAY, 1, SCALE, RUN_MILLIS)), FleetSlice.WHOLE, 1);
  private final List<Gateway> gateways = fleet.gateways();
  private final long startMillis = System.currentTimeMillis() - RUN_MILLIS;
  private final Map<List<String>, Position> newest = new HashMap<>();
  private int batches;

  /// The nodes' bytes so far.
  private record Reading(long nanos, double allocated, double sent, double logged) {}

  private record Run(long positions, Reading before, Reading after, Reading rested) {
    /// Leaves out what idle nodes spend in the same time, so that a slow run counts no more.
    double perPosition(ToDoubleFunction<Reading> bytes) {
      double idle = bytes.applyAsDouble(rested) - bytes.applyAsDouble(after);
      double rests = (after.nanos - before.nanos) / (double) (rested.nanos - after.nanos);
      return (bytes.applyAsDouble(after) - bytes.applyAsDouble(before) - rests * idle) / positions;
    }
  }

  @Test
  void aPositionCostsNoMoreBytesThanItDid() throws Exception {
    try (var cluster = LocalCluster.onFreePorts(folder, 3, 3)) {
      cluster
          .withJavaOptions(List.of("-Xmx1g", "-XX:TieredStopAtLevel=1"))
          .withNodeArguments(_ -> List.of("--initial-shards", "" + SHARDS))
          .start()
          .awaitSettled();
      try (var client = WaypostClient.connect(cluster.clientOptions().withPatience(PATIENCE));
          PositionSender sender = client.newSender()) {
        Zones.load(fleet, client.http(), _ -> {});
        send(sender, WARM_UP_BATCHES);
        Reading before = read(cluster.awaitSettled());
        long positions = send(sender, COUNTED_BATCHES);
        Reading after = read(cluster.awaitSettled());
        Thread.sleep(REST);
        var run = new Run(positions, before, after, read(cluster));

        double allocated = run.perPosition(Reading::allocated);
        double sent = run.perPosition(Reading::sent);
        double logged = run.perPosition(Reading::logged);
        System.out.printf(
            "A position had %.0f bytes allocated, %.1f sent and %.1f logged%n",
            allocated, sent, logged);
        assertSoftly(
            softly -> {
              softly.assertThat(allocated).as("bytes allocated").isLessThan(420);
              softly.assertThat(sent).as("bytes sent between nodes").isBetween(1.0, 30.0);
              softly.assertThat(logged).as("bytes logged").isBetween(1.0, 31.0);
            });
      }
    }
  }

  private long send(PositionSender sender, int count) {
    long positions = 0;
    for (int last = batches + count; batches < last; ) {
      var rows = new PositionWriter();
      long untilMillis = ++batches * BATCH_MILLIS;
      gateways.forEach(gateway -> gateway.emit(untilMillis, startMillis, rows));
      PositionWriter batch = unbroken(rows.cursor());
      positions += batch.rows();
      sender.send(batch).join();
    }
    return positions;
  }

  /// Leaves no gap and no straggler, since a faster run would hold more positions for each wait.
  private PositionWriter unbroken(PositionCursor row) {
    var batch = new PositionWriter();
    while (row.next()) {
      Position last = newest.get(List.of(row.operator(), row.device()));
      if (last == null || row.timeMillis() > last.timeMillis()) {
        var next =
            new Position(
                row.operator(),
                row.device(),
                row.epoch(),
                last == null ? 1 : last.seq() + 1,
                row.timeMillis(),
                row.latE7(),
                row.lonE7(),
                row.accuracyDm(),
                row.speedDmps(),
                Position.ABSENT,
                Position.ABSENT);
        newest.put(List.of(row.operator(), row.device()), next);
        batch.add(next);
      }
    }
    return batch;
  }

  private static Reading read(LocalCluster cluster) throws Exception {
    double allocated = 0;
    double sent = 0;
    double logged = 0;
    for (LocalNode node : cluster.nodes()) {
      allocated += bytesAllocatedBy(node);
      sent += metric(cluster, node, "waypost_peer_request_bytes_total");
      logged += metric(cluster, node, "waypost_shard_logged_bytes_total");
    }
    return new Reading(System.nanoTime(), allocated, sent, logged);
  }

  @SuppressWarnings("BanJNDI") // The address is that of a process that this test started.
  private static long bytesAllocatedBy(LocalNode node) throws Exception {
    VirtualMachine jvm = VirtualMachine.attach(Long.toString(node.process().orElseThrow().pid()));
    try (var jmx =
        JMXConnectorFactory.connect(new JMXServiceURL(jvm.startLocalManagementAgent()))) {
      return getPlatformMXBean(jmx.getMBeanServerConnection(), ThreadMXBean.class)
          .getTotalThreadAllocatedBytes();
    } finally {
      jvm.detach();
    }
  }

  /// Summed over its labels.
  private static double metric(LocalCluster cluster, LocalNode node, String name)
      throws IOException {
    try (var client = WaypostClient.connect(ClientOptions.of(node.url(), cluster.adminKey()))) {
      List<String> lines =
          client
              .http()
              .get("/metrics")
              .lines()
              .filter(line -> line.matches(name + "[ {].*"))
              .toList();
      assertThat(lines).as(name).isNotEmpty();
      return lines.stream()
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
