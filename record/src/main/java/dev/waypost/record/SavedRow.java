package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;

/// A row of the archive, and when it came.
///
/// @param number counts the rows in order of arrival
/// @param version the catalog's. Exports and old releases tell only the time
record SavedRow(
    Position position, ClusterEvent event, int number, long arrivalMillis, long version) {
  private static final double NOISE_METERS = 30;

  static SavedRow at(PositionCursor row, int number, ZoneCatalog catalog) {
    boolean logged = row.loggedAtMillis() != ABSENT;
    long millis = logged ? row.loggedAtMillis() : row.receivedAtMillis();
    return new SavedRow(
        row.toPosition(),
        row.event(),
        number,
        millis,
        logged && row.catalogVersion() > 0 ? row.catalogVersion() : catalog.versionAt(millis));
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

  boolean isBefore(long millis) {
    return timeMillis() != ABSENT && timeMillis() < millis;
  }

  /// How far its time was ahead of ours when it came, which is below 0 if it took time to come.
  long leadMillis() {
    return timeMillis() == ABSENT ? 0 : timeMillis() - arrivalMillis;
  }

  /// A receiver with no fix may give any time.
  boolean hasFix() {
    return isPosition()
        && Position.hasFix(position.latE7(), position.lonE7(), position.accuracyDm());
  }

  boolean isCopyOf(SavedRow other) {
    return timeMillis() == other.timeMillis() && seq() == other.seq();
  }

  /// Whether only noise sets the two apart.
  boolean isAt(SavedRow other) {
    Position there = other.position;
    return Ground.meters(position.lonE7(), position.latE7(), there.lonE7(), there.latE7())
        < NOISE_METERS;
  }
}
