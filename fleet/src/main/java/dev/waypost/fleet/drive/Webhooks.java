package dev.waypost.fleet.drive;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.HttpApi;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// Gives each of some operators a webhook, and receives them all. Closing removes the sinks.
public final class Webhooks implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final int REQUESTS_AT_ONCE = 16;
  private static final int BACKLOG = 4_096;
  private static final int LARGEST_BATCH = 1_000;

  /// Nodes open more when this process pauses. Those are shut, so that it keeps files of its own.
  private static final int MOST_CONNECTIONS = 12_800;

  /// How long to go on waiting after the last new alert.
  private static final Duration PATIENCE = Duration.ofSeconds(70);

  private static final Duration SILENCE = Duration.ofSeconds(10);

  private static final int EVENT_LOOPS =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);

  /// Has Vert.x's servers share one free port.
  private static final int ANY_PORT = -1;

  /// How many alerts a request carries, if there are webhooks at all.
  public enum Kind {
    SINGLE,
    BATCHED,
    NONE
  }

  /// How the webhooks are called.
  ///
  /// @param host an address of this machine that the nodes may call
  /// @param port 0 for any free one
  public record Settings(Kind kind, String host, int port) {}

  /// Is shown each alert's JSON, repeats included, on any thread.
  public interface Witness {
    Witness NONE = (_, _, _) -> {};

    void see(String operator, String device, byte[] json);
  }

  private final HttpApi http;
  private final Witness witness;
  private final Queue<String> sinkPaths = new ConcurrentLinkedQueue<>();
  private final Set<String> ids = ConcurrentHashMap.newKeySet();
  private final Set<String> awaited = ConcurrentHashMap.newKeySet();
  private final AlertSum logged = new AlertSum();
  private final AlertSum delivered = new AlertSum();
  private final AtomicInteger connections = new AtomicInteger();
  private @Nullable Vertx server;

  public Webhooks(HttpApi http, Witness witness) {
    this.http = http;
    this.witness = witness;
  }

  /// With no operators it does nothing.
  public void open(List<String> operators, Settings settings) throws IOException {
    if (operators.isEmpty() || settings.kind() == Kind.NONE) {
      return;
    }
    String url = "http://%s:%d/".formatted(settings.host(), listen(settings));
    forEach(operators, operator -> add(operator, url + HttpApi.escape(operator), settings.kind()));
  }

  /// Returns the port.
  private int listen(Settings settings) throws IOException {
    Vertx vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(EVENT_LOOPS)
                .setPreferNativeTransport(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    server = vertx;
    var options = new HttpServerOptions().setAcceptBacklog(BACKLOG).setHttp2ClearTextEnabled(false);
    var port = new AtomicInteger();
    Supplier<Deployable> listener =
        () ->
            _ ->
                vertx
                    .createHttpServer(options)
                    .connectionHandler(this::admit)
                    .requestHandler(this::receive)
                    .listen(settings.port() == 0 ? ANY_PORT : settings.port(), settings.host())
                    .onSuccess(started -> port.set(started.actualPort()));
    try {
      vertx
          .deployVerticle(listener, new DeploymentOptions().setInstances(EVENT_LOOPS))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot receive webhooks on %s: %s".formatted(settings.host(), e.getMessage()), e);
    }
    return port.get();
  }

  private void admit(HttpConnection connection) {
    connection.closeHandler(_ -> connections.decrementAndGet());
    if (connections.incrementAndGet() > MOST_CONNECTIONS) {
      var _ = connection.close();
    }
  }

  /// Takes a page of the log, whose alerts must all come.
  public void expect(byte[] groups) {
    for (Alert alert : AlertCursor.over(groups).drain()) {
      String id = alert.id();
      awaited.add(id);
      if (ids.contains(id)) {
        awaited.remove(id);
      }
    }
  }

  /// Takes a page of the log, whose alerts may come to other processes.
  public void count(byte[] groups) {
    for (Alert alert : AlertCursor.over(groups).drain()) {
      if ((alert.flags() & Alert.PRESUMED) == 0) {
        logged.add(alert.id());
      }
    }
  }

  /// What was given to [#count]. Presumed alerts are left out, since they go on after a run.
  public AlertSum logged() {
    return logged;
  }

  /// What has come, likewise, and without repeats.
  public AlertSum delivered() {
    return delivered;
  }

  /// Waits until no more is coming, for a process that cannot know what to expect.
  public void awaitSilence() throws InterruptedException {
    for (long before = -1; server != null && before < delivered.count(); ) {
      before = delivered.count();
      Thread.sleep(SILENCE);
    }
  }

  /// Closes once all that is expected has come, or no more is coming. Returns how many are missing.
  public int finish() throws InterruptedException {
    int missing = awaited.size();
    long sinceNanos = System.nanoTime();
    while (missing > 0 && System.nanoTime() - sinceNanos < PATIENCE.toNanos()) {
      Thread.sleep(100);
      int before = missing;
      missing = awaited.size();
      sinceNanos = missing < before ? System.nanoTime() : sinceNanos;
    }
    close();
    return missing;
  }

  @Override
  public void close() {
    List<String> paths = List.copyOf(sinkPaths);
    sinkPaths.clear();
    try {
      forEach(paths, http::delete);
    } finally {
      if (server != null) {
        server.close().await();
        server = null;
      }
    }
  }

  private void add(String operator, String url, Kind kind) {
    ObjectNode body = JSON.createObjectNode().put("url", url);
    if (kind == Kind.BATCHED) {
      body.put("batch", LARGEST_BATCH);
    }
    try {
      String sink = http.post(HttpApi.path("/v1/sinks", "operator", operator), body.toString());
      String id = JSON.readTree(sink).path("id").asText();
      sinkPaths.add(HttpApi.path("/v1/sinks/" + HttpApi.escape(id), "operator", operator));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void receive(HttpServerRequest request) {
    var _ =
        request
            .body()
            .map(body -> receive(body.getBytes()))
            .onComplete(
                status ->
                    request
                        .response()
                        .setStatusCode(status.succeeded() ? status.result() : 500)
                        .end());
  }

  /// Returns the status to answer with.
  private int receive(byte[] bytes) {
    try {
      JsonNode body = JSON.readTree(bytes);
      if (body.has("alerts")) {
        for (JsonNode alert : body.path("alerts")) {
          receive(alert, JSON.writeValueAsBytes(alert));
        }
      } else {
        receive(body, bytes);
      }
      return 204;
    } catch (IOException _) {
      return 400;
    }
  }

  private void receive(JsonNode alert, byte[] bytes) {
    witness.see(alert.required("operator").asText(), alert.required("device").asText(), bytes);
    String id = alert.path("id").asText();
    if (ids.add(id) && !alert.path("presumed").asBoolean()) {
      delivered.add(id);
    }
    awaited.remove(id);
  }

  private static void forEach(List<String> items, Consumer<String> action) {
    var _ =
        items.stream()
            .gather(
                Gatherers.mapConcurrent(
                    REQUESTS_AT_ONCE,
                    item -> {
                      action.accept(item);
                      return item;
                    }))
            .toList();
  }
}
