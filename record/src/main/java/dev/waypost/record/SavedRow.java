package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.store.Selection;

/// A row of the archive, and when it came.
///
/// @param number counts the rows in order of arrival
/// @param version the catalog's. Exports and old releases tell only the time
record SavedRow(
    Position position, ClusterEvent event, int number, long arrivalMillis, long version) {
  /// A counter that rises by no more than this goes on.
  static final int STEP = 3;

  /// By which the way here may vary for positions that come in time.
  static final long JITTER_MILLIS = 2_000;

  private static final double NOISE_METERS = 30;
  private static final double FASTEST_MPS = 60;

  static SavedRow at(PositionCursor row, int number, ZoneCatalog catalog) {
    boolean logged = row.loggedAtMillis() != ABSENT;
    long millis = arrivalOf(row);
    return new SavedRow(
        row.toPosition(),
        row.event(),
        number,
        millis,
        logged && row.catalogVersion() > 0 ? row.catalogVersion() : catalog.versionAt(millis));
  }

  static long arrivalOf(PositionCursor row) {
    return row.loggedAtMillis() != ABSENT ? row.loggedAtMillis() : row.receivedAtMillis();
  }

  long timeMillis() {
    return position.timeMillis();
  }

  long seq() {
    return position.seq();
  }

  boolean isPosition() {
    return event == ClusterEvent.NONE;
  }

  /// One with no time counts as taken when it came.
  boolean isIn(Selection period) {
    long millis = timeMillis() == ABSENT ? position.receivedAtMillis() : timeMillis();
    return period.overlaps(millis, millis);
  }

  /// How far its time was ahead of ours when it came, which is below 0 if it took time to come.
  long leadMillis() {
    return timeMillis() == ABSENT ? 0 : timeMillis() - arrivalMillis;
  }

  /// Whether the two came about as far apart as they were taken.
  boolean keepsPaceWith(SavedRow other) {
    return Math.abs(leadMillis() - other.leadMillis()) <= JITTER_MILLIS;
  }

  /// A receiver with no fix may give any time.
  boolean hasFix() {
    return isPosition()
        && Position.hasFix(position.latE7(), position.lonE7(), position.accuracyDm());
  }

  boolean isCopyOf(SavedRow other) {
    return timeMillis() == other.timeMillis() && seq() == other.seq();
  }

  boolean countsOnFrom(SavedRow last) {
    return last.seq() != ABSENT && seq() > last.seq() && seq() <= last.seq() + STEP;
  }

  boolean hasPlaceOf(SavedRow other) {
    return metersTo(other) == 0;
  }

  /// Whether a vehicle can get from one to the other between their times.
  boolean isWithinReachOf(SavedRow other) {
    return metersTo(other)
        < NOISE_METERS + FASTEST_MPS * Math.abs(timeMillis() - other.timeMillis()) / 1000;
  }

  double metersTo(SavedRow other) {
    Position there = other.position;
    return Ground.meters(position.lonE7(), position.latE7(), there.lonE7(), there.latE7());
  }
}
