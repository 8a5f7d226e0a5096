package dev.waypost.server.binary;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.owner.Cadence;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;

/// Has one event loop read its steady senders in one round, at each turn of the [Cadence]. Read as
/// they came, each would cost a wake-up with cold caches, which is more than its rows do.
///
/// Between two rounds such a connection rests: its socket is left unread. For that loop's thread,
/// unless a method says otherwise.
final class ReadRounds {
  /// One that sends more is cheap to read as it comes, and might fill its socket's buffer.
  private static final int MOST_BYTES_A_ROUND = 64 << 10;

  /// A round delays its alerts by its length. If it takes longer, some are read as they come.
  private static final Duration LONGEST_ROUND = Duration.ofMillis(20);

  private static final Duration HURRY = Duration.ofSeconds(2);

  /// One connection's part.
  final class Reader {
    private final Runnable onChange;
    private long round = -1;
    private boolean inLastRound;
    private long bytes;
    private boolean rests;
    private volatile long hurriedUntilNanos = System.nanoTime();

    private Reader(Runnable onChange) {
      this.onChange = onChange;
    }

    boolean rests() {
      return rests;
    }

    void onRead(int length) {
      if (round != rounds && (planned || cadence.isSteady())) {
        inLastRound = round == rounds - 1;
        round = rounds;
        bytes = 0;
        heard.add(this);
        plan(System.nanoTime());
      }
      bytes += length;
    }

    /// It has sent what would not have waited for a turn here, so it is read at once for `atLeast`
    /// and a while longer. For any thread.
    void hurry(Duration atLeast) {
      long untilNanos = System.nanoTime() + atLeast.toNanos() + HURRY.toNanos();
      if (untilNanos - hurriedUntilNanos > 0) {
        hurriedUntilNanos = untilNanos;
      }
    }

    private boolean mayRest(long nowNanos) {
      return inLastRound && bytes <= MOST_BYTES_A_ROUND && nowNanos - hurriedUntilNanos >= 0;
    }

    private void setResting(boolean wanted) {
      rests = wanted;
      onChange.run();
    }
  }

  private final ScheduledExecutorService loop;
  private final Cadence cadence;
  private final Runnable recall = this::wakeSoon;
  private final List<Reader> heard = new ArrayList<>();
  private final List<Reader> resting = new ArrayList<>();
  private long rounds = 1;
  private boolean planned;
  private long beganNanos;

  /// How many connections the present round began with.
  private int woken;

  private ReadRounds(ScheduledExecutorService loop, Cadence cadence) {
    this.loop = loop;
    this.cadence = cadence;
  }

  /// The one of the event loop that calls.
  static ReadRounds of(Context eventLoop, Cadence cadence) {
    ReadRounds rounds = eventLoop.get(cadence);
    if (rounds == null) {
      rounds = new ReadRounds(((ContextInternal) eventLoop).nettyEventLoop(), cadence);
      eventLoop.put(cadence, rounds);
    }
    return rounds;
  }

  /// @param onChange is run when it begins or ends a rest
  Reader newReader(Runnable onChange) {
    return new Reader(onChange);
  }

  private void plan(long nowNanos) {
    if (!planned) {
      planned = true;
      var _ =
          loop.schedule(
              this::begin, Cadence.nextTurnNanos(nowNanos) - System.nanoTime(), NANOSECONDS);
    }
  }

  private void begin() {
    beganNanos = System.nanoTime();
    woken = resting.size();
    wake();
    // The loop reads its sockets before it looks for scheduled tasks again.
    var _ = loop.schedule(this::end, 0, NANOSECONDS);
  }

  private void end() {
    long nowNanos = System.nanoTime();
    cadence.onRead(recall, nowNanos);
    planned = false;
    rounds++;
    if (heard.stream().anyMatch(reader -> reader.mayRest(nowNanos))
        && cadence.putOff(recall, nowNanos)) {
      heard.stream()
          .filter(reader -> reader.mayRest(nowNanos))
          .limit(mostResting(woken, nowNanos - beganNanos))
          .forEach(resting::add);
      resting.forEach(reader -> reader.setResting(true));
    }
    if (!heard.isEmpty()) {
      plan(nowNanos);
    }
    heard.clear();
  }

  /// How many may rest next, after a round of `woken` connections that took so long.
  private static long mostResting(int woken, long tookNanos) {
    return Math.ceilDiv(Math.max(1, woken) * LONGEST_ROUND.toNanos(), Math.max(1, tookNanos));
  }

  private void wake() {
    resting.forEach(reader -> reader.setResting(false));
    resting.clear();
  }

  /// For any thread.
  private void wakeSoon() {
    try {
      loop.execute(this::wake);
    } catch (RejectedExecutionException _) {
      // The loop has closed its connections.
    }
  }
}
