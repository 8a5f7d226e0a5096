package dev.waypost.legacy.frozen.tick;

/// The numbers in the rules, which the manual explains. Changing one changes alerts, so it needs
/// new [Rules].
public final class Limits {
  public static final long SECOND = 1_000;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  /// A deadline that never comes.
  public static final long NEVER = Long.MAX_VALUE;

  /// Before anything happened, with room to add and subtract.
  public static final long LONG_AGO = Long.MIN_VALUE / 2;

  public static final int SMALL_GAP_POSITIONS = 3;
  public static final long SMALL_GAP_SPAN_MILLIS = 20 * SECOND;
  public static final long SMALL_GAP_WAIT_MILLIS = 3 * SECOND;
  public static final long OUTAGE_WAIT_MILLIS = MINUTE;
  public static final long LONGEST_WAIT_MILLIS = 15 * MINUTE;
  public static final long LATE_BACKLOG_MILLIS = DAY;

  /// Positions in a row that show a counter or a clock to have been reset.
  public static final int RESET_POSITIONS = 3;

  /// A time further than this from the device's last is not trusted by itself.
  public static final long WILD_TIME_MILLIS = 366 * DAY;

  /// Nor is one this far ahead of our clock, from a device that has been keeping our time. It
  /// leaves room for a trip that is made up from the present on, and for a wrong time zone.
  public static final long FUTURE_TIME_MILLIS = 20 * HOUR;

  /// A clock this close to ours keeps our time, and one that steps back this little is not reset.
  public static final long CLOCK_TOLERANCE_MILLIS = MINUTE;

  public static final int UNUSABLE_ACCURACY_DM = 5_000;
  public static final double EXIT_MARGIN_METERS = 15;
  public static final int QUIET_INTERVALS = 3;
  public static final long CROSSING_SPAN_MILLIS = 65 * SECOND;

  public static final long SWEEP_GRACE_MILLIS = 10 * SECOND;
  public static final long RECENTLY_HEARD_MILLIS = 2 * MINUTE;
  public static final long LONG_SILENCE_MILLIS = HOUR;

  private Limits() {}
}
