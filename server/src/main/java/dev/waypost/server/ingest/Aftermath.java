package dev.waypost.server.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Counts as our delay the queue that a failure or a refusal leaves at senders which do not say how
/// old their rows are, such as a gateway that posts one request at a time.
///
/// The time for which we held senders up is a debt, which no queue of our making can exceed. While
/// it lasts, rows that are no older than the debt are taken to have queued for their median age. So
/// a fleet whose rows are fresh again pays nothing, and a wrong clock costs no more than the debt.
/// Thread-safe.
public final class Aftermath {
  /// A shorter queue fits into the shortest wait.
  private static final Duration LEAST_DEBT = Duration.ofSeconds(2);

  private static final Duration MOST_DEBT = Duration.ofMinutes(5);

  /// A debt takes so many times its length to fade, as does the queue of a sender that is busy for
  /// four fifths of its time.
  private static final int FADING = 4;

  /// Slow saves add up only for so long after an outage. Later they are steady. Nor is the age of
  /// rows with no time guessed for longer.
  private static final Duration RECOVERY = Duration.ofMinutes(1);

  /// A sender's next request is expected within this.
  private static final Duration REQUEST_GAP = Duration.ofSeconds(1);

  /// A tick that is later than this shows that the node was frozen.
  private static final Duration FROZEN = Duration.ofMillis(1_200);

  private static final class Debt {
    long nanos;
    long growsUntilNanos;

    Debt(long nowNanos) {
      growsUntilNanos = nowNanos;
    }

    void raiseTo(long leastNanos) {
      nanos = Math.min(Math.max(nanos, leastNanos), MOST_DEBT.toNanos());
    }

    void pass(boolean grows, long stepNanos) {
      nanos = Math.clamp(nanos + (grows ? stepNanos : -stepNanos / FADING), 0, MOST_DEBT.toNanos());
    }
  }

  private final LongSupplier clock;
  private final Debt toAll;

  /// By operator, or [Tick#EVERYONE] for requests that mix too many to name.
  private final Map<String, Debt> debts = new HashMap<>();

  private final Map<String, Long> oldestNanos = new HashMap<>();
  private @Nullable Long tickedNanos;
  private long recoversUntilNanos;
  private volatile long guessesUntilNanos;
  private volatile boolean owesAny;

  /// `clock` gives nanoseconds.
  public Aftermath(LongSupplier clock) {
    this.clock = clock;
    recoversUntilNanos = clock.getAsLong();
    guessesUntilNanos = recoversUntilNanos;
    toAll = new Debt(recoversUntilNanos);
  }

  /// Whether [#onRows] has any use for rows.
  public boolean owesAny() {
    return owesAny;
  }

  /// Looks at a request of these operators.
  public void onRows(Set<String> operators, PositionCursor row, long nowMillis) {
    long owedNanos = owedTo(operators);
    if (owedNanos < LEAST_DEBT.toNanos()) {
      return;
    }
    var ages = new LongArrayList();
    boolean timed = false;
    while (row.next()) {
      if (row.timeMillis() != Position.ABSENT) {
        timed = true;
        long nanos = MILLISECONDS.toNanos(nowMillis - row.timeMillis());
        if (nanos <= owedNanos + Holdup.GRACE.toNanos()) {
          ages.add(nanos);
        }
      }
    }
    if (!ages.isEmpty()) {
      // A queue ages all its rows. A few stragglers or wrong clocks are no sign of one.
      ages.unstableSort(null);
      note(operators, ages.getLong(ages.size() / 2));
    } else if (!timed && clock.getAsLong() - guessesUntilNanos < 0) {
      note(operators, Math.min(owedNanos, Holdup.LONGEST_ABSENCE.toNanos()));
    }
  }

  private synchronized long owedTo(Set<String> operators) {
    long nanos = toAll.nanos;
    for (String operator : operators) {
      Debt own = debts.get(operator);
      nanos = own == null ? nanos : Math.max(nanos, own.nanos);
    }
    return nanos;
  }

  private synchronized void note(Set<String> operators, long ageNanos) {
    if (ageNanos > Holdup.PROMPT.toNanos()) {
      operators.forEach(operator -> oldestNanos.merge(operator, ageNanos, Math::max));
    }
  }

  /// Lets time pass, and returns the queues that rows have shown since the last call.
  ///
  /// @param held what this node is holding up now
  /// @param outages the reports that some node or shard is out
  public synchronized List<Holdup> tick(List<Holdup> held, List<Holdup> outages) {
    long nowNanos = clock.getAsLong();
    long stepNanos = tickedNanos == null ? 0 : nowNanos - tickedNanos;
    tickedNanos = nowNanos;
    boolean out = !outages.isEmpty() || stepNanos > FROZEN.toNanos();
    recoversUntilNanos = out ? nowNanos + RECOVERY.toNanos() : recoversUntilNanos;
    guessesUntilNanos = out ? recoversUntilNanos : guessesUntilNanos;
    toAll.pass(out, stepNanos);
    outages.forEach(outage -> toAll.raiseTo(outage.delayNanos()));
    debts.values().forEach(debt -> debt.pass(debt.growsUntilNanos - nowNanos > 0, stepNanos));
    debts.values().removeIf(debt -> debt.nanos == 0);
    held.forEach(holdup -> owe(holdup, nowNanos));
    owesAny = toAll.nanos > 0 || !debts.isEmpty();
    List<Holdup> queues =
        oldestNanos.entrySet().stream()
            .map(oldest -> queueOf(oldest.getKey(), oldest.getValue(), nowNanos))
            .toList();
    oldestNanos.clear();
    return Holdup.fewer(queues);
  }

  private void owe(Holdup holdup, long nowNanos) {
    boolean isLate = holdup.kind() == Kind.LATE;
    boolean isUnnamed =
        holdup.sender() == Origin.ANONYMOUS || holdup.sender() == Origin.UNNAMED_GATEWAY;
    if (!isUnnamed || !(isLate || holdup.stopsWaits())) {
      return;
    }
    Debt debt = debts.computeIfAbsent(holdup.operator(), _ -> new Debt(nowNanos));
    debt.raiseTo(Math.max(toAll.nanos, isLate ? holdup.delayNanos() : 0));
    guessesUntilNanos = nowNanos + RECOVERY.toNanos();
    if (!isLate || recoversUntilNanos - nowNanos > 0) {
      debt.growsUntilNanos += Math.max(0, holdup.untilNanos() - debt.growsUntilNanos);
    }
  }

  private static Holdup queueOf(String operator, long ageNanos, long nowNanos) {
    long sender = operator.equals(Tick.EVERYONE) ? Origin.UNNAMED_GATEWAY : Origin.ANONYMOUS;
    return new Holdup(Kind.LATE, operator, sender, ageNanos, nowNanos + REQUEST_GAP.toNanos());
  }
}
