package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// The time that each of a shard's stamps stands for. Never read a stamp as a time without it.
///
/// A stamp is a time in microseconds, unless the clocks have been set back. Stamps cannot follow
/// them, so they then rise at a hundredth of the pace until the time has caught up. All that was
/// logged before counts as logged by the moment of the set-back, so times rise with stamps.
///
/// @param setBacks oldest first
public record StampClock(List<SetBack> setBacks) {
  public static final StampClock PLAIN = new StampClock(List.of());

  /// The clocks of a shard's owners may differ by less than this.
  public static final long TOLERATED_MICROS = 5_000_000;

  private static final String NOTE = "stamp-clock";
  private static final int MOST_SET_BACKS = 16;

  /// That leaves ten stamps for each millisecond.
  private static final long MICROS_PER_STAMP = 100;

  /// The entry that followed `afterStamp` was logged at `micros`, which was `byMicros` earlier than
  /// the one before.
  public record SetBack(long afterStamp, long micros, long byMicros) {
    private long microsAt(long stamp) {
      long stamps = stamp - afterStamp - 1;
      return stamps > stamp / MICROS_PER_STAMP
          ? stamp
          : Math.min(stamp, micros + stamps * MICROS_PER_STAMP);
    }
  }

  public static StampClock in(Map<String, byte[]> notes) {
    byte[] note = notes.get(NOTE);
    return note == null ? PLAIN : readFrom(new ByteReader(note));
  }

  public void noteIn(Map<String, byte[]> notes) {
    var note = new ByteWriter();
    writeTo(note);
    notes.compute(NOTE, (_, _) -> setBacks.isEmpty() ? null : note.toByteArray());
  }

  public long micros(long stamp) {
    long micros = stamp;
    for (SetBack each : setBacks) {
      micros = stamp > each.afterStamp ? each.microsAt(stamp) : micros;
    }
    return Math.min(micros, latestMicros(stamp));
  }

  public long millis(long stamp) {
    return micros(stamp) / 1000;
  }

  /// Corrects the time at which the entry with this stamp, or an earlier one, says that it was
  /// logged.
  public long correctedMillis(long millis, long stamp) {
    return Math.min(millis, latestMicros(stamp) / 1000);
  }

  private long latestMicros(long stamp) {
    long latest = Long.MAX_VALUE;
    for (int i = setBacks.size() - 1; i >= 0 && stamp <= setBacks.get(i).afterStamp; i--) {
      latest = Math.min(latest, setBacks.get(i).micros - 1000);
    }
    return latest;
  }

  /// All that was logged from this time on has this stamp or a later one.
  public long stampAt(long micros) {
    long stamp = micros;
    for (SetBack each : setBacks) {
      stamp =
          micros >= each.micros
              ? Math.max(micros, each.afterStamp + 1 + (micros - each.micros) / MICROS_PER_STAMP)
              : Math.min(stamp, each.afterStamp + 1);
    }
    return stamp;
  }

  /// How many stamps a length of time takes, at the pace that they have at this one.
  public long stampsIn(long micros, long stamp) {
    return isAhead(stamp) ? micros / MICROS_PER_STAMP : micros;
  }

  /// Whether the time had yet to catch up with this stamp.
  public boolean isAhead(long stamp) {
    return micros(stamp) < stamp;
  }

  /// The clock for an entry that follows `lastStamp`, and is dated `wallMicros`. A leap that makes
  /// up for most of the last set-back shows that to have been the mistake, and undoes it.
  public StampClock next(long lastStamp, long wallMicros) {
    StampClock clock = this;
    if (isAhead(lastStamp)
        && wallMicros - micros(lastStamp) > setBacks.getLast().byMicros / 4 * 3) {
      clock = new StampClock(List.copyOf(setBacks.subList(0, setBacks.size() - 1)));
    }
    long byMicros = clock.micros(lastStamp) - wallMicros;
    if (byMicros <= TOLERATED_MICROS) {
      return clock;
    }
    List<SetBack> all = new ArrayList<>(clock.setBacks);
    all.add(new SetBack(lastStamp, Math.max(1, wallMicros / 1000) * 1000, byMicros));
    return new StampClock(
        List.copyOf(all.subList(Math.max(0, all.size() - MOST_SET_BACKS), all.size())));
  }

  public void writeTo(ByteWriter out) {
    out.varint(setBacks.size());
    setBacks.forEach(each -> out.varint(each.afterStamp).varint(each.micros).varint(each.byMicros));
  }

  public static StampClock readFrom(ByteReader in) {
    List<SetBack> all = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      all.add(new SetBack(in.varint(), in.varint(), in.varint()));
    }
    return new StampClock(List.copyOf(all));
  }
}
