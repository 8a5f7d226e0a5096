package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Halves;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Finds the records of one list in an alert segment that have some [AlertKeys]. One key takes one
/// small read, however long the list is. The directory has the count of postings as its weight.
///
/// ```
/// index   = i32 for each bucket and one more, where it starts | bucket*
/// bucket  = posting*, whose keys begin alike, in order of key and offset
/// posting = zigzag rise in key | varint offset of the record
/// ```
final class AlertIndex {
  private static final String PREFIX = "\n\n\n";
  private static final int POSTINGS_PER_BUCKET = 256;

  private final LongArrayList postings = new LongArrayList();
  private final ByteWriter bytes = new ByteWriter();

  /// The name in the directory of a list's index.
  static String nameOf(String list) {
    return PREFIX + list;
  }

  static boolean isName(String name) {
    return name.startsWith(PREFIX);
  }

  void add(int key, int offset) {
    postings.add(Halves.pair(key, offset));
  }

  /// Writes what has been added as the index of a list, and starts another.
  void drainTo(String list, SegmentDirectory directory, PageWriter out) throws IOException {
    int count = postings.size();
    long[] sorted = postings.elements();
    Arrays.sort(sorted, 0, count);
    int buckets = bucketsFor(count);
    bytes.clear();
    for (int bucket = 0; bucket <= buckets; bucket++) {
      bytes.i32(0);
    }
    for (int bucket = 0, i = 0; bucket <= buckets; bucket++) {
      bytes.patchI32(bucket * Integer.BYTES, bytes.size());
      for (long last = 0; i < count && bucketOf(Halves.high(sorted[i]), buckets) == bucket; i++) {
        bytes.signed(Halves.high(sorted[i]) - last).varint(Halves.low(sorted[i]));
        last = Halves.high(sorted[i]);
      }
    }
    directory.add(nameOf(list), bytes, count, out);
    postings.clear();
  }

  private static int bucketsFor(long postings) {
    return (int) (1 + postings / POSTINGS_PER_BUCKET);
  }

  private static int bucketOf(int key, int buckets) {
    return (int) ((((long) key - Integer.MIN_VALUE) * buckets) >>> Integer.SIZE);
  }

  /// In order, where the records of a list start that have any of the `keys`, which are in order
  /// too. Null if the list has no index.
  static @Nullable IntList find(PageReader file, String list, int[] keys) throws IOException {
    long[] starts = KeptIndexes.find(file, nameOf(list), index -> readStarts(file, index));
    if (starts == null) {
      return null;
    }
    int buckets = starts.length - 1;
    var found = new IntArrayList();
    for (int next = 0; next < keys.length; ) {
      int bucket = bucketOf(keys[next], buckets);
      byte[] bytes = file.read(starts[bucket], (int) (starts[bucket + 1] - starts[bucket]));
      addMatches(new ByteReader(bytes), keys, next, found);
      while (next < keys.length && bucketOf(keys[next], buckets) == bucket) {
        next++;
      }
    }
    return found.size() < 2 ? found : IntArrayList.toList(found.intStream().sorted().distinct());
  }

  private static long[] readStarts(PageReader file, SegmentDirectory.Extent index)
      throws IOException {
    long[] starts = new long[bucketsFor(index.weight()) + 1];
    var in = new ByteReader(file.read(index.offset(), starts.length * Integer.BYTES));
    Arrays.setAll(starts, _ -> index.offset() + in.i32());
    return starts;
  }

  private static void addMatches(ByteReader bucket, int[] keys, int from, IntList found) {
    long key = 0;
    for (int next = from; next < keys.length && bucket.hasMore(); ) {
      key += bucket.signed();
      int offset = bucket.count();
      while (next < keys.length && keys[next] < key) {
        next++;
      }
      if (next < keys.length && keys[next] == key) {
        found.add(offset);
      }
    }
  }
}
