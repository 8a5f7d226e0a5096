package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.HEAD;

import dev.waypost.cluster.Node;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Replies;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/// What load balancers and Prometheus ask of one node. None of it needs a key, but only the admin
/// key is told operators' names.
///
/// @param moreMetrics gives those that are not in the node's registry
public record HealthApi(Node node, Authenticator keys, Supplier<String> moreMetrics) {
  private static final String LIVENESS = "/healthz";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  /// Answers any request to a node that has yet to find its cluster or to read its files.
  public static void answerWhileStarting(HttpServerRequest request) {
    if (LIVENESS.equals(request.path())) {
      ok(request);
    } else {
      Replies.refuse(request, Problem.unavailable("this node is starting; see its log"));
    }
  }

  public void addTo(Routes routes) {
    for (HttpMethod method : List.of(GET, HEAD)) {
      routes.addPublic(method, LIVENESS, context -> ok(context.request()));
      routes.addPublic(method, "/readyz", blocking(this::readiness));
    }
    routes.addPublic(GET, "/metrics", blocking(this::metrics));
  }

  private static Handler<RoutingContext> blocking(Handler<RoutingContext> handler) {
    return context ->
        context
            .vertx()
            .executeBlocking(Executors.callable(() -> handler.handle(context)), false)
            .onFailure(context::fail);
  }

  private void metrics(RoutingContext context) {
    String key = Routes.bearer(context);
    Caller caller = key == null ? null : keys.recognise(key);
    boolean isAdmin = caller != null && caller.scopes().contains(Scope.ADMIN);
    String all = node.registry().scrape() + moreMetrics.get();
    context
        .response()
        .putHeader("Content-Type", PROMETHEUS_TEXT)
        .end(isAdmin ? all : NamelessMetrics.of(all));
  }

  private void readiness(RoutingContext context) {
    if (node.isReady()) {
      ok(context.request());
    } else {
      Replies.refuse(
          context.request(), Problem.unavailable("this node is starting, behind or cut off"));
    }
  }

  private static void ok(HttpServerRequest request) {
    Replies.json(request.response(), 200, Map.of("status", "ok"));
  }
}
