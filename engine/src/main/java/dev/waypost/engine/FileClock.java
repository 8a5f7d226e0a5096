package dev.waypost.engine;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.engine.tick.Limits.FUTURE_TIME_MILLIS;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.util.List;

/// A file's own clock: each row's `received_at`, or else the greatest `time` so far. A row that
/// would move it far does so only if the rows after it do not go on from where it was.
final class FileClock {
  /// How many rows [#advance] needs to see, with the one in question.
  static final int ROWS_AHEAD = Limits.RESET_POSITIONS;

  private long millis = ABSENT;
  private long rowsTimed;

  /// [Position#ABSENT] until a row has had a time.
  long millis() {
    return millis;
  }

  static long timeOf(PositionCursor row) {
    return row.receivedAtMillis() != ABSENT
        ? row.receivedAtMillis()
        : ownTime(row.timeMillis(), row.latE7(), row.lonE7(), row.accuracyDm());
  }

  static long timeOf(Position row) {
    return row.receivedAtMillis() != ABSENT
        ? row.receivedAtMillis()
        : ownTime(row.timeMillis(), row.latE7(), row.lonE7(), row.accuracyDm());
  }

  /// A receiver with no fix may have any date.
  private static long ownTime(long timeMillis, int latE7, int lonE7, int accuracyDm) {
    return accuracyDm == Position.NO_FIX_DM || (latE7 == 0 && lonE7 == 0) ? ABSENT : timeMillis;
  }

  /// Whether a row of this time has to be shown to [#advance] with those after it.
  boolean isFar(long rowMillis) {
    return millis != ABSENT && rowMillis != ABSENT && rowMillis - millis > CLOCK_TOLERANCE_MILLIS;
  }

  /// Takes a time that is not far, or is believed.
  void accept(long rowMillis) {
    if (rowMillis != ABSENT) {
      boolean firstWasWild = rowsTimed++ == 1 && millis - rowMillis > FUTURE_TIME_MILLIS;
      millis = millis == ABSENT || firstWasWild ? rowMillis : Math.max(millis, rowMillis);
    }
  }

  /// Takes the first of these rows. There are fewer than [#ROWS_AHEAD] only at the file's end.
  void advance(List<Position> rows) {
    Position row = rows.getFirst();
    long rowMillis = timeOf(row);
    boolean unconfirmed =
        isFar(rowMillis)
            && (rows.stream().anyMatch(later -> disproves(later, row))
                || (rows.size() == 1 && rowMillis - millis > farthestAlone(row)));
    if (!unconfirmed) {
      accept(rowMillis);
    }
  }

  /// How far the file's last row may move the clock.
  private static long farthestAlone(Position row) {
    return row.receivedAtMillis() == ABSENT ? FUTURE_TIME_MILLIS : Limits.WILD_TIME_MILLIS;
  }

  /// Older rows may also be a backlog that follows a live position, but not those of the same
  /// device with a higher `seq`, and hardly those that are a day older.
  private boolean disproves(Position later, Position row) {
    long back = timeOf(row) - timeOf(later);
    if (timeOf(later) == ABSENT || back <= CLOCK_TOLERANCE_MILLIS) {
      return false;
    }
    boolean inSequence =
        later.device().equals(row.device())
            && later.operator().equals(row.operator())
            && later.seq() != ABSENT
            && row.seq() != ABSENT;
    return Times.isWild(timeOf(row), timeOf(later))
        || (inSequence && later.seq() > row.seq())
        || (!inSequence && back > FUTURE_TIME_MILLIS);
  }
}
