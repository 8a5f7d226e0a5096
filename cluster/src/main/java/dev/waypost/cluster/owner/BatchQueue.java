package dev.waypost.cluster.owner;

import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An owner's queue of batches: decides which go into the next entry.
///
/// Batches wait in flows, one for each operator's live positions and one for its backlog. Flows
/// share an entry equally by bytes, live ones before backlog, which still gets a tenth. Each
/// stream's batches leave in order, with none missing, so a live batch that follows its own
/// stream's backlog counts as backlog.
///
/// The queue is short because nodes read only what they have credit for. It refuses a batch for
/// lack of room only when very many nodes spend theirs on this one shard.
///
/// Thread-safe. Times are by [System#nanoTime].
public final class BatchQueue {
  static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int BATCH_OVERHEAD_BYTES = 256;
  private static final int MAX_STREAMS = 65_536;

  /// The batches of one entry. The rows of `live` come first in it.
  public record Load(List<Batch> live, List<Batch> backlog) {
    public List<Batch> batches() {
      return Stream.concat(live.stream(), backlog.stream()).toList();
    }

    public static int bytesOf(List<Batch> batches) {
      return batches.stream().mapToInt(batch -> batch.rows.length).sum();
    }
  }

  /// Rows that have been let in.
  public static final class Batch {
    public final CompletableFuture<Void> saved = new CompletableFuture<>();
    final byte[] rows;
    final long arrivedNanos;
    final long closedNanos;
    private final BatchStream stream;
    private final long number;
    private final Senders.Sender sender;

    private Batch(
        byte[] rows, BatchStream stream, Senders.Sender sender, long closedNanos, long nowNanos) {
      this.rows = rows;
      this.stream = stream;
      this.sender = sender;
      this.closedNanos = closedNanos;
      number = stream.nextBatch;
      arrivedNanos = nowNanos;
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

    /// That of its last batch in its [Line], or -1 if that was not put ahead.
    long rank = -1;
  }

  private static final class Flow {
    final FlowKey key;
    final Line batches = new Line();
    long waitingBytes;
    long servedBytes;

    Flow(FlowKey key) {
      this.key = key;
    }
  }

  private final Senders senders;
  private final long queueBytes;
  private final Map<Long, BatchStream> streams = new LinkedHashMap<>(64, 0.75f, true);
  private final Map<FlowKey, Flow> flows = new LinkedHashMap<>();
  private final Set<Flow> slowed = new HashSet<>();
  private SlotRange slots;
  private @Nullable RefusedException closed;
  private long liveBytes;
  private long backlogBytes;
  private long outageFromNanos;
  private long outageNanos;

  /// `queueBytes` is the room for live batches, and there is as much again for backlog.
  public BatchQueue(SlotRange slots, Senders senders, long queueBytes) {
    this.slots = slots;
    this.senders = senders;
    this.queueBytes = queueBytes;
  }

  /// The shard had no owner between these times. Each flow's live batches of that time leave oldest
  /// first, or the sender with the most would fall further behind while the others caught up.
  ///
  /// Still older ones go before those, but only for as long again as the outage lasted. Otherwise a
  /// sender that is hours behind would keep the others waiting until it had caught up.
  synchronized void onOutage(long fromNanos, long toNanos) {
    outageFromNanos = fromNanos;
    outageNanos = toNanos - fromNanos;
  }

  /// Throws [RefusedException] unless the shard has these slots.
  synchronized void requireSlots(SlotRange range) {
    if (!slots.contains(range)) {
      throw RefusedException.notOwner(range);
    }
  }

  /// Queues a batch of valid rows, or throws [RefusedException].
  public synchronized Batch offer(
      SlotRange range,
      long streamId,
      long number,
      Origin origin,
      FlowKey key,
      byte[] rows,
      long nowNanos) {
    requireSlots(range);
    if (closed != null) {
      throw closed;
    }
    BatchStream stream = number == 0 ? new BatchStream() : streams.get(streamId);
    if (stream == null || stream.nextBatch != number) {
      throw new RefusedException(Reason.HOLE, "an earlier batch of this stream was not saved");
    }
    Flow flow = stream.waiting > 0 ? stream.flow : null;
    if (flow == null || (key.backlog() && !flow.key.backlog())) {
      flow = flows.containsKey(key) ? flows.get(key) : new Flow(key);
    }
    boolean backlog = flow.key.backlog();
    // No flow may hold more than it leaves free, so there is always room for a quiet one.
    if (flow.waitingBytes + 2 * weight(rows) > queueBytes - (backlog ? backlogBytes : liveBytes)) {
      throw new RefusedException(
          Reason.OVERLOADED, "shard " + slots + " is receiving more than it can judge");
    }
    if (number == 0 && streams.put(streamId, stream) == null && streams.size() > MAX_STREAMS) {
      streams.remove(streams.keySet().iterator().next());
    }
    long closedNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(origin.ageMillis());
    var sender = senders.onQueued(origin.sender(), key.operator(), backlog, closedNanos, nowNanos);
    if (key.backlog()) {
      sender.onBacklog(closedNanos);
    }
    if (key.operator().equals(Tick.EVERYONE)) {
      sender.carries(rows);
    }
    Batch batch = new Batch(rows, stream, sender, closedNanos, nowNanos);
    long rank = Math.max(0, closedNanos - outageFromNanos);
    boolean goesAhead =
        !backlog
            && rank < outageNanos
            && (rank > 0 || nowNanos - outageFromNanos < 2 * outageNanos)
            && (stream.waiting == 0 || stream.rank >= 0);
    stream.rank = goesAhead ? Math.max(rank, stream.rank) : -1;
    stream.nextBatch++;
    stream.waiting++;
    stream.flow = flow;
    flows.putIfAbsent(flow.key, flow);
    if (goesAhead) {
      flow.batches.putAhead(batch, stream.rank);
    } else {
      flow.batches.add(batch);
    }
    count(flow, weight(rows));
    return batch;
  }

  /// Removes batches for an entry: `budgetBytes` in all and `allowanceBytes` of backlog, each
  /// exceeded by at most one batch.
  public synchronized Load take(long budgetBytes, long allowanceBytes, long nowNanos) {
    Load taken = new Load(new ArrayList<>(), new ArrayList<>());
    long backlogShare = backlogBytes == 0 ? 0 : Math.min(allowanceBytes, budgetBytes / 10);
    long live = take(false, budgetBytes - backlogShare, taken.live(), nowNanos);
    if (live < budgetBytes + MAX_BATCH_BYTES / 2) {
      long leftBytes = Math.clamp(budgetBytes - live, backlogShare, allowanceBytes);
      take(true, leftBytes, taken.backlog(), nowNanos);
    }
    flows.values().removeIf(flow -> flow.batches.isEmpty());
    return taken;
  }

  /// The live or the backlog bytes that could be taken.
  public synchronized long readyBytes(boolean backlog) {
    long bytes = backlog ? backlogBytes : liveBytes;
    for (Flow flow : slowed) {
      bytes -= flow.key.backlog() == backlog ? flow.waitingBytes : 0;
    }
    return bytes;
  }

  /// Until the next call, leaves waiting the batches of those operators that pass the test now.
  synchronized void slow(Predicate<String> operators) {
    slowed.clear();
    for (Flow flow : flows.values()) {
      if (operators.test(flow.key.operator())) {
        slowed.add(flow);
      }
    }
  }

  /// Refuses every batch from now on, or no longer if null.
  synchronized void close(@Nullable RefusedException reason) {
    closed = reason;
  }

  /// Ends every stream, and gives the batches that were waiting for the caller to refuse.
  synchronized List<Batch> reset(SlotRange newSlots, long nowNanos) {
    List<Batch> dropped = new ArrayList<>();
    for (Flow flow : flows.values()) {
      List<Batch> waiting = flow.batches.all();
      waiting.forEach(batch -> batch.sender.onDropped(flow.key.backlog(), nowNanos));
      dropped.addAll(waiting);
    }
    slots = newSlots;
    streams.clear();
    flows.clear();
    slowed.clear();
    liveBytes = 0;
    backlogBytes = 0;
    return dropped;
  }

  /// Serves the flow that will have had the least after its next batch, until the budget is used.
  /// What a flow got beyond the others carries over, so large batches gain nothing.
  private long take(boolean backlog, long budgetBytes, List<Batch> taken, long nowNanos) {
    PriorityQueue<Flow> turns =
        new PriorityQueue<>(
            Comparator.<Flow>comparingLong(
                    flow -> flow.servedBytes + weight(flow.batches.element().rows))
                .thenComparingLong(flow -> flow.batches.element().arrivedNanos));
    flows.values().stream()
        .filter(flow -> flow.key.backlog() == backlog && !slowed.contains(flow))
        .forEach(turns::add);
    long bytes = 0;
    while (bytes < budgetBytes && !turns.isEmpty()) {
      Flow flow = turns.remove();
      if (!flow.batches.element().isNextOfItsStream()) {
        continue;
      }
      Batch batch = flow.batches.remove();
      taken.add(batch);
      batch.sender.onLogged(backlog, batch.closedNanos, nowNanos);
      bytes += batch.rows.length;
      batch.stream.waiting--;
      flow.servedBytes += weight(batch.rows);
      count(flow, -weight(batch.rows));
      if (!flow.batches.isEmpty()) {
        turns.add(flow);
      }
    }
    long least = turns.stream().mapToLong(flow -> flow.servedBytes).min().orElse(0);
    turns.forEach(flow -> flow.servedBytes -= least);
    return bytes;
  }

  private void count(Flow flow, long bytes) {
    flow.waitingBytes += bytes;
    liveBytes += flow.key.backlog() ? 0 : bytes;
    backlogBytes += flow.key.backlog() ? bytes : 0;
  }

  private static long weight(byte[] rows) {
    return (long) rows.length + BATCH_OVERHEAD_BYTES;
  }
}
