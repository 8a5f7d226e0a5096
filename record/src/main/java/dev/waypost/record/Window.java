package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;

import dev.waypost.model.PositionCursor;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// The part of one device's archive that a review reads: everything that was taken in a period,
/// whenever it came.
///
/// @param period by the device's clock. It has no start if it holds the device's first position
/// @param fromStamp nothing of that period was saved or logged before this entry
/// @param isLongest whether nothing earlier is kept
/// @param rows in order of arrival
record Window(Selection period, long fromStamp, boolean isLongest, List<SavedRow> rows) {
  /// Nearly three days at one position a second.
  private static final int MOST_ROWS = 250_000;

  /// So few earlier positions are all read, which leaves no doubt about the filter's state.
  private static final int SHORT_PAST = 4_096;

  /// @param leadMillis a first guess at how far the device's clock is ahead of ours
  static Window read(Archive archive, Selection period, long leadMillis)
      throws IOException, UnreviewableException {
    PositionArchive positions = archive.history().positions();
    long keptStamp =
        Math.max(
            positions.oldestStamp(),
            archive.history().alerts().oldest(period.operator()).stamp() - 1);
    for (long lead = Math.max(0, leadMillis); ; ) {
      long stamp = Math.max(0, period.fromMillis() - lead - CLOCK_TOLERANCE_MILLIS) * 1000;
      if (keptStamp == 0 && positions.isInOldestSegment(stamp)) {
        return fromTheStart(archive, period);
      }
      List<SavedRow> rows = rowsOf(archive, period, stamp);
      long shown =
          rows.stream().filter(SavedRow::hasFix).mapToLong(SavedRow::leadMillis).max().orElse(lead);
      if (stamp <= keptStamp) {
        long from =
            Math.max(period.fromMillis(), keptStamp / 1000 + shown + CLOCK_TOLERANCE_MILLIS);
        rows.removeIf(row -> row.isPosition() && row.isBefore(from));
        return new Window(period.between(from, period.toMillis()), keptStamp, true, rows);
      }
      if (shown <= lead + CLOCK_TOLERANCE_MILLIS / 2) {
        return new Window(period, stamp, false, rows);
      }
      lead = shown;
    }
  }

  private static Window fromTheStart(Archive archive, Selection period)
      throws IOException, UnreviewableException {
    Selection past = period.between(Long.MIN_VALUE, period.fromMillis());
    boolean isShort = archive.history().positions().readSince(past, 0, SHORT_PAST).next() == null;
    Selection read = isShort ? period.between(Long.MIN_VALUE, period.toMillis()) : period;
    return new Window(read, 0, isShort, rowsOf(archive, read, 0));
  }

  private static List<SavedRow> rowsOf(Archive archive, Selection period, long stamp)
      throws IOException, UnreviewableException {
    PositionArchive.Page page =
        archive.history().positions().readSince(period.withEvents(true), stamp, MOST_ROWS);
    if (page.next() != null) {
      throw new UnreviewableException("its track is too long");
    }
    List<SavedRow> rows = new ArrayList<>(page.count());
    for (var row = PositionCursor.over(page.rows()); row.next(); ) {
      rows.add(SavedRow.at(row, rows.size(), archive.edits().catalog()));
    }
    return rows;
  }

  /// For when no more can be read.
  Window asLongest() {
    return new Window(period, fromStamp, true, rows);
  }

  boolean isFromFirstPosition() {
    return period.fromMillis() == Long.MIN_VALUE;
  }

  boolean isToPresent() {
    return period.toMillis() == Long.MAX_VALUE;
  }
}
