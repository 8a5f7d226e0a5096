package dev.waypost.server.sink;

import java.util.HashMap;
import java.util.Map;

/// The heap that a node's sinks have for the alerts that they are sending. The less is free, the
/// smaller pages get. An operator gets no more than it leaves free. Safe for any thread.
final class PageRoom {
  /// One lease takes this part of what its operator could still get, so that others find some too.
  private static final int PART_OF_REST = 8;

  /// What one lane holds.
  final class Lease implements AutoCloseable {
    private final String operator;
    private long bytes;

    private Lease(String operator) {
      this.operator = operator;
    }

    /// Holds up to `wanted` bytes in place of what it held, and returns how many.
    ///
    /// @param failing whether the last try failed. Such lanes leave half the room to the others
    long resize(long wanted, boolean failing) {
      synchronized (PageRoom.this) {
        count(operator, -bytes);
        bytes = Math.clamp(rest(failing) / PART_OF_REST, 0, wanted);
        count(operator, bytes);
        return bytes;
      }
    }

    /// The same for what cannot be divided: it gets all of that if any room is left, or nothing.
    boolean tryWhole(long wanted, boolean failing) {
      synchronized (PageRoom.this) {
        count(operator, -bytes);
        bytes = rest(failing) > 0 ? wanted : 0;
        count(operator, bytes);
        return bytes == wanted;
      }
    }

    private long rest(boolean failing) {
      return free - (failing ? total / 2 : 0) - heldByOperator.getOrDefault(operator, 0L);
    }

    @Override
    public void close() {
      var _ = resize(0, false);
    }
  }

  private final long total;
  private final Map<String, Long> heldByOperator = new HashMap<>();
  private long free;

  PageRoom(long bytes) {
    total = bytes;
    free = bytes;
  }

  Lease leaseFor(String operator) {
    return new Lease(operator);
  }

  private void count(String operator, long bytes) {
    free -= bytes;
    heldByOperator.merge(operator, bytes, Long::sum);
    heldByOperator.remove(operator, 0L);
  }
}
