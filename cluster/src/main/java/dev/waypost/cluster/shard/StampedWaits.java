package dev.waypost.cluster.shard;

import static dev.waypost.model.Hindrance.PRECISION_MILLIS;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Map;

/// Has a shard's waits run by its stamps, so that saved rows tell them to the millisecond and a
/// calm shard has nothing to tell. An owner reads an entry's stamp and its time for waits a moment
/// apart, so the two drift to and fro. Waits fall behind the stamps only once they have lost more
/// than that, and get ahead of them only while the wall clock is being set back.
///
/// ```
/// note: signed ms of drift | varint ms withheld
/// ```
final class StampedWaits {
  private static final String NOTE = "stamped-waits";

  /// A starved owner can stamp an entry this late, and count the time in the next.
  private static final long MOST_WITHHELD_MILLIS = 1_000;

  private StampedWaits() {}

  /// The time for waits of an entry whose stamp is `stampedMillis` after the last.
  static WaitTime of(WaitTime counted, long stampedMillis, Map<String, byte[]> notes) {
    var in = new ByteReader(notes.getOrDefault(NOTE, new byte[2]));
    long drift = in.signed() + stampedMillis - counted.elapsedMillis();
    long lost = drift > PRECISION_MILLIS ? Math.min(drift, stampedMillis) : 0;
    long kept = Math.max(drift - lost, -PRECISION_MILLIS);
    long gained = kept - (drift - lost);
    long owed = Math.max(0, in.varint() + gained - lost);
    long withheld = Math.min(owed, MOST_WITHHELD_MILLIS);
    notes.compute(
        NOTE,
        (_, _) ->
            kept == 0 && withheld == 0
                ? null
                : new ByteWriter(4).signed(kept).varint(withheld).toByteArray());
    return counted.lasting(stampedMillis - lost + owed - withheld);
  }
}
