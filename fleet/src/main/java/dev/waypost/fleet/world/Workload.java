package dev.waypost.fleet.world;

/// An ordinary day, and the disasters that can be added to it.
public enum Workload {
  DAY,
  PORT,
  REDRAW,
  STORM,
  ALL,
  /// The day's fleet with real trackers' faults, and depots with bays. It is no part of [#ALL].
  ROUGH;

  public boolean has(Workload disaster) {
    return this == disaster || (this == ALL && disaster != ROUGH);
  }
}
