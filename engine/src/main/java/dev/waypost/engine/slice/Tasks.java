package dev.waypost.engine.slice;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// Long tasks that give something, and may fail on input or output.
final class Tasks {
  interface Task<T> {
    T run(int number) throws IOException;
  }

  private Tasks() {}

  /// The results are in the order of the tasks' numbers.
  static <T> List<T> map(Workers workers, int count, Task<T> task) throws IOException {
    List<T> results = new ArrayList<>(Collections.nCopies(count, null));
    try {
      workers.atOnce().forEach(count, number -> results.set(number, unchecked(task, number)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return results;
  }

  private static <T> T unchecked(Task<T> task, int number) {
    try {
      return task.run(number);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
