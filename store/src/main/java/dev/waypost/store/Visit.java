package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.Amendment;
import dev.waypost.model.Position;
import org.jspecify.annotations.Nullable;

/// One stay of a device in a zone.
///
/// @param exitedAtMillis null while the device is still inside
/// @param flags the exit's, as in [Alert#flags]
/// @param amended whether a late backlog gave it truer times than its alerts have
public record Visit(
    String device,
    String zone,
    int revision,
    String episode,
    long enteredAtMillis,
    @Nullable Long exitedAtMillis,
    long lastInsideAtMillis,
    long unobservedMillis,
    int flags,
    boolean amended) {

  static Visit endedBy(Alert exit) {
    return new Visit(
        exit.device(),
        exit.zone(),
        exit.revision(),
        exit.episode(),
        exit.enteredAtMillis(),
        exit.timeMillis(),
        exit.lastInsideAtMillis(),
        exit.unobservedMillis(),
        exit.flags(),
        false);
  }

  Visit with(Amendment amendment) {
    long entered =
        amendment.enteredAtMillis() == Position.ABSENT
            ? enteredAtMillis
            : amendment.enteredAtMillis();
    Long exited = exitedAtMillis;
    long lastInside = lastInsideAtMillis;
    long unobserved = unobservedMillis;
    if (exited != null && amendment.exitedAtMillis() != Position.ABSENT) {
      // The gap ran from the last position inside to the logged exit, and is now filled.
      unobserved = Math.max(0, unobserved - (exited - lastInside)) + amendment.unobservedMillis();
      exited = amendment.exitedAtMillis();
      lastInside =
          amendment.lastInsideAtMillis() == Position.ABSENT
              ? exited
              : amendment.lastInsideAtMillis();
      unobserved = Math.min(unobserved, Math.max(0, exited - entered));
    }
    return new Visit(
        device, zone, revision, episode, entered, exited, lastInside, unobserved, flags, true);
  }

  /// Until the exit or, while the device is still inside, until it was last seen there.
  public long dwellMillis() {
    return Math.max(
        0, (exitedAtMillis == null ? lastInsideAtMillis : exitedAtMillis) - enteredAtMillis);
  }

  boolean overlaps(Selection selection) {
    return selection.overlaps(
        enteredAtMillis, exitedAtMillis == null ? Long.MAX_VALUE : exitedAtMillis);
  }
}
