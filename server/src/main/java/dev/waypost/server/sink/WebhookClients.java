package dev.waypost.server.sink;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.PoolOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/// The connections that all of a node's webhooks share. Safe for any thread.
///
/// A request waits for another only as [OpenRequests] demands, or a slow sink would hold up others
/// on its host. A client's pool has a fixed size, so a request goes to the first client that has
/// room for that host.
final class WebhookClients implements AutoCloseable {
  static final int POOL_SIZE = 64;

  /// Each takes a file descriptor, which the node also needs for saving.
  static final int MOST_REQUESTS = 4_096;

  private static final int MOST_KEPT_OPEN = 2 * MOST_REQUESTS;

  private static final int MAX_HEADER_BYTES = 64 << 10;

  /// Room for one request at a time.
  final class Seat implements AutoCloseable {
    final HttpClient client;
    private final String host;
    private final int number;

    private Seat(String host, int number) {
      this.host = host;
      this.number = number;
      client = clients.get(number / POOL_SIZE);
    }

    @Override
    public void close() {
      free(host, number);
      seats.end(host);
    }
  }

  private final Vertx vertx;
  private final int mostKeptOpen;
  private final AtomicInteger connections = new AtomicInteger();
  private final List<HttpClient> clients = new ArrayList<>();
  private final Map<String, BitSet> takenByHost = new HashMap<>();
  private final OpenRequests seats = new OpenRequests(MOST_REQUESTS);
  private final Semaphore turnsToHang = new Semaphore(MOST_REQUESTS / 2, true);
  private final SpareSenders spareSenders = new SpareSenders();

  WebhookClients(Vertx vertx) {
    this(vertx, MOST_KEPT_OPEN);
  }

  WebhookClients(Vertx vertx, int mostKeptOpen) {
    this.vertx = vertx;
    this.mostKeptOpen = mostKeptOpen;
  }

  /// Whether a connection may stay open after its request. Idle ones add up over many hosts.
  boolean mayKeepOpen() {
    return connections.get() < mostKeptOpen;
  }

  SpareSenders spareSenders() {
    return spareSenders;
  }

  /// Taken besides a seat by a request to a receiver that hangs, so that those leave half to
  /// others.
  Semaphore turnsToHang() {
    return turnsToHang;
  }

  /// @param name the receiver's host and port
  Seat seatFor(String name) throws InterruptedException {
    String host = name.toLowerCase(Locale.ROOT);
    seats.begin(host);
    return firstFree(host);
  }

  private synchronized Seat firstFree(String host) {
    BitSet taken = takenByHost.computeIfAbsent(host, _ -> new BitSet());
    int number = taken.nextClearBit(0);
    if (number / POOL_SIZE == clients.size()) {
      clients.add(newClient());
    }
    taken.set(number);
    return new Seat(host, number);
  }

  private synchronized void free(String host, int number) {
    BitSet taken = Objects.requireNonNull(takenByHost.get(host));
    taken.clear(number);
    if (taken.isEmpty()) {
      takenByHost.remove(host);
    }
  }

  private HttpClient newClient() {
    return vertx
        .httpClientBuilder()
        .with(new HttpClientOptions().setKeepAliveTimeout(30).setMaxHeaderSize(MAX_HEADER_BYTES))
        .with(new PoolOptions().setHttp1MaxSize(POOL_SIZE))
        .withConnectHandler(this::connected)
        .build();
  }

  private void connected(HttpConnection connection) {
    connections.incrementAndGet();
    connection.closeHandler(_ -> connections.decrementAndGet());
    FinalStatus.install(connection);
  }

  @Override
  public synchronized void close() {
    for (HttpClient client : clients) {
      var _ = client.close();
    }
  }
}
