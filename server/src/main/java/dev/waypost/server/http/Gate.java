package dev.waypost.server.http;

import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Says when a body of positions may be read, and counts the time that we keep it waiting.
public interface Gate {
  /// For a request that has just begun. `operator` is null if its rows may be anyone's.
  Turn open(RoutingContext context, @Nullable String operator);

  /// One request's way through the gate, which ends with its answer at the latest.
  interface Turn {
    /// Completes on the request's event loop once the rest may be read, or fails with a problem.
    Future<Void> ask(BodyStart head);

    /// The whole body has come.
    void arrived();

    /// Its rows are being submitted. Returns how long we have kept them waiting. Thread-safe.
    Duration handOver();
  }
}
