package dev.waypost.record;

import static java.util.Objects.requireNonNull;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.PositionCursor;
import dev.waypost.store.GatheredTracks;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Gathers the rows of a [Window].
final class TrackReader {
  /// So many rows on either side show the rhythm in which one came.
  private static final int BESIDE = 2;

  /// Nearly three days at one position a second.
  private static final int MOST_KEPT = 250_000;

  private static final int MOST_READ = 4_000_000;

  private final ZoneCatalog catalog;
  private final Selection period;
  private final List<SavedRow> rows = new ArrayList<>();
  private int number;

  /// How many rows outside the period have been kept since one inside it. The first of them stay,
  /// and the others make way for later ones.
  private int outside = BESIDE;

  private TrackReader(ZoneCatalog catalog, Selection period) {
    this.catalog = catalog;
    this.period = period;
  }

  /// Those that were saved from a stamp on, or null if they are too many. Imported rows are among
  /// them if a recomputation has used them.
  static @Nullable List<SavedRow> read(Archive archive, Selection period, long stamp)
      throws IOException, UnreviewableException {
    var reader = new TrackReader(archive.edits().catalog(), period);
    long usedMillis =
        archive.recomputed().overlapping(period).stream()
            .mapToLong(Recomputation::throughMillis)
            .reduce(Long.MIN_VALUE, Math::max);
    boolean isWhole =
        archive
            .history()
            .positions()
            .forEachSavedSince(
                period.operator(),
                requireNonNull(period.device()),
                stamp,
                row ->
                    (row.isImported() && savedMillis(archive.history(), row) > usedMillis)
                        || reader.take(row));
    if (reader.number == MOST_READ) {
      throw new UnreviewableException(Unjudged.Cause.TOO_MANY_POSITIONS);
    }
    return isWhole ? UntimedRows.placed(archive, reader.rows) : null;
  }

  /// A row that says it was logged in the future came before the clocks were set back.
  private static long savedMillis(ShardHistory history, PositionCursor row) {
    long millis = row.loggedAtMillis();
    return millis > history.lastMicros() / 1000
        ? history.clock().correctedMillis(millis, millis * 1000)
        : millis;
  }

  /// Those of a part of a gathered track.
  static List<SavedRow> read(GatheredTracks.Track track, Selection part, Archive archive) {
    var reader = new TrackReader(archive.edits().catalog(), part);
    track.forEach(reader::take);
    return UntimedRows.placed(archive, reader.rows);
  }

  private boolean take(PositionCursor cursor) {
    SavedRow row = SavedRow.at(cursor, number++, catalog);
    if (row.isImported() || !row.isPosition()) {
      if (row.isImported() && !row.isIn(period)) {
        return number < MOST_READ;
      }
    } else if (row.isIn(period) || (outside == 0 && !row.hasFix())) {
      outside = 0;
    } else if (outside == 2 * BESIDE) {
      rows.remove(rows.size() - BESIDE);
    } else {
      outside++;
    }
    rows.add(row);
    return rows.size() <= MOST_KEPT && number < MOST_READ;
  }
}
