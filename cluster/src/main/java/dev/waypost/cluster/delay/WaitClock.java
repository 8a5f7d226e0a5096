package dev.waypost.cluster.delay;

import static dev.waypost.cluster.delay.Senders.CROWD;
import static dev.waypost.engine.tick.Tick.EVERYONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.delay.DelayTrail.Lateness;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Delay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/// Counts the time that a shard's waits run on, which leaves out our own delay.
///
/// Each operator's clock keeps a [DelayTrail] behind the age of its oldest unsaved row. Where that
/// age cannot be known, because a sender is refused or out of reach, the clock stands. The
/// operators of wide gateways share one more clock, and each follows the slower of that and its
/// own.
///
/// For the owner's thread only. Arguments are by [System#nanoTime].
public final class WaitClock {
  /// The owner looks at least this often.
  public static final Duration LOOK_INTERVAL = Duration.ofMillis(200);

  private static final Duration SHORTEST_STEP = Duration.ofMillis(20);

  /// An entry has room for this much of the crowd's names. A larger crowd counts as everyone.
  private static final int MAX_CROWD_BYTES = 96 << 10;

  private static final int DELAY_BYTES = 8;

  private final Senders senders;
  private final LongFunction<List<Holdup>> holdupsAt;
  private final Gathering gathering = new Gathering();
  private final VainTries vainTries = new VainTries();
  private final DelayTrail common;
  private final Map<String, DelayTrail> trails = new HashMap<>();

  // What no entry has carried yet.
  private final Map<String, Long> stoodNanos = new HashMap<>();
  private final Set<String> backlogPaused = new HashSet<>();
  private long countedNanos;

  private final Map<String, Long> blockedSinceNanos = new HashMap<>();

  private long lookedNanos;
  private long outageEndNanos;
  private Set<String> barred = Set.of();

  /// Senders need a moment to find a new owner. If it follows a failure, the holdups say so.
  public WaitClock(Senders senders, LongFunction<List<Holdup>> holdupsAt, long nowNanos) {
    this.senders = senders;
    this.holdupsAt = holdupsAt;
    common = new DelayTrail(nowNanos);
    lookedNanos = nowNanos;
    outageEndNanos = nowNanos + Holdup.BRIEF.toNanos();
  }

  /// No time has counted against waits for so long, since the shard had no owner. Senders that
  /// state their rows' age come back with rows as old, and are not stood for a second time. To be
  /// called before the first entry.
  public void afterOutage(Duration lasted, long nowNanos) {
    for (String name : senders.carriedByNamed(nowNanos)) {
      if (name.equals(EVERYONE)) {
        common.afterOutage(lasted.toNanos());
      } else if (hasRoomFor(name)) {
        trails.computeIfAbsent(name, _ -> new DelayTrail(nowNanos)).afterOutage(lasted.toNanos());
      }
    }
  }

  private boolean hasRoomFor(String name) {
    return trails.size() < Holdup.MOST_NAMED || name.equals(CROWD);
  }

  /// Senders that we do not hear from may be kept from this shard, for this long from now.
  public void onOutage(Duration lasts, long nowNanos) {
    outageEndNanos = nowNanos + Math.max(outageEndNanos - nowNanos, lasts.toNanos());
  }

  /// These operators are refused all positions. Their waits run whatever lies behind that, since
  /// only the end of a wait may free what their limit counts.
  public void setBarred(Set<String> operators) {
    barred = operators;
  }

  /// These are too, but for something that no wait can free. So theirs stand, for as long as they
  /// do for any limit.
  public void setBlocked(Set<String> operators) {
    blockedSinceNanos.keySet().retainAll(operators);
    operators.forEach(operator -> blockedSinceNanos.putIfAbsent(operator, lookedNanos));
  }

  /// The operators whose devices may have been trying in vain to reach the shard, at the last look.
  public Set<String> triedInVain() {
    Set<String> names = new HashSet<>(vainTries.names());
    if (names.remove(CROWD)) {
      names.addAll(senders.crowd(lookedNanos));
    }
    return names;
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
    Set<String> limited = new HashSet<>();
    Map<String, Long> turnedAway = new HashMap<>();
    Map<String, Lateness> delays = new HashMap<>();
    long unsureNanos = 0;
    boolean frozen = stepNanos > OutageWatch.FROZEN.toNanos();
    List<Holdup> reports = new ArrayList<>(holdupsAt.apply(nowNanos));
    long runNanos = gathering.advance(reports, stepNanos);
    reports.removeIf(report -> report.kind() == Holdup.Kind.GATHERING);
    outage |= reports.stream().anyMatch(report -> report.kind() == Holdup.Kind.OUTAGE);
    for (Holdup holdup : senders.holdups(reports, outage || frozen, nowNanos)) {
      switch (holdup.kind()) {
        case OUTAGE, GATHERING -> {}
        case UNSURE -> unsureNanos = Math.max(unsureNanos, holdup.delayNanos());
        case REFUSED -> stopped.add(holdup.operator());
        case LATE ->
            delays.merge(
                holdup.operator(), new Lateness(0, holdup.delayNanos()), Lateness::orLonger);
        case BEHIND ->
            delays.merge(
                holdup.operator(), new Lateness(holdup.delayNanos(), 0), Lateness::orLonger);
        case BACKLOG -> backlogPaused.add(holdup.operator());
        case TURNED_AWAY -> turnedAway.merge(holdup.operator(), holdup.delayNanos(), Math::max);
        case LIMITED -> {
          String operator = holdup.operator();
          limited.add(operator);
          if (holdup.stopsWaits() && mayStandForLimit(operator)) {
            stopped.add(operator);
          }
        }
      }
    }
    blockedSinceNanos.forEach(
        (operator, sinceNanos) -> {
          if (nowNanos - sinceNanos <= Holdup.LONGEST.toNanos() && mayStandForLimit(operator)) {
            stopped.add(operator);
          }
        });
    limited.addAll(unheardFor(turnedAway, nowNanos));
    Set<String> unheard = outage || unsureNanos > 0 ? senders.unheard(nowNanos) : Set.of();
    if (outage) {
      stopped.addAll(unheard);
    } else {
      common.onOutageOver();
      trails.values().forEach(DelayTrail::onOutageOver);
    }
    for (String operator : unheard) {
      delays.merge(operator, new Lateness(0, unsureNanos), Lateness::orLonger);
    }
    if (frozen) {
      onOutage(OutageWatch.recoveryAfter(stepNanos), nowNanos);
    }
    boolean all = frozen || stopped.contains(EVERYONE) || stopped.size() > Holdup.MOST_NAMED;
    Set<String> standing = all ? Set.of(EVERYONE) : stopped;
    count(standing, delays, runNanos, nowNanos);
    vainTries.advance(standing, limited, stepNanos);
    vainTries.noteDelay(EVERYONE, common);
    trails.forEach(vainTries::noteDelay);
  }

  private boolean mayStandForLimit(String operator) {
    return !operator.equals(EVERYONE) && !barred.contains(operator) && !barred.contains(EVERYONE);
  }

  /// Those of which this shard has logged nothing for so long.
  private List<String> unheardFor(Map<String, Long> nanosByName, long nowNanos) {
    if (nanosByName.isEmpty()) {
      return List.of();
    }
    Map<String, Long> newest = senders.newestNanos(nanosByName.keySet(), nowNanos);
    return nanosByName.entrySet().stream()
        .filter(each -> nowNanos - newest.getOrDefault(each.getKey(), nowNanos) >= each.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void count(
      Set<String> stopped, Map<String, Lateness> delays, long stepNanos, long nowNanos) {
    Lateness everyones = delays.getOrDefault(EVERYONE, Lateness.NONE);
    for (var delay : delays.entrySet()) {
      String operator = delay.getKey();
      if (common.fallsShortOf(delay.getValue(), everyones)
          && !operator.equals(EVERYONE)
          && !trails.containsKey(operator)) {
        if (hasRoomFor(operator)) {
          trails.put(operator, new DelayTrail(nowNanos));
        } else {
          everyones = everyones.orLonger(delay.getValue());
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
              trail.advance(
                  delays.getOrDefault(operator, Lateness.NONE), stepNanos, mostNanos, nowNanos);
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
    Map<String, Delay> delays = new HashMap<>();
    Set<String> lagging = new HashSet<>(Set.of(EVERYONE));
    trails.forEach(
        (operator, trail) -> {
          if (trail.lagNanos() != 0) {
            lagging.add(operator);
          }
        });
    Map<String, Long> newest = senders.newestNanos(lagging, nowNanos);
    ToLongFunction<String> ageNanos = name -> nowNanos - newest.getOrDefault(name, nowNanos);
    common.onRows(ageNanos.applyAsLong(EVERYONE));
    trails.forEach((operator, trail) -> trail.onRows(ageNanos.applyAsLong(operator)));
    delays.put(EVERYONE, delay(0, common.lagNanos(), ageNanos.applyAsLong(EVERYONE)));
    for (String operator :
        Stream.concat(trails.keySet().stream(), stoodNanos.keySet().stream()).toList()) {
      DelayTrail trail = trails.get(operator);
      long stoodMillis = Math.ceilDiv(stoodNanos.getOrDefault(operator, 0L), 1_000_000);
      long lagNanos = trail == null ? 0 : trail.lagNanos();
      delays.putIfAbsent(
          operator,
          delay(Math.min(elapsedMillis, stoodMillis), lagNanos, ageNanos.applyAsLong(operator)));
    }
    delays.values().removeIf(Delay.NONE::equals);
    Set<String> paused =
        new HashSet<>(backlogPaused.size() > Holdup.MOST_NAMED ? Set.of(EVERYONE) : backlogPaused);
    stoodNanos.clear();
    backlogPaused.clear();
    gathering.addTo(delays);
    spellOutCrowd(delays, paused, nowNanos);
    return leaveOutCommonStand(
        elapsedMillis, delays, paused.contains(EVERYONE) ? Set.of(EVERYONE) : paused);
  }

  private void spellOutCrowd(Map<String, Delay> delays, Set<String> paused, long nowNanos) {
    Delay shared = delays.remove(CROWD);
    boolean pauses = paused.remove(CROWD);
    if (shared == null && !pauses) {
      return;
    }
    List<String> crowd = senders.crowd(nowNanos);
    long bytes = crowd.stream().mapToLong(name -> name.getBytes(UTF_8).length + DELAY_BYTES).sum();
    for (String operator : bytes > MAX_CROWD_BYTES ? List.of(EVERYONE) : crowd) {
      if (shared != null) {
        delays.merge(operator, shared, Delay::orLonger);
      }
      if (pauses) {
        paused.add(operator);
      }
    }
  }

  /// The engine would add what everyone stood to what each operator did.
  private static WaitTime leaveOutCommonStand(
      long elapsedMillis, Map<String, Delay> delays, Set<String> paused) {
    long allStood = delays.getOrDefault(EVERYONE, Delay.NONE).stoodMillis();
    delays.replaceAll(
        (_, delay) ->
            new Delay(
                Math.max(0, delay.stoodMillis() - allStood),
                delay.lagMillis(),
                delay.leadMillis()));
    delays.values().removeIf(Delay.NONE::equals);
    return new WaitTime(elapsedMillis - allStood, delays, paused);
  }

  private static Delay delay(long stoodMillis, long lagNanos, long newestAgeNanos) {
    return new Delay(
        stoodMillis,
        NANOSECONDS.toMillis(lagNanos),
        lagNanos == 0 ? 0 : NANOSECONDS.toMillis(Math.max(0, lagNanos - newestAgeNanos)));
  }
}
