package dev.waypost.store;

import dev.waypost.model.HeapPlan;
import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/// The large arrays that a process's heads have done with, for its next heads. A head lives long
/// enough to become old, so the collector could otherwise free it only by marking the whole heap.
/// Any thread may call.
final class WordPool {
  /// Smaller arrays are not worth keeping.
  private static final int LEAST_WORDS = 1 << 15;

  private record Spare(int length, SoftReference<long[]> words) {}

  /// The oldest first.
  private static final Deque<Spare> SPARE = new ArrayDeque<>();

  private static long spareWords;

  private WordPool() {}

  /// An array that may hold anything.
  static long[] take(int length) {
    long[] spare = length < LEAST_WORDS ? null : takeSpare(length);
    return spare == null ? new long[length] : spare;
  }

  private static synchronized long @Nullable [] takeSpare(int length) {
    for (Iterator<Spare> all = SPARE.descendingIterator(); all.hasNext(); ) {
      Spare spare = all.next();
      if (spare.length == length) {
        all.remove();
        spareWords -= length;
        return spare.words.get();
      }
    }
    return null;
  }

  /// Nothing may use the array afterwards.
  static synchronized void give(long[] words) {
    if (words.length >= LEAST_WORDS) {
      SPARE.addLast(new Spare(words.length, new SoftReference<>(words)));
      long mostWords = HeapPlan.HERE.bytes(HeapPlan.Part.IDLE_WORDS) / Long.BYTES;
      for (spareWords += words.length; spareWords > mostWords; ) {
        spareWords -= SPARE.removeFirst().length;
      }
    }
  }
}
