package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Each operator's own [Hindrance] at each batch of a [RowLog], kept as changes. One thread adds to
/// it, and any may read what is there for the batches that have been added.
final class HindranceLog {
  private final Map<String, NavigableMap<Integer, Hindrance>> changes = new ConcurrentHashMap<>();
  private Map<String, Hindrance> last = Map.of();

  /// `all` must never change.
  void add(int batch, Map<String, Hindrance> all) {
    if (all.equals(last)) {
      return;
    }
    last.keySet().stream()
        .filter(operator -> !all.containsKey(operator))
        .forEach(operator -> put(operator, batch, Hindrance.NONE));
    all.forEach(
        (operator, now) -> {
          if (!now.equals(last.get(operator))) {
            put(operator, batch, now);
          }
        });
    last = all;
  }

  private void put(String operator, int batch, Hindrance now) {
    if (!operator.equals(Hindrance.EVERYONE)) {
      changes.computeIfAbsent(operator, _ -> new ConcurrentSkipListMap<>()).put(batch, now);
    }
  }

  /// That of [Hindrance#EVERYONE] at present. For the thread that adds.
  Hindrance ofEveryone() {
    return last.getOrDefault(Hindrance.EVERYONE, Hindrance.NONE);
  }

  /// By batch, that which the operator of the device with this key had besides everyone's.
  IntFunction<Hindrance> of(byte[] key) {
    var own = changes.isEmpty() ? null : changes.get(DeviceKey.operator(key, 0));
    return batch -> at(own, batch);
  }

  private static Hindrance at(@Nullable NavigableMap<Integer, Hindrance> changes, int batch) {
    var change = changes == null ? null : changes.floorEntry(batch);
    return change == null ? Hindrance.NONE : change.getValue();
  }
}
