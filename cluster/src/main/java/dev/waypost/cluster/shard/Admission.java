package dev.waypost.cluster.shard;

import dev.waypost.cluster.shard.RefusedException.Reason;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// An owner's queue of batches: decides which are let in, and which go into the next entry.
///
/// Batches wait in flows, one for each operator's live positions and one for its backlog. Flows
/// share an entry equally by bytes, live ones before backlog, which still gets a tenth. A flow
/// whose oldest batch has waited half a second takes only one batch a stream, so the queue stays at
/// the senders and a flood delays only itself. Each stream's batches leave in order, with none
/// missing.
///
/// Thread-safe. Times are by [System#nanoTime].
final class Admission {
  static final int MAX_BATCH_BYTES = 1 << 20;

  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);
  private static final Duration LONGEST_FIRST_WAIT = Duration.ofSeconds(4);
  private static final long QUEUE_BYTES = 32 << 20;
  private static final int BATCH_OVERHEAD_BYTES = 256;
  private static final int MAX_STREAMS = 65_536;
  private static final Duration BACKLOG_AGE = Duration.ofSeconds(30);
  private static final int SAMPLED_ROWS = 8;

  /// The operator of a flow whose batches mix operators.
  private static final String MIXED = Delays.EVERYONE;

  private record FlowKey(String operator, boolean backlog) {}

  static final class Batch {
    final byte[] rows;
    final CompletableFuture<Void> saved = new CompletableFuture<>();
    private final FlowKey key;
    private final Stream stream;
    private final long arrivedNanos;
    private @Nullable Set<String> operators;

    private Batch(byte[] rows, Stream stream, long arrivedNanos) {
      this.rows = rows;
      key = classify(rows);
      this.stream = stream;
      this.arrivedNanos = arrivedNanos;
    }

    Set<String> operators() {
      if (operators == null) {
        operators = operatorsOf(rows);
      }
      return operators;
    }
  }

  /// While a stream has batches waiting, later ones join the same flow, which keeps them in order.
  private static final class Stream {
    long nextBatch;
    int waiting;
    @Nullable Flow flow;
  }

  private static final class Flow {
    final FlowKey key;
    final ArrayDeque<Batch> batches = new ArrayDeque<>();
    long waitingBytes;
    long servedBytes;

    Flow(FlowKey key) {
      this.key = key;
    }
  }

  private final Map<Long, Stream> streams = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<FlowKey, Flow> flows = new LinkedHashMap<>();
  private final Delays liveDelays = new Delays();
  private final Delays backlogDelays = new Delays();
  private SlotRange slots;
  private Map<String, String> blocked = Map.of();
  private @Nullable RefusedException closed;
  private long waitingBytes;

  Admission(SlotRange slots) {
    this.slots = slots;
  }

  /// Queues a batch of valid rows, or throws [RefusedException].
  synchronized Batch offer(
      SlotRange range, long streamId, long number, byte[] rows, long nowNanos) {
    if (!slots.contains(range)) {
      throw RefusedException.notOwner(range);
    }
    Stream stream = number == 0 ? new Stream() : streams.get(streamId);
    if (stream == null || stream.nextBatch != number) {
      throw new RefusedException(Reason.HOLE, "an earlier batch of this stream was not saved");
    }
    Batch batch = new Batch(rows, stream, nowNanos);
    Flow flow = stream.waiting > 0 ? stream.flow : null;
    if (flow == null) {
      flow = flows.getOrDefault(batch.key, new Flow(batch.key));
    }
    RefusedException refusal = refusal(flow, batch, nowNanos);
    if (refusal != null) {
      delay(batch, nowNanos + ShardClock.GRACE.toNanos());
      throw refusal;
    }
    if (number == 0 && streams.put(streamId, stream) == null && streams.size() > MAX_STREAMS) {
      streams.remove(streams.keySet().iterator().next());
    }
    stream.nextBatch++;
    stream.waiting++;
    stream.flow = flow;
    flows.putIfAbsent(flow.key, flow);
    flow.batches.add(batch);
    flow.waitingBytes += weight(batch);
    waitingBytes += weight(batch);
    return batch;
  }

  /// Removes batches for an entry: `budgetBytes` in all and `backlogBytes` of backlog, each
  /// exceeded by at most one batch.
  synchronized List<Batch> take(long budgetBytes, long backlogBytes, long nowNanos) {
    List<Batch> taken = new ArrayList<>();
    long backlogShare = Math.min(backlogBytes, budgetBytes / 10);
    long live = take(false, budgetBytes - backlogShare, taken);
    if (live < budgetBytes + MAX_BATCH_BYTES / 2) {
      take(true, Math.clamp(budgetBytes - live, backlogShare, backlogBytes), taken);
    }
    flows.values().removeIf(flow -> flow.batches.isEmpty());
    for (Flow flow : flows.values()) {
      for (Batch batch : flow.batches) {
        delay(batch, nowNanos + LONGEST_WAIT.toNanos());
      }
    }
    return taken;
  }

  /// The operators whose live positions, or whose backlog, were lately refused or left waiting.
  synchronized Set<String> delayed(boolean backlog, long nowNanos) {
    return (backlog ? backlogDelays : liveDelays).at(nowNanos);
  }

  synchronized long waitingBytes() {
    return waitingBytes;
  }

  synchronized void block(Map<String, String> reasonByOperator) {
    blocked = Map.copyOf(reasonByOperator);
  }

  /// Refuses every batch from now on, or no longer if null.
  synchronized void close(@Nullable RefusedException reason) {
    closed = reason;
  }

  /// Ends every stream, and gives the batches that were waiting for the caller to refuse.
  synchronized List<Batch> reset(SlotRange newSlots) {
    List<Batch> dropped = flows.values().stream().flatMap(flow -> flow.batches.stream()).toList();
    slots = newSlots;
    streams.clear();
    flows.clear();
    waitingBytes = 0;
    return dropped;
  }

  /// This runs when the shard is busiest, so it does not read through batches of many operators.
  private void delay(Batch batch, long untilNanos) {
    Set<String> operators = batch.key.operator().equals(MIXED) ? Set.of(MIXED) : batch.operators();
    (batch.key.backlog() ? backlogDelays : liveDelays).add(operators, untilNanos);
  }

  private @Nullable RefusedException refusal(Flow flow, Batch batch, long nowNanos) {
    if (closed != null) {
      return closed;
    }
    if (!blocked.isEmpty()) {
      for (String operator : batch.operators()) {
        String reason = blocked.get(operator);
        if (reason != null) {
          return new RefusedException(Reason.BLOCKED, reason);
        }
      }
    }
    Batch oldest = flow.batches.peek();
    long waitedNanos = oldest == null ? 0 : nowNanos - oldest.arrivedNanos;
    // A refused batch is sent, decrypted and checked again, so each stream may keep one waiting.
    boolean first = batch.stream.waiting == 0;
    boolean slow = waitedNanos > (first ? LONGEST_FIRST_WAIT : LONGEST_WAIT).toNanos();
    // No flow may hold more than it leaves free, so there is always room for a quiet one.
    if (slow || flow.waitingBytes + weight(batch) > QUEUE_BYTES - waitingBytes - weight(batch)) {
      return new RefusedException(
          Reason.OVERLOADED,
          "shard " + slots + " is receiving more than it can judge",
          Math.clamp(first ? waitedNanos / 1_000_000 : 0, 200, 2_000));
    }
    return null;
  }

  /// Serves the flow that has had the least so far, until the budget is used. What a flow got
  /// beyond the others carries over, so large batches gain nothing.
  private long take(boolean backlog, long budgetBytes, List<Batch> taken) {
    PriorityQueue<Flow> turns =
        new PriorityQueue<>(
            Comparator.<Flow>comparingLong(flow -> flow.servedBytes)
                .thenComparingLong(flow -> flow.batches.element().arrivedNanos));
    flows.values().stream().filter(flow -> flow.key.backlog() == backlog).forEach(turns::add);
    long bytes = 0;
    while (bytes < budgetBytes && !turns.isEmpty()) {
      Flow flow = turns.remove();
      Batch batch = flow.batches.remove();
      taken.add(batch);
      bytes += batch.rows.length;
      batch.stream.waiting--;
      flow.servedBytes += weight(batch);
      flow.waitingBytes -= weight(batch);
      waitingBytes -= weight(batch);
      if (!flow.batches.isEmpty()) {
        turns.add(flow);
      }
    }
    long least = turns.isEmpty() ? 0 : turns.element().servedBytes;
    turns.forEach(flow -> flow.servedBytes -= least);
    return bytes;
  }

  private static long weight(Batch batch) {
    return (long) batch.rows.length + BATCH_OVERHEAD_BYTES;
  }

  /// Judges by the first few rows, which costs nothing and only affects who waits.
  private static FlowKey classify(byte[] rows) {
    PositionCursor row = PositionCursor.over(rows);
    long oldMillis = System.currentTimeMillis() - BACKLOG_AGE.toMillis();
    boolean mixed = false;
    int oldLessLive = 0;
    for (int i = 0; i < SAMPLED_ROWS && row.next(); i++) {
      mixed |= !sameOperator(rows, 0, row.offset());
      oldLessLive += row.timeMillis() != Position.ABSENT && row.timeMillis() < oldMillis ? 1 : -1;
    }
    return new FlowKey(
        mixed || rows.length == 0 ? MIXED : DeviceKey.operator(rows, 0), oldLessLive > 0);
  }

  private static Set<String> operatorsOf(byte[] rows) {
    Set<String> operators = new HashSet<>();
    int previous = -1;
    for (PositionCursor row = PositionCursor.over(rows); row.next(); previous = row.offset()) {
      if (previous < 0 || !sameOperator(rows, previous, row.offset())) {
        operators.add(row.operator());
      }
    }
    return operators;
  }

  private static boolean sameOperator(byte[] rows, int a, int b) {
    return Arrays.equals(
        rows,
        a + DeviceKey.HEADER_BYTES,
        DeviceKey.deviceOffset(rows, a),
        rows,
        b + DeviceKey.HEADER_BYTES,
        DeviceKey.deviceOffset(rows, b));
  }
}
