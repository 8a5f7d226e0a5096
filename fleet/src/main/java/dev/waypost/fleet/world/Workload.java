package dev.waypost.fleet.world;

/// An ordinary day, and the disasters that can be added to it.
public enum Workload {
  DAY,
  PORT,
  REDRAW,
  STORM,
  ALL;

  public boolean has(Workload disaster) {
    return this == disaster || this == ALL;
  }
}
