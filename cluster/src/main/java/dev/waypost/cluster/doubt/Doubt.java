package dev.waypost.cluster.doubt;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/// What an administrator can confirm with `waypost cluster confirm`.
public enum Doubt {
  /// No file of history that has no other copy to be compared with was cut short.
  HISTORY,
  /// No disk has gone back in time, though a node that could tell is down.
  DISKS;

  /// Its name in commands, in the status and between nodes.
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Optional<Doubt> named(String word) {
    return Arrays.stream(values()).filter(doubt -> doubt.word().equals(word)).findAny();
  }
}
