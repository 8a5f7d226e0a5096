package dev.waypost.store;

import static dev.waypost.store.AlertSegment.CHUNK_RECORDS;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Map;

/// Writes one [AlertSegment].
final class AlertSegmentWriter {
  private static final int USUAL_RECORD_BYTES = 63;

  private final ByteReader in;
  private final int size;
  private final boolean isIndexed;
  private final PageWriter out;
  private final SegmentDirectory directory = new SegmentDirectory();
  private final ByteWriter chunks = new ByteWriter();
  private final ByteWriter rises = new ByteWriter();
  private final VisitFilter.Builder filter = new VisitFilter.Builder();
  private final AlertKeys keys = new AlertKeys();
  private final AlertIndex index = new AlertIndex();
  private final AlertIndex notices = new AlertIndex();

  /// Keeps early reads from being optimised away.
  long readSum;

  AlertSegmentWriter(byte[] records, int size, boolean isIndexed, PageWriter out) {
    in = new ByteReader(records, 0, size);
    this.size = size;
    this.isIndexed = isIndexed;
    this.out = out;
  }

  void write() throws IOException {
    out.write(in.array(), 0, size);
    for (Map.Entry<String, AlertLists.Listing> list : AlertLists.of(in.array(), size).entrySet()) {
      write(list.getKey(), list.getValue());
    }
    if (isIndexed) {
      notices.drainTo(AlertRecords.SAMPLE, directory, out);
    }
    directory.finish(out, isIndexed ? PageReader.INDEXED_FORMAT : PageReader.FORMAT);
  }

  private void write(String name, AlertLists.Listing list) throws IOException {
    IntList offsets = list.offsets;
    boolean hasKeys = isIndexed && AlertRecords.isOperator(name);
    boolean hasIndex = hasKeys && offsets.size() > CHUNK_RECORDS;
    chunks.clear();
    for (int first = 0; first < offsets.size(); first += CHUNK_RECORDS) {
      rises.clear();
      for (int i = first; i < Math.min(first + CHUNK_RECORDS, offsets.size()); i++) {
        touch(offsets.getInt(i));
      }
      for (int i = first; i < Math.min(first + CHUNK_RECORDS, offsets.size()); i++) {
        rises.varint(offsets.getInt(i) - (i == first ? 0 : offsets.getInt(i - 1)));
        if (!name.equals(AlertRecords.SAMPLE)) {
          addRecord(offsets.getInt(i), hasKeys, hasIndex);
        }
      }
      filter.drainTo(chunks, !hasIndex);
      chunks.blob(rises.array(), 0, rises.size());
    }
    directory.add(name, chunks, list.weight, out);
    if (hasIndex) {
      index.drainTo(name, directory, out);
    }
  }

  /// A list's records lie far apart. Read in a row, their cache misses overlap.
  private void touch(int offset) {
    readSum += in.array()[offset] + in.array()[Math.min(offset + USUAL_RECORD_BYTES, size - 1)];
  }

  private void addRecord(int offset, boolean hasKeys, boolean hasIndex) {
    in.position(offset);
    in.varint();
    boolean amendment = in.count() == 0;
    int length = in.count();
    if (amendment) {
      filter.addAmendment(new ByteReader(in.array(), in.position(), length));
      return;
    }
    filter.addGroup(in.array(), in.position(), length, !hasIndex);
    IntList own = hasKeys ? keys.of(in.array(), in.position(), length, hasIndex) : IntList.of();
    for (int i = 0; i < own.size(); i++) {
      if (hasIndex) {
        index.add(own.getInt(i), offset);
      }
      if (AlertKeys.isOfNotice(own.getInt(i))) {
        notices.add(own.getInt(i), offset);
      }
    }
  }
}
