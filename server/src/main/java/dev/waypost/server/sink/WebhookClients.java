package dev.waypost.server.sink;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/// The connections and the limits that all of a node's webhooks share. Safe for any thread.
///
/// A request waits for another only as [OpenRequests] demands, or a slow sink would hold up others
/// on its host.
final class WebhookClients implements AutoCloseable {
  /// Each takes a file descriptor, which the node also needs for saving.
  static final int MOST_REQUESTS = 4_096;

  static final int MOST_KEPT_OPEN = 2 * MOST_REQUESTS;

  /// Room for one request at a time.
  interface Seat extends AutoCloseable {
    @Override
    void close();
  }

  private final PostLines lines;
  private final int mostKeptOpen;
  private final OpenRequests seats = new OpenRequests(MOST_REQUESTS);
  private final Semaphore turnsToHang = new Semaphore(MOST_REQUESTS / 2, true);
  private final LongAdder requests = new LongAdder();
  private final SpareSenders spareSenders = new SpareSenders();

  WebhookClients() {
    this(new PostLines(), MOST_KEPT_OPEN);
  }

  WebhookClients(PostLines lines, int mostKeptOpen) {
    this.lines = lines;
    this.mostKeptOpen = mostKeptOpen;
  }

  PostLines lines() {
    return lines;
  }

  /// Whether one more connection may stay open after its request. Idle ones add up over many hosts.
  boolean mayKeepOpen() {
    return lines.count() < mostKeptOpen;
  }

  /// How many have begun so far.
  long requests() {
    return requests.sum();
  }

  SpareSenders spareSenders() {
    return spareSenders;
  }

  /// Taken besides a seat by a request to a receiver that hangs, so that those leave half to
  /// others.
  Semaphore turnsToHang() {
    return turnsToHang;
  }

  /// @param name the receiver's host and port, in lower case
  Seat seatFor(String name) throws InterruptedException {
    seats.begin(name);
    requests.increment();
    return () -> seats.end(name);
  }

  @Override
  public void close() {
    lines.close();
  }
}
