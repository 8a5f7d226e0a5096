package dev.waypost.client;

import dev.waypost.client.send.OrderedSender;
import dev.waypost.client.send.Window;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// An ordered, pipelined stream of positions. Each device's positions are first saved in the order
/// they were sent, whatever fails on the way; a retry may save some twice, which is harmless.
///
/// A shard that is late holds up no other. Its rows wait in the window, and then in a temporary
/// file of up to 16 windows. Only when that is full too does a send with rows for it block.
///
/// If the cluster refuses one of several operators, for a limit or for its sinks, that operator's
/// rows wait and the others go on, for as long as the window has room. [ClientOptions#onRetry] is
/// told, and [WaypostException#operator] names it. A sender with [RefusedRows] gives them back when
/// they are refused again, so the others always go on. Their sends then fail, but not [#flush], and
/// later rows of their devices may pass them.
///
/// After a refusal that a retry cannot cure, or once the client's patience has run out, everything
/// unacknowledged fails and so does every later call. Thread-safe.
public final class PositionSender implements AutoCloseable {
  private final Nodes nodes;
  private final OrderedSender sender;
  private final ScheduledExecutorService pump =
      OrderedSender.newPump(Thread.ofVirtual().name("sender").factory());

  /// Each ends once its caller has been told the outcome of a send.
  private final Map<Long, CompletableFuture<Void>> open = new ConcurrentHashMap<>();

  private final AtomicLong sends = new AtomicLong();

  private final SourceLag lag = new SourceLag(System.nanoTime());

  PositionSender(ClientOptions options, @Nullable RefusedRows refusedRows) {
    nodes = new Nodes(options);
    try {
      var transport = new OwnerTransport(nodes);
      sender =
          new OrderedSender(
              transport,
              options
                  .withOnRetry(options.onRetry().andThen(this::onRetry))
                  .sendPolicy()
                  .givingBackTo(refusedRows == null ? null : refusedRows::takeBack),
              new Window(options.windowBytes(), Path.of(System.getProperty("java.io.tmpdir"))),
              pump);
    } catch (WaypostException e) {
      nodes.close();
      throw e;
    }
  }

  public CompletableFuture<Void> send(Position position) {
    var rows = new PositionWriter(64);
    rows.add(position);
    return send(rows);
  }

  /// Sends all that `rows` holds. The writer may be cleared and reused at once.
  public CompletableFuture<Void> send(PositionWriter rows) {
    return send(rows.array(), 0, rows.size());
  }

  /// Sends rows made by a [PositionWriter], copying them. Blocks while there is no room for them.
  ///
  /// @return completes once every row is durable; its callbacks must not block or send. To cancel
  ///   it or time it out does not take the rows back
  /// @throws WaypostException if the sender has failed
  public CompletableFuture<Void> send(byte[] rows, int offset, int length) {
    return send(rows, offset, length, null);
  }

  /// For a caller with a queue of its own, in which these rows have `waited` because this sender
  /// was slow to take them. Waits for missing positions are lengthened by that time too.
  public CompletableFuture<Void> send(PositionWriter rows, Duration waited) {
    return send(rows.array(), 0, rows.size(), waited);
  }

  private CompletableFuture<Void> send(
      byte[] rows, int offset, int length, @Nullable Duration waited) {
    long calledNanos = System.nanoTime();
    CompletableFuture<Void> saved;
    try {
      saved = sender.sendWhenThereIsRoom(rows, offset, length, () -> since(calledNanos, waited));
    } catch (InterruptedException _) {
      throw Retries.interrupted();
    }
    // The caller's own, since it may time it out, cancel it or complete it.
    var told = new CompletableFuture<Void>();
    var ended = new CompletableFuture<Void>();
    Long number = sends.incrementAndGet();
    open.put(number, ended);
    var _ =
        saved.whenComplete(
            (_, failure) -> {
              lag.onAnswered(System.nanoTime());
              var _ = failure == null ? told.complete(null) : told.completeExceptionally(failure);
              var _ = open.remove(number);
              ended.complete(null);
            });
    return told;
  }

  /// Since when the rows of a call that now has room have been waiting.
  private long since(long calledNanos, @Nullable Duration waited) {
    long nowNanos = System.nanoTime();
    long guessedNanos = lag.onSend(calledNanos, nowNanos);
    return waited == null ? nowNanos - guessedNanos : calledNanos - waited.toNanos();
  }

  /// Waits until everything sent so far is durable.
  ///
  /// @throws WaypostException if any of it failed
  public void flush() {
    List.copyOf(open.values()).forEach(Retries::await);
    WaypostException failure = sender.ended();
    if (failure != null) {
      throw failure;
    }
  }

  /// Drops the connections without waiting. Call [#flush] first to know that all was saved.
  @Override
  public void close() {
    sender.close();
    pump.shutdown();
    nodes.close();
  }

  private void onRetry(WaypostException cause) {
    if (cause.status() == WaypostException.MISDIRECTED) {
      lag.onMisdirected(System.nanoTime());
    } else if (cause.operator() == null) {
      lag.onFailure(System.nanoTime());
    }
  }
}
