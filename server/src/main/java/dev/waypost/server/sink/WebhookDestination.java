package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.core.JsonGenerator;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookSigningException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.formats.AlertJson;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import io.netty.handler.codec.DateFormatter;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.SocketAddress;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// Posts alerts to a URL, signed as Standard Webhooks.
///
/// A page is dealt by device into strands. Strands go side by side, and each sends its next request
/// only when the last has succeeded, which keeps every device's order.
final class WebhookDestination implements Destination {
  private static final int STRANDS = 8;
  private static final int MAX_CONNECTIONS = 32;
  private static final int REQUESTS_PER_STRAND = 32;
  private static final int MAX_PAGE_ALERTS = 8_000;
  private static final int TIMEOUT_SECONDS = 15;

  private final Sink.Webhook settings;
  private final SinkNetworks networks;
  private final Webhook signer;
  private final HttpClient client;

  WebhookDestination(Sink.Webhook settings, SinkNetworks networks, Vertx vertx) {
    this.settings = settings;
    this.networks = networks;
    try {
      signer = new Webhook(settings.secret());
    } catch (EmptyWebhookSecretException e) {
      throw new IllegalArgumentException(e);
    }
    client =
        vertx.createHttpClient(
            new HttpClientOptions().setKeepAliveTimeout(30),
            new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS));
  }

  @Override
  public int pageAlerts() {
    return Math.min(MAX_PAGE_ALERTS, STRANDS * REQUESTS_PER_STRAND * perRequest());
  }

  private int perRequest() {
    return Math.max(1, settings.batch());
  }

  @Override
  public void deliver(List<Alert> alerts, Backoff.Listener listener) throws InterruptedException {
    int strands = Math.min(STRANDS, Math.ceilDiv(alerts.size(), perRequest()));
    List<Callable<Boolean>> work =
        alerts.stream()
            .collect(groupingBy(alert -> Math.floorMod(alert.device().hashCode(), strands)))
            .values()
            .stream()
            .<Callable<Boolean>>map(strand -> () -> send(strand, listener))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var strand : threads.invokeAll(work)) {
        strand.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  private boolean send(List<Alert> strand, Backoff.Listener listener) throws InterruptedException {
    for (List<Alert> request :
        strand.stream().gather(Gatherers.windowFixed(perRequest())).toList()) {
      byte[] body =
          settings.batch() == 0 ? AlertJson.toBytes(request.getFirst()) : batchOf(request);
      String id =
          settings.batch() == 0
              ? request.getFirst().id()
              : "batch_" + HexFormat.of().formatHex(AlertIds.sha256().digest(body), 0, 16);
      Backoff.untilDone(() -> post(id, body), listener);
    }
    return true;
  }

  private static byte[] batchOf(List<Alert> alerts) {
    var body = new ByteArrayOutputStream(400 * alerts.size());
    try (JsonGenerator json = AlertJson.generator(body)) {
      json.writeStartObject();
      json.writeArrayFieldStart("alerts");
      for (Alert alert : alerts) {
        AlertJson.write(alert, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.toByteArray();
  }

  private void post(String id, byte[] body) throws Backoff.Failure, InterruptedException {
    HttpClientResponse response;
    Future<HttpClientRequest> request = client.request(signed(options(), id, body));
    // The answer's body is dropped as it comes, and never shown: it could be anything.
    Future<HttpClientResponse> answered =
        request.compose(
            open -> open.send(Buffer.buffer(body)).compose(head -> head.end().map(head)));
    try {
      response = await(answered);
    } finally {
      if (!answered.succeeded()) {
        var _ = request.compose(HttpClientRequest::reset);
      }
    }
    if (response.statusCode() / 100 != 2) {
      throw new Backoff.Failure(
          "the endpoint answered " + response.statusCode(),
          retryAfter(response.getHeader("retry-after")),
          response.statusCode() == 410);
    }
  }

  private RequestOptions signed(RequestOptions options, String id, byte[] body) {
    long now = Instant.now().getEpochSecond();
    try {
      return options
          .putHeader("content-type", "application/json")
          .putHeader("user-agent", "waypost")
          .putHeader("webhook-id", id)
          .putHeader("webhook-timestamp", Long.toString(now))
          .putHeader("webhook-signature", signer.sign(id, now, new String(body, UTF_8)));
    } catch (WebhookSigningException e) {
      throw new IllegalStateException(e);
    }
  }

  /// Connects to the very address that was checked, so a name cannot change its meaning in between.
  private RequestOptions options() throws Backoff.Failure {
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setAbsoluteURI(settings.url().toASCIIString());
    InetAddress address;
    try {
      address = InetAddress.getByName(settings.url().getHost());
    } catch (UnknownHostException _) {
      throw new Backoff.Failure("the name " + settings.url().getHost() + " does not resolve");
    }
    if (!networks.allows(address)) {
      throw new Backoff.Failure(SinkNetworks.refusal(settings.url().getHost()));
    }
    return options
        .setServer(
            SocketAddress.inetSocketAddress(new InetSocketAddress(address, options.getPort())))
        .setFollowRedirects(false)
        .setConnectTimeout(TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS - 1));
  }

  private static <T> T await(Future<T> step) throws Backoff.Failure, InterruptedException {
    try {
      return step.toCompletionStage().toCompletableFuture().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new Backoff.Failure(Peers.messageOf(e));
    } catch (TimeoutException _) {
      throw new Backoff.Failure("the endpoint did not answer within " + TIMEOUT_SECONDS + " s");
    }
  }

  @SuppressWarnings("JavaUtilDate") // Netty's parser gives one.
  private static Duration retryAfter(@Nullable String header) {
    if (header != null && header.matches("[0-9]{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(header));
    }
    Date date = header == null ? null : DateFormatter.parseHttpDate(header);
    return date == null ? Duration.ZERO : Duration.between(Instant.now(), date.toInstant());
  }

  @Override
  public void close() {
    var _ = client.close();
  }
}
