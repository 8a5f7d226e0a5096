package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.core.JsonGenerator;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookSigningException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.formats.alert.AlertJson;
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
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// Posts alerts to a URL, signed as Standard Webhooks.
///
/// A page is dealt by device into strands. Strands go side by side, with as many requests open as
/// the sink has places on this node, and each sends its next request only when the last has
/// succeeded, which keeps every device's order.
final class WebhookDestination implements Destination {
  private static final int REQUESTS_PER_PLACE = 8;
  private static final int MAX_PAGE_ALERTS = 8_000;
  private static final int TIMEOUT_SECONDS = 15;
  private static final int MAX_HEADER_BYTES = 64 << 10;

  /// The status has settled the matter. The body is awaited only to keep the connection.
  private static final int BODY_WAIT_MILLIS = 250;

  private final Sink.Webhook settings;
  private final SinkNetworks networks;
  private final Webhook signer;
  private final HttpClient client;
  private final Semaphore places;

  WebhookDestination(Sink.Webhook settings, SinkNetworks networks, Vertx vertx) {
    this.settings = settings;
    this.networks = networks;
    places = new Semaphore(settings.concurrency(), true);
    try {
      signer = new Webhook(settings.secret());
    } catch (EmptyWebhookSecretException e) {
      throw new IllegalArgumentException(e);
    }
    client =
        vertx
            .httpClientBuilder()
            .with(
                new HttpClientOptions().setKeepAliveTimeout(30).setMaxHeaderSize(MAX_HEADER_BYTES))
            .with(new PoolOptions().setHttp1MaxSize(settings.concurrency()))
            .withConnectHandler(FinalStatus::install)
            .build();
  }

  @Override
  public int pageAlerts() {
    return Math.min(MAX_PAGE_ALERTS, REQUESTS_PER_PLACE * settings.concurrency() * perRequest());
  }

  private int perRequest() {
    return Math.max(1, settings.batch());
  }

  @Override
  public void deliver(List<Alert> alerts, Backoff.Listener listener) throws InterruptedException {
    Queue<List<Alert>> strands = new ConcurrentLinkedQueue<>(strands(alerts, perRequest()));
    List<Callable<Boolean>> workers =
        Collections.nCopies(
            Math.min(strands.size(), settings.concurrency()), () -> drain(strands, listener));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var worker : threads.invokeAll(workers)) {
        worker.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  /// Packs whole devices into strands of one request each, or more for a device that needs them.
  static List<List<Alert>> strands(List<Alert> alerts, int perRequest) {
    List<List<Alert>> strands = new ArrayList<>();
    for (List<Alert> device :
        alerts.stream().collect(groupingBy(Alert::device, LinkedHashMap::new, toList())).values()) {
      if (strands.isEmpty() || strands.getLast().size() + device.size() > perRequest) {
        strands.add(new ArrayList<>());
      }
      strands.getLast().addAll(device);
    }
    return strands;
  }

  private boolean drain(Queue<List<Alert>> strands, Backoff.Listener listener)
      throws InterruptedException {
    for (List<Alert> strand = strands.poll(); strand != null; strand = strands.poll()) {
      for (int from = 0; from < strand.size(); from += perRequest()) {
        send(strand.subList(from, Math.min(strand.size(), from + perRequest())), listener);
      }
    }
    return true;
  }

  private void send(List<Alert> request, Backoff.Listener listener) throws InterruptedException {
    byte[] body = settings.batch() == 0 ? AlertJson.toBytes(request.getFirst()) : batchOf(request);
    String id =
        settings.batch() == 0
            ? request.getFirst().id()
            : "batch_" + HexFormat.of().formatHex(AlertIds.sha256().digest(body), 0, 16);
    // The place is free between tries, so an alert that is refused holds up only its own shard.
    Backoff.untilDone(
        () -> {
          places.acquire();
          try {
            post(id, body);
          } finally {
            places.release();
          }
        },
        listener);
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
            open -> open.send(Buffer.buffer(body)).compose(WebhookDestination::withoutBody));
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

  private static Future<HttpClientResponse> withoutBody(HttpClientResponse head) {
    return head.exceptionHandler(_ -> {})
        .end()
        .timeout(BODY_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .onFailure(_ -> head.request().reset())
        .otherwiseEmpty()
        .map(head);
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
  /// It is given as a literal, since Vert.x looks up any name that an address carries.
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
        .setServer(SocketAddress.inetSocketAddress(options.getPort(), address.getHostAddress()))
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
