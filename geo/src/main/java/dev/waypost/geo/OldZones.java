package dev.waypost.geo;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.function.LongConsumer;

/// The states that one edit gives for zones that existed before it, in order, and linked by zone.
final class OldZones {
  private final IntList zones;
  private final LongList states;
  private final int[] nextOfZone;
  private final BitSet followers = new BitSet();

  OldZones(IntList zones, LongList states) {
    this.zones = zones;
    this.states = states;
    nextOfZone = new int[zones.size()];
    Int2IntOpenHashMap later = new Int2IntOpenHashMap();
    for (int i = zones.size() - 1; i >= 0; i--) {
      nextOfZone[i] = later.put(zones.getInt(i), i);
      followers.set(nextOfZone[i]);
    }
    followers.clear(0);
  }

  int size() {
    return zones.size();
  }

  int zone(int place) {
    return zones.getInt(place);
  }

  boolean isFirst(int place) {
    return !followers.get(place);
  }

  boolean isLast(int place) {
    return nextOfZone[place] == 0;
  }

  /// Passes on a state and those of its zone that follow, and returns their number.
  int give(int place, LongConsumer taker) {
    int count = 0;
    do {
      taker.accept(states.getLong(place));
      count++;
      place = nextOfZone[place];
    } while (place != 0);
    return count;
  }
}
