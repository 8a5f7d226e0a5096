package dev.waypost.cluster.chore;

import dev.waypost.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// A task that is repeated, one round at a time but not always on one thread. A failure is logged
/// unless it repeats the last one, and the task runs again all the same.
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

  private final String name;
  private final Task task;
  private final Schedule schedule;
  private volatile boolean closed;
  private String lastFailure = "";

  /// Starts at once. A pause may be up to 50 ms shorter than is asked, and as much longer if
  /// another chore blocks.
  ///
  /// @param name completes "Cannot ..."
  public Chore(String name, Duration pause, Task task) {
    this(name, pause, task, pause.compareTo(Ticker.TICK) < 0);
  }

  private Chore(String name, Duration pause, Task task, boolean isPunctual) {
    this.name = name;
    this.task = task;
    schedule =
        isPunctual
            ? new OwnThread(name, pause, this::round)
            : Metronome.TICKER.add(name, pause, this::round);
  }

  /// One that no other can hold up, for about 35 µs more a round.
  public static Chore punctual(String name, Duration pause, Task task) {
    return new Chore(name, pause, task, true);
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
    schedule.wake();
  }

  /// Has the present round be the last, and does not wait for it.
  public void stop() {
    closed = true;
    schedule.stop();
  }

  /// Lets the present round end. It is not interrupted, since that would close files under it.
  @Override
  public void close() {
    stop();
    try {
      schedule.awaitEnd(CLOSE_PATIENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void round() {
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
  }
}
