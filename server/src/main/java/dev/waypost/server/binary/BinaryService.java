package dev.waypost.server.binary;

import dev.waypost.client.protocol.Message;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.http.Budget;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.ShardAccess;
import io.vertx.core.Context;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// A node's side of the binary protocol: what its connections share.
public record BinaryService(
    Authenticator keys,
    ShardAccess shards,
    AlertSource alerts,
    Budget budget,
    Credit credit,
    Spacing spacing) {

  /// Reads a page of the alert log, blocking up to `wait` for its first alert.
  public interface AlertSource {
    /// `operator` and `wait` take the place of the request's own.
    Message.Alerts read(@Nullable String operator, Message.ReadAlerts request, Duration wait);
  }

  /// Serves a new connection. Called on its event loop.
  public void serve(NetSocket socket, Context eventLoop) {
    new Session(this, socket, eventLoop).start();
  }
}
