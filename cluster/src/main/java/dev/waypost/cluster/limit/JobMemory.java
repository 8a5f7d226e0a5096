package dev.waypost.cluster.limit;

import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.engine.ShardEngine;
import dev.waypost.geo.zone.DeviceJobs;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/// Reserves memory for the job zones of devices that are heard for the first time. One small batch
/// can bring millions of them onto the heap, so counting them afterwards is too late. Safe for any
/// thread.
public final class JobMemory {
  /// What a device keeps for one zone that names it, with room to grow.
  private static final int BYTES_PER_NAME = 40;

  /// A node stands by for about as many devices as it owns.
  private static final int COPIES = 2;

  /// While all zones together name no more devices than this, no batch is looked through.
  private static final int FEW_NAMES = 100_000;

  /// By then, what a saved batch takes is counted with its devices.
  static final Duration COUNTED_WITHIN = Duration.ofSeconds(2);

  /// An operator's new devices do not fit.
  public static final class NoRoomException extends RuntimeException {
    private final transient Verdicts.Refusal refusal;

    private NoRoomException(Verdicts.Refusal refusal) {
      super(refusal.verdict().reason(), null, false, false);
      this.refusal = refusal;
    }

    public Verdicts.Refusal refusal() {
      return refusal;
    }
  }

  /// What one operator's rows in a batch would take.
  private static final class Need {
    final Map<ByteBuffer, Integer> namesByDevice = new HashMap<>();
    final BitSet rows = new BitSet();

    long bytes() {
      return namesByDevice.values().stream().mapToLong(names -> names).sum()
          * COPIES
          * BYTES_PER_NAME;
    }
  }

  private final MemoryBudget memory;
  private final Executor onceCounted;

  JobMemory(MemoryBudget memory, Executor onceCounted) {
    this.memory = memory;
    this.onceCounted = onceCounted;
  }

  /// Whether an operator has room for zones that name devices so many times.
  public boolean hasRoomFor(String operator, long names) {
    return names * BYTES_PER_NAME <= memory.roomBytes(operator, Use.DEVICES);
  }

  /// Has a batch saved if its new devices fit, or throws [NoRoomException].
  public CompletableFuture<Void> admit(
      byte[] rows, ShardEngine engine, DeviceJobs jobs, Supplier<CompletableFuture<Void>> save) {
    Map<String, Need> needs = jobs.names() > FEW_NAMES ? needsOf(rows, engine, jobs) : Map.of();
    if (needs.isEmpty()) {
      return save.get();
    }
    var over = new CompletableFuture<Boolean>();
    try {
      needs.forEach((operator, need) -> reserve(operator, need, over));
      CompletableFuture<Void> saved = save.get();
      var _ = saved.whenCompleteAsync((_, _) -> over.complete(true), onceCounted);
      return saved;
    } catch (RuntimeException e) {
      over.complete(false);
      throw e;
    }
  }

  private void reserve(String operator, Need need, CompletableFuture<?> until) {
    long bytes = need.bytes();
    if (!memory.tryReserve(operator, Use.NEW_DEVICES, bytes)) {
      throw new NoRoomException(
          new Verdicts.Refusal(
              Fills.ofMemory(operator, LimitVerdict.Action.REFUSE_NEW_DEVICES), need.rows));
    }
    var _ = until.thenRun(() -> memory.release(operator, Use.NEW_DEVICES, bytes));
  }

  private static Map<String, Need> needsOf(byte[] rows, ShardEngine engine, DeviceJobs jobs) {
    Map<String, Need> needs = new HashMap<>();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      int at = row.offset();
      if (!engine.knows(rows, at)) {
        byte[] key = Arrays.copyOfRange(rows, at, at + DeviceKey.length(rows, at));
        int names = jobs.names(key);
        if (names > 0) {
          Need need = needs.computeIfAbsent(row.operator(), _ -> new Need());
          need.rows.set(at);
          need.namesByDevice.put(ByteBuffer.wrap(key), names);
        }
      }
    }
    return needs;
  }
}
