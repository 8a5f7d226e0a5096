package dev.waypost.fleet.check;

/// The product's promises, in the order in which they are numbered.
public enum Promise {
  SAVED("an acknowledged position is never lost"),
  ONCE("each transition is logged once, under a stable id"),
  ORDER("enters and exits alternate in device sequence"),
  LINGER("a linger fires at most once, within its episode"),
  TIMELY("alerts appear within 5 s at p99"),
  SAME("failures do not change the alerts");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  @Override
  public String toString() {
    return "promise " + (ordinal() + 1) + ", " + words;
  }
}
