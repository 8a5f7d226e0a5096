package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.model.ByteReader;
import java.util.ArrayList;
import java.util.List;

/// The counter resets that we inferred for one device, which tell the epoch of any position from
/// its time. Our epoch is the sender's, if it gives one, plus the resets before the position.
final class Epochs {
  /// The last values of the counters that can wrap.
  private static final long[] LAST_SEQS = {0xffffL, 0xffff_ffffL};

  /// A steady counter may jump this far, and a further [#POSITIONS_PER_SECOND] while unheard.
  private static final long PLAUSIBLE_JUMP = 100;

  private static final long POSITIONS_PER_SECOND = 10;

  /// Epochs are kept in 32 bits, and a sender's that go up and down would add up to more. From here
  /// on they rise only by the resets that we infer.
  private static final long LAST_FOLLOWED = 3L << 30;

  /// `before` is the top of the old epoch and `first` the earliest position known in the new one.
  private record Reset(Mark before, Mark first, long oldOffset, long offset) {
    boolean precedes(Fix fix, Mark top) {
      if (fix.epoch > Math.max(before.epoch() - oldOffset, first.epoch() - offset)) {
        return true;
      }
      if (fix.byTime) {
        return fix.seq > before.seq() || before.seq() - fix.seq > Math.abs(fix.seq - top.seq());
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
      return fix.seq == top.seq() + 1 && Timeline.isWild(fix.timeMillis, top.timeMillis());
    }
  }

  private final List<Reset> resets = new ArrayList<>(1);

  static long plausibleJump(long elapsedMillis) {
    return PLAUSIBLE_JUMP + elapsedMillis * POSITIONS_PER_SECOND / Limits.SECOND;
  }

  /// How many positions a counter skipped if it wrapped between two values, or -1 if it cannot
  /// have.
  static long missingAcrossWrap(long seq, long laterSeq, long elapsedMillis) {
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
  void begin(Mark top, Fix first, long judgedEpoch) {
    long epoch = top.epoch() + 1;
    long offset = first.epoch == ABSENT ? offset() + 1 : epoch - first.epoch;
    resets.add(new Reset(top, new Mark(epoch, first.seq, first.timeMillis), offset(), offset));
    while (resets.size() > 1 && resets.get(1).first.epoch() <= judgedEpoch) {
      resets.removeFirst();
    }
  }

  /// Our epoch for a position that still has the sender's.
  long epochOf(Fix fix, Mark top) {
    for (int i = resets.size() - 1; i >= 0; i--) {
      Reset reset = resets.get(i);
      if (reset.precedes(fix, top)) {
        long newest = i + 1 < resets.size() ? resets.get(i + 1).before.epoch() : top.epoch();
        boolean followed =
            fix.epoch != ABSENT && fix.epoch + reset.offset <= Math.max(LAST_FOLLOWED, newest);
        long epoch = followed ? fix.epoch + reset.offset : newest;
        if (epoch == reset.first.epoch() && isEarliest(fix, reset)) {
          Mark first = new Mark(epoch, fix.seq, fix.timeMillis);
          resets.set(i, new Reset(reset.before, first, reset.oldOffset, reset.offset));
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

  /// The device's clock now reads `timeMillis`, which must not make its positions look old.
  void clockSetBack(long timeMillis) {
    resets.replaceAll(
        reset ->
            reset.first.timeMillis() <= timeMillis
                ? reset
                : new Reset(
                    reset.before,
                    new Mark(reset.first.epoch(), reset.first.seq(), timeMillis),
                    reset.oldOffset,
                    reset.offset));
  }

  void writeTo(StateWriter out) {
    out.each(
        resets,
        reset -> {
          reset.before.writeTo(out.bytes);
          reset.first.writeTo(out.bytes);
          out.bytes.signed(reset.oldOffset).signed(reset.offset);
        });
  }

  static Epochs readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Epochs epochs = new Epochs();
    in.each(
        () ->
            epochs.resets.add(
                new Reset(
                    Mark.readFrom(bytes), Mark.readFrom(bytes), bytes.signed(), bytes.signed())));
    return epochs;
  }
}
