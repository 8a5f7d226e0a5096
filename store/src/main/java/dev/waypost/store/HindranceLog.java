package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/// Each operator's own [Hindrance] at each batch of a [RowLog], kept as changes. Any thread may
/// call.
///
/// ```
/// change = 40 bits of the time that waits stood, 24 of the first batch that has it | terms
/// ```
final class HindranceLog {
  private static final int BATCH_BITS = 24;
  private static final int WORDS = 2;

  /// The first changes of one operator. Later ones may share the array.
  static final class Changes {
    static final Changes NONE = new Changes(LongArrayList.of(0, 0));

    private final long[] words;
    private final int count;

    private Changes(LongArrayList all) {
      words = all.elements();
      count = all.size() / WORDS;
    }

    /// That of the last change at or before the batch. The search has no branch to mispredict.
    Hindrance at(int batch) {
      int found = 0;
      for (int left = count; left > 1; left -= left / 2) {
        found += (left / 2) & ~((batch - batchOf(words[WORDS * (found + left / 2)])) >> 31);
      }
      long terms = words[WORDS * found + 1];
      // Hindrance.of may return either of two objects, and so would have this one allocated.
      return new Hindrance(words[WORDS * found] >>> BATCH_BITS, terms >>> 1, (terms & 1) != 0);
    }
  }

  private final Map<String, LongArrayList> changes = new HashMap<>();
  private Hindrance ofEveryone = Hindrance.NONE;

  private static int batchOf(long word) {
    return (int) word & ((1 << BATCH_BITS) - 1);
  }

  /// These operators have these from a batch on, which nobody has yet read.
  synchronized void add(int batch, Map<String, Hindrance> changed) {
    changed.forEach((operator, now) -> add(batch, operator, now));
  }

  private void add(int batch, String operator, Hindrance now) {
    if (operator.equals(Hindrance.EVERYONE)) {
      ofEveryone = now;
      return;
    }
    LongArrayList own = changes.computeIfAbsent(operator, _ -> LongArrayList.of(0, 0));
    if (batchOf(own.getLong(own.size() - WORDS)) == batch) {
      own.size(own.size() - WORDS);
    }
    own.add(now.stoodMillis() << BATCH_BITS | batch);
    own.add(now.terms());
  }

  /// Those that hold after the last change, but for operators that have none.
  synchronized Map<String, Hindrance> latest() {
    Map<String, Hindrance> all = new HashMap<>();
    changes.forEach((operator, own) -> all.put(operator, new Changes(own).at(Integer.MAX_VALUE)));
    all.put(Hindrance.EVERYONE, ofEveryone);
    all.values().removeIf(Hindrance.NONE::equals);
    return all;
  }

  /// That of [Hindrance#EVERYONE] at present.
  synchronized Hindrance ofEveryone() {
    return ofEveryone;
  }

  private synchronized Changes of(String operator) {
    LongArrayList own = changes.get(operator);
    return own == null ? Changes.NONE : new Changes(own);
  }

  /// For one thread, and the batches that had been added when it was made.
  final class Reader {
    private final Long2ObjectMap<Changes> byOperator = new Long2ObjectOpenHashMap<>(0);

    /// What the operator of the device with this key had besides everyone's.
    Changes of(byte[] key) {
      long code = DeviceKey.operatorCode(key, 0);
      Changes own = byOperator.get(code);
      if (own == null) {
        own = HindranceLog.this.of(DeviceKey.operator(key, 0));
        byOperator.put(code, own);
      }
      return own;
    }
  }
}
