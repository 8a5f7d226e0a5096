package dev.waypost.record;

import dev.waypost.engine.query.DeviceStatus;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Since when the live engine has known that a device keeps our time. From then on its positions
/// meet the undated edits of their own times, and until then those of their arrival.
final class Timekeeping {
  private final Archive archive;
  private final Present present;

  /// The first row known to have come on time.
  private @Nullable SavedRow first;

  /// The archive has been searched from this time on.
  private long searchedMillis;

  /// @param isWhole whether all of the device's rows will be shown to it, so that none is looked up
  Timekeeping(Archive archive, Present present, boolean isWhole) {
    this.archive = archive;
    this.present = present;
    DeviceStatus status = present.status();
    searchedMillis = isWhole || (status != null && !status.keepsTime()) ? 0 : Long.MAX_VALUE;
  }

  void see(List<SavedRow> rows) {
    for (SavedRow row : rows) {
      if (row.isOnTime() && (first == null || row.arrivalMillis() < first.arrivalMillis())) {
        first = row;
      }
    }
  }

  /// Whether it was known when a row came.
  boolean wasKnownAt(SavedRow row) throws IOException {
    return (first != null
            && first.arrivalMillis() == row.arrivalMillis()
            && first.number() < row.number())
        || wasKnownBefore(row.arrivalMillis());
  }

  boolean wasKnownBefore(long millis) throws IOException {
    // The search ends at the first row that came on time, and as a rule one is near.
    for (long from : new long[] {Math.max(0, millis - 2 * Limits.DAY), 0}) {
      if (!isBefore(millis) && from < searchedMillis) {
        search(from);
      }
    }
    return isBefore(millis);
  }

  private boolean isBefore(long millis) {
    return first != null && first.arrivalMillis() < millis;
  }

  private void search(long fromMillis) throws IOException {
    ZoneCatalog catalog = archive.edits().catalog();
    archive
        .history()
        .positions()
        .forEachSince(
            present.dossier().operator(),
            present.dossier().device(),
            fromMillis * 1000,
            cursor -> {
              SavedRow row = SavedRow.at(cursor, Integer.MAX_VALUE, catalog);
              see(List.of(row));
              return !row.isOnTime() && row.arrivalMillis() <= searchedMillis;
            });
    searchedMillis = fromMillis;
  }
}
