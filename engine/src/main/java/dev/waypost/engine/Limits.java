package dev.waypost.engine;

/// The numbers in the rules, which `docs/alerts.md` explains. Changing one changes alerts, so it
/// needs new [Rules].
final class Limits {
  static final long SECOND = 1_000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  /// A deadline that never comes.
  static final long NEVER = Long.MAX_VALUE;

  /// Before anything happened, with room to add and subtract.
  static final long LONG_AGO = Long.MIN_VALUE / 2;

  static final int SMALL_GAP_POSITIONS = 3;
  static final long SMALL_GAP_SPAN_MILLIS = 20 * SECOND;
  static final long SMALL_GAP_WAIT_MILLIS = 3 * SECOND;
  static final long OUTAGE_WAIT_MILLIS = MINUTE;
  static final long LONGEST_WAIT_MILLIS = 15 * MINUTE;
  static final long LATE_BACKLOG_MILLIS = DAY;

  /// Positions in a row that show a counter or a clock to have been reset.
  static final int RESET_POSITIONS = 3;

  /// A time further than this from the device's last is not trusted by itself.
  static final long WILD_TIME_MILLIS = 366 * DAY;

  /// Nor is one this far ahead of our clock, from a device that has been keeping our time. It
  /// leaves room for a trip that is made up from the present on, and for a wrong time zone.
  static final long FUTURE_TIME_MILLIS = 20 * HOUR;

  /// A clock this close to ours keeps our time, and one that steps back this little is not reset.
  static final long CLOCK_TOLERANCE_MILLIS = MINUTE;

  static final int UNUSABLE_ACCURACY_DM = 5_000;
  static final double EXIT_MARGIN_METERS = 15;
  static final int QUIET_INTERVALS = 3;
  static final long CROSSING_SPAN_MILLIS = 65 * SECOND;

  static final long SWEEP_GRACE_MILLIS = 10 * SECOND;
  static final long RECENTLY_HEARD_MILLIS = 2 * MINUTE;
  static final long LONG_SILENCE_MILLIS = HOUR;

  private Limits() {}
}
