package dev.waypost.engine.recall;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// What a device's saved track says of one position.
public enum Verdict {
  /// It may be a copy or not, as the device has been at the very same place at about that time, or
  /// its track has been dropped.
  UNKNOWN,
  /// It has come before.
  COPY,
  /// It has not, and is no lost one either. The device has had that time before by another clock.
  NEW,
  /// It is not saved. It was lost the first time, or that part of the track is over an hour old and
  /// gone.
  ABSENT;

  /// @param at the saved positions of its time. It is among them itself, and so are its retries
  /// @param before the nearest up to that time
  /// @param after the nearest from then on
  /// @param whole whether the earlier track lacks no position at that time
  /// @param isAsked tells those that are in question with it, and so show no earlier track
  static Verdict on(
      Sighting one,
      List<Sighting> at,
      List<Sighting> before,
      List<Sighting> after,
      boolean whole,
      Predicate<Sighting> isAsked) {
    List<Sighting> copies =
        at.stream().filter(saved -> saved.hasPlaceOf(one) && !one.cameBefore(saved)).toList();
    if (copies.size() > 1) {
      // Of two that came at once, neither is known to have been taken.
      return copies.stream().anyMatch(copy -> copy.cameBefore(one)) ? COPY : UNKNOWN;
    }
    boolean hasBeenThere =
        Stream.of(copies, before, after)
            .flatMap(List::stream)
            .anyMatch(saved -> saved.hasPlaceOf(one) && saved.cameBefore(one));
    List<Sighting> ends = after.stream().filter(isAsked.negate()).toList();
    boolean elsewhere =
        whole
            || before.stream()
                .filter(isAsked.negate())
                .anyMatch(from -> ends.stream().anyMatch(to -> one.isFarFrom(from, to)));
    if (hasBeenThere) {
      return UNKNOWN;
    }
    return elsewhere ? NEW : ABSENT;
  }
}
