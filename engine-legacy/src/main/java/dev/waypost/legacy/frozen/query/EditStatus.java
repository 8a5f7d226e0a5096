package dev.waypost.legacy.frozen.query;

/// How far an edit has got.
///
/// @param reclassified the devices that it has brought an alert
/// @param awaited the devices that it would bring one where they were last seen, and that have been
///   neither heard nor swept since
public record EditStatus(long reclassified, long awaited) {
  public EditStatus plus(EditStatus other) {
    return new EditStatus(reclassified + other.reclassified, awaited + other.awaited);
  }
}
