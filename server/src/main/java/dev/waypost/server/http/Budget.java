package dev.waypost.server.http;

import dev.waypost.cluster.limit.MemoryBudget;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.problem.Problem;
import java.util.Objects;

/// Charges what open requests hold to the node's [MemoryBudget], by their callers. Thread-safe.
public record Budget(MemoryBudget memory) {
  /// Takes `bytes` for the caller or throws a 429.
  public void take(Caller caller, long bytes) {
    if (!memory.tryReserve(payer(caller), Use.REQUESTS, bytes)) {
      throw Problem.overloaded(MemoryBudget.refusal(payer(caller), Use.REQUESTS))
          .with("limit", MemoryBudget.KEY);
    }
  }

  /// Takes `bytes` only if the caller could then take as many again, and `moreBytes` besides.
  public boolean tryTake(Caller caller, long bytes, long moreBytes) {
    return memory.roomBytes(payer(caller), Use.REQUESTS) >= 2 * bytes + moreBytes
        && memory.tryReserve(payer(caller), Use.REQUESTS, bytes);
  }

  public void giveBack(Caller caller, long bytes) {
    memory.release(payer(caller), Use.REQUESTS, bytes);
  }

  public long heldBytes() {
    return memory.heldBytes(Use.REQUESTS);
  }

  private static String payer(Caller caller) {
    return Objects.requireNonNullElse(caller.operator(), MemoryBudget.NO_OPERATOR);
  }
}
