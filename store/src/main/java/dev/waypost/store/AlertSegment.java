package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The file form of [AlertRecords]: the records, then each list, which the [SegmentDirectory]
/// finds.
///
/// ```
/// list  = chunk*, of up to 32 records each
/// chunk = visit filter | blob of (varint rise in offset)*
/// ```
///
/// The sample's list comes first, so its offset is the size of the records.
final class AlertSegment implements AlertRecords {
  private static final int CHUNK_RECORDS = 32;

  record Listed(IntList offsets, long weight) {}

  private final PageReader file;
  private final long afterStamp;
  private final int size;

  AlertSegment(PageReader file, long afterStamp) throws IOException {
    this.file = file;
    this.afterStamp = afterStamp;
    SegmentDirectory.Extent sample = SegmentDirectory.find(file, SAMPLE);
    size = sample == null ? 0 : (int) sample.offset();
  }

  /// `lists` is in order of name.
  static void write(byte[] records, int size, Map<String, Listed> lists, PageWriter out)
      throws IOException {
    out.write(records, 0, size);
    var directory = new SegmentDirectory();
    var chunks = new ByteWriter();
    var rises = new ByteWriter();
    var filter = new VisitFilter.Builder();
    var in = new ByteReader(records, 0, size);
    for (Map.Entry<String, Listed> list : lists.entrySet()) {
      IntList offsets = list.getValue().offsets();
      chunks.clear();
      for (int first = 0; first < offsets.size(); first += CHUNK_RECORDS) {
        rises.clear();
        for (int i = first; i < Math.min(first + CHUNK_RECORDS, offsets.size()); i++) {
          rises.varint(offsets.getInt(i) - (i == first ? 0 : offsets.getInt(i - 1)));
          if (!list.getKey().equals(SAMPLE)) {
            in.position(offsets.getInt(i));
            addRecord(in, filter);
          }
        }
        filter.drainTo(chunks);
        chunks.blob(rises.array(), 0, rises.size());
      }
      directory.add(list.getKey(), chunks, list.getValue().weight(), out);
    }
    directory.finish(out);
  }

  private static void addRecord(ByteReader record, VisitFilter.Builder filter) {
    record.varint();
    boolean amendment = record.count() == 0;
    int length = record.count();
    if (amendment) {
      filter.addAmendment(new ByteReader(record.array(), record.position(), length));
    } else {
      filter.addGroup(record.array(), record.position(), length);
    }
  }

  @Override
  public long afterStamp() {
    return afterStamp;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public byte[] read(int offset, int length) throws IOException {
    return file.read(offset, length);
  }

  @Override
  public IntList list(String name, @Nullable Selection selection) throws IOException {
    var offsets = new IntArrayList();
    SegmentDirectory.Extent extent = SegmentDirectory.find(file, name);
    if (extent == null) {
      return offsets;
    }
    VisitFilter filter = selection == null ? null : new VisitFilter(selection);
    for (ByteReader in = extent.read(file); in.hasMore(); ) {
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

  /// Adds the periods outside which [#list] gives nothing for a selection.
  void addVisitTimesTo(Hours.Builder times) throws IOException {
    for (SegmentDirectory.Extent list : SegmentDirectory.readAll(file).values()) {
      for (ByteReader in = list.read(file); in.hasMore(); in.skip(in.count())) {
        VisitFilter.addPeriodTo(times, in);
      }
    }
  }

  @Override
  public Set<String> names() throws IOException {
    return SegmentDirectory.readAll(file).keySet();
  }

  @Override
  public long weight(String name) throws IOException {
    SegmentDirectory.Extent extent = SegmentDirectory.find(file, name);
    return extent == null ? 0 : extent.weight();
  }
}
