package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.membership.Administration;
import dev.waypost.cluster.peer.Json;
import dev.waypost.server.auth.RequestControl;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Call;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/// `/v1/cluster`: its status, and what an administrator does to its nodes.
public record ClusterApi(Administration admin) {
  record NodeChange(@Nullable String state) {}

  record Consent(@Nullable Boolean confirm) {}

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/cluster", Scope.ADMIN, this::status);
    routes.add(POST, "/v1/cluster/nodes/:node", Scope.ADMIN, this::setState);
    routes.add(POST, "/v1/cluster/override", Scope.ADMIN, this::override);
    routes.add(POST, "/v1/cluster/waits/:name/confirm", Scope.ADMIN, this::confirm);
  }

  private void status(Call call) {
    call.send(200, "application/json", Json.write(admin.status()));
  }

  private void setState(Call call) {
    String wanted = String.valueOf(call.body(NodeChange.class).state());
    Member.State state =
        switch (wanted) {
          case "active" -> Member.State.ACTIVE;
          case "draining" -> Member.State.DRAINING;
          case "leaving" -> Member.State.LEAVING;
          default -> throw Problem.badRequest("state must be active, draining or leaving");
        };
    try {
      Member member =
          admin.setState(
              call.pathParam("node"), state, control -> new RequestControl(control, call));
      call.json(Map.of("id", member.id().text(), "state", wanted));
    } catch (NoSuchElementException e) {
      throw Problem.notFound(String.valueOf(e.getMessage()));
    } catch (IllegalStateException e) {
      throw new Problem(409, String.valueOf(e.getMessage()));
    }
  }

  private void confirm(Call call) {
    String name = call.pathParam("name");
    Doubt doubt =
        Doubt.named(name)
            .orElseThrow(
                () ->
                    Problem.notFound(
                        "no wait is called '" + name + "'; 'cluster status' lists the waits"));
    call.json(Map.of("ended", admin.confirm(doubt)));
  }

  private void override(Call call) {
    boolean confirmed = Boolean.TRUE.equals(call.body(Consent.class).confirm());
    try {
      call.json(Map.of("confirmed", confirmed, "steps", admin.override(confirmed)));
    } catch (IllegalStateException e) {
      throw new Problem(409, String.valueOf(e.getMessage()));
    }
  }
}
