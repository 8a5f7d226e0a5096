package dev.waypost.engine.tick;

import java.util.Locale;

/// What an engine counts. Totals start at zero in each process; gauges describe present state.
public enum Counter {
  POSITIONS("Positions applied"),
  DUPLICATES("Positions whose place in the sequence was already filled, or is long past"),
  LATE("Positions that came after their wait"),
  WILD("Positions not judged because their seq fitted nothing before or after"),
  DOUBTED_TIMES("Positions judged without trusting their time"),
  UNUSABLE("Positions with no real place, or too poor an accuracy"),
  GLITCHES("Positions not believed"),
  WAITED("Positions that waited on a gap"),
  SUSPECTED("Positions that waited as possible glitches"),
  GAPS_GIVEN_UP("Gaps in a sequence that were never filled in time"),
  RESTARTS("Counter wraps and restarts"),
  ALERTS("Alerts logged"),
  LATE_VISITS("Visits recovered from late backlogs"),
  LATE_BACKLOGS_SKIPPED("Late backlogs that the rules of release 0.2.0 found too large to read"),
  FAULTS("Times that judging a device failed, after which it started afresh"),
  DEVICES("Devices known"),
  DEVICES_WAITING("Devices with positions that are yet to be judged"),

  HELD("Positions now waiting on a gap");

  private final String help;

  Counter(String help) {
    this.help = help;
  }

  public String metricName() {
    return "waypost.engine." + name().toLowerCase(Locale.ROOT).replace('_', '.');
  }

  public String help() {
    return help;
  }

  public boolean isGauge() {
    return compareTo(DEVICES) >= 0;
  }
}
