package dev.waypost.model;

/// Two ints in one long, for state that is kept in arrays of words.
public final class Halves {
  private Halves() {}

  public static long pair(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  public static int high(long word) {
    return (int) (word >> Integer.SIZE);
  }

  public static int low(long word) {
    return (int) word;
  }
}
