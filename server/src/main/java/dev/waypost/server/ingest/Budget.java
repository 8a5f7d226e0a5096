package dev.waypost.server.ingest;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Problem;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Bounds the memory that open requests hold on a node. No operator gets more than it leaves free
/// for the others, so a flooding one cannot shut them out. Thread-safe.
public final class Budget {
  private final long capacityBytes;
  private final Map<@Nullable String, long[]> heldByOperator = new HashMap<>();
  private long heldBytes;

  public Budget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /// Takes `bytes` for the caller or throws a 429.
  public synchronized void take(Caller caller, long bytes) {
    long[] own = heldByOperator.computeIfAbsent(caller.operator(), _ -> new long[1]);
    if (bytes > 0 && own[0] + bytes > capacityBytes - heldBytes - bytes) {
      throw Problem.overloaded("this node holds too many of your requests; wait for some answers");
    }
    own[0] += bytes;
    heldBytes += bytes;
  }

  public synchronized void giveBack(Caller caller, long bytes) {
    heldByOperator.computeIfAbsent(caller.operator(), _ -> new long[1])[0] -= bytes;
    heldBytes -= bytes;
  }

  public synchronized long heldBytes() {
    return heldBytes;
  }
}
