package dev.waypost.server;

import dev.waypost.server.http.Replies;
import dev.waypost.server.http.Routes;
import dev.waypost.server.problem.Problem;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemKeyCertOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// One event loop's share of the client ports. A connection that breaks is the client's business,
/// and is not logged.
final class Listeners extends VerticleBase {
  /// Longer than any wait that a request may ask for, and than a tracker's usual silence.
  private static final int IDLE_SECONDS = 600;

  private static final Duration DRAIN = Duration.ofSeconds(2);
  private static final int ACCEPT_BACKLOG = 4096;

  /// Room for a cursor, and for ids of 256 bytes that are escaped throughout.
  private static final int MAX_LINE_BYTES = 16 << 10;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  record Binding(String host, int httpPort, ServerOptions.@Nullable Tls tls) {}

  /// Another protocol's port. `service` gets each new connection, with its event loop.
  record Port(int number, BiConsumer<NetSocket, Context> service) {}

  private final Binding binding;
  private final Routes http;
  private final List<Port> ports;
  private @Nullable HttpServer httpServer;

  Listeners(Binding binding, Routes http, List<Port> ports) {
    this.binding = binding;
    this.http = http;
    this.ports = ports;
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
    httpServer = vertx.createHttpServer(configure(httpOptions, binding.httpPort()));
    List<Future<?>> listening = new ArrayList<>();
    listening.add(
        httpServer
            .requestHandler(http::handle)
            .invalidRequestHandler(Listeners::refuseInvalid)
            .exceptionHandler(_ -> {})
            .connectionHandler(
                connection -> http.onConnection(connection.exceptionHandler(_ -> {})))
            .listen());
    for (Port port : ports) {
      listening.add(
          vertx
              .createNetServer(configure(new NetServerOptions(), port.number()))
              .connectHandler(socket -> port.service().accept(socket, context))
              .exceptionHandler(_ -> {})
              .listen());
    }
    return Future.all(listening);
  }

  /// Lets open HTTP requests finish. The other protocols' clients send again by themselves.
  @Override
  public Future<?> stop() {
    return httpServer == null ? Future.succeededFuture() : httpServer.shutdown(DRAIN);
  }

  private <T extends NetServerOptions> T configure(T options, int port) {
    options
        .setHost(binding.host())
        .setPort(port)
        .setAcceptBacklog(ACCEPT_BACKLOG)
        .setIdleTimeout(IDLE_SECONDS);
    if (binding.tls() != null) {
      options
          .setSsl(true)
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(binding.tls().certificate().toAbsolutePath().toString())
                  .setKeyPath(binding.tls().privateKey().toAbsolutePath().toString()));
    }
    return options;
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
