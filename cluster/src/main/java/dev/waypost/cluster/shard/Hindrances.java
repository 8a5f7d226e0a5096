package dev.waypost.cluster.shard;

import static dev.waypost.model.Hindrance.EVERYONE;
import static dev.waypost.model.Hindrance.PRECISION_MILLIS;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  /// The operators that have stood, or have had terms. They are thousands once a gateway has been
  /// held up, so an entry touches only those that it or the last one names.
  private final Map<String, Standing> standings = new HashMap<>();

  /// Those that the history may have otherwise than they will be at the next entry.
  private final List<Standing> unsettled = new ArrayList<>();

  private long lastMillis;

  private static final class Standing {
    final String operator;
    long stoodMillis;
    long leadMillis;
    boolean refusing;
    boolean isUnsettled;

    Standing(String operator) {
      this.operator = operator;
    }
  }

  Hindrances(Map<String, byte[]> notes) {
    this.notes = notes;
    var in = new ByteReader(notes.getOrDefault(NOTE, new byte[] {0}));
    lastMillis = in.varint();
    while (in.hasMore()) {
      stand(in.text(), in.varint());
    }
  }

  /// Takes in an entry, and returns how those operators stand at it that may differ from the last.
  ///
  /// @param behind the operators whose work the engine had put off, which stops their waits too
  Map<String, Hindrance> follow(
      long lastMicros, long micros, Entry entry, Collection<String> behind) {
    WaitTime waits = entry.waits();
    long nowMillis = micros / 1000;
    long shortMillis = lastMicros == 0 ? 0 : nowMillis - lastMicros / 1000 - waits.elapsedMillis();
    long lostMillis =
        entry.rules().has(Provision.WAITS_FOLLOW_STAMPS)
            ? Math.max(0, shortMillis)
            : beyondDrift(shortMillis);
    boolean isCalm =
        lostMillis == 0
            && waits.delays().isEmpty()
            && waits.backlogPaused().isEmpty()
            && behind.isEmpty();
    if (!isCalm) {
      lastMillis = nowMillis;
      hinder(waits, lostMillis, behind);
    } else if (lastMillis != 0 && nowMillis - lastMillis > Limits.LONGEST_WAIT_MILLIS) {
      lastMillis = 0;
      standings.keySet().forEach(operator -> unsettle(operator).stoodMillis = 0);
      Map<String, Hindrance> changes = takeChanges();
      standings.clear();
      return changes;
    }
    return unsettled.isEmpty() ? Map.of() : takeChanges();
  }

  private void hinder(WaitTime waits, long lostMillis, Collection<String> behind) {
    stand(EVERYONE, lostMillis);
    behind.forEach(operator -> stand(operator, waits.elapsedMillis()));
    waits
        .delays()
        .forEach(
            (operator, delay) -> {
              Standing standing = unsettle(operator);
              standing.stoodMillis +=
                  behind.contains(operator) ? 0 : Math.max(0, delay.stoodMillis());
              standing.leadMillis = delay.leadMillis();
            });
    waits.backlogPaused().forEach(operator -> unsettle(operator).refusing = true);
  }

  /// Terms last for one entry, so an operator that has any stays unsettled.
  private Map<String, Hindrance> takeChanges() {
    Map<String, Hindrance> changes = new Object2ObjectOpenHashMap<>(unsettled.size());
    int kept = 0;
    for (int i = 0; i < unsettled.size(); i++) {
      Standing each = unsettled.get(i);
      changes.put(each.operator, new Hindrance(each.stoodMillis, each.leadMillis, each.refusing));
      each.isUnsettled = each.leadMillis != 0 || each.refusing;
      each.leadMillis = 0;
      each.refusing = false;
      unsettled.set(kept, each);
      kept += each.isUnsettled ? 1 : 0;
    }
    unsettled.subList(kept, unsettled.size()).clear();
    return changes;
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
      unsettle(operator).stoodMillis += millis;
    }
  }

  private Standing unsettle(String operator) {
    Standing standing = standings.computeIfAbsent(operator, Standing::new);
    if (!standing.isUnsettled) {
      standing.isUnsettled = true;
      unsettled.add(standing);
    }
    return standing;
  }

  /// For when it has been made afresh from its note, but the history has not.
  void goOnFrom(Hindrances before) {
    before.unsettled.forEach(each -> unsettle(each.operator));
  }

  /// Brings the note up to date, before the notes are saved.
  void note() {
    if (lastMillis == 0) {
      notes.remove(NOTE);
      return;
    }
    var bytes = new ByteWriter().varint(lastMillis);
    standings.values().stream()
        .filter(each -> each.stoodMillis > 0)
        .sorted(Comparator.comparing(each -> each.operator))
        .forEach(each -> bytes.text(each.operator).varint(each.stoodMillis));
    notes.put(NOTE, bytes.toByteArray());
  }
}
