package dev.waypost.engine.state;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Notice;
import dev.waypost.model.ZoneTrace;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A device's last sign of life. Moments that end in `At` are by its operator's clock.
public final class Pulse {
  /// A `silent` alert that no `resumed` has followed.
  ///
  /// @param droppedZones the [ZoneTrace#dropped] of its `resumed`
  public record Alarm(
      String episode,
      long timeMillis,
      Notice.Silence silence,
      Map<Notice.OpenZone, byte[]> droppedZones) {
    public Alarm(String episode, long timeMillis, Notice.Silence silence) {
      this(episode, timeMillis, silence, Map.of());
    }

    /// Dropped zones come first, behind an empty text where the episode would be.
    void writeTo(ByteWriter out) {
      if (!droppedZones.isEmpty()) {
        ZoneTrace.writeDropped(droppedZones, out.text(""));
      }
      silence.writeTo(out.text(episode).signed(timeMillis));
    }

    static Alarm readFrom(ByteReader in) {
      String first = in.text();
      Map<Notice.OpenZone, byte[]> dropped = first.isEmpty() ? ZoneTrace.readDropped(in) : Map.of();
      return new Alarm(
          first.isEmpty() ? in.text() : first,
          in.signed(),
          (Notice.Silence) Notice.readFrom(in),
          dropped);
    }
  }

  /// When its last live, usable position came.
  public long aliveAt;

  // That position, as it was sent.
  public long seq;
  public long timeMillis;
  public boolean ownTime;
  public int latE7;
  public int lonE7;

  /// How far the operator's clock was behind the wall clock then, or at the last reprieve.
  public long behindMillis;

  /// When the time ends that the device was given to find us again, after a delay of ours.
  public long reprieveEndsAt = Limits.LONG_AGO;

  // Of the new positions that were no sign of life, when the freshest came, and its time.
  public long unsureAt = Limits.LONG_AGO;
  public long unsureMillis;

  /// That one may yet prove to have been live, by a clock that was set.
  public boolean doubted;

  /// How many positions have come since the last sign of life.
  public long since;

  // Its last new message with no usable place.
  public long noFixAt = Limits.LONG_AGO;
  public long noFixSeq = -1;

  public @Nullable Alarm alarm;

  // The greatest position that a silence has been named after, and how many were not greater.
  private long namedEra = Long.MIN_VALUE;
  private long namedSeq;
  private int ties;

  public boolean hasNamedSilenceAfter(long lastSeq) {
    return namedEra != Long.MIN_VALUE && namedSeq == lastSeq;
  }

  /// Keeps apart the names of silences after equal positions. It is 0 for a device whose positions
  /// only go forwards.
  public int tieBreak(long era, long lastSeq) {
    if (era < namedEra || (era == namedEra && lastSeq <= namedSeq)) {
      return ++ties;
    }
    namedEra = era;
    namedSeq = lastSeq;
    return 0;
  }

  void writeTo(ByteWriter out) {
    out.signed(aliveAt).signed(seq).signed(timeMillis).bool(ownTime).i32(latE7).i32(lonE7);
    out.signed(behindMillis).signed(reprieveEndsAt).signed(noFixAt).signed(noFixSeq);
    out.signed(unsureAt).signed(unsureMillis).bool(doubted).varint(since);
    out.signed(namedEra).signed(namedSeq).varint(ties).bool(alarm != null);
    if (alarm != null) {
      alarm.writeTo(out);
    }
  }

  static Pulse readFrom(ByteReader in) {
    Pulse pulse = new Pulse();
    pulse.aliveAt = in.signed();
    pulse.seq = in.signed();
    pulse.timeMillis = in.signed();
    pulse.ownTime = in.bool();
    pulse.latE7 = in.i32();
    pulse.lonE7 = in.i32();
    pulse.behindMillis = in.signed();
    pulse.reprieveEndsAt = in.signed();
    pulse.noFixAt = in.signed();
    pulse.noFixSeq = in.signed();
    pulse.unsureAt = in.signed();
    pulse.unsureMillis = in.signed();
    pulse.doubted = in.bool();
    pulse.since = in.varint();
    pulse.namedEra = in.signed();
    pulse.namedSeq = in.signed();
    pulse.ties = in.count();
    if (in.bool()) {
      pulse.alarm = Alarm.readFrom(in);
    }
    return pulse;
  }
}
