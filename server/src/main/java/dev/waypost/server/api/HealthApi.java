package dev.waypost.server.api;

import static io.vertx.core.http.HttpMethod.HEAD;

import dev.waypost.cluster.Node;
import dev.waypost.server.http.Problem;
import dev.waypost.server.http.Replies;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;

/// What load balancers and Prometheus ask of one node, without a key.
public record HealthApi(Node node) {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  public void addTo(Router router) {
    router.get("/healthz").method(HEAD).handler(HealthApi::ok);
    router.get("/readyz").method(HEAD).blockingHandler(this::readiness, false);
    router
        .get("/metrics")
        .blockingHandler(
            context ->
                context
                    .response()
                    .putHeader("Content-Type", PROMETHEUS_TEXT)
                    .end(node.registry().scrape()),
            false);
  }

  private void readiness(RoutingContext context) {
    if (node.isReady()) {
      ok(context);
    } else {
      Replies.refuse(
          context.request(), Problem.unavailable("this node is starting, behind or cut off"));
    }
  }

  private static void ok(RoutingContext context) {
    Replies.json(context.response(), 200, Map.of("status", "ok"));
  }
}
