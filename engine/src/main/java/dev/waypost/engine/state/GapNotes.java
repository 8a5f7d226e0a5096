package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.sequence.Retrace;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What has befallen each sound device since it left a small gap, in one array that is only added
/// to. Nine in ten such gaps are never heard of again, and the notes are dropped unread. For the
/// rest, `SmallGaps` makes of them the outage and the [Retrace] that they stand for.
///
/// ```
/// notes: i32 length | u8 positions that the outage awaits | i64 time, i64 arrival to count from
///        | i64 the time up to which steps are wanted | i64 when the last gap expires | each note
/// ```
public final class GapNotes {
  /// Longer notes are opened, since the objects are bounded.
  private static final int MOST_BYTES = 4_096;

  /// Those of a device that keeps leaving gaps are weeded when they are this long.
  private static final int WEEDED_BYTES = 1_500;

  /// Room for the steps of a device that reports every 5 s.
  private static final int SPARE_BYTES = 304;

  private static final int ARRAY_BYTES = 16;

  private static final int FOLLOWING = 4;
  private static final int BASE_MILLIS = 5;
  private static final int BASE_AT = 13;
  private static final int UNTIL_MILLIS = 21;
  private static final int EXPIRES_AT = 29;
  private static final int HEAD_BYTES = 37;

  private static final int GAP = 0;
  private static final int STEP = 1;
  private static final int VISIT = 2;
  private static final int BREAK = 3;

  public sealed interface Note {}

  /// A gap that was given up.
  ///
  /// @param outset the device before it, as [LoneDevice#withoutExtras] gives it
  /// @param loose that of the judged run before it, as is `datedMillis`
  public record Gap(byte[] outset, Fix next, long expiresAt, boolean loose, long datedMillis)
      implements Note {}

  /// A position that was taken in sequence, under a catalog version.
  public record Step(Fix fix, long version) implements Note {}

  /// An episode began or ended in a zone.
  public record Visit(int zone) implements Note {}

  /// The steps so far no longer lead to the device's state.
  public record Break() implements Note {}

  private final ByteWriter note = new ByteWriter(0);
  private final Fix base = new Fix();
  private byte[] @Nullable [] notes = new byte[0][];

  public static boolean has(Device device) {
    return device.has(Device.WATCHED) && device.rows.notes.notes[device.index()] != null;
  }

  /// For a device that has some.
  public static boolean areFull(Device device) {
    return length(device.rows.notes.of(device)) > MOST_BYTES;
  }

  void reserve(int devices) {
    notes = Arrays.copyOf(notes, devices);
  }

  private byte[] of(Device device) {
    return requireNonNull(notes[device.index()]);
  }

  private static int length(byte[] own) {
    return LittleEndian.getInt(own, 0);
  }

  public void add(Device device, Gap gap) {
    if (!has(device)) {
      begin(device, gap);
    } else if (length(of(device)) > WEEDED_BYTES) {
      weed(device);
    }
    write(device, gap);
    byte[] own = of(device);
    own[FOLLOWING] = Outages.FOLLOWING + 1; // The first is the gap's own end.
    LittleEndian.putLong(own, UNTIL_MILLIS, gap.next.timeMillis + Retrace.SPAN_MILLIS);
    LittleEndian.putLong(own, EXPIRES_AT, gap.expiresAt);
  }

  private void begin(Device device, Gap gap) {
    byte[] own = new byte[HEAD_BYTES + gap.outset.length + SPARE_BYTES];
    LittleEndian.putInt(own, 0, HEAD_BYTES);
    LittleEndian.putLong(own, BASE_MILLIS, gap.next.timeMillis);
    LittleEndian.putLong(own, BASE_AT, gap.next.arrivedAt);
    replace(device, own);
    device.set(Device.WATCHED, true);
  }

  /// Drops all that comes before the first gap that has yet to expire.
  private void weed(Device device) {
    List<Note> all = read(device);
    LittleEndian.putInt(of(device), 0, HEAD_BYTES);
    all.stream()
        .dropWhile(each -> !(each instanceof Gap gap && gap.expiresAt > device.now()))
        .forEach(each -> write(device, each));
  }

  /// Notes a position that is about to be judged. The first that nothing wants ends the notes.
  void follow(Device device, Fix fix) {
    byte[] own = of(device);
    long untilMillis = LittleEndian.getLong(own, UNTIL_MILLIS);
    boolean expired = LittleEndian.getLong(own, EXPIRES_AT) <= device.now();
    if (fix.timeMillis > untilMillis) {
      if (expired) {
        drop(device);
        return;
      }
      breakOff(device);
      if (own[FOLLOWING] == 0) {
        return;
      }
    }
    own = of(device);
    own[FOLLOWING] = (byte) Math.max(0, own[FOLLOWING] - 1);
    writeStep(device, fix, device.catalogVersion());
  }

  public void visit(Device device, int zone) {
    start(VISIT).varint(zone);
    append(device);
  }

  /// Notes a [Break].
  public void breakOff(Device device) {
    if (LittleEndian.getLong(of(device), UNTIL_MILLIS) != Limits.LONG_AGO) {
      LittleEndian.putLong(of(device), UNTIL_MILLIS, Limits.LONG_AGO);
      start(BREAK);
      append(device);
    }
  }

  private void write(Device device, Note each) {
    switch (each) {
      case Gap gap -> {
        Fix from = baseOf(of(device));
        start(GAP).blob(gap.outset).signed(gap.expiresAt - from.arrivedAt).bool(gap.loose);
        gap.next.writeAfter(from, note.signed(gap.datedMillis - from.timeMillis));
        append(device);
      }
      case Step step -> writeStep(device, step.fix, step.version);
      case Visit visit -> visit(device, visit.zone);
      case Break _ -> {
        start(BREAK);
        append(device);
      }
    }
  }

  private void writeStep(Device device, Fix fix, long version) {
    fix.writeAfter(baseOf(of(device)), start(STEP).varint(version - fix.undatedVersion));
    append(device);
  }

  private Fix baseOf(byte[] own) {
    base.timeMillis = LittleEndian.getLong(own, BASE_MILLIS);
    base.wallMillis = base.timeMillis;
    base.arrivedAt = LittleEndian.getLong(own, BASE_AT);
    return base;
  }

  private ByteWriter start(int kind) {
    note.clear();
    return note.u8(kind);
  }

  private void append(Device device) {
    byte[] own = of(device);
    int length = length(own);
    int longer = length + note.size();
    if (longer > own.length) {
      own = Arrays.copyOf(own, longer + longer / 4);
      replace(device, own);
    }
    System.arraycopy(note.array(), 0, own, length, note.size());
    LittleEndian.putInt(own, 0, longer);
  }

  /// A device's notes, oldest first.
  public List<Note> read(Device device) {
    byte[] own = of(device);
    Fix from = baseOf(own);
    List<Note> all = new ArrayList<>(16);
    for (var in = new ByteReader(own, HEAD_BYTES, length(own) - HEAD_BYTES); in.hasMore(); ) {
      all.add(
          switch (in.u8()) {
            case GAP -> readGap(from, in);
            case STEP -> readStep(from, in);
            case VISIT -> new Visit(in.count());
            default -> new Break();
          });
    }
    return all;
  }

  private static Gap readGap(Fix from, ByteReader in) {
    byte[] outset = in.blob();
    long expiresAt = from.arrivedAt + in.signed();
    boolean loose = in.bool();
    long datedMillis = from.timeMillis + in.signed();
    return new Gap(outset, Fix.readAfter(from, in), expiresAt, loose, datedMillis);
  }

  private static Step readStep(Fix from, ByteReader in) {
    long newer = in.varint();
    Fix fix = Fix.readAfter(from, in);
    return new Step(fix, fix.undatedVersion + newer);
  }

  /// Forgets a device's notes, if it has any.
  public void drop(Device device) {
    if (has(device)) {
      replace(device, null);
      device.set(Device.WATCHED, false);
    }
  }

  private void replace(Device device, byte @Nullable [] own) {
    long before = heapBytes(device.index());
    notes[device.index()] = own;
    device.operator().tally.countNotes(heapBytes(device.index()) - before);
  }

  long heapBytes(int device) {
    byte[] own = notes[device];
    return own == null ? 0 : ARRAY_BYTES + own.length;
  }

  /// For a row that no [Tally] counts.
  public void clear(int device) {
    notes[device] = null;
  }

  /// Both then share them, so only one may be used again.
  void copy(GapNotes from, int fromDevice, int device) {
    notes[device] = from.notes[fromDevice];
  }

  public void write(int device, ByteWriter out) {
    byte[] own = notes[device];
    if (own == null) {
      out.varint(0);
    } else {
      out.blob(own, 0, length(own));
    }
  }

  public void read(int device, ByteReader in) {
    byte[] own = in.blob();
    notes[device] = own.length == 0 ? null : own;
  }

  /// See `ReadAhead`.
  public long touch(int[] devices, int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      byte[] own = notes[devices[i]];
      read += own == null ? 0 : own[EXPIRES_AT];
    }
    for (int i = 0; i < count; i++) {
      byte[] own = notes[devices[i]];
      read += own == null ? 0 : own[Math.min(length(own), own.length - 1)];
    }
    return read;
  }
}
