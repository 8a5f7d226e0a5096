package dev.waypost.server.http;

import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import io.micrometer.core.instrument.Counter;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// A POST that is so frequent and so small that the router would cost more than the work. See
/// [ShortcutConnection].
///
/// @param answers the route's counter for each status
public record Shortcut(
    String path, Scope scope, Endpoint endpoint, Authenticator keys, IntFunction<Counter> answers) {

  /// Runs on the event loop, and must not block.
  public interface Endpoint {
    /// Gives the JSON of the answer. To leave the request to the route, it throws, having changed
    /// nothing.
    CompletableFuture<byte[]> handle(Caller caller, byte[] body);
  }

  /// Call before the connection's first request.
  public void serve(HttpConnection connection) {
    var vertx = ((ConnectionBase) connection).channelHandlerContext();
    BufferGuards.surround(vertx, "shortcut", new ShortcutConnection(this));
  }

  /// The holder of the key in an `Authorization` header, if known here and allowed.
  @Nullable Caller admit(@Nullable String authorization) {
    String key = Routes.bearer(authorization);
    Caller caller = key == null ? null : keys.recognise(key);
    return caller != null && caller.scopes().contains(scope) ? caller : null;
  }
}
