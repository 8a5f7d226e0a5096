package dev.waypost.server.http;

import dev.waypost.model.HeapPlan;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/// Threads for the bodies that are too long for an event loop. Operators take turns at them, and
/// heavy bodies have threads apart, whose number bounds how many lie unpacked. Thread-safe.
public final class Parsers implements AutoCloseable {
  /// A body that unpacks to more is heavy.
  static final int LIGHT_BYTES = 1 << 20;

  /// The heap has this much for each heavy body, which needs well under half of it with its rows.
  private static final long HEAP_BYTES_EACH = 512 << 20;

  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  private final Pool light = new Pool("parser-", THREADS);
  private final Pool heavy =
      new Pool(
          "heavy-parser-", Math.clamp(HeapPlan.HERE.heapBytes() / HEAP_BYTES_EACH, 1, THREADS));

  public Executor light(String operator) {
    return task -> light.add(operator, task);
  }

  Executor heavy(String operator) {
    return task -> heavy.add(operator, task);
  }

  @Override
  public void close() {
    light.threads.shutdownNow();
    heavy.threads.shutdownNow();
  }

  private static final class Pool {
    final ExecutorService threads;

    /// The first operator has the next turn.
    private final SequencedMap<String, Queue<Runnable>> waiting = new LinkedHashMap<>();

    Pool(String name, int size) {
      threads =
          Executors.newFixedThreadPool(size, Thread.ofPlatform().name(name, 0).daemon().factory());
    }

    synchronized void add(String operator, Runnable task) {
      waiting.computeIfAbsent(operator, _ -> new ArrayDeque<>()).add(task);
      threads.execute(() -> next().run());
    }

    private synchronized Runnable next() {
      Map.Entry<String, Queue<Runnable>> first = waiting.pollFirstEntry();
      Runnable task = first.getValue().remove();
      if (!first.getValue().isEmpty()) {
        waiting.putLast(first.getKey(), first.getValue());
      }
      return task;
    }
  }
}
