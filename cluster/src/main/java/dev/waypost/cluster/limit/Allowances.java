package dev.waypost.cluster.limit;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/// Decides the [Allowance] of each entry that an owner logs. For the owner's thread only. Times are
/// by [System#nanoTime].
public final class Allowances {
  /// An alert takes a replica about 100 ns to raise and store, so this is a quarter of a core.
  private static final long WORK_PER_CORE_MILLI = 2_500;

  /// One entry is given the work of this much time at most, so that it makes no long stall.
  private static final Duration LONGEST_TURN = Duration.ofMillis(200);

  /// Time beyond that is made up in the next entries, up to this. Otherwise each slow entry would
  /// cost an operator some of its share.
  private static final Duration MOST_OWED = Duration.ofSeconds(1);

  /// Entries that follow one another closely may each do this much all the same.
  private static final Duration SHORTEST_TURN = Duration.ofMillis(25);

  /// A position that raises no alert takes from nothing to 130 ns for each zone near it.
  private static final int ZONES_PER_WORK = 4;

  private static final int ROWS_PER_SAMPLE = 16;

  /// For an operator none of whose rows this owner has seen.
  private static final int FIRST_PRICE = 2_048;

  private final Verdicts verdicts;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<String, Integer> prices = new HashMap<>();
  private ZoneCatalog zones;
  private ZoneProbe probe;
  private long lastNanos;

  public Allowances(ZoneCatalog zones, Verdicts verdicts, long nowNanos) {
    this.zones = zones;
    this.verdicts = verdicts;
    probe = zones.newProbe();
    lastNanos = nowNanos - LONGEST_TURN.toNanos();
  }

  /// Goes by this generation of the catalog from now on.
  public void priceBy(ZoneCatalog current) {
    if (!current.equals(zones)) {
      zones = current;
      probe = current.newProbe();
    }
  }

  /// @param rows the entry's
  /// @param coresPerShard this node's cores, over the shards that it has replicas of
  public Allowance next(PositionBatch rows, double coresPerShard, long nowNanos) {
    long owedNanos = Math.min(nowNanos - lastNanos, MOST_OWED.toNanos());
    long turnNanos = Math.clamp(owedNanos, SHORTEST_TURN.toNanos(), LONGEST_TURN.toNanos());
    lastNanos = nowNanos - Math.max(0, owedNanos - turnNanos);
    price(rows);
    return new Allowance(
        Math.max(1, (long) (WORK_PER_CORE_MILLI * coresPerShard * turnNanos / 1e6)),
        Map.copyOf(prices),
        verdicts.overfull(),
        verdicts.sharePercent());
  }

  /// How long until an entry is worth logging only to pay an engine's debt: when it would pay all,
  /// or as much as one entry may. Earlier ones would cost every replica time, and judge nothing.
  public long nanosUntilWorthPaying(long debt, double coresPerShard, long nowNanos) {
    long neededNanos = (long) (debt * 1e6 / (WORK_PER_CORE_MILLI * coresPerShard));
    return neededNanos <= SHORTEST_TURN.toNanos()
        ? 0
        : Math.max(0, lastNanos + Math.min(neededNanos, LONGEST_TURN.toNanos()) - nowNanos);
  }

  /// A crowded operator's price follows how thick its zones lie where its positions are. The rows
  /// that show it are drawn at random, so that none can be placed to be missed.
  private void price(PositionBatch rows) {
    Set<String> crowded = zones.crowdedOperators();
    prices.keySet().retainAll(crowded);
    if (crowded.isEmpty()) {
      return;
    }
    crowded.forEach(operator -> prices.putIfAbsent(operator, FIRST_PRICE));
    Map<String, LongSummaryStatistics> near = new HashMap<>();
    for (int row = random.nextInt(ROWS_PER_SAMPLE);
        row < rows.size();
        row += 1 + random.nextInt(2 * ROWS_PER_SAMPLE - 1)) {
      String operator = DeviceKey.operator(rows.keys(), rows.offset(row));
      if (prices.containsKey(operator)) {
        near.computeIfAbsent(operator, _ -> new LongSummaryStatistics())
            .accept(probe.zonesNear(zones.operator(operator), rows.lonE7(row), rows.latE7(row)));
      }
    }
    near.forEach(
        (operator, counts) -> prices.put(operator, 1 + (int) counts.getAverage() / ZONES_PER_WORK));
  }
}
