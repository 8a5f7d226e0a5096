package dev.waypost.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/// Runs tasks in order on a second thread, at most one behind the thread that hands them over. A
/// task's failure is thrown by the next call. For one thread.
final class Lockstep implements Executor, AutoCloseable {
  private final ExecutorService thread;
  private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

  Lockstep(String name) {
    thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }

  @Override
  public void execute(Runnable task) {
    last.join();
    last = CompletableFuture.runAsync(task, thread);
  }

  /// Waits for the last task.
  @Override
  public void close() {
    thread.close();
    last.join();
  }
}
