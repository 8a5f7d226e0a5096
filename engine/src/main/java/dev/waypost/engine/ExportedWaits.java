package dev.waypost.engine;

import static dev.waypost.engine.tick.Limits.SWEEP_GRACE_MILLIS;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The delays of a cluster, as the [Hindrance]s of its exported rows show them. A [Replay] has one
/// clock for all of an operator's devices, which stands for as long as any of their shards' did. So
/// it never gives up a wait before the cluster did. Each device catches up with its own shard's
/// clock at its next row, and stays that far ahead of its operator's.
public final class ExportedWaits {
  /// Each wait starts this much later, for what rows from before rules 6 do not show.
  private static final long SLACK_MILLIS = 2 * Hindrance.PRECISION_MILLIS;

  /// A device's last row so far.
  private static final class Last {
    long millis;
    Hindrance hindrance;
    @Nullable Bout bout;
    long stoodInBoutMillis;

    Last(PositionCursor row) {
      millis = row.loggedAtMillis();
      hindrance = row.hindrance();
    }

    /// How much less its waits ran, from then until a later row, than the export's clock did. It is
    /// below 0 if that row was dated back.
    long stoodUntil(PositionCursor row) {
      Hindrance next = row.hindrance();
      long sum = next.stoodMillis();
      long stood = sum >= hindrance.stoodMillis() ? sum - hindrance.stoodMillis() : sum;
      return Math.min(
          stood + hindrance.movedMillis() - next.movedMillis(), row.loggedAtMillis() - millis);
    }
  }

  /// An operator's spells with less than an edit's grace between them.
  private static final class Bout {
    long endMillis;
    long stoodMillis;

    /// The longest that any one device stood in them.
    long longestMillis;
  }

  private final Map<String, Bout> lastBouts = new HashMap<>();
  private final Long2ObjectMap<Last> lasts = new Long2ObjectOpenHashMap<>();

  /// The same for the rows that have been replayed.
  private final Long2ObjectMap<Last> replayed = new Long2ObjectOpenHashMap<>();

  /// By operator, the spells in which its waits stand: from when, until when. None overlap.
  private final Map<String, NavigableMap<Long, Long>> spells = new HashMap<>();

  /// By their start, the operators of those spells.
  private final NavigableMap<Long, List<String>> starts = new TreeMap<>();

  /// By time and operator, the leads and refusals.
  private final Map<Long, Map<String, Hindrance>> terms = new HashMap<>();

  /// The operators whose spell may go on after the last tick.
  private final Set<String> standing = new HashSet<>();

  /// Takes every row in order of its logged time, before any is replayed.
  public void note(PositionCursor row) {
    var rules = row.rules();
    if (rules == null || rules.isBeforeV4()) {
      return;
    }
    long millis = row.loggedAtMillis();
    Hindrance hindrance = row.hindrance();
    Last last = lasts.computeIfAbsent(row.keyHash(), _ -> new Last(row));
    long stoodMillis = last.stoodUntil(row);
    if (stoodMillis > 0) {
      noteStood(row.operator(), last, millis, stoodMillis);
    }
    last.millis = millis;
    last.hindrance = hindrance;
    if (hindrance.terms() != 0) {
      terms
          .computeIfAbsent(millis, _ -> new HashMap<>())
          .merge(row.operator(), hindrance, Hindrance::and);
    }
  }

  /// Whether any row was held up.
  boolean wereHindered() {
    return !spells.isEmpty() || !terms.isEmpty();
  }

  /// A tick that takes no time, for rows with this lead.
  static Tick tickFor(long leadMillis, long wallMillis, long catalogVersion, Rules rules) {
    Map<String, Delay> delays = Map.of(Tick.EVERYONE, delay(0, leadMillis, rules));
    return new Tick(wallMillis, 0, catalogVersion, delays, Set.of(), Tick.Portion.UNMETERED);
  }

  private static Delay delay(long stoodMillis, long leadMillis, Rules rules) {
    long lead = Math.max(leadMillis, Delay.LEAST.leadMillis());
    return new Delay(
        stoodMillis, lead, lead + (rules.has(Provision.WAITS_FOLLOW_STAMPS) ? 0 : SLACK_MILLIS));
  }

  /// Takes a row that is about to be replayed. Returns how much longer its device's waits have
  /// stood in the replay than in its shard, since its last row.
  long excessBefore(PositionCursor row) {
    var rules = row.rules();
    if (rules == null || rules.isBeforeV4()) {
      return 0;
    }
    Last last = replayed.put(row.keyHash(), new Last(row));
    var own = spells.getOrDefault(row.operator(), Collections.emptyNavigableMap());
    return last == null
        ? 0
        : Math.max(0, stoodWithin(own, last.millis, row.loggedAtMillis()) - last.stoodUntil(row));
  }

  private void noteStood(String operator, Last last, long untilMillis, long millis) {
    Bout bout = lastBouts.get(operator);
    if (bout == null || untilMillis - millis - bout.endMillis > SWEEP_GRACE_MILLIS) {
      bout = new Bout();
      lastBouts.put(operator, bout);
    }
    last.stoodInBoutMillis = millis + (bout.equals(last.bout) ? last.stoodInBoutMillis : 0);
    last.bout = bout;
    bout.endMillis = untilMillis;
    bout.stoodMillis += stand(operator, last.millis, untilMillis, millis);
    bout.longestMillis = Math.max(bout.longestMillis, last.stoodInBoutMillis);
  }

  /// How far a wait that is still running can be behind that of the slowest shard, because shards
  /// stood at different times.
  long overstoodMillis(long wallMillis) {
    return lastBouts.values().stream()
        .filter(bout -> wallMillis - bout.endMillis <= SWEEP_GRACE_MILLIS)
        .mapToLong(bout -> bout.stoodMillis - bout.longestMillis)
        .reduce(0, Math::max);
  }

  /// Has an operator's waits stand for at least so long within a period, which ends after all
  /// spells so far. What they lack of that is added as late as can be, and returned.
  private long stand(String operator, long fromMillis, long toMillis, long millis) {
    NavigableMap<Long, Long> own = spells.computeIfAbsent(operator, _ -> new TreeMap<>());
    long lacking = millis - stoodWithin(own, fromMillis, toMillis);
    if (lacking > 0) {
      long start = toMillis - lacking;
      while (!own.isEmpty() && own.lastEntry().getValue() >= start) {
        var joined = own.pollLastEntry();
        start -= joined.getValue() - joined.getKey();
      }
      own.put(start, toMillis);
      starts.computeIfAbsent(start, _ -> new ArrayList<>()).add(operator);
    }
    return Math.max(0, lacking);
  }

  private static long stoodWithin(NavigableMap<Long, Long> spells, long fromMillis, long toMillis) {
    long millis = 0;
    for (var spell : spells.headMap(toMillis, false).descendingMap().entrySet()) {
      if (spell.getValue() <= fromMillis) {
        break;
      }
      millis += Math.min(toMillis, spell.getValue()) - Math.max(fromMillis, spell.getKey());
    }
    return millis;
  }

  /// The operators that stood in a tick for what was long enough to be an outage. An export does
  /// not say whether it was one.
  Set<String> outagesIn(Tick tick) {
    Set<String> operators = new HashSet<>();
    tick.delays()
        .forEach(
            (operator, delay) -> {
              var own = spells.getOrDefault(operator, Collections.emptyNavigableMap());
              var spell = delay.stoodMillis() > 0 ? own.lowerEntry(tick.wallMillis()) : null;
              if (spell != null
                  && spell.getValue() - spell.getKey() >= Tick.SHORTEST_OUTAGE_MILLIS) {
                operators.add(operator);
              }
            });
    return operators;
  }

  /// The next tick, with its delays.
  Tick tick(long wallMillis, long elapsedMillis, long catalogVersion, Rules rules) {
    while (!starts.isEmpty() && starts.firstKey() < wallMillis) {
      standing.addAll(starts.pollFirstEntry().getValue());
    }
    Map<String, Hindrance> now = terms.getOrDefault(wallMillis, Map.of());
    if (lasts.isEmpty()) {
      return Tick.of(wallMillis, elapsedMillis, catalogVersion);
    }
    Map<String, Delay> delays = new HashMap<>();
    delays.put(Tick.EVERYONE, delay(0, 0, rules));
    Set<String> refused = new HashSet<>();
    Set<String> concerned = new HashSet<>(standing);
    concerned.addAll(now.keySet());
    for (String operator : concerned) {
      NavigableMap<Long, Long> own = spells.getOrDefault(operator, new TreeMap<>());
      Hindrance hindrance = now.getOrDefault(operator, Hindrance.NONE);
      long stoodMillis = stoodWithin(own, wallMillis - elapsedMillis, wallMillis);
      delays.put(operator, delay(stoodMillis, hindrance.leadMillis(), rules));
      if (hindrance.refusing()) {
        refused.add(operator);
      }
      var spell = own.lowerEntry(wallMillis);
      if (spell == null || spell.getValue() <= wallMillis) {
        standing.remove(operator);
      }
    }
    return new Tick(
        wallMillis, elapsedMillis, catalogVersion, delays, refused, Tick.Portion.UNMETERED);
  }
}
