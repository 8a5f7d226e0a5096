package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// Each operator's own [Hindrance] at each batch of a [RowLog], kept as changes. One thread adds to
/// it, and any may read what is there for the batches that have been added.
final class HindranceLog {
  /// The first `count` changes of one operator. Later ones may share its arrays.
  record Changes(int[] batches, Hindrance[] values, int count) {
    static final Changes NONE = new Changes(new int[] {0}, new Hindrance[] {Hindrance.NONE}, 1);

    Changes and(int batch, Hindrance now) {
      boolean full = count == batches.length;
      var longer =
          new Changes(
              full ? Arrays.copyOf(batches, 2 * count) : batches,
              full ? Arrays.copyOf(values, 2 * count) : values,
              count + 1);
      longer.batches[count] = batch;
      longer.values[count] = now;
      return longer;
    }

    /// That of the last change at or before the batch. The search has no branch to mispredict.
    Hindrance at(int batch) {
      int found = 0;
      for (int left = count; left > 1; left -= left / 2) {
        found += (left / 2) & ~((batch - batches[found + left / 2]) >> 31);
      }
      return values[found];
    }
  }

  private final Map<String, Changes> changes = new ConcurrentHashMap<>();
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
      changes.put(operator, changes.getOrDefault(operator, Changes.NONE).and(batch, now));
    }
  }

  /// That of [Hindrance#EVERYONE] at present. For the thread that adds.
  Hindrance ofEveryone() {
    return last.getOrDefault(Hindrance.EVERYONE, Hindrance.NONE);
  }

  /// For one thread, and the batches that had been added when it was made.
  final class Reader {
    private final Long2ObjectMap<Changes> byOperator = new Long2ObjectOpenHashMap<>(0);

    /// What the operator of the device with this key had besides everyone's.
    Changes of(byte[] key) {
      if (changes.isEmpty()) {
        return Changes.NONE;
      }
      long code = DeviceKey.operatorCode(key, 0);
      Changes own = byOperator.get(code);
      if (own == null) {
        own = changes.getOrDefault(DeviceKey.operator(key, 0), Changes.NONE);
        byOperator.put(code, own);
      }
      return own;
    }
  }
}
