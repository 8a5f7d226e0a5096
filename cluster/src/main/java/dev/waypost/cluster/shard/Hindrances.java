package dev.waypost.cluster.shard;

import static dev.waypost.model.Hindrance.EVERYONE;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Hindrance;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Adds up how a shard's entries have held up each operator, for the archive. The sums are a note,
/// which is gone while the shard is calm.
///
/// ```
/// note: varint ms of the last hindrance | (text operator | varint stood ms)*
/// ```
final class Hindrances {
  private static final String NOTE = "hindrances";

  /// The stamps and the waits' clock are rounded apart.
  private static final long ROUNDING_MILLIS = 1;

  private final Map<String, byte[]> notes;
  private final SortedMap<String, Long> stoodMillis = new TreeMap<>();
  private long lastMillis;
  private Map<String, Hindrance> inCalm;

  Hindrances(Map<String, byte[]> notes) {
    this.notes = notes;
    var in = new ByteReader(notes.getOrDefault(NOTE, new byte[] {0}));
    lastMillis = in.varint();
    while (in.hasMore()) {
      stoodMillis.put(in.text(), in.varint());
    }
    inCalm = sums();
  }

  /// Takes in an entry, and returns how each operator stands at it.
  ///
  /// @param behind the operators whose work the engine had put off, which stops their waits too
  Map<String, Hindrance> follow(
      long lastStamp, long stamp, WaitTime waits, Collection<String> behind) {
    long nowMillis = stamp / 1000;
    long lostMillis = lastStamp == 0 ? 0 : nowMillis - lastStamp / 1000 - waits.elapsedMillis();
    if (lostMillis <= ROUNDING_MILLIS
        && waits.delays().isEmpty()
        && waits.backlogPaused().isEmpty()
        && behind.isEmpty()) {
      if (lastMillis != 0 && nowMillis - lastMillis > Limits.LONGEST_WAIT_MILLIS) {
        lastMillis = 0;
        stoodMillis.clear();
        notes.remove(NOTE);
        inCalm = Map.of();
      }
      return inCalm;
    }
    stand(EVERYONE, lostMillis > ROUNDING_MILLIS ? lostMillis : 0);
    behind.forEach(operator -> stand(operator, waits.elapsedMillis()));
    waits
        .delays()
        .forEach(
            (operator, delay) ->
                stand(operator, behind.contains(operator) ? 0 : delay.stoodMillis()));
    lastMillis = nowMillis;
    var note = new ByteWriter().varint(lastMillis);
    stoodMillis.forEach((operator, millis) -> note.text(operator).varint(millis));
    notes.put(NOTE, note.toByteArray());
    inCalm = sums();

    Map<String, Hindrance> all = sums();
    waits
        .delays()
        .forEach(
            (operator, delay) ->
                all.merge(operator, new Hindrance(0, delay.leadMillis(), false), Hindrance::and));
    waits
        .backlogPaused()
        .forEach(operator -> all.merge(operator, new Hindrance(0, 0, true), Hindrance::and));
    return all;
  }

  private void stand(String operator, long millis) {
    if (millis > 0) {
      stoodMillis.merge(operator, millis, Long::sum);
    }
  }

  private Map<String, Hindrance> sums() {
    Map<String, Hindrance> sums = new HashMap<>();
    stoodMillis.forEach((operator, millis) -> sums.put(operator, new Hindrance(millis, 0, false)));
    return sums;
  }
}
