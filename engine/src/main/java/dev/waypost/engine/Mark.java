package dev.waypost.engine;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// A place in a device's sequence, with the time of the position there. The time plays no part in
/// the order.
record Mark(long epoch, long seq, long timeMillis) implements Comparable<Mark> {
  /// Before a device's first position.
  static final Mark ORIGIN = new Mark(-1, 0, 0);

  /// After every position.
  static final Mark END = new Mark(Long.MAX_VALUE, 0, 0);

  static int compare(long epoch, long seq, long otherEpoch, long otherSeq) {
    return epoch != otherEpoch ? Long.compare(epoch, otherEpoch) : Long.compare(seq, otherSeq);
  }

  @Override
  public int compareTo(Mark other) {
    return compare(epoch, seq, other.epoch, other.seq);
  }

  boolean isOrigin() {
    return epoch < 0;
  }

  void writeTo(ByteWriter out) {
    out.signed(epoch).signed(seq).signed(timeMillis);
  }

  static Mark readFrom(ByteReader in) {
    return new Mark(in.signed(), in.signed(), in.signed());
  }
}
