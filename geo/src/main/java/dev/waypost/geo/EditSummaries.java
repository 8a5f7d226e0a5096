package dev.waypost.geo;

import dev.waypost.geo.zone.OperatorZones;
import dev.waypost.geo.zone.Revisions;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// Says which operators a version touched. Every shard asks, so the answer for a large edit is
/// gathered as it is made, and kept.
final class EditSummaries {
  private static final int LARGE_EDIT = 256;

  /// The revisions of one version, as they are added.
  static final class Tally {
    private final Map<OperatorZones, LongSet> dates = new LinkedHashMap<>();
    private int revisions;

    /// @param effectiveMillis `Long.MIN_VALUE` for an undated revision
    void add(OperatorZones operator, long effectiveMillis) {
      dates.computeIfAbsent(operator, _ -> new LongOpenHashSet(2)).add(effectiveMillis);
      revisions++;
    }

    List<EditedOperator> operators() {
      return dates.entrySet().stream()
          .map(
              entry ->
                  new EditedOperator(
                      entry.getKey(),
                      entry.getValue().contains(Long.MIN_VALUE),
                      entry
                          .getValue()
                          .longStream()
                          .filter(t -> t != Long.MIN_VALUE)
                          .sorted()
                          .toArray()))
          .toList();
    }
  }

  private final Map<Long, List<EditedOperator>> large = new ConcurrentHashMap<>();

  void note(long version, Tally tally) {
    if (tally.revisions >= LARGE_EDIT) {
      large.put(version, tally.operators());
    }
  }

  List<EditedOperator> of(long version, ZoneCatalog catalog) {
    List<EditedOperator> kept = large.get(version);
    if (kept != null) {
      return kept;
    }
    Revisions revisions = catalog.revisions();
    Tally tally = new Tally();
    for (int revision = revisions.firstOf(version);
        revision < revisions.endOf(version);
        revision++) {
      tally.add(
          catalog.operator(revisions.operator(revision)), revisions.effectiveMillis(revision));
    }
    return tally.operators();
  }
}
