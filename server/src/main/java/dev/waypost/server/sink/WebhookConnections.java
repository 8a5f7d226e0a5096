package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.server.sink.PostLine.Answer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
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

  /// A receiver hangs if its last try failed after this long.
  private static final int HANG_SECONDS = 2;

  private static final int USUAL_HEADER_CHARS = 256;

  /// Asked just before a request goes out, which may be long after it was ready.
  @FunctionalInterface
  interface Headers {
    Map<String, String> now() throws InterruptedException;
  }

  private final String host;
  private final int port;
  private final String hostAndPort;
  private final @Nullable String tlsName;

  /// The request's line and its `host`.
  private final String opening;

  private final SinkNetworks networks;
  private final WebhookClients clients;
  private volatile @Nullable InetAddress preferred;
  private volatile boolean hangs;

  WebhookConnections(URI url, SinkNetworks networks, WebhookClients clients) {
    this.networks = networks;
    this.clients = clients;
    boolean secure = url.getScheme().equalsIgnoreCase("https");
    int usualPort = secure ? 443 : 80;
    host = url.getHost().toLowerCase(Locale.ROOT);
    port = url.getPort() >= 0 ? url.getPort() : usualPort;
    hostAndPort = host + ":" + port;
    tlsName = secure ? host.replaceAll("^\\[|]$|\\.$", "") : null;
    URI ascii = URI.create(url.toASCIIString());
    opening =
        "POST %s%s HTTP/1.1\r\nhost: %s\r\n"
            .formatted(
                ascii.getRawPath().isEmpty() ? "/" : ascii.getRawPath(),
                ascii.getRawQuery() == null ? "" : "?" + ascii.getRawQuery(),
                port == usualPort ? host : hostAndPort);
  }

  Answer post(Headers headers, byte[] body) throws Backoff.Failure, InterruptedException {
    while (true) {
      boolean hasTurn = hangs;
      if (hasTurn) {
        clients.turnsToHang().acquire();
      }
      try (var _ = clients.seatFor(hostAndPort)) {
        // It may have been found to hang while this waited.
        if (hasTurn || !hangs) {
          return postTimed(headers, body);
        }
      } finally {
        if (hasTurn) {
          clients.turnsToHang().release();
        }
      }
    }
  }

  private Answer postTimed(Headers headers, byte[] body)
      throws Backoff.Failure, InterruptedException {
    long startNanos = System.nanoTime();
    boolean taken = false;
    try {
      Answer answer = postToAny(headers, body);
      taken = answer.isTaken();
      return answer;
    } finally {
      hangs = !taken && System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(HANG_SECONDS);
    }
  }

  /// Connects to the very address that was checked, so a name cannot change its meaning in between.
  private Answer postToAny(Headers headers, byte[] body)
      throws Backoff.Failure, InterruptedException {
    List<InetAddress> addresses = networks.addressesOf(host);
    InetAddress last = preferred;
    int first = last == null ? 0 : Math.max(0, addresses.indexOf(last));
    long connectNanos =
        TimeUnit.SECONDS.toNanos(addresses.size() > 1 ? SHARED_CONNECT_SECONDS : CONNECT_SECONDS);
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    for (int i = 0; ; i++) {
      InetAddress address = addresses.get((first + i) % addresses.size());
      var endpoint = new Endpoint(new InetSocketAddress(address, port), tlsName);
      boolean keepOpen = clients.mayKeepOpen();
      PostLine line = null;
      Answer answer = null;
      try {
        line = clients.lines().take(endpoint, connectNanos);
        byte[] request = request(headers.now(), keepOpen, body);
        // Only this thread sends, so nothing goes out after its lane has been stopped.
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        answer = line.send(request, keepOpen, endNanos).get();
        return answer;
      } catch (ExecutionException | TimeoutException e) {
        boolean hasTime = endNanos - System.nanoTime() > connectNanos;
        if (line != null || i + 1 == addresses.size() || !hasTime) {
          throw new Backoff.Failure(describe(e));
        }
      } finally {
        if (line != null && answer == null) {
          line.close();
        }
        boolean taken = answer != null && answer.isTaken();
        preferred = taken ? address : addresses.get((first + i + 1) % addresses.size());
      }
    }
  }

  /// [WebhookHeaders] has let no line end into a name or a value.
  private byte[] request(Map<String, String> headers, boolean keepOpen, byte[] body) {
    StringBuilder text = new StringBuilder(opening.length() + USUAL_HEADER_CHARS).append(opening);
    headers.forEach((name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
    text.append(keepOpen ? "" : "connection: close\r\n");
    text.append("content-length: ").append(body.length).append("\r\n\r\n");
    byte[] request = Arrays.copyOf(text.toString().getBytes(US_ASCII), text.length() + body.length);
    System.arraycopy(body, 0, request, text.length(), body.length);
    return request;
  }

  private static String describe(Exception failure) {
    if (failure instanceof TimeoutException) {
      return "the endpoint did not take a connection in time";
    }
    return failure.getCause() instanceof TimeoutException
        ? "the endpoint did not answer within " + TIMEOUT_SECONDS + " s"
        : Peers.messageOf(failure);
  }
}
