package dev.waypost.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The keys of the notes that have last changed, so that a reader need not go through all. Any
/// thread may call.
final class RecentKeys {
  private static final int KEPT = 4_096;

  /// @param keys null if they are no longer known
  /// @param count of all changes so far
  record Since(@Nullable List<String> keys, long count) {}

  private final List<String> ring = new ArrayList<>(0);
  private long count;

  /// After the note has changed.
  synchronized void add(String key) {
    if (ring.size() < KEPT) {
      ring.add(key);
    } else {
      ring.set((int) (count % KEPT), key);
    }
    count++;
  }

  /// Those after so many changes, or after none that is known if that is negative.
  synchronized Since since(long seen) {
    if (seen < 0 || count - seen > KEPT) {
      return new Since(null, count);
    }
    List<String> keys = new ArrayList<>();
    for (long next = seen; next < count; next++) {
      keys.add(ring.get((int) (next % KEPT)));
    }
    return new Since(keys, count);
  }
}
