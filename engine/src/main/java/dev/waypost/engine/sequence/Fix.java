package dev.waypost.engine.sequence;

import static dev.waypost.model.Halves.high;
import static dev.waypost.model.Halves.low;
import static dev.waypost.model.Halves.pair;
import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.model.Varints.putSigned;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Varints;

/// One position on its way through the engine. Instances are reused, so whoever keeps one keeps a
/// [#copy].
public final class Fix {
  /// The size of what [#store] keeps.
  public static final int WORDS = 8;

  private static final Fix ZERO = new Fix();

  /// What one takes of the heap.
  public static final int HEAP_BYTES = 112;

  /// The room that [#putAfter] needs: for its flags, and 13 numbers.
  static final int MOST_BYTES = 1 + 13 * Varints.MOST_BYTES;

  /// The sender's epoch or [dev.waypost.model.Position#ABSENT], until the order stage sets ours.
  public long epoch;

  public long seq;

  /// As sent, until `Timeline` has made sense of it.
  public long timeMillis;

  public int latE7;
  public int lonE7;
  public int accuracyDm;

  /// It may be a [GuessedSpeed].
  public int speedDmps;

  /// The time is the device's, not the time of arrival.
  public boolean ownTime;

  /// There was no `seq` of any use, so the time stands in for it.
  public boolean byTime;

  /// The device had been keeping our time, and this time agrees with our clock too.
  public boolean vouched;

  /// The device had been keeping our time, and this time is far in our future.
  public boolean refuted;

  /// It is the first to show our time, and the one before came in its turn with another.
  public boolean corrected;

  /// The time may fire lingers and bring dated revisions into force. Set by `Timeline`.
  public boolean trusted;

  /// When it came, by its operator's clock.
  public long arrivedAt;

  /// The same by the wall clock, or 0 if that has not been kept.
  public long wallMillis;

  /// The last catalog version whose undated revisions govern it.
  public long undatedVersion;

  /// The device's time in given-up gaps so far, as `Device.unobservedDs`. Set by `Timeline`.
  public int unobservedDs;

  /// What rounding has left of that, in milliseconds.
  public byte unobservedRest;

  /// Its turn in the order of arrival, so that the first of two copies wins.
  public long serial;

  /// Acted on at arrival, and not kept.
  public long floor;

  /// The same for the time of the row just before it, if that was of its device.
  public long previousMillis = ABSENT;

  public void read(PositionBatch batch, int row, long wallMillis) {
    this.wallMillis = wallMillis;
    ownTime = batch.timeMillis(row) != ABSENT;
    byTime = batch.seq(row) == ABSENT;
    timeMillis = ownTime ? batch.timeMillis(row) : wallMillis;
    seq = byTime ? timeMillis : batch.seq(row);
    epoch = batch.epoch(row);
    floor = batch.floor(row);
    latE7 = batch.latE7(row);
    lonE7 = batch.lonE7(row);
    accuracyDm = batch.accuracyDm(row);
    speedDmps = batch.speedDmps(row);
    // A held position is saved with these, so they must not be left over from another.
    trusted = false;
    unobservedDs = 0;
    unobservedRest = 0;
    serial = 0;
  }

  /// Has the time stand in for a `seq` that is no use.
  public void ignoreCounter() {
    floor = floor != ABSENT && floor >= seq ? timeMillis : ABSENT;
    seq = timeMillis;
    byTime = true;
  }

  public int statedDmps() {
    return GuessedSpeed.unmark(speedDmps);
  }

  public Mark mark() {
    return new Mark(epoch, seq, timeMillis);
  }

  public int compareTo(Mark mark) {
    return Mark.compare(epoch, seq, mark.epoch(), mark.seq());
  }

  public Fix copy() {
    Fix copy = new Fix();
    copy.set(this);
    return copy;
  }

  public void set(Fix other) {
    epoch = other.epoch;
    seq = other.seq;
    timeMillis = other.timeMillis;
    latE7 = other.latE7;
    lonE7 = other.lonE7;
    accuracyDm = other.accuracyDm;
    speedDmps = other.speedDmps;
    ownTime = other.ownTime;
    byTime = other.byTime;
    trusted = other.trusted;
    vouched = other.vouched;
    refuted = other.refuted;
    corrected = other.corrected;
    arrivedAt = other.arrivedAt;
    wallMillis = other.wallMillis;
    undatedVersion = other.undatedVersion;
    unobservedDs = other.unobservedDs;
    unobservedRest = other.unobservedRest;
    serial = other.serial;
  }

  /// Keeps all that matters once a position has been taken in sequence.
  public void store(long[] words, int at) {
    words[at] = epoch;
    words[at + 1] = seq;
    words[at + 2] = timeMillis;
    words[at + 3] = pair(latE7, lonE7);
    words[at + 4] = pair(accuracyDm, speedDmps);
    words[at + 5] = arrivedAt;
    words[at + 6] = undatedVersion;
    words[at + 7] = pair(unobservedDs, unobservedRest << 8 | flags());
  }

  public void load(long[] words, int at) {
    epoch = words[at];
    seq = words[at + 1];
    timeMillis = words[at + 2];
    latE7 = high(words[at + 3]);
    lonE7 = low(words[at + 3]);
    accuracyDm = high(words[at + 4]);
    speedDmps = low(words[at + 4]);
    arrivedAt = words[at + 5];
    undatedVersion = words[at + 6];
    unobservedDs = high(words[at + 7]);
    unobservedRest = (byte) (low(words[at + 7]) >> 8);
    setFlags(low(words[at + 7]));
    serial = 0;
    wallMillis = 0;
  }

  private int flags() {
    int clock = (vouched ? 16 : 0) | (refuted ? 32 : 0) | (corrected ? 128 : 0);
    return (ownTime ? 1 : 0) | (byTime ? 2 : 0) | (trusted ? 4 : 0) | clock;
  }

  private void setFlags(int flags) {
    ownTime = (flags & 1) != 0;
    byTime = (flags & 2) != 0;
    trusted = (flags & 4) != 0;
    vouched = (flags & 16) != 0;
    refuted = (flags & 32) != 0;
    corrected = (flags & 128) != 0;
  }

  public void writeTo(ByteWriter out) {
    writeAfter(ZERO, out);
  }

  public static Fix readFrom(ByteReader in) {
    return readAfter(ZERO, in);
  }

  static void readFrom(ByteReader in, Fix into) {
    readAfter(ZERO, in, into);
  }

  /// Writes the differences from `base`: about 12 bytes after a neighbour.
  public void writeAfter(Fix base, ByteWriter out) {
    out.reserve(MOST_BYTES);
    out.extendTo(putAfter(base, out.array(), out.size()));
  }

  /// As [#writeTo], into room for [#MOST_BYTES]. Returns where it ends.
  int put(byte[] bytes, int at) {
    return putAfter(ZERO, bytes, at);
  }

  /// The same for [#writeAfter].
  int putAfter(Fix base, byte[] bytes, int from) {
    long driftMillis = (wallMillis - base.wallMillis) - (arrivedAt - base.arrivedAt);
    boolean hasRare =
        epoch != base.epoch
            || driftMillis != 0
            || undatedVersion != base.undatedVersion
            || unobservedDs != base.unobservedDs
            || serial != base.serial + 1;
    bytes[from] = (byte) (flags() | (hasRare ? 8 : 0) | (unobservedRest != 0 ? 64 : 0));
    int at = putSigned(bytes, from + 1, seq - base.seq);
    at = putSigned(bytes, at, timeMillis - base.timeMillis);
    at = putSigned(bytes, at, latE7 - base.latE7);
    at = putSigned(bytes, at, lonE7 - base.lonE7);
    at = putSigned(bytes, at, accuracyDm - base.accuracyDm);
    at = putSigned(bytes, at, speedDmps - base.speedDmps);
    at = putSigned(bytes, at, arrivedAt - base.arrivedAt);
    if (hasRare) {
      at = putSigned(bytes, at, epoch - base.epoch);
      at = putSigned(bytes, at, undatedVersion - base.undatedVersion);
      at = putSigned(bytes, at, (long) unobservedDs - base.unobservedDs);
      at = putSigned(bytes, at, serial - base.serial - 1);
      at = putSigned(bytes, at, driftMillis);
    }
    return unobservedRest == 0 ? at : putSigned(bytes, at, unobservedRest);
  }

  public static Fix readAfter(Fix base, ByteReader in) {
    return readAfter(base, in, new Fix());
  }

  /// The same into another instance, which it returns.
  public static Fix readAfter(Fix base, ByteReader in, Fix fix) {
    fix.set(base);
    int flags = in.u8();
    fix.setFlags(flags);
    fix.seq += in.signed();
    fix.timeMillis += in.signed();
    fix.latE7 += (int) in.signed();
    fix.lonE7 += (int) in.signed();
    fix.accuracyDm += (int) in.signed();
    fix.speedDmps += (int) in.signed();
    fix.arrivedAt += in.signed();
    fix.wallMillis += fix.arrivedAt - base.arrivedAt;
    fix.serial++;
    if ((flags & 8) != 0) {
      fix.epoch += in.signed();
      fix.undatedVersion += in.signed();
      fix.unobservedDs += (int) in.signed();
      fix.serial += in.signed();
      fix.wallMillis += in.signed();
    }
    fix.unobservedRest = (flags & 64) != 0 ? (byte) in.signed() : 0;
    return fix;
  }
}
