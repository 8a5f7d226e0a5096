package dev.waypost.cluster.doubt;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/// What an administrator can confirm with `waypost cluster confirm`.
public enum Doubt {
  /// No file of history that has no other copy to be compared with was cut short.
  HISTORY,
  /// No disk has gone back in time, though a node that could tell is down.
  DISKS,
  /// The operators' keys that an override left are all meant to work.
  KEYS,
  /// The erasures that a node took while it was apart need not be repeated.
  ERASURES,
  /// This cluster is meant to exist beside another that has a member at its founder's address.
  APART,
  /// The time that the clocks show has really passed.
  CLOCK,
  /// No other cluster needs the objects in the archive.
  ARCHIVE;

  /// Its name in commands, in the status and between nodes.
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String command() {
    return commandFor(word());
  }

  /// A newer release may know more words.
  public static String commandFor(String word) {
    return "waypost cluster confirm " + word;
  }

  public static Optional<Doubt> named(String word) {
    return Arrays.stream(values()).filter(doubt -> doubt.word().equals(word)).findAny();
  }
}
