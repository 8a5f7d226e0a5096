package dev.waypost.engine;

import static dev.waypost.engine.tick.Limits.SWEEP_GRACE_MILLIS;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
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
/// clock at its next row.
public final class ExportedWaits {
  /// Each wait starts this much later, for what the rows do not show.
  private static final long SLACK_MILLIS = 2 * Hindrance.PRECISION_MILLIS;

  /// A device's last row so far.
  private static final class Last {
    long millis;
    long stoodMillis;
    @Nullable Bout bout;
    long stoodInBoutMillis;

    /// How long its waits stood from then until a later row.
    long stoodUntil(PositionCursor row) {
      long sum = row.hindrance().stoodMillis();
      return Math.min(sum >= stoodMillis ? sum - stoodMillis : sum, row.loggedAtMillis() - millis);
    }
  }

  /// How much longer a device's waits have stood in the replay than in its shard.
  record Excess(String operator, String device, long millis) {}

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
    long stoodMillis = hindrance.stoodMillis();
    Last last = lasts.get(row.keyHash());
    if (last == null) {
      last = new Last();
      lasts.put(row.keyHash(), last);
    } else if (stoodMillis != last.stoodMillis) {
      noteStood(row.operator(), last, millis, last.stoodUntil(row));
    }
    last.millis = millis;
    last.stoodMillis = stoodMillis;
    if (hindrance.terms() != 0) {
      terms
          .computeIfAbsent(millis, _ -> new HashMap<>())
          .merge(row.operator(), hindrance, Hindrance::and);
    }
  }

  /// Takes the rows that are about to be replayed, and returns the excess since each one's last.
  List<Excess> excessBefore(PositionCursor rows) {
    List<Excess> found = new ArrayList<>(0);
    while (!spells.isEmpty() && rows.next()) {
      var own = spells.get(rows.operator());
      var rules = rows.rules();
      if (own == null || rules == null || rules.isBeforeV4()) {
        continue;
      }
      Last now = new Last();
      now.millis = rows.loggedAtMillis();
      now.stoodMillis = rows.hindrance().stoodMillis();
      Last last = replayed.put(rows.keyHash(), now);
      long millis =
          last == null ? 0 : stoodWithin(own, last.millis, now.millis) - last.stoodUntil(rows);
      if (millis > 0) {
        found.add(new Excess(rows.operator(), rows.device(), millis));
      }
    }
    return found;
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

  /// The next tick, with its delays.
  Tick tick(long wallMillis, long elapsedMillis, long catalogVersion) {
    while (!starts.isEmpty() && starts.firstKey() < wallMillis) {
      standing.addAll(starts.pollFirstEntry().getValue());
    }
    Map<String, Hindrance> now = terms.getOrDefault(wallMillis, Map.of());
    if (lasts.isEmpty()) {
      return Tick.of(wallMillis, elapsedMillis, catalogVersion);
    }
    Map<String, Delay> delays = new HashMap<>();
    delays.put(
        Tick.EVERYONE,
        new Delay(0, Delay.LEAST.lagMillis(), Delay.LEAST.leadMillis() + SLACK_MILLIS));
    Set<String> refused = new HashSet<>();
    Set<String> concerned = new HashSet<>(standing);
    concerned.addAll(now.keySet());
    for (String operator : concerned) {
      NavigableMap<Long, Long> own = spells.getOrDefault(operator, new TreeMap<>());
      Hindrance hindrance = now.getOrDefault(operator, Hindrance.NONE);
      long stoodMillis = stoodWithin(own, wallMillis - elapsedMillis, wallMillis);
      delays.put(
          operator,
          new Delay(stoodMillis, hindrance.leadMillis(), hindrance.leadMillis() + SLACK_MILLIS));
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
