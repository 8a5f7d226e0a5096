package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Erasure;
import dev.waypost.store.SegmentId;
import dev.waypost.testing.S3Server;
import dev.waypost.testing.StoreProxy;
import dev.waypost.testing.StoreProxy.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/// Erasures of history that lies in a real store.
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
class ErasingArchiveTest {
  private final String url = "s3://" + S3Server.BUCKET + "/history";
  private final BucketStore store = new BucketStore(url);
  private S3Server server;

  @TempDir Path folder;

  @BeforeEach
  void startServer(@TempDir Path data) throws IOException {
    server = new S3Server(data, FreePorts.find(8));
    new BucketStore("s3://" + S3Server.BUCKET).write("warm", out -> out.write(1));
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void sinksAreLeftAloneUntilAnErasureHasOutlastedAnOutage() throws Exception {
    try (StoreProxy proxy = server.behindProxy();
        var nodes = new InProcessNodes(folder, 1)) {
      archiveAVisitOf("van", nodes);
      var reopenings = new AtomicInteger();
      nodes.first().erasures().attach((_, _) -> {}, _ -> reopenings.incrementAndGet(), List.of());
      proxy.setFaults(_ -> Fault.IS_DOWN);

      order("1", "van", nodes);
      await().until(() -> nodes.ownerOf("van").history().erased().withId("1") != null);
      Thread.sleep(Duration.ofSeconds(5));

      assertThat(reopenings).hasValue(0);
      proxy.setFaults(_ -> Fault.NONE);
      await().until(() -> reopenings.get() == 1);
    }
  }

  @Test
  void anErasureIsDoneAmidOthersAndOnlyOnceTheObjectsThatABackupHeldAreGone() throws Exception {
    try (var nodes = new InProcessNodes(folder, 3)) {
      Node node = nodes.first();
      String sweeper =
          node.control().view().members().stream()
              .map(member -> member.id().text())
              .sorted()
              .findFirst()
              .orElseThrow();
      String van =
          await().until(() -> vanNotOwnedBy(sweeper, node), Optional::isPresent).orElseThrow();
      archiveAVisitOf(van, nodes);
      Exports.Export copy = node.exports().take(DeviceKey.slot("acme", van));
      Erasure order = order("1", van, nodes);
      await()
          .during(Duration.ofSeconds(3))
          .until(
              () ->
                  node.erasures().awaited(order).stream()
                      .allMatch(each -> each.reason().contains("backup")));

      node.exports().release(new NodeId(copy.node()), copy.id());
      await()
          .pollInterval(Duration.ofSeconds(2))
          .until(
              () -> {
                order(UUID.randomUUID().toString(), "other", nodes);
                return node.control().view().get(ErasureOrders.OPEN, "1").isEmpty();
              });

      assertThat(holds(van)).isFalse();
    }
  }

  private static Optional<String> vanNotOwnedBy(String owner, Node node) {
    return IntStream.range(10, 30)
        .mapToObj(number -> "van-" + number)
        .filter(
            van -> {
              Exports.Export copy = node.exports().take(DeviceKey.slot("acme", van));
              node.exports().release(new NodeId(copy.node()), copy.id());
              return !copy.node().equals(owner);
            })
        .findFirst();
  }

  private void archiveAVisitOf(String van, InProcessNodes nodes) throws IOException {
    nodes.putZone("dock", "'name': 'Dock'");
    nodes.call(
        "POST",
        "positions",
        """
        [{'device': '%1$s', 'seq': 1, 'time': 1750000000, 'lat': 52, 'lon': 21},
         {'device': '%1$s', 'seq': 2, 'time': 1750000600, 'lat': 52.05, 'lon': 21}]"""
            .formatted(van));
    await().until(() -> nodes.get("alerts").get("alerts").size() == 2);
    nodes.call("PUT", "retention", "{'archive': '%s', 'keep_local_s': 1}".formatted(url));
    await()
        .until(
            () ->
                nodes.ownerOf(van).history().segments().stream()
                        .filter(SegmentId::isArchived)
                        .map(SegmentId::kind)
                        .distinct()
                        .count()
                    == 2);
    nodes.call("PUT", "retention", "{'archive': '%s'}".formatted(url));
    assertThat(holds(van)).isTrue();
  }

  /// As a request does that ends before the erasure is in force.
  private static Erasure order(String id, String device, InProcessNodes nodes) {
    var order =
        new Erasure(id, "acme", device, Long.MIN_VALUE, Long.MAX_VALUE, System.currentTimeMillis());
    nodes
        .first()
        .control()
        .commit(
            new Change()
                .put(ErasureOrders.ALL, id, order)
                .put(ErasureOrders.OPEN, id, ErasureOrders.Stage.ERASING));
    return order;
  }

  private boolean holds(String device) throws IOException {
    for (String cluster : store.list("").keySet()) {
      for (String day : store.list(cluster).keySet()) {
        for (String name : store.list(cluster + "/" + day).keySet()) {
          String path = String.join("/", cluster, day, name);
          if (name.contains(".segment")
              && new String(store.read(path, 0, Integer.MAX_VALUE), ISO_8859_1).contains(device)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
