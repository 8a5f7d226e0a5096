package dev.waypost.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.server.problem.Problem;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/// Writes whole answers, from any thread.
public final class Replies {
  static final CharSequence JSON = HttpHeaders.createOptimized("application/json");

  private static final String EVENTS = "text/event-stream";

  private Replies() {}

  public static void json(HttpServerResponse response, int status, Object value) {
    send(response.setStatusCode(status), JSON, Buffer.buffer(ApiJson.write(value)));
  }

  /// Answers with a problem document, or with its detail alone to a client that prefers plain text.
  /// An answer that has begun is broken off instead, so that it cannot pass for a complete one.
  public static void refuse(HttpServerRequest request, Problem problem) {
    HttpServerResponse response = request.response();
    if (response.ended() || response.closed()) {
      return;
    }
    if (response.headWritten()) {
      response.reset();
      return;
    }
    if (!request.isEnded()) {
      discardBody(request);
    }
    String accept = request.getHeader(HttpHeaders.ACCEPT);
    if (problem.isTransient()
        && request.method().equals(HttpMethod.GET)
        && accept != null
        && accept.contains(EVENTS)) {
      askToReconnect(response, problem);
      return;
    }
    Problem told =
        problem.isTransient() && isFromOwnTracks(request) ? problem.asUnavailable() : problem;
    byte[] body = explain(told, accept, response.headers());
    response.setStatusCode(told.status()).end(Buffer.buffer(body));
  }

  /// On an iPhone that app always sends this header, and throws its fix away at any 4xx.
  private static boolean isFromOwnTracks(HttpServerRequest request) {
    return request.headers().contains("X-Limit-D");
  }

  /// An EventSource gives up for good at any status but 200, and comes back after an empty stream.
  private static void askToReconnect(HttpServerResponse response, Problem problem) {
    long millis = Math.max(1000, problem.retryAfter().toMillis());
    String events = "retry: %d\n: %s\n".formatted(millis, problem.detail().replaceAll("\\R", " "));
    send(
        response.setStatusCode(200).putHeader(HttpHeaders.CACHE_CONTROL, "no-store"),
        EVENTS,
        Buffer.buffer(events));
  }

  /// Sets the headers of a refusal, and returns its body.
  static byte[] explain(Problem problem, @Nullable String accept, MultiMap headers) {
    headers.set("X-Content-Type-Options", "nosniff");
    if (problem.isTransient()) {
      long seconds = Math.max(1, Math.ceilDiv(problem.retryAfter().toMillis(), 1000));
      headers.set(HttpHeaders.RETRY_AFTER, Long.toString(seconds));
    }
    if (problem.status() == 401) {
      headers.set("WWW-Authenticate", "Bearer");
    }
    boolean plain = accept != null && accept.startsWith("text/plain");
    headers.set(
        HttpHeaders.CONTENT_TYPE, plain ? "text/plain; charset=utf-8" : "application/problem+json");
    return plain ? (problem.detail() + "\n").getBytes(UTF_8) : ApiJson.write(problem.document());
  }

  static void send(HttpServerResponse response, CharSequence contentType, Buffer body) {
    response.putHeader(HttpHeaders.CONTENT_TYPE, contentType).end(body);
  }

  /// Closing with bytes unread would reset the connection and lose the answer, so the rest is read
  /// and dropped. A client that waits for `100 Continue` never sends it, and is told to start anew.
  private static void discardBody(HttpServerRequest request) {
    request.handler(null).resume();
    if (request.version() != HttpVersion.HTTP_2 && request.headers().contains(HttpHeaders.EXPECT)) {
      request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
  }
}
