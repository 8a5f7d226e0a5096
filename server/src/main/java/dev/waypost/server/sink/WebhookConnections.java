package dev.waypost.server.sink;

import dev.waypost.cluster.peer.Peers;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// Makes single tries at posting to a URL, by whichever allowed address of its name works.
///
/// A try goes on to the next address if it cannot connect. Once it has sent its request it has had
/// its turn, since the receiver may have acted on it; if that fails, the next try starts at the
/// next address.
final class WebhookConnections {
  private static final int TIMEOUT_SECONDS = 15;
  private static final int CONNECT_SECONDS = TIMEOUT_SECONDS - 1;

  /// For each of several addresses. It lets TCP send its first packet three times.
  private static final int SHARED_CONNECT_SECONDS = 4;

  /// The status has settled the matter. The body is awaited only to keep the connection.
  private static final int BODY_WAIT_MILLIS = 250;

  /// A receiver hangs if its last try failed after this long.
  private static final int HANG_SECONDS = 2;

  /// Asked just before a request goes out, which may be long after it was ready.
  @FunctionalInterface
  interface Headers {
    Map<String, String> now() throws InterruptedException;
  }

  private final URI url;
  private final SinkNetworks networks;
  private final WebhookClients clients;
  private volatile @Nullable InetAddress preferred;
  private volatile boolean hangs;

  WebhookConnections(URI url, SinkNetworks networks, WebhookClients clients) {
    this.url = url;
    this.networks = networks;
    this.clients = clients;
  }

  /// Returns the head of the answer. Its body is dropped as it comes, and never shown: it could be
  /// anything.
  HttpClientResponse post(Headers headers, byte[] body)
      throws Backoff.Failure, InterruptedException {
    while (true) {
      boolean hasTurn = hangs;
      if (hasTurn) {
        clients.turnsToHang().acquire();
      }
      try (WebhookClients.Seat seat = clients.seatFor(url.getHost() + ":" + port())) {
        // It may have been found to hang while this waited.
        if (hasTurn || !hangs) {
          return postTimed(seat.client, headers, body);
        }
      } finally {
        clients.turnsToHang().release(hasTurn ? 1 : 0);
      }
    }
  }

  private int port() {
    return url.getPort() >= 0
        ? url.getPort()
        : url.getScheme().equalsIgnoreCase("https") ? 443 : 80;
  }

  private HttpClientResponse postTimed(HttpClient client, Headers headers, byte[] body)
      throws Backoff.Failure, InterruptedException {
    long startNanos = System.nanoTime();
    boolean taken = false;
    try {
      HttpClientResponse answer = post(client, headers, body);
      taken = answer.statusCode() / 100 == 2;
      return answer;
    } finally {
      hangs = !taken && System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(HANG_SECONDS);
    }
  }

  private HttpClientResponse post(HttpClient client, Headers headers, byte[] body)
      throws Backoff.Failure, InterruptedException {
    List<InetAddress> addresses = new ArrayList<>(networks.addressesOf(url.getHost()));
    Collections.rotate(addresses, -Math.max(0, addresses.indexOf(preferred)));
    int connectSeconds = addresses.size() > 1 ? SHARED_CONNECT_SECONDS : CONNECT_SECONDS;
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    for (int i = 0; ; i++) {
      InetAddress address = addresses.get(i);
      Future<HttpClientRequest> request = client.request(options(address, connectSeconds));
      boolean taken = false;
      try {
        HttpClientResponse answer = exchange(request, headers, body, endNanos);
        taken = answer.statusCode() / 100 == 2;
        return answer;
      } catch (Backoff.Failure failure) {
        boolean hasTime = endNanos - System.nanoTime() > TimeUnit.SECONDS.toNanos(connectSeconds);
        if (!request.failed() || i + 1 == addresses.size() || !hasTime) {
          throw failure;
        }
      } finally {
        preferred = taken ? address : addresses.get((i + 1) % addresses.size());
      }
    }
  }

  /// Connects to the very address that was checked, so a name cannot change its meaning in between.
  /// It is given as a literal, since Vert.x looks up any name that an address carries.
  private RequestOptions options(InetAddress address, int connectSeconds) {
    var options =
        new RequestOptions().setMethod(HttpMethod.POST).setAbsoluteURI(url.toASCIIString());
    if (!clients.mayKeepOpen()) {
      options.putHeader("connection", "close");
    }
    return options
        .setServer(SocketAddress.inetSocketAddress(options.getPort(), address.getHostAddress()))
        .setFollowRedirects(false)
        .setConnectTimeout(TimeUnit.SECONDS.toMillis(connectSeconds));
  }

  /// Only this thread sends, so nothing goes out after its lane has been stopped.
  private static HttpClientResponse exchange(
      Future<HttpClientRequest> request, Headers headers, byte[] body, long endNanos)
      throws Backoff.Failure, InterruptedException {
    // The answer tells of any failure. With no handler, Vert.x would also log it as an error.
    Future<HttpClientResponse> answered =
        request.compose(
            open ->
                open.exceptionHandler(_ -> {}).response().compose(WebhookConnections::withoutBody));
    try {
      HttpClientRequest open = await(request, endNanos);
      headers.now().forEach(open::putHeader);
      var _ = open.end(Buffer.buffer(body));
      return await(answered, endNanos);
    } catch (ExecutionException e) {
      throw new Backoff.Failure(describe(e));
    } catch (TimeoutException _) {
      throw new Backoff.Failure("the endpoint did not answer within " + TIMEOUT_SECONDS + " s");
    } finally {
      if (!answered.succeeded()) {
        var _ = request.compose(HttpClientRequest::reset);
      }
    }
  }

  private static <T> T await(Future<T> future, long endNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    T result =
        future
            .toCompletionStage()
            .toCompletableFuture()
            .get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return result;
  }

  /// The decoder's own words quote the answer, which may echo a secret header.
  private static String describe(ExecutionException failure) {
    return failure.getCause() instanceof IllegalArgumentException
            || failure.getCause() instanceof TooLongFrameException
        ? "the endpoint's answer is not well-formed HTTP"
        : Peers.messageOf(failure);
  }

  private static Future<HttpClientResponse> withoutBody(HttpClientResponse head) {
    return head.exceptionHandler(_ -> {})
        .end()
        .timeout(BODY_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .onFailure(_ -> head.request().reset())
        .otherwiseEmpty()
        .map(head);
  }
}
