package dev.waypost.engine;

import org.jspecify.annotations.Nullable;

/// A run of devices. Everything that an ordinary position touches is in [#rows]; the other arrays
/// are read only when a flag in the row says that there is something in them.
final class Page {
  final long[] rows;
  final @Nullable Episodes[] episodes;
  final @Nullable Extras[] extras;

  /// The whole key, where it does not fit in the row.
  final byte[][] longKeys;

  Page(int devices) {
    rows = new long[devices * Device.WORDS];
    episodes = new Episodes[devices];
    extras = new Extras[devices];
    longKeys = new byte[devices][];
  }
}
