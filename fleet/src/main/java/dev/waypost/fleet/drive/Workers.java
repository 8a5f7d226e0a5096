package dev.waypost.fleet.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/// Background threads whose failures reach the one thread that started them.
public final class Workers implements AutoCloseable {
  /// Work for one thread.
  public interface Job {
    void run() throws Exception;
  }

  private final List<Future<?>> jobs = new ArrayList<>();

  public void start(String name, Job job) {
    start(Thread.ofPlatform().name(name).daemon(), job);
  }

  void start(Thread.Builder thread, Job job) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              job.run();
              return true;
            });
    jobs.add(task);
    thread.start(task);
  }

  /// Throws the failure of any job that has ended with one.
  public void check() throws InterruptedException {
    for (Future<?> job : jobs) {
      if (job.isDone()) {
        await(job);
      }
    }
  }

  public void join() throws InterruptedException {
    for (Future<?> job : jobs) {
      await(job);
    }
  }

  /// Interrupts whatever still runs.
  @Override
  public void close() {
    jobs.forEach(job -> job.cancel(true));
  }

  private static void await(Future<?> job) throws InterruptedException {
    try {
      job.get();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    }
  }
}
