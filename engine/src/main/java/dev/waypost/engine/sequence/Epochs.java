package dev.waypost.engine.sequence;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.ByteReader;
import java.util.ArrayList;
import java.util.List;

/// The counter resets that we inferred for one device, which tell the epoch of any position from
/// its time. Our epoch is the sender's, if it gives one, plus the resets before the position.
public final class Epochs {
  /// Why an epoch began.
  public enum Kind {
    /// The counter wrapped or restarted.
    RESTART,
    /// The counter is no use, so the time is the sequence.
    BY_TIME,
    /// It is of use again.
    RECOVERY,
    /// The counter and the clock have both stuck. Each new place is then an epoch.
    TIE,
    /// The device went back to earlier times or, with none, earlier numbers. See `Relapse`.
    SET_BACK,
    /// No epoch began: the counter jumped ahead.
    NONE
  }

  /// Counters that wrap have at least this many values.
  public static final long WRAP = 0x10000;

  /// How far a counter may jump that is not known to go up by one, besides a step each millisecond.
  public static final long SPARSE_JUMP = 1 << 20;

  /// A counter that was no use must go up this often in a row to be used again.
  private static final int RECOVERY_STEPS = 32;

  /// The last values of the counters that can wrap.
  private static final long[] LAST_SEQS = {0xffffL, 0xffff_ffffL};

  /// A steady counter may jump this far, and a further [#POSITIONS_PER_SECOND] while unheard.
  private static final long PLAUSIBLE_JUMP = 100;

  private static final long POSITIONS_PER_SECOND = 10;

  /// Epochs are kept in 32 bits, and a sender's that go up and down would add up to more. From here
  /// on they rise only by the resets that we infer.
  private static final long LAST_FOLLOWED = 3L << 30;

  /// `before` is the top of the old epoch and `first` the earliest position known in the new one,
  /// in which any `seq` is ignored if `byTime`.
  private record Reset(
      Mark before, Mark first, long oldOffset, long offset, Kind kind, boolean byTime) {
    Reset from(Mark newFirst) {
      return new Reset(before, newFirst, oldOffset, offset, kind, byTime);
    }

    boolean precedes(Fix fix, Mark top) {
      if (fix.epoch > Math.max(before.epoch() - oldOffset, first.epoch() - offset)) {
        return true;
      }
      long seq = byTime && fix.ownTime ? fix.timeMillis : fix.seq;
      return switch (kind) {
        case SET_BACK -> true; // [Repeats] knows those from before.
        case TIE -> seq >= first.seq() && (!fix.ownTime || fix.timeMillis >= first.timeMillis());
        case BY_TIME, RECOVERY ->
            fix.timeMillis > before.timeMillis() || fix.timeMillis >= first.timeMillis();
        case RESTART, NONE -> restartPrecedes(fix, seq, top);
      };
    }

    private boolean restartPrecedes(Fix fix, long seq, Mark top) {
      if (fix.byTime || byTime) {
        return seq > before.seq() || before.seq() - seq > Math.abs(seq - top.seq());
      }
      if (!fix.ownTime) {
        return top.epoch() > first.epoch() || fix.seq - top.seq() <= before.seq() / 2;
      }
      if (fix.timeMillis >= first.timeMillis()) {
        return true;
      }
      if (fix.timeMillis > before.timeMillis()) {
        return fix.seq < first.seq();
      }
      return fix.seq == top.seq() + 1 && Times.isWild(fix.timeMillis, top.timeMillis());
    }
  }

  private final List<Reset> resets = new ArrayList<>(1);

  /// While the counter is ignored: its last value, and how often in a row it has gone up.
  private long ignoredSeq;

  private int rises;

  public static long plausibleJump(long elapsedMillis) {
    return PLAUSIBLE_JUMP + elapsedMillis * POSITIONS_PER_SECOND / Limits.SECOND;
  }

  /// How many positions a counter skipped if it wrapped between two values, or -1 if it cannot
  /// have.
  public static long missingAcrossWrap(long seq, long laterSeq, long elapsedMillis) {
    for (long last : LAST_SEQS) {
      if (seq <= last) {
        long missing = last - seq + laterSeq;
        return missing <= Math.min(plausibleJump(elapsedMillis), last / 2) ? missing : -1;
      }
    }
    return -1;
  }

  /// What is added to the sender's epoch since the last reset.
  long offset() {
    return resets.isEmpty() ? 0 : resets.getLast().offset;
  }

  /// Starts the epoch after `top`'s with a position that still has the sender's epoch.
  public void begin(Mark top, Fix first, Kind kind, boolean byTime, long judgedEpoch) {
    long epoch = top.epoch() + 1;
    long offset = first.epoch == ABSENT ? offset() + 1 : epoch - first.epoch;
    Mark start = new Mark(epoch, first.seq, first.timeMillis);
    resets.add(new Reset(top, start, offset(), offset, kind, byTime));
    rises = 0;
    while (resets.size() > 1 && resets.get(1).first.epoch() <= judgedEpoch) {
      resets.removeFirst();
    }
  }

  /// Whether a position is of a count between the last restart and the one before: it is timed
  /// between the two, with a number that neither can have had then.
  public boolean hidesCountOf(Fix fix) {
    Reset last = resets.getLast();
    return last.kind == Kind.RESTART
        && !last.byTime
        && isEarliest(fix, last)
        && fix.seq >= last.first.seq()
        && fix.seq <= last.before.seq();
  }

  /// Forgets the last reset, in order to [#begin] two in its place.
  public void undo() {
    resets.removeLast();
  }

  /// Why an epoch began, if that is remembered.
  public Kind kindOf(long epoch) {
    for (int i = resets.size() - 1; i >= 0 && resets.get(i).first.epoch() >= epoch; i--) {
      if (resets.get(i).first.epoch() == epoch) {
        return resets.get(i).kind;
      }
    }
    return Kind.NONE;
  }

  /// Notes the `seq` of a new position, and returns whether an ignored counter is of use again.
  public boolean countsSteadily(long seq, long longestJump) {
    if (!resets.getLast().byTime) {
      return false;
    }
    rises =
        seq > ignoredSeq && seq - ignoredSeq <= longestJump
            ? Math.min(rises + 1, RECOVERY_STEPS)
            : 0;
    ignoredSeq = seq;
    return rises == RECOVERY_STEPS;
  }

  /// Our epoch for a position that still has the sender's. If that epoch ignores the counter, the
  /// position's time becomes its `seq`.
  public long epochOf(Fix fix, Mark top) {
    for (int i = resets.size() - 1; i >= 0; i--) {
      Reset reset = resets.get(i);
      if (reset.precedes(fix, top)) {
        long newest = i + 1 < resets.size() ? resets.get(i + 1).before.epoch() : top.epoch();
        boolean followed =
            fix.epoch != ABSENT && fix.epoch + reset.offset <= Math.max(LAST_FOLLOWED, newest);
        long epoch = followed ? fix.epoch + reset.offset : newest;
        if (reset.byTime && fix.ownTime && !fix.byTime) {
          fix.ignoreCounter();
        }
        if (epoch == reset.first.epoch() && isEarliest(fix, reset)) {
          resets.set(i, reset.from(new Mark(epoch, fix.seq, fix.timeMillis)));
        }
        return epoch;
      }
    }
    Reset oldest = resets.getFirst();
    long epoch = fix.epoch == ABSENT ? oldest.before.epoch() : fix.epoch + oldest.oldOffset;
    return Math.min(epoch, oldest.before.epoch());
  }

  private static boolean isEarliest(Fix fix, Reset reset) {
    return fix.ownTime
        && fix.timeMillis < reset.first.timeMillis()
        && fix.timeMillis > reset.before.timeMillis();
  }

  /// The device's clock now reads `timeMillis`, which must not make its positions look old. Epochs
  /// after `epoch` began later, so their times stand.
  public void clockSetBack(long timeMillis, long epoch) {
    resets.replaceAll(
        reset ->
            reset.first.timeMillis() <= timeMillis || reset.first.epoch() > epoch
                ? reset
                : reset.from(new Mark(reset.first.epoch(), reset.first.seq(), timeMillis)));
  }

  public void writeTo(StateWriter out) {
    out.each(
        resets,
        reset -> {
          reset.before.writeTo(out.bytes);
          reset.first.writeTo(out.bytes);
          out.bytes
              .signed(reset.oldOffset)
              .signed(reset.offset)
              .u8(reset.kind.ordinal())
              .bool(reset.byTime);
        });
    out.bytes.signed(ignoredSeq).varint(rises);
  }

  public static Epochs readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Epochs epochs = new Epochs();
    in.each(
        () ->
            epochs.resets.add(
                new Reset(
                    Mark.readFrom(bytes),
                    Mark.readFrom(bytes),
                    bytes.signed(),
                    bytes.signed(),
                    Kind.values()[bytes.u8()],
                    bytes.bool())));
    epochs.ignoredSeq = bytes.signed();
    epochs.rises = bytes.count();
    return epochs;
  }
}
