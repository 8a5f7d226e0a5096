package dev.waypost.cluster.owner;

import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.engine.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An owner's queue of batches: decides which are let in, and which go into the next entry.
///
/// Batches wait in flows, one for each operator's live positions and one for its backlog. Flows
/// share an entry equally by bytes, live ones before backlog, which still gets a tenth. A live flow
/// whose oldest batch has waited half a second takes only one batch a stream, so the queue stays at
/// the senders and a flood delays only itself. Each stream's batches leave in order, with none
/// missing, so a live batch that follows its own stream's backlog counts as backlog.
///
/// Thread-safe. Times are by [System#nanoTime].
final class Admission {
  static final int MAX_BATCH_BYTES = 1 << 20;

  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);
  private static final Duration LONGEST_FIRST_WAIT = Duration.ofSeconds(4);

  /// For live batches, and as much again for backlog.
  private static final long QUEUE_BYTES = 32 << 20;

  private static final int BATCH_OVERHEAD_BYTES = 256;
  private static final int MAX_STREAMS = 65_536;
  private static final Duration BACKLOG_AGE = Duration.ofSeconds(30);
  private static final int SAMPLED_ROWS = 8;

  /// The operator of a flow whose batches mix operators.
  private static final String MIXED = Tick.EVERYONE;

  private record FlowKey(String operator, boolean backlog) {}

  /// The batches of one entry. The rows of `live` come first in it.
  record Load(List<Batch> live, List<Batch> backlog) {
    List<Batch> batches() {
      return Stream.concat(live.stream(), backlog.stream()).toList();
    }

    static int bytesOf(List<Batch> batches) {
      return batches.stream().mapToInt(batch -> batch.rows.length).sum();
    }
  }

  static final class Batch {
    final byte[] rows;
    final CompletableFuture<Void> saved = new CompletableFuture<>();
    private final FlowKey key;
    private final BatchStream stream;
    private final long number;
    private final long arrivedNanos;
    private boolean queuedAsBacklog;

    private Batch(byte[] rows, BatchStream stream, long arrivedNanos) {
      this.rows = rows;
      key = classify(rows, 0);
      this.stream = stream;
      number = stream.nextBatch;
      this.arrivedNanos = arrivedNanos;
    }

    boolean queuedAsBacklog() {
      return queuedAsBacklog;
    }

    private boolean isNextOfItsStream() {
      return number == stream.nextBatch - stream.waiting;
    }
  }

  /// While a stream has batches waiting, later ones join the same flow, which keeps them in order.
  /// Only backlog leaves a live flow, and then waits for the live batches before it.
  private static final class BatchStream {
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

  private final Map<Long, BatchStream> streams = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<FlowKey, Flow> flows = new LinkedHashMap<>();
  private SlotRange slots;
  private Map<String, String> blocked = Map.of();
  private @Nullable RefusedException closed;
  private long liveBytes;
  private long backlogBytes;

  Admission(SlotRange slots) {
    this.slots = slots;
  }

  /// Queues a batch of valid rows, or throws [RefusedException].
  synchronized Batch offer(
      SlotRange range, long streamId, long number, byte[] rows, long nowNanos) {
    if (!slots.contains(range)) {
      throw RefusedException.notOwner(range);
    }
    BatchStream stream = number == 0 ? new BatchStream() : streams.get(streamId);
    if (stream == null || stream.nextBatch != number) {
      throw new RefusedException(Reason.HOLE, "an earlier batch of this stream was not saved");
    }
    Batch batch = new Batch(rows, stream, nowNanos);
    Flow flow = stream.waiting > 0 ? stream.flow : null;
    if (flow == null || (batch.key.backlog() && !flow.key.backlog())) {
      flow = flows.getOrDefault(batch.key, new Flow(batch.key));
    }
    RefusedException refusal = refusal(flow, batch, nowNanos);
    if (refusal != null) {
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
    batch.queuedAsBacklog = flow.key.backlog();
    count(flow, weight(batch));
    return batch;
  }

  /// Removes batches for an entry: `budgetBytes` in all and `allowanceBytes` of backlog, each
  /// exceeded by at most one batch.
  synchronized Load take(long budgetBytes, long allowanceBytes) {
    Load taken = new Load(new ArrayList<>(), new ArrayList<>());
    long backlogShare = Math.min(allowanceBytes, budgetBytes / 10);
    long live = take(false, budgetBytes - backlogShare, taken.live());
    if (live < budgetBytes + MAX_BATCH_BYTES / 2) {
      take(true, Math.clamp(budgetBytes - live, backlogShare, allowanceBytes), taken.backlog());
    }
    flows.values().removeIf(flow -> flow.batches.isEmpty());
    return taken;
  }

  /// Whether a batch that was refused would have queued as backlog.
  synchronized boolean isBacklog(long streamId, byte[] rows) {
    BatchStream stream = streams.get(streamId);
    Flow flow = stream != null && stream.waiting > 0 ? stream.flow : null;
    return (flow != null && flow.key.backlog()) || classify(rows, 0).backlog();
  }

  /// The bytes that wait, of which no more than `allowanceBytes` are backlog.
  synchronized long readyBytes(long allowanceBytes) {
    return liveBytes + Math.min(backlogBytes, allowanceBytes);
  }

  synchronized long backlogBytes() {
    return backlogBytes;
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
    liveBytes = 0;
    backlogBytes = 0;
    return dropped;
  }

  private @Nullable RefusedException refusal(Flow flow, Batch batch, long nowNanos) {
    if (closed != null) {
      return closed;
    }
    if (!blocked.isEmpty()) {
      for (String operator : operatorsOf(batch.rows)) {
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
    boolean patient = first || flow.key.backlog();
    boolean slow = waitedNanos > (patient ? LONGEST_FIRST_WAIT : LONGEST_WAIT).toNanos();
    long freeBytes = QUEUE_BYTES - (flow.key.backlog() ? backlogBytes : liveBytes);
    // No flow may hold more than it leaves free, so there is always room for a quiet one.
    if (slow || flow.waitingBytes + weight(batch) > freeBytes - weight(batch)) {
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
      if (!flow.batches.element().isNextOfItsStream()) {
        continue;
      }
      Batch batch = flow.batches.remove();
      taken.add(batch);
      bytes += batch.rows.length;
      batch.stream.waiting--;
      flow.servedBytes += weight(batch);
      count(flow, -weight(batch));
      if (!flow.batches.isEmpty()) {
        turns.add(flow);
      }
    }
    long least = turns.isEmpty() ? 0 : turns.element().servedBytes;
    turns.forEach(flow -> flow.servedBytes -= least);
    return bytes;
  }

  private void count(Flow flow, long bytes) {
    flow.waitingBytes += bytes;
    liveBytes += flow.key.backlog() ? 0 : bytes;
    backlogBytes += flow.key.backlog() ? bytes : 0;
  }

  private static long weight(Batch batch) {
    return (long) batch.rows.length + BATCH_OVERHEAD_BYTES;
  }

  /// Whether a batch was backlog already this long ago.
  static boolean wasBacklog(byte[] rows, long agoMillis) {
    return classify(rows, agoMillis).backlog();
  }

  /// Judges by the first few rows, which costs nothing and only affects who waits.
  private static FlowKey classify(byte[] rows, long agoMillis) {
    PositionCursor row = PositionCursor.over(rows);
    long oldMillis = System.currentTimeMillis() - agoMillis - BACKLOG_AGE.toMillis();
    boolean mixed = false;
    int oldLessLive = 0;
    for (int i = 0; i < SAMPLED_ROWS && row.next(); i++) {
      mixed |= !DeviceKey.sameOperator(rows, 0, row.offset());
      oldLessLive += row.timeMillis() != Position.ABSENT && row.timeMillis() < oldMillis ? 1 : -1;
    }
    return new FlowKey(
        mixed || rows.length == 0 ? MIXED : DeviceKey.operator(rows, 0), oldLessLive > 0);
  }

  private static Set<String> operatorsOf(byte[] rows) {
    Set<String> operators = new HashSet<>();
    int previous = -1;
    for (PositionCursor row = PositionCursor.over(rows); row.next(); previous = row.offset()) {
      if (previous < 0 || !DeviceKey.sameOperator(rows, previous, row.offset())) {
        operators.add(row.operator());
      }
    }
    return operators;
  }
}
