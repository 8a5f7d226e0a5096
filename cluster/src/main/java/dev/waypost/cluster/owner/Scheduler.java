package dev.waypost.cluster.owner;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.delay.WaitClock;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// An owner's decisions, as a step function of its queue, its conditions and a clock: when to log
/// an entry, which batches it holds, and how much time it counts against waits. It has no threads
/// and does no I/O. For one thread, but for [#queue], [#isWorthWaking], [#awaitsLanding] and
/// [#isInStorm].
public final class Scheduler {
  /// What the owner knows of its replica and its node.
  ///
  /// @param otherWork whether a command or a catalog version wants an entry
  /// @param dueMillis how much more time may count before the engine needs an entry
  /// @param heldWaits whether held positions are due, for which the last entry had no room
  /// @param nanosPerByte the recent cost of applying rows
  /// @param crowding how many times less that would be, if other threads left it the processor
  /// @param cores this owner's share of the node's, up to 1
  /// @param yields whether the standby is behind
  /// @param liveWaits whether live positions need the time of this node, on any of its shards
  /// @param othersFillCores whether the node has two other owners for each core that are
  ///   [#isLoaded]
  public record Conditions(
      boolean otherWork,
      long dueMillis,
      boolean heldWaits,
      double nanosPerByte,
      double crowding,
      double cores,
      boolean yields,
      boolean liveWaits,
      boolean othersFillCores) {}

  /// What to do next.
  public sealed interface Step {}

  /// Log this entry, and call [#onLanded] when it has been applied or has failed.
  ///
  /// @param overloaded whether some of its batches had to wait long for it
  /// @param liveWaited whether live ones had to wait for more than their turn
  public record Draft(
      BatchQueue.Load load,
      WaitTime waits,
      Tick.Portion backlog,
      boolean overloaded,
      boolean liveWaited)
      implements Step {}

  /// Ask again after this long, when it [#isWorthWaking], or at a landing if it [#awaitsLanding].
  public record Sleep(long nanos) implements Step {}

  private final Senders senders;
  private final BatchQueue queue;
  private final WaitClock waits;
  private final Pacer pacer;

  /// The time that each entry in flight counts.
  private final Queue<Long> inFlightMillis = new ArrayDeque<>();

  private volatile Pacer.Pause pause = Pacer.Pause.UNTIL_LANDING;
  private volatile boolean awaitsLanding = true;
  private volatile long stormEndNanos;

  /// @param roster the senders that the last owner knew of
  /// @param holdupsAt gives the cluster's holdups at a moment
  public Scheduler(
      SlotRange slots,
      byte @Nullable [] roster,
      LongFunction<List<Holdup>> holdupsAt,
      long queueBytes,
      long nowNanos) {
    senders = new Senders(roster, nowNanos);
    queue = new BatchQueue(slots, senders, queueBytes);
    waits = new WaitClock(senders, holdupsAt, nowNanos);
    pacer = new Pacer(nowNanos);
    stormEndNanos = nowNanos;
  }

  public BatchQueue queue() {
    return queue;
  }

  public Step next(Conditions now, long nowNanos) {
    waits.look(nowNanos);
    long dueMillis = now.dueMillis();
    for (long millis : inFlightMillis) {
      dueMillis -= millis;
    }
    // After an entry that is in flight has ended a wait, only the engine knows which is next.
    long untilDueMillis =
        dueMillis <= 0 && !inFlightMillis.isEmpty()
            ? Long.MAX_VALUE
            : dueMillis - waits.elapsedMillis();

    Pacer.Step step =
        pacer.next(
            now,
            queue.readyBytes(false),
            queue.readyBytes(true),
            now.otherWork() || untilDueMillis <= 0,
            nowNanos);
    return switch (step) {
      case Pacer.Allowance allowance -> draft(now, allowance, nowNanos);
      case Pacer.Pause next -> {
        pause = next;
        long millis = WaitClock.LOOK_INTERVAL.toMillis();
        boolean hasTurn = pacer.nanosUntilTurn(nowNanos) == 0;
        awaitsLanding =
            hasTurn || now.heldWaits() || next.backlogBytes() == Long.MAX_VALUE || pacer.isLoaded();
        millis = hasTurn && untilDueMillis > 0 ? Math.min(millis, untilDueMillis) : millis;
        yield new Sleep(Math.min(next.nanos(), TimeUnit.MILLISECONDS.toNanos(millis)));
      }
    };
  }

  /// Whether enough is waiting to end a [Sleep].
  public boolean isWorthWaking() {
    Pacer.Pause until = pause;
    return queue.readyBytes(false) >= until.liveBytes()
        || queue.readyBytes(true) >= until.backlogBytes();
  }

  /// False while a [Sleep] is only for the next turn, which no landing brings closer.
  public boolean awaitsLanding() {
    return awaitsLanding;
  }

  /// Whether backlog has lately had to wait long for its entries.
  boolean isInStorm(long nowNanos) {
    return nowNanos - stormEndNanos < 0;
  }

  long nanosUntilTurn(long nowNanos) {
    return pacer.nanosUntilTurn(nowNanos);
  }

  /// Whether it logs only at the turns of the [Cadence].
  boolean isSteady() {
    return pacer.isSteady();
  }

  /// Whether a full entry is in flight.
  public boolean isLoaded() {
    return pacer.isLoaded();
  }

  /// The oldest entry in flight has been applied, or has failed.
  public void onLanded() {
    pacer.onLanded();
    inFlightMillis.remove();
  }

  /// See [WaitClock#afterOutage].
  void afterOutage(Duration lasted, long nowNanos) {
    waits.afterOutage(lasted, nowNanos);
  }

  /// Senders may be kept from this shard, for this long from now.
  void onOutage(Duration lasts, long nowNanos) {
    waits.onOutage(lasts, nowNanos);
  }

  /// Takes the operators that are refused all positions, at a limit or for their sinks. Returns
  /// them, with all others whose devices may be trying in vain.
  Set<String> withThoseKeptAway(Set<String> barred, Set<String> blocked) {
    waits.setBarred(barred);
    waits.setBlocked(blocked);
    Set<String> all = waits.triedInVain();
    all.addAll(barred);
    all.addAll(blocked);
    return all;
  }

  byte[] roster() {
    return senders.roster();
  }

  private Draft draft(Conditions now, Pacer.Allowance allowance, long nowNanos) {
    BatchQueue.Load load = queue.take(allowance.bytes(), allowance.backlogBytes(), nowNanos);
    pacer.onLogged(now, allowance, load, nowNanos);
    if (waited(load.backlog(), Holdup.PROMPT, nowNanos)) {
      stormEndNanos = nowNanos + Holdup.BACKLOG_PROMPT.toNanos();
    }
    WaitTime time = waits.take(nowNanos);
    inFlightMillis.add(time.elapsedMillis());
    return new Draft(
        load,
        time,
        new Tick.Portion(BatchQueue.Load.bytesOf(load.backlog()), allowance.heldPositions()),
        waited(load.batches(), Holdup.PROMPT, nowNanos),
        waited(load.live(), pacer.interval().plusMillis(100), nowNanos));
  }

  static boolean waited(List<BatchQueue.Batch> batches, Duration longer, long nowNanos) {
    return batches.stream().anyMatch(batch -> nowNanos - batch.arrivedNanos > longer.toNanos());
  }
}
