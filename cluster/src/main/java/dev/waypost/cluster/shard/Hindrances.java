package dev.waypost.cluster.shard;

import static dev.waypost.model.Hindrance.EVERYONE;
import static dev.waypost.model.Hindrance.PRECISION_MILLIS;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Provision;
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

  private static final String DRIFT_NOTE = "drift";

  private final Map<String, byte[]> notes;
  private final SortedMap<String, Long> stoodMillis = new TreeMap<>();
  private long lastMillis;

  // Two more forms of the sums, which name thousands of operators once a gateway has been held up.
  private Map<String, Hindrance> inCalm = Map.of();
  private byte[] written = {};
  private boolean sumsChanged;

  Hindrances(Map<String, byte[]> notes) {
    this.notes = notes;
    var in = new ByteReader(notes.getOrDefault(NOTE, new byte[] {0}));
    lastMillis = in.varint();
    while (in.hasMore()) {
      stoodMillis.put(in.text(), in.varint());
    }
    restate();
  }

  /// Takes in an entry, and returns how each operator stands at it.
  ///
  /// @param behind the operators whose work the engine had put off, which stops their waits too
  Map<String, Hindrance> follow(
      long lastStamp, long stamp, Entry entry, Collection<String> behind) {
    WaitTime waits = entry.waits();
    long nowMillis = stamp / 1000;
    long shortMillis = lastStamp == 0 ? 0 : nowMillis - lastStamp / 1000 - waits.elapsedMillis();
    long lostMillis =
        entry.rules().has(Provision.WAITS_FOLLOW_STAMPS)
            ? Math.max(0, shortMillis)
            : beyondDrift(shortMillis);
    if (lostMillis == 0
        && waits.delays().isEmpty()
        && waits.backlogPaused().isEmpty()
        && behind.isEmpty()) {
      if (lastMillis != 0 && nowMillis - lastMillis > Limits.LONGEST_WAIT_MILLIS) {
        lastMillis = 0;
        stoodMillis.clear();
        notes.remove(NOTE);
        restate();
      }
      return inCalm;
    }
    stand(EVERYONE, lostMillis);
    behind.forEach(operator -> stand(operator, waits.elapsedMillis()));
    waits
        .delays()
        .forEach(
            (operator, delay) ->
                stand(operator, behind.contains(operator) ? 0 : delay.stoodMillis()));
    lastMillis = nowMillis;
    if (sumsChanged) {
      restate();
    }
    notes.put(NOTE, new ByteWriter().varint(lastMillis).raw(written).toByteArray());

    Map<String, Hindrance> all = new HashMap<>(inCalm);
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

  /// For entries whose waits are no [StampedWaits]. Returns what those have lost beyond the drift
  /// of the two clocks, and keeps the rest in a note.
  private long beyondDrift(long lostMillis) {
    long drift =
        new ByteReader(notes.getOrDefault(DRIFT_NOTE, new byte[] {0})).signed() + lostMillis;
    long beyond = drift > PRECISION_MILLIS ? drift : 0;
    long kept = Math.max(drift - beyond, -PRECISION_MILLIS);
    notes.compute(
        DRIFT_NOTE, (_, _) -> kept == 0 ? null : new ByteWriter(2).signed(kept).toByteArray());
    return beyond;
  }

  private void stand(String operator, long millis) {
    if (millis > 0) {
      stoodMillis.merge(operator, millis, Long::sum);
      sumsChanged = true;
    }
  }

  private void restate() {
    Map<String, Hindrance> sums = HashMap.newHashMap(stoodMillis.size());
    var bytes = new ByteWriter();
    stoodMillis.forEach(
        (operator, millis) -> {
          sums.put(operator, new Hindrance(millis, 0, false));
          bytes.text(operator).varint(millis);
        });
    inCalm = sums;
    written = bytes.toByteArray();
    sumsChanged = false;
  }
}
