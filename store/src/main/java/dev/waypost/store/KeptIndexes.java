package dev.waypost.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.model.HeapPlan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// What a process has lately looked up in the directories of its segments. A review goes through
/// hundreds of segments, and most of its reads would otherwise only find the way. Any thread may
/// call.
final class KeptIndexes {
  /// Roughly what an entry takes besides its value.
  private static final int ENTRY_BYTES = 200;

  /// A larger one is read again.
  private static final int MOST_BYTES = 64 << 10;

  private static final long[] ABSENT = {};

  private record Key(Object part, String name) {}

  private static final Cache<Key, long[]> KEPT =
      Caffeine.newBuilder()
          .maximumWeight(HeapPlan.HERE.bytes(HeapPlan.Part.SEGMENT_INDEXES))
          .<Key, long[]>weigher((_, words) -> ENTRY_BYTES + Long.BYTES * words.length)
          .executor(Runnable::run)
          .build();

  interface Reading {
    /// Gives at least one word. A name in a segment must always be read in the same way.
    long[] read(SegmentDirectory.Extent extent) throws IOException;
  }

  private KeptIndexes() {}

  /// What `reading` makes of the extent with a name, or null if there is none. It never changes.
  static long @Nullable [] find(PageReader file, String name, Reading reading) throws IOException {
    Object part = file.identity();
    long[] words = part == null ? null : KEPT.getIfPresent(new Key(part, name));
    if (words == null) {
      SegmentDirectory.Extent extent = SegmentDirectory.find(file, name);
      words = extent == null ? ABSENT : reading.read(extent);
      if (part != null && words.length * Long.BYTES <= MOST_BYTES) {
        KEPT.put(new Key(part, name), words);
      }
    }
    return words.length == 0 ? null : words;
  }
}
