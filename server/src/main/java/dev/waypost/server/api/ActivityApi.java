package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.peer.Method;
import dev.waypost.engine.tick.Counter;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/// `/v1/cluster/activity`: a few running totals of every node, which the console turns into rates.
public record ActivityApi(Node node, Timer saving) {
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final Method<String, Activity> ACTIVITY =
      new Method<>("activity/1", String.class, Activity.class);

  /// Positions and alerts are counted by their shard's owner, so they add up over nodes.
  ///
  /// @param slowestSaveMs of the batches that this node took in the last 10 s or so
  record Activity(
      String id, long atMs, long positions, long alerts, double cpuS, long slowestSaveMs) {}

  public void addTo(Routes routes) {
    node.peers().register(ACTIVITY, _ -> own());
    routes.add(GET, "/v1/cluster/activity", Scope.ADMIN, this::gather);
  }

  /// Nodes that do not answer are left out; `/v1/cluster` names them.
  private void gather(Call call) {
    List<CompletableFuture<Optional<Activity>>> asked =
        node.control().view().members().stream()
            .map(member -> node.peers().call(member.id(), ACTIVITY, "", PATIENCE))
            .map(answer -> answer.handle((activity, _) -> Optional.ofNullable(activity)))
            .toList();
    call.json(Map.of("nodes", asked.stream().flatMap(answer -> answer.join().stream()).toList()));
  }

  private Activity own() {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Activity(
        node.peers().self().id().text(),
        System.currentTimeMillis(),
        total(Counter.POSITIONS),
        total(Counter.ALERTS),
        cpu.toMillis() / 1000.0,
        Math.round(saving.max(TimeUnit.MILLISECONDS)));
  }

  private long total(Counter kind) {
    return (long) node.registry().get(kind.metricName()).counter().count();
  }
}
