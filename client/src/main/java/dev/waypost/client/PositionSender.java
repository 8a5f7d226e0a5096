package dev.waypost.client;

import dev.waypost.client.send.OrderedSender;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// An ordered, pipelined stream of positions. Each device's positions are first saved in the order
/// they were sent, whatever fails on the way; a retry may save some twice, which is harmless.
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
  private final int windowBytes;
  private final Semaphore window;
  private final SourceLag lag = new SourceLag(System.nanoTime());

  PositionSender(ClientOptions options, @Nullable RefusedRows refusedRows) {
    windowBytes = options.windowBytes();
    window = new Semaphore(windowBytes, true);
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

  /// Sends rows made by a [PositionWriter], copying them. Blocks while the window is full.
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
    int reserved = Math.min(length, windowBytes);
    reserve(reserved);
    long nowNanos = System.nanoTime();
    long guessedNanos = lag.onSend(calledNanos, nowNanos);
    long sinceNanos = waited == null ? nowNanos - guessedNanos : calledNanos - waited.toNanos();
    // The caller's own, since it may time it out, cancel it or complete it.
    var told = new CompletableFuture<Void>();
    var held = new AtomicInteger(reserved);
    var _ =
        sender
            .send(rows, offset, length, sinceNanos, bytes -> free(held, bytes))
            .whenComplete(
                (_, failure) -> {
                  lag.onAnswered(System.nanoTime());
                  var _ =
                      failure == null ? told.complete(null) : told.completeExceptionally(failure);
                  window.release(held.get());
                });
    return told;
  }

  /// A send keeps some of the window until it ends, which is what [#flush] waits for.
  private void free(AtomicInteger held, int bytes) {
    int freed = Math.min(bytes, held.get() - 1);
    held.addAndGet(-freed);
    window.release(freed);
  }

  /// Waits until everything sent so far is durable.
  ///
  /// @throws WaypostException if any of it failed
  public void flush() {
    reserve(windowBytes);
    window.release(windowBytes);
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

  private void reserve(int bytes) {
    try {
      window.acquire(bytes);
    } catch (InterruptedException e) {
      throw Retries.interrupted();
    }
    WaypostException failure = sender.ended();
    if (failure != null) {
      window.release(bytes);
      throw failure;
    }
  }
}
