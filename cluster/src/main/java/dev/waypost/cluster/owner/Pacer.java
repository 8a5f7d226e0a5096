package dev.waypost.cluster.owner;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.ToLongFunction;

/// Says when an owner logs an entry, and how much the entry may hold. For one thread. Times are by
/// [System#nanoTime].
///
/// A new batch waits for the work that is in flight before it, so that work is bounded: an owner
/// with a core of its own has [#WORK_IN_FLIGHT], and one that shares a core has less. A second
/// entry in flight keeps the core busy during the first one's round trip, so a full entry goes
/// alone while other owners do that. More backlog would then only make live positions wait.
///
/// Replicating an entry costs milliseconds of CPU whatever it holds, so one that is not full waits
/// for a turn, of which a shard gets one per [#INTERVAL]. A quiet shard saves turns up and logs at
/// once. All shards on a node get their turns at the same instants, so that their messages and
/// syncs coincide and share the cost.
///
/// While batches stream in steadily, their senders are not waiting for answers, so a longer wait
/// does not slow them down. Turns then come only once per [#STEADY_INTERVAL].
final class Pacer {
  /// The property is for experiments. Twice as long saves about a seventh of the CPU, but alerts
  /// then miss their p99 of 250 ms, and batching outlasts what each wait allows for it. Change it
  /// only to measure what entries cost. See journal/entry-cost.md and journal/fewer-entries.md.
  static final Duration INTERVAL = Duration.ofMillis(Long.getLong("waypost.interval", 100));

  /// With a client's linger of 25 ms, this uses all of [dev.waypost.engine.tick.Delay#LEAST].
  static final Duration STEADY_INTERVAL = INTERVAL.multipliedBy(7).dividedBy(4);

  private static final int TURNS_SAVED = 8;
  private static final Duration WORK_IN_FLIGHT = Duration.ofMillis(80);
  private static final int MAX_IN_FLIGHT = 3;
  private static final int MIN_ENTRY_BYTES = 16 << 10;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  /// The held positions that one core judges in a portion of backlog, when their wait has ended.
  private static final int PORTION_HELD_POSITIONS = 30_000;

  /// About how long they take.
  private static final Duration PORTION = WORK_IN_FLIGHT.dividedBy(3);

  /// An owner that yields works one part in this many of its time.
  private static final int YIELDING = 4;

  /// The same for backlog, while live positions wait or other owners fill the cores.
  private static final int BACKLOG_YIELDING = 10;

  sealed interface Step {}

  /// Log up to `bytes` of rows, with up to `backlogBytes` of backlog among them.
  record Allowance(long bytes, long backlogBytes, int heldPositions) implements Step {}

  /// Ask again after `nanos`, when an entry lands, or once this many live or backlog bytes are
  /// ready.
  record Pause(long nanos, long liveBytes, long backlogBytes) implements Step {
    static final Pause UNTIL_LANDING = new Pause(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private record Flight(long bytes, long backlogBytes, boolean judgesHeld, boolean full) {}

  private final Queue<Flight> flights = new ArrayDeque<>();
  private Duration interval = INTERVAL;
  private long countedNanos;
  private long turns = TURNS_SAVED;
  private boolean heldBack;
  private boolean steady;
  private long loggedNanos;
  private long restUntilNanos;
  private long backlogRestUntilNanos;

  Pacer(long nowNanos) {
    countedNanos = nowNanos;
    restUntilNanos = nowNanos;
    backlogRestUntilNanos = nowNanos;
    loggedNanos = nowNanos;
  }

  /// `wanted` says that something besides the rows that are ready wants an entry.
  Step next(
      Scheduler.Conditions now, long readyLive, long readyBacklog, boolean wanted, long nowNanos) {
    long shareBytes = shareBytes(now);
    long bytes = 0;
    long backlogBytes = 0;
    boolean judgingHeld = false;
    for (Flight flight : flights) {
      bytes += flight.bytes();
      backlogBytes += flight.backlogBytes();
      judgingHeld |= flight.judgesHeld();
    }
    if (flights.size() >= MAX_IN_FLIGHT
        || (flights.size() > 1 && bytes > shareBytes * 3 / 4)
        || (now.othersFillCores() && isLoaded())) {
      return Pause.UNTIL_LANDING;
    }
    if (now.yields() && restUntilNanos - nowNanos > 0) {
      return new Pause(restUntilNanos - nowNanos, Long.MAX_VALUE, Long.MAX_VALUE);
    }
    long portion = Math.clamp(shareBytes / 3, MIN_ENTRY_BYTES, MAX_ENTRY_BYTES);
    long fullWork = readyBacklog == 0 && goesAlone(now) ? shareBytes : shareBytes / 2;
    long full = now.yields() ? portion : Math.clamp(fullWork, portion, MAX_ENTRY_BYTES);
    boolean backlogRests =
        (now.liveWaits() || now.othersFillCores()) && backlogRestUntilNanos - nowNanos > 0;
    // The last place in flight is kept for live positions.
    boolean backlogFits = !backlogRests && flights.size() < MAX_IN_FLIGHT - 1;
    long untilTurn = nanosUntilTurn(nowNanos);
    long liveWanted = untilTurn > 0 ? full : 1;
    long backlogWanted = !backlogFits ? Long.MAX_VALUE : untilTurn > 0 ? portion : 1;
    // Held positions that are due fill an entry as rows do, so they need no turn either.
    boolean heldFills =
        now.heldWaits()
            && backlogFits
            && !(judgingHeld || now.yields() || now.liveWaits() || now.othersFillCores());
    if (readyLive >= liveWanted
        || readyBacklog >= backlogWanted
        || heldFills
        || (wanted && untilTurn == 0)) {
      int held = (int) (PORTION_HELD_POSITIONS * now.cores());
      // Even with no room it rides along, since on a slow disk any trickle fills every place.
      long least = Math.max(0, portion / 2 - backlogBytes);
      long allowed =
          backlogRests ? 0 : now.liveWaits() ? portion / 2 : backlogFits ? portion : least;
      if (judgingHeld || now.yields() || (now.liveWaits() && (readyBacklog > 0 || backlogRests))) {
        held /= 100;
      } else if (now.liveWaits()) {
        // No rows of backlog are using its share of the time, so its held positions have that.
        long earned = held * (nowNanos - loggedNanos) / (BACKLOG_YIELDING * PORTION.toNanos());
        held = Math.clamp(earned, held / 100, held / 2);
      }
      return new Allowance(full, allowed, held);
    }
    return new Pause(untilTurn > 0 ? untilTurn : Long.MAX_VALUE, liveWanted, backlogWanted);
  }

  /// Whether an entry may hold all the work in flight, as no second will follow before it lands.
  private boolean goesAlone(Scheduler.Conditions now) {
    return interval.equals(STEADY_INTERVAL)
        && flights.isEmpty()
        && now.cores() == 1
        && !now.liveWaits()
        && !now.othersFillCores();
  }

  /// What may be in flight. Smaller entries would cost a busy node more for each row, and so make
  /// it busier. So the time that others take from an owner's own core does not count, and the root
  /// keeps the entries of a small node large enough too.
  private static long shareBytes(Scheduler.Conditions now) {
    double stretch = 1 + (now.crowding() - 1) * now.cores();
    return (long)
        (WORK_IN_FLIGHT.toNanos() * stretch * Math.sqrt(now.cores()) / now.nanosPerByte());
  }

  /// The entry that `step` allowed has been logged with these rows.
  void onLogged(Scheduler.Conditions was, Allowance step, BatchQueue.Load load, long nowNanos) {
    long backlogBytes = BatchQueue.Load.bytesOf(load.backlog());
    long bytes = BatchQueue.Load.bytesOf(load.live()) + backlogBytes;
    int batches = load.live().size() + load.backlog().size();
    boolean judgesHeld = step.heldPositions() >= (int) (PORTION_HELD_POSITIONS * was.cores());
    flights.add(new Flight(bytes, backlogBytes, judgesHeld, bytes >= step.bytes()));
    restUntilNanos = nowNanos + (long) (YIELDING * bytes * was.nanosPerByte() / was.cores());
    if (backlogBytes > 0) {
      backlogRestUntilNanos =
          nowNanos + (long) (BACKLOG_YIELDING * backlogBytes * was.nanosPerByte() / was.cores());
    }
    // If waiting gathered nothing more, the sender was probably waiting for us in turn.
    turns = heldBack && turns > 0 && batches == 1 ? TURNS_SAVED : Math.max(0, turns - 1);
    heldBack = turns == 0;
    steady = false;
    if (heldBack && nowNanos - loggedNanos > INTERVAL.toNanos() * 3 / 4) {
      // Those that were left unread until the turn came when their senders closed them.
      boolean streams =
          cameSteadily(load.live(), batch -> batch.arrivedNanos, nowNanos)
              || cameSteadily(load.live(), batch -> batch.closedNanos, nowNanos);
      interval = streams ? STEADY_INTERVAL : INTERVAL;
      steady = streams && bytes < step.bytes();
    }
    loggedNanos = nowNanos;
  }

  /// Whether some came in each quarter of the time since the last entry.
  private boolean cameSteadily(
      List<BatchQueue.Batch> batches, ToLongFunction<BatchQueue.Batch> cameNanos, long nowNanos) {
    int quarters = 0;
    for (BatchQueue.Batch batch : batches) {
      quarters |=
          1
              << Math.clamp(
                  4 * (nowNanos - cameNanos.applyAsLong(batch)) / (nowNanos - loggedNanos), 0, 3);
    }
    return quarters == 0b1111;
  }

  /// Whether its last entry waited for a [#STEADY_INTERVAL]'s turn, and took all that was ready.
  boolean isSteady() {
    return steady;
  }

  /// How long a batch may have to wait for a turn.
  Duration interval() {
    return interval;
  }

  /// Whether a full entry is in flight.
  boolean isLoaded() {
    return flights.stream().anyMatch(Flight::full);
  }

  /// The oldest entry in flight has been applied, or has failed.
  void onLanded() {
    flights.remove();
  }

  /// 0 if there is a turn now.
  long nanosUntilTurn(long nowNanos) {
    long now = periodOf(nowNanos);
    turns = Math.min(TURNS_SAVED, turns + now - periodOf(countedNanos));
    countedNanos = nowNanos;
    return turns > 0 ? 0 : (now + 1) * interval.toNanos() - nowNanos;
  }

  private long periodOf(long nanos) {
    return Math.floorDiv(nanos, interval.toNanos());
  }
}
