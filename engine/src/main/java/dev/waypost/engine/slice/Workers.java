package dev.waypost.engine.slice;

import java.util.function.IntConsumer;

/// The threads that an engine is lent. Which of them does a task never affects a result.
@FunctionalInterface
public interface Workers {
  /// The calling thread alone.
  Workers ALONE =
      (count, task) -> {
        for (int i = 0; i < count; i++) {
          task.accept(i);
        }
      };

  /// Runs a task for each number below `count`, and returns when all have ended. If any throws, so
  /// does this, once none is running.
  void forEach(int count, IntConsumer task);

  /// The same for tasks that are known to take long.
  default Workers atOnce() {
    return this;
  }
}
