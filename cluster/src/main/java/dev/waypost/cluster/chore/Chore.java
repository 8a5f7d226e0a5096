package dev.waypost.cluster.chore;

import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// A task repeated on a thread of its own. A failure is logged unless it repeats the last one, and
/// the task runs again all the same.
public final class Chore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(2);

  /// One round of the work.
  @FunctionalInterface
  public interface Task {
    void run() throws Exception;
  }

  /// The part of a round that is for one item.
  @FunctionalInterface
  public interface Step<T> {
    void take(T item) throws IOException;
  }

  private final Semaphore wakeUps = new Semaphore(0);
  private final Thread thread;
  private volatile boolean closed;

  /// Starts at once.
  ///
  /// @param name completes "Cannot ...", and names the thread
  public Chore(String name, Duration pause, Task task) {
    thread = Thread.ofPlatform().daemon().name(name).start(() -> repeat(name, pause, task));
  }

  /// Takes the step for every item, so that one which fails holds up no other. It then throws the
  /// first failure.
  public static <T> void each(Iterable<T> items, Step<T> step) throws IOException {
    Exception first = null;
    for (T item : items) {
      try {
        step.take(item);
      } catch (IOException | RuntimeException e) {
        first = first == null ? e : first;
      }
    }
    if (first != null) {
      throw new IOException(first.getMessage(), first);
    }
  }

  /// Cuts the present pause short, or else the next one.
  public void wake() {
    wakeUps.release();
  }

  /// Has the present round be the last, and does not wait for it.
  public void stop() {
    closed = true;
    wake();
  }

  /// Lets the present round end. It is not interrupted, since that would close files under it.
  @Override
  public void close() {
    stop();
    try {
      thread.join(CLOSE_PATIENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void repeat(String name, Duration pause, Task task) {
    String lastFailure = "";
    while (!closed) {
      try {
        task.run();
        lastFailure = "";
      } catch (Exception | Error e) {
        String failure = Peers.messageOf(e);
        if (!closed && !failure.equals(lastFailure)) {
          LOG.warn("Cannot {} for now: {}", name, failure);
          LOG.atLevel(e instanceof Error ? Level.ERROR : Level.DEBUG).setCause(e).log("The cause");
        }
        lastFailure = failure;
      }
      try {
        if (wakeUps.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) {
          wakeUps.drainPermits();
        }
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
