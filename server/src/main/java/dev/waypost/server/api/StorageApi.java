package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PATCH;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.catalog.CatalogStream;
import dev.waypost.catalog.CatalogStream.Mark;
import dev.waypost.cluster.Node;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.feed.Restores;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.limit.OperatorLimits;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.AdminKey;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.auth.SeenOperators;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.Sinks;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// `/v1/retention`, and the parts of a backup under `/v1/backup`, which `waypost backup` puts
/// together.
public record StorageApi(Node node) {
  private static final String BYTES = "application/octet-stream";

  public void addTo(Routes routes) {
    routes.add(
        GET,
        "/v1/retention",
        Scope.READ,
        call -> call.json(RetentionPolicy.in(node.control().refresh())));
    routes.add(PUT, "/v1/retention", Scope.ADMIN, this::setRetention);
    routes.add(PATCH, "/v1/retention", Scope.ADMIN, this::changeRetention);
    routes.add(
        POST,
        "/v1/backup/copies",
        Scope.ADMIN,
        call ->
            call.json(201, node.exports().take(call.intParam("slot", 0, 0, SlotRange.SLOTS - 1))));
    routes.add(GET, "/v1/backup/copies/:node/:id/:file", Scope.ADMIN, ofCopy(this::readCopy));
    routes.add(
        GET,
        "/v1/backup/copies/:node/:id/:file/loss",
        Scope.ADMIN,
        ofCopy(
            call ->
                call.json(
                    node.exports()
                        .lossOf(holder(call), call.pathParam("id"), call.pathParam("file")))));
    routes.add(
        DELETE,
        "/v1/backup/copies/:node/:id",
        Scope.ADMIN,
        ofCopy(call -> node.exports().release(holder(call), call.pathParam("id"))));
    routes.add(GET, "/v1/backup/catalog", Scope.ADMIN, this::catalog);
    routes.add(GET, "/v1/backup/tables", Scope.ADMIN, this::tables);
  }

  private void setRetention(Call call) {
    RetentionPolicy policy = call.body(RetentionPolicy.class);
    requireUsable(policy.archive());
    policy.saveTo(new RequestControl(node.control(), call));
    call.json(policy);
  }

  private void changeRetention(Call call) {
    requireUsable(call.body(RetentionPolicy.class).archive());
    ObjectNode changes = call.body(ObjectNode.class);
    call.json(
        RetentionPolicy.update(
            new RequestControl(node.control(), call),
            old ->
                Json.fromTree(
                    ((ObjectNode) Json.toTree(old)).setAll(changes), RetentionPolicy.class)));
  }

  private void requireUsable(@Nullable String archive) {
    if (archive != null && !archive.equals(RetentionPolicy.in(node.control().view()).archive())) {
      node.archive().requireUsable(archive);
    }
  }

  /// A copy goes with its node. What the holder cannot give will not come by asking again, but with
  /// a new copy.
  private static Routes.Endpoint ofCopy(Routes.Endpoint endpoint) {
    return call -> {
      try {
        endpoint.handle(call);
      } catch (PeerException e) {
        throw switch (e.reason()) {
          case BUSY -> e;
          case FAILED -> Problem.notFound(Peers.messageOf(e));
          case UNREACHABLE, TIMEOUT ->
              new Problem(410, "the copy's node is gone: " + Peers.messageOf(e));
        };
      }
    };
  }

  private void readCopy(Call call) throws IOException {
    node.exports().read(holder(call), call.pathParam("id"), call.pathParam("file"), body(call));
  }

  /// A part of a shard's state or of the catalog would pass for the whole.
  private OutputStream body(Call call) {
    return call.export(BYTES, node.stateFolder());
  }

  private static NodeId holder(Call call) {
    return new NodeId(call.pathParam("node"));
  }

  private void catalog(Call call) throws IOException {
    String after = call.param("after");
    Mark earlier = after == null ? null : Mark.parse(after);
    CatalogStream stream = node.catalog().stream();
    Mark from = earlier != null && stream.continues(earlier) ? earlier : null;
    if (from != null) {
      call.header(Backup.CATALOG_AFTER, from.text());
    }
    call.header(Backup.CATALOG_END, stream.end().text());
    stream.writeTo(new DataOutputStream(body(call)), from);
  }

  /// A restored cluster may be a drill, so it must not write to the real one's sinks or take from
  /// its sources: sinks are saved as paused, and sources are left out.
  private void tables(Call call) {
    ControlView view = node.control().refresh();
    Map<String, Map<String, ?>> tables = new HashMap<>();
    Stream.of(
            Keys.TABLE,
            AdminKey.TABLE,
            RetentionPolicy.TABLE,
            OperatorLimits.TABLE,
            ErasureOrders.ALL,
            DoubtedErasures.TABLE,
            ErasedZones.TABLE,
            SeenOperators.TABLE,
            DeviceGroups.HEADS,
            DeviceGroups.PAGES,
            Restores.TABLE)
        .forEach(table -> tables.put(table.name(), view.list(table)));
    tables.put(Recomputations.TABLE_NAME, Recomputations.forBackup(view));
    tables.put(Sinks.TABLE_NAME, Sinks.pausedForBackup(view));
    call.header("Cache-Control", "no-store").send(200, "application/json", Json.write(tables));
  }
}
