package dev.waypost.cluster.delay;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/// Numbers the operators that an owner has heard of, so that those of a sender are a [BitSet].
/// Operators are told apart by [DeviceKey#operatorCode], so a row costs no string. Not thread-safe.
final class OperatorNumbers {
  private static final int UNKNOWN = -1;

  /// It is sparse, since a second probe is a mispredicted branch, and each row of a gateway's
  /// looks.
  private final Long2IntOpenHashMap numbers =
      new Long2IntOpenHashMap(16, Hash.VERY_FAST_LOAD_FACTOR);

  private final List<String> names = new ArrayList<>();

  OperatorNumbers() {
    numbers.defaultReturnValue(UNKNOWN);
  }

  int size() {
    return names.size();
  }

  boolean contains(String operator) {
    return numbers.containsKey(hash(operator));
  }

  int numberOf(String operator) {
    long hash = hash(operator);
    if (numbers.putIfAbsent(hash, names.size()) == UNKNOWN) {
      names.add(operator);
    }
    return numbers.get(hash);
  }

  /// Adds the operators of valid rows to a set, and returns whether any was new to it.
  boolean addTo(BitSet set, byte[] rows) {
    boolean grows = false;
    for (int at = 0; at < rows.length; at = PositionCursor.endOfRow(rows, at, rows.length)) {
      int number = numbers.get(DeviceKey.operatorCode(rows, at));
      if (number == UNKNOWN || !set.get(number)) {
        set.set(number == UNKNOWN ? numberOf(DeviceKey.operator(rows, at)) : number);
        grows = true;
      }
    }
    return grows;
  }

  List<String> namesOf(BitSet set) {
    return set.stream().mapToObj(names::get).toList();
  }

  private static long hash(String operator) {
    return DeviceKey.operatorCode(operator);
  }
}
