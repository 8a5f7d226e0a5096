package dev.waypost.engine.state;

import static dev.waypost.engine.tick.Limits.LONGEST_WAIT_MILLIS;
import static dev.waypost.engine.tick.Limits.OUTAGE_WAIT_MILLIS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_POSITIONS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_SPAN_MILLIS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_WAIT_MILLIS;

import dev.waypost.engine.sequence.Epochs;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// Positions that are missing between two that came. What is left of a gap that is partly filled
/// keeps its kind and its `openedAt`, so the last few positions of an outage get an outage's wait.
///
/// @param backlog whether the position that showed it was backlog
public record Gap(Mark after, Mark before, Kind kind, long openedAt, boolean backlog) {
  /// Why later positions wait.
  public enum Kind {
    /// The device was first heard at a `seq` above 1.
    FIRST_HEARD,
    SMALL,
    OUTAGE,
    /// The device has no `seq`, and no usual interval yet to measure the gap by.
    UNMEASURED,
    /// An outage's numbers are all there, but it had time for the counter to restart and reach
    /// them.
    RESTART,
    /// An outage of which nothing has come so far. See [Habits#expectsBacklog].
    SILENCE;

    public boolean isOutage() {
      return this == OUTAGE || this == SILENCE;
    }
  }

  /// How many positions lie between two marks. With no `seq`, or one that skips by habit, it is an
  /// estimate from the time between them.
  public static long missing(Device device, Mark after, Mark before) {
    long skipped = skipped(device, after, before);
    if (!Habits.skips(device) || device.has(Device.BY_TIME) || after.isOrigin()) {
      return skipped;
    }
    long spanMillis = before.timeMillis() - after.timeMillis();
    return Math.min(skipped, missingIn(device, spanMillis));
  }

  /// How many a device would have taken between two so far apart. None, until it has an interval.
  static long missingIn(Device device, long spanMillis) {
    long likely = Intervals.likelyMillis(device.intervals());
    return likely == 0 ? 0 : Math.max(0, (spanMillis + likely / 2) / likely - 1);
  }

  /// How many numbers lie between two marks. Across a restart, whose old end nobody knows, that is
  /// at least one. With no `seq` it is an estimate, and one while there is nothing to go by.
  public static long skipped(Device device, Mark after, Mark before) {
    if (after.isOrigin()) {
      return Math.max(0, before.seq() - 1);
    }
    Epochs.Kind reset = resetBetween(device, after, before);
    if (reset == Epochs.Kind.TIE
        || reset == Epochs.Kind.SET_BACK
        || reset == Epochs.Kind.RECOVERY) {
      return 0;
    }
    if (device.has(Device.BY_TIME)) {
      long from = reset == Epochs.Kind.BY_TIME ? after.timeMillis() : after.seq();
      return device.usualIntervalMillis() == 0 ? 1 : missingIn(device, before.seq() - from);
    }
    if (after.epoch() == before.epoch()) {
      return Math.max(0, before.seq() - after.seq() - 1);
    }
    long elapsedMillis = Math.max(0, before.timeMillis() - after.timeMillis());
    long acrossWrap = Epochs.missingAcrossWrap(after.seq(), before.seq(), elapsedMillis);
    return before.epoch() == after.epoch() + 1 && acrossWrap >= 0
        ? acrossWrap
        : Math.max(1, before.seq() - 1);
  }

  public static Epochs.Kind resetBetween(Device device, Mark after, Mark before) {
    return after.epoch() != before.epoch() && device.has(Device.EPOCHS)
        ? device.epochs().kindOf(before.epoch())
        : Epochs.Kind.NONE;
  }

  /// The kind of a gap that has just opened.
  static Kind newKindOf(Device device, Mark after, Mark before) {
    Kind kind = kindOf(device, after, before);
    if (kind == Kind.OUTAGE
        && device.has(Device.BY_TIME)
        && Habits.hadNoFixBetween(device, after, before)) {
      return Kind.SMALL;
    }
    boolean rebooted =
        after.epoch() != before.epoch()
            && !device.has(Device.BY_TIME)
            && mayHideOutage(device, after, before);
    return kind == Kind.OUTAGE || rebooted ? Kind.SILENCE : kind;
  }

  /// Whether a gap that looks small may have a backlog all the same. Its count says little across a
  /// restart or where it is an estimate, and its span says little if the clock was corrected.
  public static boolean mayHideOutage(Device device, Mark after, Mark before) {
    if (kindOf(device, after, before) != Kind.SMALL) {
      return false;
    }
    long spanMillis = before.timeMillis() - after.timeMillis();
    long missing = missing(device, after, before);
    if (missing > SMALL_GAP_POSITIONS) {
      return (double) missing * device.usualIntervalMillis() >= SMALL_GAP_SPAN_MILLIS;
    }
    if (device.has(Device.BY_TIME) || Habits.skips(device)) {
      return spanMillis > Limits.MINUTE;
    }
    return spanMillis >= SMALL_GAP_SPAN_MILLIS
        && missingIn(device, spanMillis) > SMALL_GAP_POSITIONS;
  }

  /// Whether a backlog may come although no position is known to be missing: the device has yet to
  /// show an interval to count by, or was unheard for long enough to count up to the later number
  /// afresh.
  public static boolean mayHideUncounted(
      Device device, Mark after, Mark before, long unheardMillis) {
    long spanMillis = before.timeMillis() - after.timeMillis();
    if (after.isOrigin() || spanMillis < SMALL_GAP_SPAN_MILLIS) {
      return false;
    }
    if (kindOf(device, after, before) == Kind.UNMEASURED) {
      return device.intervals() == 0
          ? spanMillis > Limits.MINUTE
          : missingIn(device, spanMillis) > SMALL_GAP_POSITIONS;
    }
    return !device.has(Device.BY_TIME)
        && after.epoch() == before.epoch()
        && unheardMillis > spanMillis / 2
        && before.mayBeCountedUpToSince(after.timeMillis(), device.usualIntervalMillis());
  }

  /// Whether the counter restarted between two marks, so that nobody knows how many are missing.
  public static boolean hidesCount(Mark after, Mark before) {
    long elapsedMillis = Math.max(0, before.timeMillis() - after.timeMillis());
    return after.epoch() != before.epoch()
        && Epochs.missingAcrossWrap(after.seq(), before.seq(), elapsedMillis) < 0;
  }

  /// Whether nothing has come of an outage that is plainly one. Any other silence is as likely a
  /// tracker that restarts whenever it wakes.
  boolean isUnfilledOutage(Device device) {
    return kind == Kind.SILENCE
        && (after.epoch() == before.epoch() || !mayHideOutage(device, after, before));
  }

  public static Kind kindOf(Device device, Mark after, Mark before) {
    if (after.isOrigin()) {
      return Kind.FIRST_HEARD;
    }
    if (device.has(Device.BY_TIME) && device.usualIntervalMillis() == 0) {
      return Kind.UNMEASURED;
    }
    boolean small =
        missing(device, after, before) <= SMALL_GAP_POSITIONS
            || Math.abs(before.timeMillis() - after.timeMillis()) < SMALL_GAP_SPAN_MILLIS;
    return small ? Kind.SMALL : Kind.OUTAGE;
  }

  /// Whether a position in this gap follows the last before it in number, but so much later that
  /// the device could have counted up to it afresh. Lower numbers may then be yet to come.
  boolean mayHideRestartBelow(Device device, Mark mark) {
    if (!mayHideRestart()
        || device.has(Device.BY_TIME)
        || after.epoch() != before.epoch()
        || mark.seq() != after.seq() + 1
        || after.compareTo(device.lastMark()) != 0
        || after.seq() < Limits.RESET_POSITIONS) {
      return false;
    }
    long intervalMillis = (before.timeMillis() - mark.timeMillis()) / (before.seq() - mark.seq());
    return intervalMillis > 0
        && (mark.timeMillis() - after.timeMillis()) / intervalMillis > after.seq() / 2 + 1;
  }

  /// Whether a position leaves no number missing before the end of this outage, but time for the
  /// device to have counted up to that afresh.
  boolean mayHideRestartAbove(Device device, Mark mark) {
    return mayHideRestart()
        && !device.has(Device.BY_TIME)
        && mark.epoch() == before.epoch()
        && mark.seq() == before.seq() - 1
        && before.mayBeCountedUpToSince(mark.timeMillis(), device.usualIntervalMillis());
  }

  /// After a restart, even an outage may lack only a few numbers.
  private boolean mayHideRestart() {
    return kind.isOutage() || kind == Kind.SMALL;
  }

  /// The same wait for other positions.
  Gap with(Mark newAfter, Mark newBefore, Kind newKind) {
    return new Gap(newAfter, newBefore, newKind, openedAt, backlog);
  }

  /// When it is given up, if the device's backlog last brought something new at `filledAt`.
  long deadline(Device device, long filledAt) {
    long start =
        kind.isOutage() || backlog
            ? Math.max(openedAt, device.operator().backlogRefusedAt)
            : device.waitStart(openedAt);
    long since = Math.max(start, filledAt);
    long end =
        switch (kind) {
          case SMALL, UNMEASURED -> start + SMALL_GAP_WAIT_MILLIS;
          case FIRST_HEARD, RESTART -> since + SMALL_GAP_WAIT_MILLIS;
          case OUTAGE -> since + OUTAGE_WAIT_MILLIS;
          case SILENCE ->
              Habits.expectsBacklog(device) && isUnfilledOutage(device)
                  ? since + OUTAGE_WAIT_MILLIS
                  : start + SMALL_GAP_WAIT_MILLIS;
        };
    return Math.min(end, start + LONGEST_WAIT_MILLIS);
  }

  void writeTo(ByteWriter out) {
    after.writeTo(out);
    before.writeTo(out);
    out.u8(kind.ordinal()).signed(openedAt).bool(backlog);
  }

  static Gap readFrom(ByteReader in) {
    return new Gap(
        Mark.readFrom(in), Mark.readFrom(in), Kind.values()[in.u8()], in.signed(), in.bool());
  }
}
