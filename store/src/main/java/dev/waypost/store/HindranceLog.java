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
    /// With so many cells for each change, one whose waits are held up often has one for each
    /// batch.
    private static final int MOST_CELLS = 4;

    static final Changes NONE = new Changes(LongArrayList.of(0, 0));

    private final long[] words;

    /// The batches are parted into cells of 2^`shift`. For each, the change that holds at its
    /// start. The last two lie beyond all changes.
    private final int[] firsts;

    private final int shift;

    private Changes(LongArrayList all) {
      words = all.elements();
      int count = all.size() / WORDS;
      int lastBatch = batchOf(words[WORDS * (count - 1)]);
      shift = Integer.SIZE - Integer.numberOfLeadingZeros(lastBatch / (MOST_CELLS * count));
      firsts = new int[(lastBatch >> shift) + 3];
      for (int cell = 0, change = 0; cell < firsts.length; cell++) {
        while (change + 1 < count && batchOf(words[WORDS * (change + 1)]) <= cell << shift) {
          change++;
        }
        firsts[cell] = change;
      }
    }

    /// That of the last change at or before the batch.
    Hindrance at(int batch) {
      int cell = Math.min(batch >> shift, firsts.length - 2);
      int found = firsts[cell];
      for (int left = shift == 0 ? 1 : firsts[cell + 1] - found + 1; left > 1; left -= left >> 1) {
        found += (left >> 1) & ~((batch - batchOf(words[WORDS * (found + (left >> 1))])) >> 31);
      }
      return hindranceAt(words, WORDS * found);
    }
  }

  private final Map<String, LongArrayList> changes = new HashMap<>();
  private Hindrance ofEveryone = Hindrance.NONE;

  private static int batchOf(long word) {
    return (int) word & ((1 << BATCH_BITS) - 1);
  }

  private static Hindrance hindranceAt(long[] words, int at) {
    long terms = words[at + 1];
    // Hindrance.of may return either of two objects, and so would have this one allocated.
    return new Hindrance(words[at] >>> BATCH_BITS, terms >>> 1, (terms & 1) != 0);
  }

  private static Hindrance lastOf(LongArrayList own) {
    return hindranceAt(own.elements(), own.size() - WORDS);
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
    if (lastOf(own).equals(now)) {
      return;
    }
    if (batchOf(own.getLong(own.size() - WORDS)) == batch) {
      own.size(own.size() - WORDS);
    }
    own.add(now.stoodMillis() << BATCH_BITS | batch);
    own.add(now.terms());
  }

  /// Those that hold after the last change, but for operators that have none.
  synchronized Map<String, Hindrance> latest() {
    Map<String, Hindrance> all = new HashMap<>();
    changes.forEach((operator, own) -> all.put(operator, lastOf(own)));
    all.put(Hindrance.EVERYONE, ofEveryone);
    all.values().removeIf(Hindrance.NONE::equals);
    return all;
  }

  /// That of [Hindrance#EVERYONE] at present.
  synchronized Hindrance ofEveryone() {
    return ofEveryone;
  }

  private synchronized Changes of(String operator, Map<LongArrayList, Changes> known) {
    LongArrayList own = changes.get(operator);
    return own == null
        ? Changes.NONE
        : known.computeIfAbsent(LongArrayList.wrap(own.elements(), own.size()), Changes::new);
  }

  /// For one thread, and the batches that had been added when it was made.
  final class Reader {
    private final Long2ObjectMap<Changes> byOperator = new Long2ObjectOpenHashMap<>(0);

    /// The thousands of operators of a wide gateway are held up alike. If each had its own, each
    /// device would wait for memory three times.
    private final Map<LongArrayList, Changes> known = new HashMap<>();

    /// What the operator of the device with this key had besides everyone's.
    Changes of(byte[] key) {
      long code = DeviceKey.operatorCode(key, 0);
      Changes own = byOperator.get(code);
      if (own == null) {
        own = HindranceLog.this.of(DeviceKey.operator(key, 0), known);
        byOperator.put(code, own);
      }
      return own;
    }
  }
}
