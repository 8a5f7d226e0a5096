package dev.waypost.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Positions of one device that were saved but not judged in their place.
///
/// @param key its [DeviceKey]
/// @param fromMillis the earliest of their own times
/// @param toMillis the latest
/// @param cameMillis when the first of them came, by our clock. The engine may have held it since
/// @param stragglers their places, if they are only a few and nothing else is amiss. Otherwise
///   empty
/// @param filter the live one's state before the gap of the earliest, if it is known
public record LateStretch(
    byte[] key,
    long fromMillis,
    long toMillis,
    long cameMillis,
    List<Spot> stragglers,
    @Nullable FilterState filter) {
  private static final int MOST_STRAGGLERS = 4;

  public record Spot(int latE7, int lonE7) {}

  /// A position that is in both counts once, if it is all that they have.
  public LateStretch join(LateStretch other) {
    if (fromMillis == other.fromMillis
        && toMillis == other.toMillis
        && stragglers.equals(other.stragglers)) {
      return cameBy(other.cameMillis);
    }
    return new LateStretch(
        key,
        Math.min(fromMillis, other.fromMillis),
        Math.max(toMillis, other.toMillis),
        Math.min(cameMillis, other.cameMillis),
        join(stragglers, other.stragglers),
        other.fromMillis < fromMillis ? other.filter : filter);
  }

  public LateStretch cameBy(long millis) {
    return new LateStretch(
        key, fromMillis, toMillis, Math.min(cameMillis, millis), stragglers, filter);
  }

  /// The stragglers of two stretches together.
  public static List<Spot> join(List<Spot> some, List<Spot> more) {
    return some.isEmpty() || more.isEmpty() || some.size() + more.size() > MOST_STRAGGLERS
        ? List.of()
        : Stream.concat(some.stream(), more.stream()).toList();
  }
}
