package dev.waypost.engine.sequence;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Arrays;

/// The block of a [Backlog] that is being filled. Its bytes are those that will be sealed or saved,
/// but a lone position is not encoded.
final class Tail {
  private static final byte[] LONE = {};

  /// Room for half a block of a sound tracker's positions.
  private static final int GROWTH_BYTES = 416;

  private final Fix last;
  private byte[] bytes = LONE;
  private int length;
  private int size = 1;

  private long lowestEpoch;
  private long lowestSeq;
  private long lowestMillis;
  private long lowestSerial;

  Tail(Fix fix) {
    last = fix.copy();
    setLowest(fix);
  }

  private void setLowest(Fix fix) {
    lowestEpoch = fix.epoch;
    lowestSeq = fix.seq;
    lowestMillis = fix.timeMillis;
    lowestSerial = fix.serial;
  }

  int size() {
    return size;
  }

  Mark lowest() {
    return new Mark(lowestEpoch, lowestSeq, lowestMillis);
  }

  long lowestSerial() {
    return lowestSerial;
  }

  /// The one that was added first.
  Fix first() {
    return size == 1 ? last : Fix.readFrom(new ByteReader(bytes, 0, length));
  }

  void add(Fix fix) {
    if (size == 1) {
      bytes = new byte[Fix.MOST_BYTES + GROWTH_BYTES];
      length = last.put(bytes, 0);
    } else if (bytes.length - length < Fix.MOST_BYTES) {
      bytes = Arrays.copyOf(bytes, bytes.length + GROWTH_BYTES);
    }
    length = fix.putAfter(last, bytes, length);
    last.set(fix);
    if (Mark.compare(fix.epoch, fix.seq, lowestEpoch, lowestSeq) < 0) {
      setLowest(fix);
    }
    size++;
  }

  byte[] encode() {
    if (size > 1) {
      return Arrays.copyOf(bytes, length);
    }
    var out = new ByteWriter(Fix.MOST_BYTES);
    last.writeTo(out);
    return out.toByteArray();
  }

  Sheet decode(Sheet into) {
    return size == 1 ? into.read(last) : into.read(bytes, length);
  }

  /// An estimate.
  long heapBytes() {
    return 64L + Fix.HEAP_BYTES + (size == 1 ? 0 : 16 + bytes.length);
  }

  /// Reads its own fields at depth 0, and else what they refer to. See `ReadAhead`.
  long touch(int depth) {
    return depth == 0 || size == 1 ? length : last.epoch + last.serial + bytes[length - 1];
  }
}
