package dev.waypost.engine.recall;

import dev.waypost.geo.zone.Label;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/// Stands in for the log of alerts where there is none, as for a file. It keeps a hash of each pair
/// that has had an exit, up to a fixed number.
public final class KeptExits {
  private static final int MOST_PAIRS = 6_000_000;

  private final LongOpenHashSet pairs = new LongOpenHashSet();
  private boolean whole = true;

  public void add(byte[] key, Label zone) {
    whole &= pairs.size() < MOST_PAIRS;
    if (whole) {
      pairs.add(hash(key, zone));
    }
  }

  /// Says that an exit is not added, so that none can be ruled out from now on.
  public void skip() {
    whole = false;
  }

  public boolean mayHave(byte[] key, Label zone) {
    return !whole || pairs.contains(hash(key, zone));
  }

  private static long hash(byte[] key, Label zone) {
    long hash = DeviceKey.tableHash(key, 0);
    for (int i = 0; i < zone.idLength; i++) {
      hash = HashCommon.mix(hash ^ zone.id[i]);
    }
    return hash;
  }
}
