package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import dev.waypost.model.Columns;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Sorts rows into the [ShardLanes] of their shards and drives the lanes from one thread, the pump,
/// which many senders may share.
///
/// Each device's rows are first saved in the order of the `send` calls, through refusals, failovers
/// and splits. Thread-safe.
public final class OrderedSender implements AutoCloseable {
  /// How often lanes with batches in flight are looked at when nothing answers.
  private static final long WATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /// A sender that uses many shards spaces its rounds out, since a batch costs two nodes some time
  /// however few rows it has.
  private static final long LINGER_NANOS_PER_LANE = TimeUnit.MICROSECONDS.toNanos(1_400);

  private static final long MAX_SPACING_NANOS = Origin.LONGEST_GATHERING.toNanos();

  /// A turn looks at every lane in use. Beyond this many, answers gather for a while between turns.
  private static final int LANES_PER_RESTING_MILLI = 200;

  private static final int SLOTS_PER_BUCKET = 64;

  private final Transport transport;
  private final SendPolicy policy;
  private final Window window;
  private final ScheduledExecutorService pump;
  private final AtomicBoolean woken = new AtomicBoolean();
  private final Outcomes outcomes = new Outcomes();

  private final Object lock = new Object();
  private final PositionCursor cursor = new PositionCursor();

  /// For each bucket of slots, the lane that holds its first slot.
  private final char[] firstLane = new char[SlotRange.SLOTS / SLOTS_PER_BUCKET];

  private List<SlotRange> ranges = List.of();
  private ShardLanes[] lanes = {};

  /// Only these cost anything, so a sender that has few shards' devices is as quick in any cluster.
  private final List<ShardLanes> usedLanes = new ArrayList<>();

  private long nextRoundNanos = System.nanoTime();
  private boolean roundPlanned;
  private volatile long restUntilNanos = System.nanoTime();

  /// For the pump only.
  private @Nullable Future<?> alarm;

  private volatile @Nullable WaypostException ended;

  /// For a caller that bounds how much is outstanding.
  public OrderedSender(Transport transport, SendPolicy policy, ScheduledExecutorService pump) {
    this(transport, policy, Window.unbounded(), pump);
  }

  /// `pump` comes from [#newPump], and is to be shut down after the sender is closed.
  public OrderedSender(
      Transport transport, SendPolicy policy, Window window, ScheduledExecutorService pump) {
    this.window = window;
    this.pump = pump;
    this.transport = transport;
    this.policy = policy;
    followLayout();
  }

  public static ScheduledExecutorService newPump(ThreadFactory thread) {
    var pump = new ScheduledThreadPoolExecutor(1, thread, new ThreadPoolExecutor.DiscardPolicy());
    pump.setRemoveOnCancelPolicy(true);
    return pump;
  }

  /// Copies the rows, which must be well formed, and never blocks on the network. The future
  /// completes on the pump thread once all of them are durable; its callbacks must not block.
  public CompletableFuture<Void> send(byte[] rows, int offset, int length) {
    return send(rows, offset, length, System.nanoTime());
  }

  private CompletableFuture<Void> send(byte[] rows, int offset, int length, long sinceNanos) {
    if (length == 0) {
      return CompletableFuture.completedFuture(null);
    }
    synchronized (lock) {
      if (ended != null) {
        return CompletableFuture.failedFuture(ended);
      }
      var receipt = new Receipt(sinceNanos);
      distribute(rows, offset, length, receipt);
      window.onAdded(length);
      if (!roundPlanned) {
        roundPlanned = true;
        wakePump();
      }
      return receipt.saved;
    }
  }

  /// The same, but it first waits until the [Window] has room for these rows.
  ///
  /// @param sinceNanos is asked then, for the [System#nanoTime] since which they have been waiting
  /// @throws WaypostException if the sender has ended
  public CompletableFuture<Void> sendWhenThereIsRoom(
      byte[] rows, int offset, int length, LongSupplier sinceNanos) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    synchronized (lock) {
      while (ended == null && !hasRoomFor(rows, offset, length)) {
        long fromNanos = System.nanoTime();
        lock.wait();
        window.onWaited(fromNanos, System.nanoTime());
      }
      if (ended != null) {
        throw ended;
      }
      return send(rows, offset, length, sinceNanos.getAsLong());
    }
  }

  private boolean hasRoomFor(byte[] rows, int offset, int length) {
    if (window.isFull()) {
      window.makeRoom(usedLanes, System.nanoTime());
    }
    if (!window.isFull()) {
      return true;
    }
    cursor.wrap(rows, offset, length);
    while (cursor.next()) {
      if (!window.hasShareFor(lanesOf(cursor.slot()), lanes.length)) {
        return false;
      }
    }
    return true;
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
    // Another thread may be about to wake it, but only after it has been shut down.
    pump.execute(this::pump);
  }

  private void end(WaypostException cause) {
    if (ended == null) {
      ended = cause;
      lock.notifyAll();
    }
  }

  private void distribute(byte[] rows, int offset, int length, Receipt receipt) {
    cursor.wrap(rows, offset, length);
    while (cursor.next()) {
      ShardLanes shard = lanesOf(cursor.slot());
      if (!shard.used) {
        shard.used = true;
        usedLanes.add(shard);
      }
      shard.add(rows, cursor.offset(), cursor.length(), receipt);
    }
  }

  private ShardLanes lanesOf(int slot) {
    int lane = firstLane[slot / SLOTS_PER_BUCKET];
    while (!lanes[lane].slots.contains(slot)) {
      lane++;
    }
    return lanes[lane];
  }

  private void wakePump() {
    if (woken.compareAndSet(false, true)) {
      var _ = pump.schedule(this::pump, restUntilNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void pump() {
    woken.set(false);
    long sleepNanos = Long.MAX_VALUE;
    synchronized (lock) {
      if (ended == null) {
        sleepNanos = turn();
      }
      restUntilNanos =
          System.nanoTime()
              + TimeUnit.MILLISECONDS.toNanos(usedLanes.size() / LANES_PER_RESTING_MILLI);
      WaypostException cause = ended;
      if (cause != null) {
        sleepNanos = Long.MAX_VALUE;
        for (ShardLanes lane : lanes) {
          lane.fail(cause);
        }
      }
      window.recount(usedLanes);
      lock.notifyAll();
    }
    transport.flush();
    outcomes.report();
    if (alarm != null) {
      alarm.cancel(false);
    }
    alarm =
        sleepNanos == Long.MAX_VALUE
            ? null
            : pump.schedule(this::wakePump, sleepNanos, TimeUnit.NANOSECONDS);
  }

  /// Advances every lane, and returns how long the pump may sleep.
  private long turn() {
    followLayout();
    long nowNanos = System.nanoTime();
    boolean round = roundPlanned && nowNanos - nextRoundNanos >= 0;
    if (round) {
      int spread = usedLanes.size() > Columns.DIRECT_SHARDS ? usedLanes.size() : 0;
      long spacingNanos =
          Math.min(
              MAX_SPACING_NANOS,
              Math.max(spread * LINGER_NANOS_PER_LANE, transport.spacingNanos()));
      nextRoundNanos = nowNanos + Math.max(policy.linger().toNanos(), spacingNanos);
    }
    boolean watched = false;
    roundPlanned = false;
    transport.spreadOver(usedLanes.size());
    for (ShardLanes lane : usedLanes) {
      lane.advance(nowNanos, round, outcomes.savedNanos);
      roundPlanned |= lane.hasUnsent();
      watched |= lane.awaitsAnswerOrRetry();
    }
    long mostNanos = watched ? WATCH_NANOS : Long.MAX_VALUE;
    return roundPlanned
        ? Math.clamp(nextRoundNanos - nowNanos, TimeUnit.MILLISECONDS.toNanos(1), mostNanos)
        : mostNanos;
  }

  /// Keeps the lanes of unchanged shards, and deals the rows of the others out again, in order.
  private void followLayout() {
    List<SlotRange> latest = transport.ranges();
    if (latest.equals(ranges)) {
      return;
    }
    Map<SlotRange, ShardLanes> retired = new HashMap<>();
    for (ShardLanes lane : lanes) {
      retired.put(lane.slots, lane);
    }
    ranges = latest;
    lanes = new ShardLanes[latest.size()];
    for (int i = 0, bucket = 0; i < lanes.length; i++) {
      SlotRange slots = latest.get(i);
      ShardLanes kept = retired.remove(slots);
      lanes[i] = kept != null ? kept : new ShardLanes(slots, transport, policy, window, outcomes);
      while (bucket < firstLane.length && slots.contains(bucket * SLOTS_PER_BUCKET)) {
        firstLane[bucket++] = (char) i;
      }
    }
    usedLanes.removeIf(lane -> retired.containsKey(lane.slots));
    for (ShardLanes lane : retired.values()) {
      for (Batch batch : lane.drain().stream().flatMap(whole -> whole.split().stream()).toList()) {
        var moved = new Receipt(batch.sealedNanos());
        distribute(batch.rows(), 0, batch.rows().length, moved);
        var _ = moved.saved.whenComplete((_, failure) -> settleMoved(batch, failure));
      }
      for (Batch batch = lane.nextAside(); batch != null; batch = lane.nextAside()) {
        batch.handTo(this::distribute);
        usedLanes.stream()
            .filter(half -> half.slots.overlaps(lane.slots))
            .forEach(ShardLanes::setAside);
      }
    }
  }

  /// A failure that has not ended the sender is of rows that were given back, if any are.
  private void settleMoved(Batch batch, @Nullable Throwable failure) {
    if (failure != null && policy.refusedRows() != null && ended == null) {
      batch.giveUp(WaypostException.from(failure));
    } else {
      batch.settle(failure);
    }
  }

  /// Gathers what lanes report under the lock, so that callers' code runs outside it.
  private final class Outcomes implements ShardLanes.Owner {
    private final List<Runnable> reports = new ArrayList<>();
    private long savedNanos = System.nanoTime();

    @Override
    public void wake() {
      wakePump();
    }

    @Override
    public void saved(Batch batch) {
      savedNanos = System.nanoTime();
      reports.add(() -> batch.settle(null));
    }

    @Override
    public void retrying(WaypostException cause) {
      reports.add(() -> tell(() -> policy.onRetry().accept(cause)));
    }

    @Override
    public void givenUp(List<Batch> batches, WaypostException cause) {
      BiConsumer<WaypostException, byte[]> taker = Objects.requireNonNull(policy.refusedRows());
      Batch all = Batch.join(batches);
      reports.add(
          () -> {
            tell(() -> taker.accept(cause, all.rows()));
            all.giveUp(cause);
          });
    }

    /// A listener that throws ends the sender, as it ends any other request.
    private void tell(Runnable listener) {
      try {
        listener.run();
      } catch (RuntimeException e) {
        synchronized (lock) {
          end(WaypostException.from(e));
        }
        wakePump();
      }
    }

    @Override
    public void failed(List<Batch> batches, WaypostException cause) {
      if (policy.endsOnFailure()) {
        end(cause);
      }
      batches.forEach(batch -> reports.add(() -> batch.settle(cause)));
    }

    void report() {
      reports.forEach(Runnable::run);
      reports.clear();
    }
  }
}
