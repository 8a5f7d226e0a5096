package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Map;

/// The time that each of a shard's stamps stands for. Never read a stamp as a time without it.
///
/// A stamp is a time in microseconds, unless the clocks have been set back. Stamps cannot follow
/// them, so they then rise at a hundredth of the pace until the time has caught up. Meanwhile, all
/// that came before the clocks' latest step counts as logged by the moment of that step.
///
/// Nothing shows whether the clocks were wrong before a step or after it. So each step replaces the
/// last, and none is remembered once the time has caught up. An entry so grows older than its stamp
/// says only by time that has passed in one unbroken run of the clocks.
///
/// @param afterStamp the last entry before the step, or 0 if the stamps are not ahead
/// @param stepMicros when the entry that followed it was logged
public record StampClock(long afterStamp, long stepMicros) {
  public static final StampClock PLAIN = new StampClock(0, 0);

  /// The clocks of a shard's owners may differ by less than this.
  public static final long TOLERATED_MICROS = 5_000_000;

  /// While the stamps are ahead, a longer gap between entries may be a step forwards.
  public static final long LONGEST_PAUSE_MICROS = 3 * TOLERATED_MICROS;

  private static final String NOTE = "stamp-clock";

  /// That leaves ten stamps for each millisecond.
  private static final long MICROS_PER_STAMP = 100;

  public static StampClock in(Map<String, byte[]> notes) {
    byte[] note = notes.get(NOTE);
    return note == null ? PLAIN : readFrom(new ByteReader(note));
  }

  public void noteIn(Map<String, byte[]> notes) {
    var note = new ByteWriter();
    writeTo(note);
    notes.compute(NOTE, (_, _) -> isPlain() ? null : note.toByteArray());
  }

  /// Whether each stamp stands for itself.
  public boolean isPlain() {
    return afterStamp == 0;
  }

  public long micros(long stamp) {
    if (isPlain()) {
      return stamp;
    }
    if (stamp <= afterStamp) {
      return Math.min(stamp, stepMicros - 1000);
    }
    long stamps = stamp - afterStamp - 1;
    return stamps > stamp / MICROS_PER_STAMP
        ? stamp
        : Math.min(stamp, stepMicros + stamps * MICROS_PER_STAMP);
  }

  public long millis(long stamp) {
    return micros(stamp) / 1000;
  }

  /// Corrects the time at which the entry with this stamp, or an earlier one, says that it was
  /// logged.
  public long correctedMillis(long millis, long stamp) {
    return isPlain() || stamp > afterStamp ? millis : Math.min(millis, stepMicros / 1000 - 1);
  }

  /// All that was logged from this time on has this stamp or a later one.
  public long stampAt(long micros) {
    return isPlain() || micros < stepMicros
        ? micros
        : Math.max(micros, afterStamp + 1 + (micros - stepMicros) / MICROS_PER_STAMP);
  }

  /// The same, for a reader that keeps the place. A time that lies ahead of the clocks may show
  /// that they are behind, and the stamps will then not rise slowly for long.
  public long placeAt(long micros, long lastStamp) {
    return micros - micros(lastStamp) > LONGEST_PAUSE_MICROS ? micros : stampAt(micros);
  }

  /// All before this stamp was logged by `micros`, and was also `ageMicros` old when `lastStamp`
  /// was logged, or by its stamp alone. So a `micros` from after a step that is not yet logged
  /// makes nothing older.
  public long agedBefore(long micros, long ageMicros, long lastStamp) {
    return Math.max(micros, stampAt(Math.min(micros, micros(lastStamp) - ageMicros)));
  }

  /// How many stamps a length of time takes, at the pace that they have at this one.
  public long stampsIn(long micros, long stamp) {
    return micros(stamp) < stamp ? micros / MICROS_PER_STAMP : micros;
  }

  /// The clock for an entry that follows `lastStamp`, and is dated `wallMicros`.
  public StampClock next(long lastStamp, long wallMicros) {
    if (wallMicros >= lastStamp) {
      return PLAIN;
    }
    long gapMicros = wallMicros - micros(lastStamp);
    return gapMicros >= -TOLERATED_MICROS && gapMicros <= LONGEST_PAUSE_MICROS
        ? this
        : new StampClock(lastStamp, Math.max(1, wallMicros / 1000) * 1000);
  }

  public void writeTo(ByteWriter out) {
    out.varint(afterStamp).varint(stepMicros);
  }

  public static StampClock readFrom(ByteReader in) {
    return new StampClock(in.varint(), in.varint());
  }
}
