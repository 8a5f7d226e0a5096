package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.SECOND;

import dev.waypost.model.Position;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;

/// The part of one device's archive that a review reads: everything that was taken in a period,
/// whenever it came.
///
/// @param period by the device's clock. It has no start if it holds the device's first position
/// @param fromStamp nothing of that period was saved or logged before this entry
/// @param isLongest whether nothing earlier is kept
/// @param rows in order of arrival. The few that came just before or after any of the period are
///   among them, since those show where a position with a wrong time belongs
record Window(Selection period, long fromStamp, boolean isLongest, List<SavedRow> rows) {
  /// So few earlier positions are all read, which leaves no doubt about the filter's state.
  private static final int SHORT_PAST = 4_096;

  private static final double NOISE_METERS = 100;

  /// @param leadMillis a first guess at how far the device's clock is ahead of ours
  static Window read(Archive archive, Selection period, long leadMillis)
      throws IOException, UnreviewableException {
    PositionArchive positions = archive.history().positions();
    long keptStamp =
        Math.max(
            positions.oldestStamp(), archive.history().alerts().wholeAfterStamp(period.operator()));
    // A restore may also lack positions that are newer than the oldest.
    long wholeMillis = archive.keptFromMillis().applyAsLong(period.operator());
    for (long lead = Math.max(0, leadMillis); ; ) {
      long stamp = Math.max(0, period.fromMillis() - lead - CLOCK_TOLERANCE_MILLIS) * 1000;
      if (keptStamp == 0 && wholeMillis == Long.MIN_VALUE && positions.isInOldestSegment(stamp)) {
        return fromTheStart(archive, period);
      }
      List<SavedRow> rows = rowsOf(archive, period, stamp);
      long shown =
          rows.stream()
              .filter(row -> row.hasFix() && !row.isImported() && row.isIn(period))
              .mapToLong(SavedRow::leadMillis)
              .max()
              .orElse(lead);
      if (stamp <= keptStamp || period.fromMillis() < wholeMillis) {
        // Late rows say nothing of when those came that have been dropped. But none of those was
        // further ahead than this device's clock, whatever the operator's other devices have sent.
        long keptMillis = archive.history().clock().millis(keptStamp);
        long cameMillis = keptMillis + CLOCK_TOLERANCE_MILLIS;
        long latestMillis = keptStamp == 0 ? wholeMillis : cameMillis + Math.max(lead, shown);
        // What was dropped unread is dated by its arrival, which is too early for a clock that is
        // ahead, and the rows that are left show only roughly by how much.
        long roughMillis =
            wholeMillis == Long.MIN_VALUE
                ? CLOCK_TOLERANCE_MILLIS
                : Math.clamp(shown, 0, CLOCK_TOLERANCE_MILLIS);
        long keptFrom =
            Math.max(Math.min(wholeMillis, latestMillis), keptMillis + shown + roughMillis);
        long from = Math.clamp(keptFrom, period.fromMillis(), period.toMillis());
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
    Selection all = period.between(Long.MIN_VALUE, period.toMillis());
    List<SavedRow> rows = TrackReader.read(archive, all, 0);
    return rows != null && rows.stream().filter(row -> !row.isIn(period)).count() <= SHORT_PAST
        ? new Window(all, 0, true, rows)
        : new Window(period, 0, false, rowsOf(archive, period, 0));
  }

  private static List<SavedRow> rowsOf(Archive archive, Selection period, long stamp)
      throws IOException, UnreviewableException {
    List<SavedRow> rows = TrackReader.read(archive, period, stamp);
    if (rows == null) {
      throw new UnreviewableException.TooLong();
    }
    return rows;
  }

  /// For when no more can be read.
  Window asLongest() {
    return new Window(period, fromStamp, true, rows);
  }

  /// For when nothing from this time on can be used.
  Window until(long millis) {
    return new Window(
        period.between(
            period.fromMillis(), Math.clamp(millis, period.fromMillis(), period.toMillis())),
        fromStamp,
        isLongest,
        rows);
  }

  /// Those that were imported, or the others.
  List<SavedRow> positions(boolean imported) {
    return rows.stream().filter(row -> row.isPosition() && row.isImported() == imported).toList();
  }

  /// Whether a position with no time came from this moment on.
  boolean hasUntimedSince(long millis) {
    return rows.stream()
        .anyMatch(row -> row.isPosition() && !row.isTimed() && row.arrivalMillis() >= millis);
  }

  boolean holds(SavedRow row) {
    return row.isIn(period);
  }

  /// Whether the last row came alone, and is timed too early for its counter, or with no counter
  /// for its place or the window. Only what comes next can tell if it is late or its clock is
  /// wrong.
  boolean endsInQuestion() {
    return rows.size() > 1
        && rows.getLast().hasFix()
        && !rows.getLast().isImported()
        && (rows.getLast().seq() == Position.ABSENT
            ? rows.getLast().timeMillis() < rows.getFirst().timeMillis() || drivesOn()
            : countsOnBackInTime())
        && rows.getLast().arrivalMillis() - rows.get(rows.size() - 2).arrivalMillis() >= SECOND;
  }

  private boolean countsOnBackInTime() {
    SavedRow previous = rows.get(rows.size() - 2);
    return previous.isPosition()
        && rows.getLast().seq() > previous.seq()
        && rows.getLast().timeMillis() < previous.timeMillis();
  }

  /// Whether the last row lies nearer to the one that came before it than to the one timed before.
  private boolean drivesOn() {
    SavedRow last = rows.getLast();
    SavedRow previous = rows.get(rows.size() - 2);
    return rows.stream().anyMatch(row -> row.hasFix() && row.timeMillis() > last.timeMillis())
        && rows.stream()
            .filter(row -> row.hasFix() && row.timeMillis() < last.timeMillis())
            .max(Comparator.comparingLong(SavedRow::timeMillis))
            .filter(before -> last.metersTo(before) > last.metersTo(previous) + NOISE_METERS)
            .isPresent();
  }

  boolean isFromFirstPosition() {
    return period.fromMillis() == Long.MIN_VALUE;
  }

  boolean isToPresent() {
    return period.toMillis() == Long.MAX_VALUE;
  }
}
