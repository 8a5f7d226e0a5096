package dev.waypost.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// HTTP requests that move to another node when one is down, frozen or busy. A request may thus be
/// sent more than once, with one `Idempotency-Key`, and takes effect once. A refusal that a retry
/// cannot cure is thrown as a [WaypostException]. Thread-safe.
public final class HttpApi {
  /// A node that leaves a request open is asked this often whether it lives, and gets as long to
  /// answer. A large import may take minutes, so the request itself has no time limit.
  private static final Duration LIVENESS = Duration.ofSeconds(2);

  private final ClientOptions options;
  private final AtomicInteger preferred;

  /// The one that has the connections, if this is [#throughEachNode].
  private final @Nullable HttpApi parent;

  private final Map<URI, CompletableFuture<Boolean>> probes = new HashMap<>();
  private @Nullable HttpClient client;

  /// A successful answer.
  public record Response(int status, String body) {}

  private interface Reader<T> {
    T read(HttpResponse<InputStream> response) throws IOException;
  }

  HttpApi(ClientOptions options) {
    this(options, 0, null);
  }

  private HttpApi(ClientOptions options, int first, @Nullable HttpApi parent) {
    this.options = options;
    this.parent = parent;
    preferred = new AtomicInteger(first);
  }

  /// One for each of the client's URLs, which begins at that node and moves on like any other.
  /// Requests that keep a node busy, such as uploads of zones, can be dealt among them.
  public List<HttpApi> throughEachNode() {
    int nodes = options.urls().size();
    int first = preferred.get();
    return IntStream.range(0, nodes)
        .mapToObj(i -> new HttpApi(options, (first + i) % nodes, this))
        .toList();
  }

  /// Returns `path` with a query of names and values in turn. A null value is left out.
  public static String path(String path, @Nullable String... namesAndValues) {
    var query = new StringJoiner("&", path.contains("?") ? "&" : "?", "").setEmptyValue("");
    for (int i = 0; i < namesAndValues.length; i += 2) {
      String value = namesAndValues[i + 1];
      if (value != null) {
        query.add(namesAndValues[i] + "=" + escape(value));
      }
    }
    return path + query;
  }

  /// A path with one more parameter, once for each value.
  public static String repeating(String path, String name, List<String> values) {
    return values.stream().reduce(path, (before, value) -> path(before, name, value));
  }

  /// Returns `text` as one segment of a path, such as a zone's id.
  public static String escape(String text) {
    return text.equals(".") || text.equals("..")
        ? text.replace(".", "%2E")
        : URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public String get(String path) {
    return send("GET", path, "application/json", new byte[0]).body();
  }

  /// A GET that asks the node to wait. It is retried as `retryPath`, which should not, since a long
  /// wait would use up the patience.
  public String poll(String path, String retryPath) {
    UUID id = UUID.randomUUID();
    var attempts = new AtomicInteger();
    return Retries.run(
        options,
        () ->
            exchange(
                id,
                "GET",
                attempts.incrementAndGet() == 1 ? path : retryPath,
                "application/json",
                BodyPublishers.noBody(),
                this::text));
  }

  public String delete(String path) {
    return send("DELETE", path, "application/json", new byte[0]).body();
  }

  public String post(String path, String json) {
    return send("POST", path, "application/json", json.getBytes(UTF_8)).body();
  }

  public Response send(String method, String path, String contentType, byte[] body) {
    UUID id = UUID.randomUUID();
    return Retries.run(
        options,
        () ->
            exchange(
                id,
                method,
                path,
                contentType,
                BodyPublishers.ofByteArray(body),
                response -> new Response(response.statusCode(), text(response))));
  }

  /// Returns the body of a GET as it arrives. Failures are retried only until it starts; after
  /// that, a broken answer throws from the stream rather than ending early.
  public InputStream stream(String path) {
    return stream(path, _ -> {});
  }

  /// The same, and first gives the answer's headers to `onHeaders`.
  public InputStream stream(String path, Consumer<HttpHeaders> onHeaders) {
    Reader<InputStream> reader =
        response -> {
          onHeaders.accept(response.headers());
          return body(response);
        };
    UUID id = UUID.randomUUID();
    return Retries.run(
        options,
        () -> exchange(id, "GET", path, "application/json", BodyPublishers.noBody(), reader));
  }

  synchronized void close() {
    if (client != null) {
      client.shutdownNow();
    }
  }

  private <T> T exchange(
      UUID id, String method, String path, String contentType, BodyPublisher body, Reader<T> reader)
      throws IOException, InterruptedException {
    int index = preferred.get();
    URI node = options.urls().get(index);
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve(path))
            .method(method, body)
            .header("Authorization", "Bearer " + options.key())
            .header("Idempotency-Key", id.toString())
            .header("Content-Type", contentType)
            .header("Accept", "text/plain, */*") // Refusals then come as one line of text.
            .build();
    try {
      var response = whileAlive(node, client().sendAsync(request, BodyHandlers.ofInputStream()));
      if (response.statusCode() >= 300) {
        long retrySeconds = response.headers().firstValueAsLong("Retry-After").orElse(0);
        throw new WaypostException(
            response.statusCode(), text(response).strip(), Duration.ofSeconds(retrySeconds));
      }
      return reader.read(response);
    } catch (WaypostException | IOException e) {
      if (WaypostException.from(e).isTransient()) {
        preferred.compareAndSet(index, (index + 1) % options.urls().size());
      }
      throw e;
    }
  }

  private <T> T whileAlive(URI node, CompletableFuture<T> answer) throws InterruptedException {
    try {
      while (true) {
        try {
          return answer.get(LIVENESS.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          if (!isAlive(node) && !answer.isDone()) {
            throw Connection.failure(node.toString(), new IOException("it does not answer"));
          }
        }
      }
    } catch (ExecutionException e) {
      throw Connection.failure(node.toString(), e.getCause() == null ? e : e.getCause());
    } finally {
      answer.cancel(true);
    }
  }

  private boolean isAlive(URI node) {
    return (parent == null ? this : parent).probe(node.resolve("/healthz")).join();
  }

  /// Requests that wait share the question that is open. One each would double their connections
  /// just when the node is slow.
  private synchronized CompletableFuture<Boolean> probe(URI health) {
    CompletableFuture<Boolean> open = probes.get(health);
    if (open == null || open.isDone()) {
      HttpRequest probe = HttpRequest.newBuilder(health).timeout(LIVENESS).build();
      open =
          client()
              .sendAsync(probe, BodyHandlers.discarding())
              .handle((_, failure) -> failure == null);
      probes.put(health, open);
    }
    return open;
  }

  private InputStream body(HttpResponse<InputStream> response) {
    return new WatchedBody(response.body(), LIVENESS, () -> isAlive(response.uri()));
  }

  private String text(HttpResponse<InputStream> response) throws IOException {
    try (InputStream body = body(response)) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  /// Built on first use: it takes a thread and a quarter of a second, which senders never need.
  private synchronized HttpClient client() {
    if (parent != null) {
      return parent.client();
    }
    if (client == null) {
      var builder =
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(LIVENESS);
      if (options.tls() != null) {
        builder.sslContext(options.tls());
      }
      client = builder.build();
    }
    return client;
  }
}
