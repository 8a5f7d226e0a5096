package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import dev.waypost.client.send.Lane.Batch;
import dev.waypost.model.Columns;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/// Sorts rows into one [Lane] per shard and drives the lanes from one virtual thread, the pump.
///
/// Each device's rows are first saved in the order of the `send` calls, through refusals, failovers
/// and splits. The caller bounds how much is outstanding. Thread-safe.
public final class OrderedSender implements AutoCloseable {
  /// How often lanes with batches in flight are looked at when nothing answers.
  private static final long WATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /// A sender that uses many shards spaces its rounds out, since a batch costs two nodes some time
  /// however few rows it has. Longer than about 400 ms, and shards would take the sender for stuck.
  private static final long LINGER_NANOS_PER_LANE = TimeUnit.MICROSECONDS.toNanos(1_400);

  private static final long MAX_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /// A turn looks at every lane in use. Beyond this many, answers gather for a while between turns.
  private static final int LANES_PER_RESTING_MILLI = 200;

  private static final int SLOTS_PER_BUCKET = 64;

  private final Transport transport;
  private final SendPolicy policy;
  private final Thread pump = Thread.ofVirtual().name("sender").unstarted(this::pump);
  private final Outcomes outcomes = new Outcomes();

  private final Object lock = new Object();
  private final PositionCursor cursor = new PositionCursor();

  /// For each bucket of slots, the lane that holds its first slot.
  private final char[] firstLane = new char[SlotRange.SLOTS / SLOTS_PER_BUCKET];

  private List<SlotRange> ranges = List.of();
  private Lane[] lanes = {};

  /// Only these cost anything, so a sender that has few shards' devices is as quick in any cluster.
  private final List<Lane> usedLanes = new ArrayList<>();

  private long nextRoundNanos = System.nanoTime();
  private boolean roundPlanned;
  private volatile @Nullable WaypostException ended;

  public OrderedSender(Transport transport, SendPolicy policy) {
    this.transport = transport;
    this.policy = policy;
    followLayout();
    pump.start();
  }

  /// Copies the rows, which must be well formed, and never blocks on the network. The future
  /// completes on the pump thread once all of them are durable; its callbacks must not block.
  public CompletableFuture<Void> send(byte[] rows, int offset, int length) {
    return send(rows, offset, length, System.nanoTime());
  }

  /// The same for rows that have been waiting since `sinceNanos`, by [System#nanoTime].
  public CompletableFuture<Void> send(byte[] rows, int offset, int length, long sinceNanos) {
    if (length == 0) {
      return CompletableFuture.completedFuture(null);
    }
    synchronized (lock) {
      if (ended != null) {
        return CompletableFuture.failedFuture(ended);
      }
      Receipt receipt = distribute(rows, offset, length, sinceNanos);
      if (!roundPlanned) {
        roundPlanned = true;
        LockSupport.unpark(pump);
      }
      return receipt.saved;
    }
  }

  /// Returns why this sender takes no more rows, or null while it does.
  public @Nullable WaypostException ended() {
    return ended;
  }

  /// Stops at once, failing whatever is unacknowledged.
  @Override
  public void close() {
    synchronized (lock) {
      end(new WaypostException(WaypostException.CANCELLED, "the sender was closed"));
    }
    LockSupport.unpark(pump);
  }

  private void end(WaypostException cause) {
    if (ended == null) {
      ended = cause;
    }
  }

  private Receipt distribute(byte[] rows, int offset, int length, long sinceNanos) {
    var receipt = new Receipt(sinceNanos);
    cursor.wrap(rows, offset, length);
    while (cursor.next()) {
      int slot = cursor.slot();
      int lane = firstLane[slot / SLOTS_PER_BUCKET];
      while (!lanes[lane].slots.contains(slot)) {
        lane++;
      }
      if (!lanes[lane].used) {
        lanes[lane].used = true;
        usedLanes.add(lanes[lane]);
      }
      lanes[lane].add(rows, cursor.offset(), cursor.length(), receipt);
    }
    return receipt;
  }

  private void pump() {
    for (boolean running = true; running; ) {
      long parkNanos;
      int restMillis;
      synchronized (lock) {
        parkNanos = ended == null ? turn() : 0;
        restMillis = usedLanes.size() / LANES_PER_RESTING_MILLI;
        WaypostException cause = ended;
        running = cause == null;
        if (cause != null) {
          for (Lane lane : lanes) {
            outcomes.failed(lane.drain(), cause);
          }
        }
      }
      transport.flush();
      outcomes.report();
      LockSupport.parkNanos(running ? parkNanos : 0);
      rest(TimeUnit.MILLISECONDS.toNanos(restMillis));
    }
  }

  /// Waits without heeding wake-ups.
  private static void rest(long nanos) {
    for (long end = System.nanoTime() + nanos; end - System.nanoTime() > 0; ) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }

  /// Advances every lane, and returns how long the pump may sleep.
  private long turn() {
    followLayout();
    long nowNanos = System.nanoTime();
    boolean round = roundPlanned && nowNanos - nextRoundNanos >= 0;
    if (round) {
      int spread = usedLanes.size() > Columns.DIRECT_SHARDS ? usedLanes.size() : 0;
      long spacingNanos = Math.min(MAX_SPACING_NANOS, spread * LINGER_NANOS_PER_LANE);
      nextRoundNanos = nowNanos + Math.max(policy.linger().toNanos(), spacingNanos);
    }
    boolean inFlight = false;

    roundPlanned = false;
    transport.spreadOver(usedLanes.size());
    for (Lane lane : usedLanes) {
      lane.advance(nowNanos, round);
      roundPlanned |= lane.hasUnsent();
      inFlight |= lane.hasInFlight();
    }
    if (roundPlanned) {
      return Math.max(nextRoundNanos - nowNanos, TimeUnit.MILLISECONDS.toNanos(1));
    }
    return inFlight ? WATCH_NANOS : Long.MAX_VALUE;
  }

  /// Keeps the lanes of unchanged shards, and deals the rows of the others out again, in order.
  private void followLayout() {
    List<SlotRange> latest = transport.ranges();
    if (latest.equals(ranges)) {
      return;
    }
    Map<SlotRange, Lane> retired = new HashMap<>();
    for (Lane lane : lanes) {
      retired.put(lane.slots, lane);
    }
    ranges = latest;
    lanes = new Lane[latest.size()];
    for (int i = 0, bucket = 0; i < lanes.length; i++) {
      SlotRange slots = latest.get(i);
      Lane kept = retired.remove(slots);
      lanes[i] = kept != null ? kept : new Lane(slots, transport, policy, outcomes);
      while (bucket < firstLane.length && slots.contains(bucket * SLOTS_PER_BUCKET)) {
        firstLane[bucket++] = (char) i;
      }
    }
    usedLanes.removeIf(lane -> retired.containsKey(lane.slots));
    for (Lane lane : retired.values()) {
      for (Batch batch : lane.drain()) {
        var _ =
            distribute(batch.rows(), 0, batch.rows().length, batch.sealedNanos())
                .saved
                .whenComplete((_, failure) -> settle(batch, failure));
      }
    }
  }

  private static void settle(Batch batch, @Nullable Throwable failure) {
    for (Receipt receipt : batch.receipts()) {
      if (failure == null) {
        receipt.release();
      } else {
        receipt.fail(WaypostException.from(failure));
      }
    }
  }

  /// Gathers what lanes report under the lock, so that callers' code runs outside it.
  private final class Outcomes implements Lane.Owner {
    private final List<Runnable> reports = new ArrayList<>();

    @Override
    public void wake() {
      LockSupport.unpark(pump);
    }

    @Override
    public void saved(Batch batch) {
      reports.add(() -> settle(batch, null));
    }

    @Override
    public void retrying(WaypostException cause) {
      reports.add(() -> policy.onRetry().accept(cause));
    }

    @Override
    public void failed(List<Batch> batches, WaypostException cause) {
      if (policy.endsOnFailure()) {
        end(cause);
      }
      batches.forEach(batch -> reports.add(() -> settle(batch, cause)));
    }

    void report() {
      reports.forEach(Runnable::run);
      reports.clear();
    }
  }
}
