package dev.waypost.server.sink;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.waypost.formats.alert.AlertJson;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import io.netty.handler.codec.DateFormatter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Posts alerts to a URL, signed as Standard Webhooks.
///
/// A page is dealt by device into strands. Strands go side by side, with as many requests open as
/// the sink has places on this node, as far as [SpareSenders] allows. Each sends its next request
/// only when the last has succeeded, which keeps every device's order.
final class WebhookDestination implements Destination {
  private static final int REQUESTS_PER_PLACE = 8;
  private static final int MAX_PAGE_ALERTS = 8_000;

  private final Webhook settings;
  private final LongSupplier clockMillis;
  private final ZoneDetails details;
  private final WebhookConnections connections;
  private final Semaphore places;
  private final Semaphore ownSpares;
  private final SpareSenders spareSenders;

  /// @param clockMillis the cluster's time, since receivers refuse a request that is minutes out
  WebhookDestination(
      Webhook settings,
      SinkNetworks networks,
      WebhookClients clients,
      LongSupplier clockMillis,
      ZoneDetails details) {
    this.details = details;
    this.settings = settings;
    this.clockMillis = clockMillis;
    places = new Semaphore(settings.concurrency(), true);
    ownSpares = new Semaphore(settings.concurrency() - 1);
    spareSenders = clients.spareSenders();
    connections = new WebhookConnections(settings.url(), networks, clients);
  }

  @Override
  public int pageAlerts() {
    return Math.min(MAX_PAGE_ALERTS, REQUESTS_PER_PLACE * settings.concurrency() * requestAlerts());
  }

  @Override
  public int requestAlerts() {
    return Math.max(1, settings.batch());
  }

  @Override
  public void deliver(List<Alert> alerts, Listener listener)
      throws Backoff.Failure, InterruptedException {
    if (alerts.size() == 1) {
      deliverOne(alerts, listener);
      return;
    }
    Queue<List<Alert>> strands = new LinkedBlockingQueue<>(strands(alerts, requestAlerts()));
    String operator = alerts.getFirst().operator();
    Queue<Backoff.Failure> failures = new ConcurrentLinkedQueue<>();
    List<Future<?>> others = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (List<Alert> strand = strands.poll(); strand != null; ) {
          int wanted = Math.min(strands.size(), settings.concurrency() - 1);
          while (others.size() < wanted && takeSpare(operator)) {
            others.add(threads.submit(() -> drainAsSpare(operator, strands, listener, failures)));
          }
          strand = sendInOrder(strand, listener, failures) ? strands.poll() : null;
        }
        for (Future<?> other : others) {
          other.get();
        }
      } finally {
        threads.shutdownNow();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
    if (!failures.isEmpty()) {
      throw failures.stream().reduce(Backoff.Failure::orLonger).orElseThrow();
    }
  }

  /// Most pages of most sinks are this short, and need no strands or threads.
  private void deliverOne(List<Alert> alerts, Listener listener)
      throws Backoff.Failure, InterruptedException {
    Queue<Backoff.Failure> failures = new ArrayDeque<>(1);
    if (!sendInOrder(alerts, listener, failures)) {
      throw failures.element();
    }
  }

  /// More than the sink has places for would only wait, and be missed by other sinks.
  private boolean takeSpare(String operator) {
    if (!ownSpares.tryAcquire()) {
      return false;
    }
    if (spareSenders.tryTake(operator)) {
      return true;
    }
    ownSpares.release();
    return false;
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

  private boolean drainAsSpare(
      String operator,
      Queue<List<Alert>> strands,
      Listener listener,
      Queue<Backoff.Failure> failures)
      throws InterruptedException {
    try {
      for (List<Alert> strand = strands.poll(); strand != null; ) {
        strand = sendInOrder(strand, listener, failures) ? strands.poll() : null;
      }
      return true;
    } finally {
      spareSenders.giveBack(operator);
      ownSpares.release();
    }
  }

  /// Stops at the first request that fails, and then returns false.
  private boolean sendInOrder(
      List<Alert> strand, Listener listener, Queue<Backoff.Failure> failures)
      throws InterruptedException {
    try {
      for (int from = 0; from < strand.size(); from += requestAlerts()) {
        List<Alert> request = strand.subList(from, Math.min(strand.size(), from + requestAlerts()));
        places.acquire();
        try {
          send(request, listener);
        } finally {
          places.release();
        }
        listener.taken(request);
      }
      return true;
    } catch (Backoff.Failure failure) {
      listener.failed(failure);
      failures.add(failure);
      return false;
    }
  }

  private void send(List<Alert> request, Listener listener)
      throws Backoff.Failure, InterruptedException {
    byte[] body =
        settings.batch() == 0
            ? AlertJson.toBytes(request.getFirst(), details.of(request.getFirst()))
            : batchOf(request);
    String id =
        settings.batch() == 0
            ? request.getFirst().id()
            : "batch_" + HexFormat.of().formatHex(AlertIds.sha256().digest(body), 0, 16);
    post(id, body, listener);
  }

  private byte[] batchOf(List<Alert> alerts) {
    var body = new ByteArrayOutputStream(400 * alerts.size());
    try (JsonGenerator json = AlertJson.generator(body)) {
      json.writeStartObject();
      json.writeArrayFieldStart("alerts");
      for (Alert alert : alerts) {
        AlertJson.write(alert, details.of(alert), json);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.toByteArray();
  }

  private void post(String id, byte[] body, Listener listener)
      throws Backoff.Failure, InterruptedException {
    PostLine.Answer answer =
        connections.post(
            () -> {
              listener.beforeSending();
              return headers(id, body);
            },
            body);
    if (!answer.isTaken()) {
      throw new Backoff.Failure(
          "the endpoint answered " + answer.status(),
          retryAfter(answer.retryAfter()),
          answer.status() == 410);
    }
  }

  private Map<String, String> headers(String id, byte[] body) {
    long nowMillis = clockMillis.getAsLong();
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.put("content-type", "application/json");
    headers.put("user-agent", "waypost");
    headers.putAll(settings.headers());
    headers.put("webhook-id", id);
    headers.put("webhook-timestamp", Long.toString(nowMillis / 1000));
    headers.put("webhook-signature", settings.signatures(id, nowMillis, body));
    return headers;
  }

  @SuppressWarnings("JavaUtilDate") // Netty's parser gives one.
  private Duration retryAfter(@Nullable String header) {
    if (header != null && header.matches("[0-9]{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(header));
    }
    Date date = header == null ? null : DateFormatter.parseHttpDate(header);
    return date == null
        ? Duration.ZERO
        : Duration.ofMillis(date.getTime() - clockMillis.getAsLong());
  }

  @Override
  public void close() {}
}
