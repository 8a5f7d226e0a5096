package dev.waypost.engine.recall;

import dev.waypost.geo.zone.Label;
import dev.waypost.model.DeviceKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/// Stands in for the log of alerts where there is none, as for a file. It keeps a hash of each pair
/// that has had an exit, with the time of its last, up to a fixed number.
public final class KeptExits {
  private static final int MOST_PAIRS = 6_000_000;

  private final Long2LongOpenHashMap pairs = new Long2LongOpenHashMap();
  private boolean whole = true;

  public void add(byte[] key, Label zone, long timeMillis) {
    whole &= pairs.size() < MOST_PAIRS;
    if (whole) {
      pairs.mergeLong(hash(key, zone), timeMillis, Math::max);
    }
  }

  /// Says that an exit is not added, so that none can be ruled out from now on.
  public void skip() {
    whole = false;
  }

  public boolean mayHave(byte[] key, Label zone, long afterMillis) {
    return !whole || pairs.getOrDefault(hash(key, zone), Long.MIN_VALUE) > afterMillis;
  }

  private static long hash(byte[] key, Label zone) {
    long hash = DeviceKey.tableHash(key, 0);
    for (int i = 0; i < zone.idLength; i++) {
      hash = HashCommon.mix(hash ^ zone.id[i]);
    }
    return hash;
  }
}
