package dev.waypost.server.http;

import dev.waypost.server.auth.Caller;
import io.vertx.core.Future;
import io.vertx.ext.web.RoutingContext;
import java.util.function.Supplier;

/// Says when a body of positions may be read.
public interface Gate {
  /// Calls `read` on the request's event loop once it may, or fails with a [Problem].
  ///
  /// @param declaredBytes -1 if the length is unknown
  Future<byte[]> pass(
      RoutingContext context, Caller caller, long declaredBytes, Supplier<Future<byte[]>> read);
}
