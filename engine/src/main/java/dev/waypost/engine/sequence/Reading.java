package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Stowed;
import dev.waypost.model.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// How far a late backlog has been looked through. It may take many ticks.
public final class Reading {
  /// The catalog version when it began.
  public final long version;

  /// The runs that are left, in order, each with the epoch that it is read in.
  public final Deque<Run> rest = new ArrayDeque<>();

  /// No position is missing from them.
  public boolean whole;

  /// The last position that was taken, as it was sent, or else the run before the outage.
  public @Nullable Run last;

  /// The place in the sequence that it was given.
  public Mark lastMark = Mark.ORIGIN;

  /// How many of the twin's alerts were left over when they were last looked through.
  public int carried;

  /// The device that the backlog is run through, and those alerts. Null until it is put away.
  public @Nullable Stowed twin;

  public Reading(long version) {
    this.version = version;
  }

  /// An estimate. The positions are shared with the outage.
  long heapBytes() {
    return 300 + 500L * rest.size() + (twin == null ? 0 : twin.heapBytes());
  }

  void writeTo(StateWriter out) {
    out.bytes.varint(version);
    out.each(rest, run -> run.writeTo(out));
    out.optional(last, run -> run.writeTo(out));
    lastMark.writeTo(out.bytes.bool(whole).varint(carried));
    out.optional(twin, stowed -> stowed.writeTo(out));
  }

  static Reading readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Reading reading = new Reading(bytes.varint());
    in.each(() -> reading.rest.add(Run.readFrom(in)));
    reading.last = in.optional(() -> Run.readFrom(in));
    reading.whole = bytes.bool();

    reading.carried = bytes.count();
    reading.lastMark = Mark.readFrom(bytes);
    reading.twin = in.optional(() -> Stowed.sealed(in.blocks().next(), in.spill()));
    return reading;
  }
}
