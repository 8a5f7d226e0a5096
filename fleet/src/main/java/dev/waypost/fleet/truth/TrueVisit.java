package dev.waypost.fleet.truth;

/// One time that a device's noise-free path came within its noise of a zone.
///
/// @param nearFromMillis when it came so near that it could be taken for inside
/// @param nearToMillis when it was last so near that an episode could still be open
/// @param enteredMillis when it first really crossed in, or [#NEVER]
/// @param leftMillis when it last really crossed out, or [#NEVER]
/// @param mostEpisodes how often it came closer after being really outside
/// @param over whether it was then clearly away for long enough that an exit is due
public record TrueVisit(
    String zone,
    Kind kind,
    long nearFromMillis,
    long nearToMillis,
    long enteredMillis,
    long leftMillis,
    int mostEpisodes,
    boolean over,
    Linger linger) {
  public static final long NEVER = Long.MIN_VALUE;

  /// What the alerts owe a visit.
  public enum Kind {
    /// Four sigmas or more inside for 30 s and two positions: must be reported.
    CLEAR,
    /// As deep for at least one position, but not for as long.
    BRIEF,
    /// Stood for five minutes inside a dock.
    DOCK,
    /// As deep, in a visit that met an edit of its zone: must be reported.
    REDRAWN,
    /// Within the noise of the edge: may go either way.
    GRAZE
  }

  /// Whether a linger is right.
  public enum Linger {
    DUE,
    ALLOWED,
    FORBIDDEN
  }
}
