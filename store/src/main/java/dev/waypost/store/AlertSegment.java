package dev.waypost.store;

import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The file form of [AlertRecords]: the records, then each list, which the [SegmentDirectory]
/// finds.
///
/// ```
/// list  = chunk*, of up to 32 records each
/// chunk = visit filter | blob of (varint rise in offset)*
/// ```
///
/// The sample's list comes first, so its offset is the size of the records. In an indexed segment,
/// an operator's list of more than one chunk has an [AlertIndex], and filters of times alone. The
/// sample's index has everyone's notices.
final class AlertSegment implements AlertRecords {
  static final int CHUNK_RECORDS = 32;

  /// Reading so many takes about as long as finding out which chunks have visits of a period.
  private static final int FEW_RECORDS = 16;

  private final PageReader file;
  private final long afterStamp;
  private int size = -1;

  AlertSegment(PageReader file, long afterStamp) {
    this.file = file;
    this.afterStamp = afterStamp;
  }

  @Override
  public boolean isIndexed() throws IOException {
    return file.isIndexed();
  }

  @Override
  public long afterStamp() {
    return afterStamp;
  }

  @Override
  public int size() throws IOException {
    if (size < 0) {
      SegmentDirectory.Extent sample = SegmentDirectory.find(file, SAMPLE);
      size = sample == null ? 0 : (int) sample.offset();
    }
    return size;
  }

  @Override
  public byte[] read(int offset, int length) throws IOException {
    return file.read(offset, length);
  }

  @Override
  public IntList list(String name, @Nullable Selection selection) throws IOException {
    int[] keys =
        selection != null && AlertRecords.isOperator(name)
            ? AlertKeys.of(selection, afterStamp)
            : null;
    if (keys != null && keys.length == 0) {
      return IntList.of();
    }
    IntList indexed = keys == null ? null : AlertIndex.find(file, name, keys);
    if (indexed == null) {
      return filtered(name, selection);
    }
    if (indexed.size() > FEW_RECORDS && selection != null && selection.hasPeriod()) {
      int[] ofPeriod = filtered(name, selection).toIntArray();
      indexed.removeIf((int offset) -> Arrays.binarySearch(ofPeriod, offset) < 0);
    }
    return indexed;
  }

  @Override
  public @Nullable IntList notices(@Nullable String operator, int[] keys) throws IOException {
    return AlertIndex.find(file, operator == null ? SAMPLE : operator, keys);
  }

  private IntList filtered(String name, @Nullable Selection selection) throws IOException {
    var offsets = new IntArrayList();
    long[] extent =
        KeptIndexes.find(file, name, found -> new long[] {found.offset(), found.length()});
    if (extent == null) {
      return offsets;
    }
    VisitFilter filter = selection == null ? null : new VisitFilter(selection);
    for (var in = new ByteReader(file.read(extent[0], (int) extent[1])); in.hasMore(); ) {
      boolean wanted = filter == null ? VisitFilter.skip(in) : filter.mayMatch(in);
      int end = in.count() + in.position();
      for (int offset = 0; wanted && in.position() < end; ) {
        offset += in.count();
        offsets.add(offset);
      }
      in.position(end);
    }
    return offsets;
  }

  /// Adds the periods outside which [#list] gives nothing of some lists for a selection.
  void addVisitTimesTo(Hours.Builder times, Predicate<String> names) throws IOException {
    Map<String, SegmentDirectory.Extent> lists = lists();
    lists.keySet().removeIf(names.negate());
    for (SegmentDirectory.Extent list : lists.values()) {
      for (ByteReader in = list.read(file); in.hasMore(); in.skip(in.count())) {
        VisitFilter.addPeriodTo(times, in);
      }
    }
  }

  @Override
  public Set<String> names() throws IOException {
    return lists().keySet();
  }

  private Map<String, SegmentDirectory.Extent> lists() throws IOException {
    Map<String, SegmentDirectory.Extent> all = SegmentDirectory.readAll(file);
    all.keySet().removeIf(AlertIndex::isName);
    return all;
  }

  @Override
  public long weight(String name) throws IOException {
    SegmentDirectory.Extent extent = SegmentDirectory.find(file, name);
    return extent == null ? 0 : extent.weight();
  }
}
