package dev.waypost.engine.state;

import dev.waypost.geo.EditedOperator;
import dev.waypost.geo.ZoneCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/// The latest `effective_at` of each operator as of any catalog version. It follows from the
/// catalog alone, so it is no part of the engine's state, and is read only as far as it is asked
/// for.
public final class LastDates {
  private final ZoneCatalog catalog;

  /// By operator, the versions that raised it.
  private final Map<String, TreeMap<Long, Long>> rises = new HashMap<>();

  private long readVersion;

  LastDates(ZoneCatalog catalog) {
    this.catalog = catalog;
  }

  /// `Long.MIN_VALUE` if the operator had no dated revision by then.
  long of(Operator operator, long version) {
    while (operator.lastDatedVersion > 0 && readVersion < version) {
      catalog.edited(++readVersion).forEach(this::note);
    }
    TreeMap<Long, Long> own = rises.get(operator.name);
    Map.Entry<Long, Long> last = own == null ? null : own.floorEntry(version);
    return last == null ? Long.MIN_VALUE : last.getValue();
  }

  private void note(EditedOperator edit) {
    long[] dates = edit.effectiveMillis();
    if (dates.length > 0) {
      TreeMap<Long, Long> own = rises.computeIfAbsent(edit.zones().name(), _ -> new TreeMap<>());
      if (own.isEmpty() || own.lastEntry().getValue() < dates[dates.length - 1]) {
        own.put(readVersion, dates[dates.length - 1]);
      }
    }
  }
}
