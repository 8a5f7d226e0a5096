package dev.waypost.server;

import dev.waypost.cluster.limit.SocketRoom;
import dev.waypost.cluster.peer.Address;
import dev.waypost.server.http.Routes;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The event loops and the HTTP port. They open before the node has found its cluster or read its
/// files, which can take any time, so that a probe does not take it for dead meanwhile.
public final class Porch implements AutoCloseable {
  /// Few and busy loops wake less often for the same work than many idle ones.
  private static final int EVENT_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /// A loop reads five million rows of the binary protocol a second, which keeps 16 cores busy.
  /// More loops would all wake at the owners' turn, and wait for each other's locks.
  private static final int BINARY_LOOPS =
      Math.min(EVENT_LOOPS, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 16));

  private final Vertx vertx = newVertx(SocketRoom.HERE);
  private final Address listen;
  private final Listeners.Binding binding;
  private volatile @Nullable Routes routes;

  private Porch(Address listen, ServerOptions options) {
    this.listen = listen;
    binding = new Listeners.Binding(listen.host(), listen.port(), options.tls());
  }

  static Vertx newVertx(SocketRoom sockets) {
    return Vertx.builder()
        .with(
            new VertxOptions()
                .setEventLoopPoolSize(EVENT_LOOPS)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
        .withTransport(new CountingTransport(sockets))
        .build();
  }

  /// Until a [Server] starts on it, `/healthz` gets a 200 and all else a 503.
  public static Porch open(Address listen, ServerOptions options)
      throws IOException, InterruptedException {
    Porch porch = new Porch(listen, options);
    try {
      porch.deploy(() -> new HttpListener(porch.binding, () -> porch.routes), EVENT_LOOPS);
      return porch;
    } catch (IOException e) {
      porch.close();
      throw e;
    }
  }

  Vertx vertx() {
    return vertx;
  }

  /// The other ports open last, so whoever finds one open is served on all.
  void serve(Routes http, List<Listeners.Port> ports) throws IOException, InterruptedException {
    routes = http;
    for (Listeners.Port port : ports) {
      int loops = port.number() == listen.binaryPort() ? BINARY_LOOPS : EVENT_LOOPS;
      deploy(() -> new Listeners(binding, List.of(port)), loops);
    }
  }

  private void deploy(Supplier<? extends Deployable> listener, int loops)
      throws IOException, InterruptedException {
    try {
      vertx
          .deployVerticle(listener, new DeploymentOptions().setInstances(loops))
          .toCompletionStage()
          .toCompletableFuture()
          .get();
    } catch (ExecutionException e) {
      throw new IOException("cannot serve clients on " + listen + ": " + e.getMessage(), e);
    }
  }

  /// May be called twice.
  @Override
  public void close() {
    vertx.close().await();
  }
}
