package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import dev.waypost.model.ByteReader;
import org.jspecify.annotations.Nullable;

/// How far a late backlog has been looked through. It may take many ticks.
public final class Reading {
  /// The catalog version when it began.
  public final long version;

  /// The positions that are left.
  public final Backlog rest;

  /// Whether their number can show that the backlog is whole.
  public final boolean countable;

  /// Whether they are in the order of their times. See `HiddenRestart`.
  public final boolean restarted;

  /// How many different ones were taken, and the last.
  public long taken;

  public Mark last = Mark.ORIGIN;

  /// No hole has broken the backlog since the position before the outage.
  public boolean fromStart;

  /// The lowest `seq` that an alert may have.
  public long lowestSeq;

  /// How many of the twin's alerts were left over when they were last looked through.
  public int carried;

  /// The device that the backlog is run through, and those alerts. Null until it is put away.
  public @Nullable Stowed twin;

  public Reading(long version, Backlog rest, boolean countable, boolean restarted) {
    this.version = version;
    this.rest = rest;
    this.countable = countable;
    this.restarted = restarted;
  }

  /// An estimate.
  long heapBytes() {
    return 100 + rest.heapBytes() + (twin == null ? 0 : twin.heapBytes());
  }

  void writeTo(StateWriter out) {
    out.bytes.varint(version);
    rest.writeTo(out);
    out.bytes.bool(countable).bool(restarted).varint(taken).bool(fromStart).signed(lowestSeq);
    last.writeTo(out.bytes.varint(carried));
    out.optional(twin, stowed -> stowed.writeTo(out));
  }

  static Reading readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Reading reading = new Reading(bytes.varint(), Backlog.readFrom(in), bytes.bool(), bytes.bool());
    reading.taken = bytes.varint();
    reading.fromStart = bytes.bool();
    reading.lowestSeq = bytes.signed();
    reading.carried = bytes.count();
    reading.last = Mark.readFrom(bytes);
    reading.twin = in.optional(() -> Stowed.readFrom(in));
    return reading;
  }
}
