package dev.waypost.server;

import dev.waypost.server.api.HealthApi;
import dev.waypost.server.http.Replies;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One event loop's share of the HTTP port. A connection that breaks is the client's business, and
/// is not logged.
final class HttpListener extends VerticleBase {
  private static final Duration DRAIN = Duration.ofSeconds(2);

  /// Room for a cursor, and for ids of 256 bytes that are escaped throughout.
  private static final int MAX_LINE_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final Listeners.Binding binding;
  private final Supplier<@Nullable Routes> routes;
  private @Nullable HttpServer httpServer;

  /// @param routes gives null while the node is starting
  HttpListener(Listeners.Binding binding, Supplier<@Nullable Routes> routes) {
    this.binding = binding;
    this.routes = routes;
  }

  @Override
  public Future<?> start() {
    var httpOptions =
        new HttpServerOptions()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_LINE_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setHttp2ClearTextEnabled(false)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false);
    httpServer = vertx.createHttpServer(binding.configure(httpOptions, binding.httpPort()));
    return httpServer
        .requestHandler(this::handle)
        .invalidRequestHandler(HttpListener::refuseInvalid)
        .exceptionHandler(_ -> {})
        .connectionHandler(this::onConnection)
        .listen();
  }

  /// Lets open HTTP requests finish.
  @Override
  public Future<?> stop() {
    return httpServer == null ? Future.succeededFuture() : httpServer.shutdown(DRAIN);
  }

  private void onConnection(HttpConnection connection) {
    connection.exceptionHandler(_ -> {});
    Routes http = routes.get();
    if (http != null) {
      http.onConnection(connection);
    }
  }

  /// A connection from before the start lacks the routes' shortcut, so it is not kept.
  private void handle(HttpServerRequest request) {
    Routes http = routes.get();
    if (http != null) {
      http.handle(request);
    } else {
      request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      HealthApi.answerWhileStarting(request);
    }
  }

  private static void refuseInvalid(HttpServerRequest request) {
    request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    Replies.refuse(
        request,
        Problem.badRequest(
            "this is not valid HTTP: " + request.decoderResult().cause().getMessage()));
    request.connection().close();
  }
}
