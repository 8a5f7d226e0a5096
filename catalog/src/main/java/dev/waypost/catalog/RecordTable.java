package dev.waypost.catalog;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Region;
import java.util.List;

/// For each version, where its record lies in the journal and what came of it. One writer.
final class RecordTable {
  private static final int ROW_BYTES = 24;
  private static final List<EditOutcome.Status> STATUSES = List.of(EditOutcome.Status.values());

  private final Region rows;
  private volatile long version;

  RecordTable(Region rows) {
    this.rows = rows;
  }

  long version() {
    return version;
  }

  void add(long address, EditOutcome outcome) {
    long row = rows.allocate(ROW_BYTES);
    rows.memory().set(JAVA_LONG, row, address);
    rows.memory().set(JAVA_INT, row + 8, outcome.status().ordinal());
    rows.memory().set(JAVA_INT, row + 12, outcome.changed());
    rows.memory().set(JAVA_INT, row + 16, outcome.unchanged());
    rows.memory().set(JAVA_INT, row + 20, outcome.currentRevision());
    version = outcome.version();
  }

  boolean has(long wanted) {
    return wanted >= 1 && wanted <= version;
  }

  long address(long wanted) {
    long row = row(wanted);
    return rows.memory().get(JAVA_LONG, row);
  }

  /// The last version whose record begins at or before an address.
  long versionAt(long address) {
    long low = 1;
    for (long high = version; low < high; ) {
      long middle = (low + high + 1) >>> 1;
      if (address(middle) <= address) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  EditOutcome outcome(long wanted) {
    long row = row(wanted);
    return new EditOutcome(
        wanted,
        STATUSES.get(rows.memory().get(JAVA_INT, row + 8)),
        rows.memory().get(JAVA_INT, row + 12),
        rows.memory().get(JAVA_INT, row + 16),
        rows.memory().get(JAVA_INT, row + 20));
  }

  void save(Image.Out out) {
    rows.save(out);
  }

  void load(Image.In in) {
    rows.load(in);
    version = rows.usedBytes() / ROW_BYTES;
  }

  private long row(long wanted) {
    if (!has(wanted)) {
      throw new IllegalArgumentException("no catalog version " + wanted + " here, only " + version);
    }
    return (wanted - 1) * ROW_BYTES;
  }
}
