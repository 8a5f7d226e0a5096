package dev.waypost.server.sink;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/// Bounds the webhook requests that a node has open. The receiver with the fewest goes first. Of
/// the last quarter, it gets one only while it has few beside those that are free, so receivers
/// that hang leave room for the others. Safe for any thread.
final class OpenRequests {
  private static final int FREE_PER_OPEN = 4;

  private static final class Receiver {
    final SequencedSet<CountDownLatch> waiting = new LinkedHashSet<>();
    int open;
    long turn;
  }

  private final int reserved;
  private final Map<String, Receiver> receivers = new HashMap<>();

  /// Those that have a request waiting. None may be changed while it is here.
  private final NavigableSet<Receiver> line =
      new TreeSet<>(
          Comparator.<Receiver>comparingInt(each -> each.open)
              .thenComparingLong(each -> each.turn));

  private int free;
  private long turns;

  OpenRequests(int most) {
    free = most;
    reserved = most / 4;
  }

  /// Waits until one more request to a receiver may be open.
  void begin(String name) throws InterruptedException {
    if (tryBeginAtOnce(name)) {
      return;
    }
    var request = new CountDownLatch(1);
    change(name, receiver -> receiver.waiting.add(request));
    try {
      request.await();
    } catch (InterruptedException e) {
      change(
          name,
          receiver -> {
            if (!receiver.waiting.remove(request)) {
              count(receiver, -1);
            }
          });
      throw e;
    }
  }

  private synchronized boolean tryBeginAtOnce(String name) {
    boolean hasRoom = line.isEmpty() && free > reserved;
    if (hasRoom) {
      count(receivers.computeIfAbsent(name, _ -> new Receiver()), 1);
    }
    return hasRoom;
  }

  void end(String name) {
    change(name, receiver -> count(receiver, -1));
  }

  private synchronized void change(String name, Consumer<Receiver> change) {
    Receiver changed = receivers.computeIfAbsent(name, _ -> new Receiver());
    line.remove(changed);
    change.accept(changed);
    lineUp(changed);
    if (changed.open == 0 && changed.waiting.isEmpty()) {
      receivers.remove(name);
    }
    while (!line.isEmpty() && (free > reserved || free > FREE_PER_OPEN * line.first().open)) {
      Receiver next = line.removeFirst();
      next.waiting.removeFirst().countDown();
      count(next, 1);
      lineUp(next);
    }
  }

  private void count(Receiver receiver, int opened) {
    receiver.open += opened;
    free -= opened;
  }

  private void lineUp(Receiver receiver) {
    if (!receiver.waiting.isEmpty()) {
      receiver.turn = ++turns;
      line.add(receiver);
    }
  }
}
