package dev.waypost.server;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemKeyCertOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// One event loop's share of the client ports other than HTTP's. A connection that breaks is the
/// client's business, and is not logged.
final class Listeners extends VerticleBase {
  /// Longer than any wait that a request may ask for, and than a tracker's usual silence.
  private static final int IDLE_SECONDS = 600;

  private static final int ACCEPT_BACKLOG = 4096;

  record Binding(String host, int httpPort, ServerOptions.@Nullable Tls tls) {
    <T extends NetServerOptions> T configure(T options, int port) {
      options
          .setHost(host())
          .setPort(port)
          .setAcceptBacklog(ACCEPT_BACKLOG)
          .setIdleTimeout(IDLE_SECONDS);
      if (tls() != null) {
        options
            .setSsl(true)
            .setKeyCertOptions(
                new PemKeyCertOptions()
                    .setCertPath(tls().certificate().toAbsolutePath().toString())
                    .setKeyPath(tls().privateKey().toAbsolutePath().toString()));
      }
      return options;
    }
  }

  /// Another protocol's port. `service` gets each new connection, with its event loop.
  record Port(int number, BiConsumer<NetSocket, Context> service) {}

  private final Binding binding;
  private final List<Port> ports;

  Listeners(Binding binding, List<Port> ports) {
    this.binding = binding;
    this.ports = ports;
  }

  @Override
  public Future<?> start() {
    List<Future<?>> listening = new ArrayList<>();
    for (Port port : ports) {
      listening.add(
          vertx
              .createNetServer(binding.configure(new NetServerOptions(), port.number()))
              .connectHandler(socket -> port.service().accept(socket, context))
              .exceptionHandler(_ -> {})
              .listen());
    }
    return Future.all(listening);
  }
}
