package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.engine.query.EditStatus;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;

/// `/v1/edits`: how far an edit has got with the caller's devices.
public record EditsApi(CatalogAccess edits, ClusterQueries queries, KnownNames names) {
  record Status(String edit, boolean inForce, long reclassified, long awaited) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/edits/:id", Scope.READ, call -> answer(call, version(call)));
    routes.add(POST, "/v1/edits/:id/reclassify", Scope.MANAGE, this::reclassify);
  }

  private void reclassify(Call call) {
    names.requireOperator(call.operator());
    long version = version(call);
    if (!edits.inForce(version)) {
      throw Problem.unavailable("some shard has yet to learn of this edit");
    }
    call.confirmAfresh();
    queries.reclassify(call.operatorOrAll(), version);
    answer(call, version);
  }

  private void answer(Call call, long version) {
    boolean inForce = edits.inForce(version);
    EditStatus status = queries.editStatus(call.operatorOrAll(), version);
    call.json(new Status(Long.toString(version), inForce, status.reclassified(), status.awaited()));
  }

  private long version(Call call) {
    String id = call.pathParam("id");
    long version = id.matches("[0-9]{1,18}") ? Long.parseLong(id) : 0;
    ZoneStore store = edits.catalog().current();
    if (!store.has(version) || !store.outcome(version).applied()) {
      throw Problem.notFound("there is no edit '" + id + "'");
    }
    return version;
  }
}
