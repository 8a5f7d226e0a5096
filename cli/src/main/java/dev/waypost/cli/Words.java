package dev.waypost.cli;

import java.util.Locale;

/// Wording that several commands share.
final class Words {
  private Words() {}

  /// "1 zone", "7,057 zones".
  static String count(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
