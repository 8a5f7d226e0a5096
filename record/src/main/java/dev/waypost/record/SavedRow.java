package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.store.Selection;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// A row of the archive, and when it came.
///
/// @param number counts the rows in order of arrival
/// @param version the catalog's. Exports and old releases tell only the time
/// @param rules those that judged it
/// @param timeMillis when it counts as taken. That is when it came, if it has no time
record SavedRow(
    Position position,
    ClusterEvent event,
    int number,
    long arrivalMillis,
    long version,
    boolean isImported,
    Rules rules,
    long timeMillis) {
  /// A counter that rises by no more than this goes on.
  static final int STEP = 3;

  /// By which the way here may vary for positions that come in time.
  static final long JITTER_MILLIS = 2_000;

  static final Comparator<SavedRow> AS_TAKEN =
      Comparator.comparingLong(SavedRow::timeMillis)
          .thenComparingLong(SavedRow::seq)
          .thenComparing(row -> !row.hasFix())
          .thenComparingInt(SavedRow::number);

  private static final double NOISE_METERS = 30;
  private static final double FASTEST_MPS = 60;

  static SavedRow at(PositionCursor row, int number, ZoneCatalog catalog) {
    long millis = arrivalOf(row);
    return new SavedRow(
        row.toPosition(),
        row.event(),
        number,
        millis,
        versionOf(row, catalog),
        row.isImported(),
        row.isImported() ? Rules.CURRENT : Objects.requireNonNullElse(row.rules(), Rules.CURRENT),
        row.timeMillis() == ABSENT ? millis : row.timeMillis());
  }

  /// Releases before 0.3.0 noted no version, and only the second in which a row came. Zones are
  /// saved in order to judge what is sent next, so the edits of that second count as earlier.
  private static long versionOf(PositionCursor row, ZoneCatalog catalog) {
    if (row.catalogVersion() > 0 || row.isImported()) {
      return row.catalogVersion();
    }
    long millis = arrivalOf(row);
    Rules rules = row.rules();
    boolean isRounded = millis % Limits.SECOND == 0 && (rules == null || rules.isBeforeV4());
    return catalog.versionAt(isRounded ? millis + Limits.SECOND - 1 : millis);
  }

  static long arrivalOf(PositionCursor row) {
    return row.loggedAtMillis() != ABSENT ? row.loggedAtMillis() : row.receivedAtMillis();
  }

  /// The indexes of some rows, in the order in which those came.
  static int[] orderOfArrival(List<SavedRow> rows) {
    int[] came = IntStream.range(0, rows.size()).toArray();
    IntArrays.stableSort(came, (a, b) -> rows.get(a).number() - rows.get(b).number());
    return came;
  }

  /// The same row, in another place of the track.
  SavedRow takenAt(long millis) {
    return new SavedRow(position, event, number, arrivalMillis, version, isImported, rules, millis);
  }

  /// The same row, as if it had come at another moment.
  SavedRow cameAt(long millis, long catalogVersion) {
    return new SavedRow(
        position, event, number, millis, catalogVersion, isImported, rules, timeMillis);
  }

  /// Its position with another counter, and, if it has a fix, the time at which it counts as taken.
  Position numbered(long epoch, long seq) {
    boolean hasFloor = position.floor() != ABSENT && seq() != ABSENT && seq != ABSENT;
    return new Position(
        position.operator(),
        position.device(),
        epoch,
        seq,
        isTimed() && hasFix() ? timeMillis : position.timeMillis(),
        position.latE7(),
        position.lonE7(),
        position.accuracyDm(),
        position.speedDmps(),
        seq == seq()
            ? position.floor()
            : hasFloor ? Math.max(0, position.floor() + seq - seq()) : ABSENT,
        position.receivedAtMillis());
  }

  boolean isTimed() {
    return position.timeMillis() != ABSENT;
  }

  /// Whether it showed the live engine that its device keeps our time.
  boolean isOnTime() {
    return isPosition()
        && !isImported
        && Math.abs(leadMillis()) <= Limits.CLOCK_TOLERANCE_MILLIS
        && (hasFix() || !rules.has(Provision.ROWS_WITH_NO_NEWS_CHANGE_NOTHING));
  }

  long seq() {
    return position.seq();
  }

  boolean isPosition() {
    return event == ClusterEvent.NONE;
  }

  boolean isIn(Selection period) {
    return period.overlaps(timeMillis, timeMillis);
  }

  /// How far its time was ahead of ours when it came, which is below 0 if it took time to come.
  long leadMillis() {
    return timeMillis - arrivalMillis;
  }

  /// Whether the two came about as far apart as they were taken.
  boolean keepsPaceWith(SavedRow other) {
    return Math.abs(leadMillis() - other.leadMillis()) <= JITTER_MILLIS;
  }

  /// Whether it came about as long after another as it was taken, and not in one burst with it.
  boolean cameAtPaceAfter(SavedRow last) {
    long takenMillis = timeMillis - last.timeMillis;
    return keepsPaceWith(last)
        && takenMillis > 0
        && 2 * (arrivalMillis - last.arrivalMillis) > takenMillis;
  }

  boolean cameWith(SavedRow other) {
    return Math.abs(arrivalMillis - other.arrivalMillis) < Rhythm.BURST_MILLIS;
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
    double statedMeters = (position.accuracyDm() + other.position.accuracyDm()) / 10.0;
    return metersTo(other)
        < Math.max(NOISE_METERS, statedMeters)
            + FASTEST_MPS * Math.abs(timeMillis() - other.timeMillis()) / 1000;
  }

  double metersTo(SavedRow other) {
    Position there = other.position;
    return Ground.meters(position.lonE7(), position.latE7(), there.lonE7(), there.latE7());
  }
}
