package dev.waypost.server;

import dev.waypost.client.protocol.Message;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.api.UploadApi;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Routes;
import dev.waypost.server.http.Budget;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.ingest.ShardAccess;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/// The HTTP way in alone, in front of shards that only wait 20 ms. With `-Draw=true` it skips the
/// router, the gate and the JSON writer. Compile against waypost.jar, and give `-Dport`.
public final class Gate implements Authenticator, ShardAccess {
  private static final List<SlotRange> RANGES = SlotRange.ALL.split(12);
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);
  private static final Buffer SAVED = Buffer.buffer("{\"saved\":1,\"malformed\":[]}");
  private static final CharSequence JSON = HttpHeaders.createOptimized("application/json");

  public static void main(String[] args) {
    var gate = new Gate();
    var vertx =
        Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setPreferNativeTransport(true));
    var budget = new Budget(1L << 30);
    var ingest = new Ingest(gate, budget);
    var routes = new Routes(vertx, gate, budget, Runnable::run, new SimpleMeterRegistry());
    new UploadApi(ingest).addTo(routes);
    Handler<HttpServerRequest> http =
        Boolean.getBoolean("raw")
            ? request -> raw(request, vertx.getOrCreateContext(), ingest)
            : routes.router();
    var binding = new Listeners.Binding("127.0.0.1", Integer.getInteger("port"), null);
    vertx.deployVerticle(new Listeners(binding, http, List.of())).await();
  }

  private static void raw(HttpServerRequest request, Context eventLoop, Ingest ingest) {
    Routes.bearer(request);
    request.handler(
        body -> {
          var rows = new PositionWriter(96);
          try {
            PositionReader.open(body.getBytes(), PositionOptions.DEFAULT, _ -> {}).fill(rows, 4096);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          Handler<Void> answer =
              _ -> request.response().putHeader(HttpHeaders.CONTENT_TYPE, JSON).end(SAVED);
          ingest.submit(Caller.ADMIN, rows).thenRun(() -> eventLoop.runOnContext(answer));
        });
  }

  @Override
  public Caller recognise(String key) {
    return Caller.ADMIN;
  }

  @Override
  public Caller authenticate(String key) {
    return Caller.ADMIN;
  }

  @Override
  public void checkLive(Caller caller) {}

  @Override
  public List<SlotRange> ranges() {
    return RANGES;
  }

  @Override
  public Message.Layout layout() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Message.Saved> append(Message.Append batch) {
    return CompletableFuture.supplyAsync(() -> new Message.Saved(false, 0), LATER);
  }
}
