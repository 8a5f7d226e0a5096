package dev.waypost.engine.state;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// When a moving device first and last gave one place. It may have stopped there. Or its positions
/// are timed by a poll, and not by the fix: the steps that follow have then taken longer than they
/// seem to, by as much in all as the place was repeated for.
///
/// @param isOpen whether it may be repeating the place still
public record Repeat(long firstMillis, long lastMillis, boolean isOpen) {
  /// After so many times its own length, a repeat is too small a part of the way to matter.
  private static final int MATTERS_TIMES = 20;

  public boolean mattersAt(long millis) {
    return millis >= lastMillis
        && (isOpen || millis - firstMillis <= MATTERS_TIMES * (lastMillis - firstMillis));
  }

  /// The least share of its seeming speed that a later step can have had.
  public double shareOf(long fromMillis, long toMillis) {
    // A feed that repeats a place twice is too slow for two new ones in a row, so that was a stop.
    boolean wasStop =
        fromMillis > lastMillis && 2 * (lastMillis - firstMillis) > 3 * (toMillis - fromMillis);
    if (wasStop || toMillis <= lastMillis) {
      return 1;
    }
    // The repeated place can itself have been a poll old when it first came.
    long oldMillis = fromMillis <= lastMillis ? toMillis - lastMillis : 0;
    return (double) (toMillis - Math.clamp(fromMillis, firstMillis, lastMillis))
        / (toMillis - firstMillis + oldMillis);
  }

  void writeTo(ByteWriter out) {
    out.signed(firstMillis).varint(lastMillis - firstMillis).u8(isOpen ? 1 : 0);
  }

  static Repeat readFrom(ByteReader in) {
    long firstMillis = in.signed();
    return new Repeat(firstMillis, firstMillis + in.varint(), in.u8() == 1);
  }
}
