package dev.waypost.cluster.delay;

import static dev.waypost.engine.tick.Tick.EVERYONE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Delay;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;

/// Counts the time that a shard's waits run on, which leaves out our own delay.
///
/// Each operator's clock keeps a [Trail] behind the age of its oldest unsaved row. Where that age
/// cannot be known, because a sender is refused or out of reach, the clock stands.
///
/// For the owner's thread only. Arguments are by [System#nanoTime].
public final class WaitClock {
  /// The owner looks at least this often.
  public static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

  private static final Duration SHORTEST_STEP = Duration.ofMillis(20);

  private final Senders senders;
  private final LongFunction<List<Holdup>> holdupsAt;
  private final Trail common;
  private final Map<String, Trail> trails = new HashMap<>();

  // What no entry has carried yet.
  private final Map<String, Long> stoodNanos = new HashMap<>();
  private final Set<String> backlogPaused = new HashSet<>();
  private long countedNanos;

  private long lookedNanos;
  private long outageEndNanos;

  /// Senders need a moment to find a new owner. If it follows a failure, the holdups say so.
  public WaitClock(Senders senders, LongFunction<List<Holdup>> holdupsAt, long nowNanos) {
    this.senders = senders;
    this.holdupsAt = holdupsAt;
    common = new Trail(nowNanos);
    lookedNanos = nowNanos;
    outageEndNanos = nowNanos + Holdup.BRIEF.toNanos();
  }

  /// Senders that we do not hear from may be kept from this shard, for this long from now.
  public void onOutage(Duration lasts, long nowNanos) {
    outageEndNanos = nowNanos + Math.max(outageEndNanos - nowNanos, lasts.toNanos());
  }

  /// Counts the time since the last look.
  public void look(long nowNanos) {
    long stepNanos = nowNanos - lookedNanos;
    if (stepNanos < SHORTEST_STEP.toNanos()) {
      return;
    }
    boolean outage = lookedNanos - outageEndNanos < 0; // At any time since the last look.
    lookedNanos = nowNanos;
    Set<String> stopped = new HashSet<>();
    Map<String, Long> delays = new HashMap<>();
    List<Holdup> holdups = senders.behind(nowNanos);
    holdupsAt.apply(nowNanos).stream()
        .filter(h -> senders.sendFor(h.operator()))
        .forEach(holdups::add);
    for (Holdup holdup : holdups) {
      switch (holdup.kind()) {
        case OUTAGE -> outage = true;
        case REFUSED -> stopped.add(holdup.operator());
        case LATE -> delays.merge(holdup.operator(), holdup.delayNanos(), Math::max);
        case BACKLOG -> backlogPaused.add(holdup.operator());
      }
    }
    if (outage) {
      stopped.addAll(senders.unheard(nowNanos));
    }
    boolean frozen = stepNanos > Outages.FROZEN.toNanos();
    if (frozen) {
      onOutage(Outages.recoveryAfter(stepNanos), nowNanos);
    }
    boolean all = frozen || stopped.contains(EVERYONE) || stopped.size() > Holdup.MOST_NAMED;
    count(all ? Set.of(EVERYONE) : stopped, delays, stepNanos, nowNanos);
  }

  private void count(Set<String> stopped, Map<String, Long> delays, long stepNanos, long nowNanos) {
    long everyones = delays.getOrDefault(EVERYONE, 0L);
    for (var delay : delays.entrySet()) {
      String operator = delay.getKey();
      if (delay.getValue() > Math.max(everyones, Holdup.PROMPT.toNanos())
          && !operator.equals(EVERYONE)
          && !trails.containsKey(operator)) {
        if (trails.size() < Holdup.MOST_NAMED) {
          trails.put(operator, new Trail(nowNanos));
        } else {
          everyones = delay.getValue();
        }
      }
    }
    long commonNanos =
        common.advance(everyones, stepNanos, stopped.contains(EVERYONE) ? 0 : stepNanos, nowNanos);
    countedNanos += commonNanos;
    for (String operator : stopped) {
      if (!trails.containsKey(operator)) {
        stoodNanos.merge(operator, commonNanos, Long::sum);
      }
    }
    trails.forEach(
        (operator, trail) -> {
          long mostNanos = stopped.contains(operator) ? 0 : commonNanos;
          long own =
              trail.advance(delays.getOrDefault(operator, 0L), stepNanos, mostNanos, nowNanos);
          stoodNanos.merge(operator, commonNanos - own, Long::sum);
        });
    trails.values().removeIf(trail -> trail.isCalm(nowNanos));
  }

  /// The counted time that no entry has carried yet.
  public long elapsedMillis() {
    return NANOSECONDS.toMillis(countedNanos);
  }

  /// For an entry whose batches have been told to their [Senders].
  public WaitTime take(long nowNanos) {
    long elapsedMillis = elapsedMillis();
    countedNanos -= elapsedMillis * 1_000_000;
    long newestAgeNanos = nowNanos - senders.newestNanos();
    Map<String, Long> lags = new HashMap<>(Map.of(EVERYONE, common.lagNanos()));
    trails.forEach((operator, trail) -> lags.put(operator, trail.lagNanos()));
    stoodNanos.keySet().forEach(operator -> lags.putIfAbsent(operator, 0L));
    Map<String, Delay> delays = new HashMap<>();
    lags.forEach(
        (operator, lag) -> {
          long stood = stoodNanos.getOrDefault(operator, 0L);
          if (lag > 0 || stood > 0) {
            delays.put(
                operator,
                new Delay(
                    Math.min(elapsedMillis, Math.ceilDiv(stood, 1_000_000)),
                    NANOSECONDS.toMillis(lag),
                    NANOSECONDS.toMillis(Math.max(0, lag - newestAgeNanos))));
          }
        });
    Set<String> backlog =
        backlogPaused.contains(EVERYONE) || backlogPaused.size() > Holdup.MOST_NAMED
            ? Set.of(EVERYONE)
            : Set.copyOf(backlogPaused);
    stoodNanos.clear();
    backlogPaused.clear();
    return new WaitTime(elapsedMillis, delays, backlog);
  }
}
