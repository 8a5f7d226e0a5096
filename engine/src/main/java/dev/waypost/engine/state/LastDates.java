package dev.waypost.engine.state;

import dev.waypost.geo.EditedOperator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/// The `effective_at` dates of each operator as of any catalog version. They follow from the
/// catalog alone, so they are no part of the engine's state, and are read only as far as they are
/// asked for. The slices of a shard share them, so any thread may ask.
public final class LastDates {
  private final Supplier<EditLog> edits;

  /// By operator, the first version that had each date.
  private final Map<String, TreeMap<Long, Long>> dates = new HashMap<>();

  private long readVersion;

  LastDates(Supplier<EditLog> edits) {
    this.edits = edits;
  }

  /// The latest up to `millis`, or `Long.MIN_VALUE` if the operator had none by that version.
  synchronized long of(Operator operator, long version, long millis) {
    while (operator.lastDatedVersion() > 0 && edits.get().after(readVersion) <= version) {
      readVersion = edits.get().after(readVersion);
      edits.get().at(readVersion).forEach(this::note);
    }
    TreeMap<Long, Long> own = dates.get(operator.name);
    Map.Entry<Long, Long> last = own == null ? null : own.floorEntry(millis);
    while (own != null && last != null && last.getValue() > version) {
      last = own.lowerEntry(last.getKey());
    }
    return last == null ? Long.MIN_VALUE : last.getKey();
  }

  private void note(EditedOperator edit) {
    for (long date : edit.effectiveMillis()) {
      dates
          .computeIfAbsent(edit.zones().name(), _ -> new TreeMap<>())
          .putIfAbsent(date, readVersion);
    }
  }
}
