package dev.waypost.fleet.faults;

import dev.waypost.client.HttpApi;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Which of a test bed's nodes are meant to be running, as it grows to its largest and shrinks
/// again.
final class Roster {
  private final LocalCluster cluster;
  private final TestBed.Sizes sizes;
  private final Consumer<String> log;
  private int staying;

  Roster(TestBed bed, Consumer<String> log) {
    this.log = log;
    cluster = bed.cluster();
    sizes = bed.design().sizes();
    staying = cluster.size();
  }

  /// Without those that have been told to leave, which exit when they have been emptied.
  List<LocalNode> nodes() {
    return cluster.nodes().subList(0, staying);
  }

  boolean hasLastSize() {
    return cluster.size() == sizes.most() && staying == sizes.last();
  }

  /// Doubles the cluster or, once it has been at its largest, halves it. Does not wait for shards
  /// to move.
  void resize() throws IOException, InterruptedException {
    if (cluster.size() < sizes.most()) {
      int before = staying;
      staying = Math.min(sizes.most(), 2 * before);
      log.accept("growing to " + staying + " nodes");
      cluster.growTo(staying).start(IntStream.range(before, staying).toArray());
    } else if (staying > sizes.last()) {
      int after = Math.max(sizes.last(), staying / 2);
      log.accept("shrinking to " + after + " nodes");
      cluster.awaitServing();
      try (WaypostClient client = WaypostClient.connect(cluster.clientOptions())) {
        for (; staying > after; staying--) {
          LocalNode node = cluster.node(staying - 1);
          String id =
              cluster
                  .statusOf(node)
                  .orElseThrow(() -> new IOException(node + " is not listed as up"))
                  .path("id")
                  .asText();
          client.http().post("/v1/cluster/nodes/" + HttpApi.escape(id), "{\"state\":\"leaving\"}");
        }
      }
    }
  }

  /// Waits until those told to leave have gone.
  void awaitDepartures() throws IOException, InterruptedException {
    cluster.await(
        "shrink", _ -> cluster.nodes().stream().skip(staying).noneMatch(LocalNode::isRunning));
  }

  void requireAllRunning() throws IOException {
    for (LocalNode node : nodes()) {
      if (!node.isRunning()) {
        throw new IOException(
            node + " has died of its own accord. The end of its log:\n" + node.logTail());
      }
    }
  }
}
