package dev.waypost.server.sink;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;

/// Bounds the webhook requests that a node has open. Receivers take turns, and the last quarter is
/// only for those with few open, so one that hangs cannot take all. Safe for any thread.
final class OpenRequests {
  static final int FEW = 4;

  private static final class Receiver {
    final SequencedSet<CountDownLatch> waiting = new LinkedHashSet<>();
    int open;
  }

  private final int reserved;
  private final Map<String, Receiver> receivers = new HashMap<>();

  // The receivers that have a request waiting, in the order of their turns.
  private final SequencedSet<Receiver> withFew = new LinkedHashSet<>();
  private final SequencedSet<Receiver> withMany = new LinkedHashSet<>();

  private int free;

  OpenRequests(int most) {
    free = most;
    reserved = most / 4;
  }

  /// Waits until one more request to a receiver may be open.
  void begin(String name) throws InterruptedException {
    var turn = new CountDownLatch(1);
    Receiver receiver;
    synchronized (this) {
      receiver = receivers.computeIfAbsent(name, _ -> new Receiver());
      receiver.waiting.add(turn);
      onChange(name, receiver);
    }
    try {
      turn.await();
    } catch (InterruptedException e) {
      synchronized (this) {
        if (receiver.waiting.remove(turn)) {
          onChange(name, receiver);
        } else {
          end(name);
        }
      }
      throw e;
    }
  }

  synchronized void end(String name) {
    Receiver receiver = Objects.requireNonNull(receivers.get(name));
    receiver.open--;
    free++;
    onChange(name, receiver);
  }

  private void onChange(String name, Receiver changed) {
    line(changed);
    if (changed.open == 0 && changed.waiting.isEmpty()) {
      receivers.remove(name);
    }
    while (withFew.isEmpty() ? free > reserved && !withMany.isEmpty() : free > 0) {
      Receiver next = (withFew.isEmpty() ? withMany : withFew).removeFirst();
      next.waiting.removeFirst().countDown();
      next.open++;
      free--;
      line(next);
    }
  }

  private void line(Receiver receiver) {
    boolean hasFew = receiver.open < FEW;
    (hasFew ? withMany : withFew).remove(receiver);
    SequencedSet<Receiver> own = hasFew ? withFew : withMany;
    if (receiver.waiting.isEmpty()) {
      own.remove(receiver);
    } else {
      own.add(receiver);
    }
  }
}
