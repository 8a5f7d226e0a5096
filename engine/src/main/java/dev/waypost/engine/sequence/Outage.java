package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.FilterState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// An outage that was given up, and what has come of its backlog since.
public final class Outage {
  /// A visit in its backlog that waits for the device to leave a zone's margin.
  ///
  /// @param zone negative once a compaction has dropped it
  /// @param droveOut whether its exit is tentative
  /// @param marginMeters what the backlog's noise asks for. It is 0 under rules before version 7
  public record OpenEnd(int zone, boolean droveOut, float marginMeters) {
    OpenEnd in(int otherZone) {
      return new OpenEnd(otherZone, droveOut, marginMeters);
    }

    /// The second flag is never set under rules before version 7.
    void writeTo(ByteWriter out) {
      out.signed(zone).u8((droveOut ? 1 : 0) | (marginMeters > 0 ? 2 : 0));
      if (marginMeters > 0) {
        out.i32(Float.floatToRawIntBits(marginMeters));
      }
    }

    static OpenEnd readFrom(ByteReader in) {
      int zone = (int) in.signed();
      int flags = in.u8();
      return new OpenEnd(zone, (flags & 1) != 0, flags < 2 ? 0 : Float.intBitsToFloat(in.i32()));
    }
  }

  // Flags as they are saved. Rules before version 6 set only the first.
  private static final int SEEMED_WHOLE = 1;
  private static final int HAS_OPEN_ENDS = 2;
  private static final int WAITED_OUT = 4;

  /// Its place among the device's outages, or 0 for the time before it was first heard.
  public final int serial;

  public final Mark after;

  /// The last position believed before it, with the view that it was judged by.
  public @Nullable Fix previous;

  public final long viewTimeMillis;

  /// What else was known of the device then, as `Outset` packs it.
  public byte @Nullable [] outset;

  /// The first position after it.
  public final Fix next;

  /// The few usable positions after that one, which may show it to be a glitch.
  public final List<Fix> following = new ArrayList<>(0);

  /// When it is forgotten, unless its backlog is coming.
  public final long expiresAt;

  /// What has come of its backlog.
  public final Runs late = new Runs();

  /// Once some has, the judged runs on either side. The first outage has none before it.
  public @Nullable Run from;

  public @Nullable Run to;

  /// Not null while its backlog is being looked through.
  public @Nullable Reading reading;

  /// When the first and the last position came that are yet to be looked through, if any.
  public long firstUnreadAt = Limits.NEVER;

  public long lastUnreadAt;

  /// Its runs have once joined up, and it was read at once.
  public boolean seemedWhole;

  /// The end of the first visit in its backlog that has to wait for an earlier verdict, if any.
  public @Nullable Mark deferred;

  public final List<OpenEnd> openEnds = new ArrayList<>(0);

  /// No visit of its backlog may become an [OpenEnd] any more.
  public boolean hasWaitedOut;

  /// Only the time before a device was first heard has one, and a gap that [was
  /// hidden][#wasHidden].
  @Nullable ExitInquiry inquiry;

  public Outage(
      Mark after,
      int serial,
      @Nullable Fix previous,
      long viewTimeMillis,
      Fix next,
      long expiresAt) {
    this.serial = serial;
    this.after = after;
    this.previous = previous;
    this.viewTimeMillis = viewTimeMillis;
    this.next = next;
    this.expiresAt = expiresAt;
  }

  /// An estimate.
  long heapBytes() {
    return 500
        + (outset == null ? 0 : outset.length)
        + 120L * following.size()
        + 30L * openEnds.size()
        + (reading == null ? 0 : reading.heapBytes())
        + (inquiry == null ? 0 : inquiry.heapBytes())
        + late.heapBytes();
  }

  public ExitInquiry inquiry() {
    inquiry = inquiry == null ? new ExitInquiry() : inquiry;
    return inquiry;
  }

  /// Whether it showed only after the position that follows it had been judged.
  public boolean wasHidden() {
    return serial != 0 && inquiry != null;
  }

  /// Whether some visit in its backlog waits for a look-up.
  public boolean isAsking() {
    return inquiry != null && !inquiry.asked.isEmpty();
  }

  public void defer(Mark exit) {
    deferred = deferred == null || exit.compareTo(deferred) < 0 ? exit : deferred;
  }

  /// Whether its backlog is to be read again when the device has done more.
  public boolean awaitsDevice() {
    return deferred != null || !openEnds.isEmpty();
  }

  /// What is missing of one is a straggler or two, and no backlog.
  public boolean isSmallGap() {
    return serial != 0 && expiresAt - next.arrivedAt < Limits.HOUR;
  }

  /// Its [#openEnds] wait for a day after it, which is as long as any but a small gap is kept.
  public long openUntil() {
    return expiresAt + (isSmallGap() ? Limits.LATE_BACKLOG_MILLIS : 0);
  }

  public boolean hasUnread() {
    return firstUnreadAt != Limits.NEVER;
  }

  /// When its backlog is to be looked through or, with none unread, it is to stop asking or be
  /// forgotten.
  public long deadline() {
    if (isAsking() && !hasUnread()) {
      return inquiry().deadline;
    }
    if (!openEnds.isEmpty() && !hasUnread()) {
      return openUntil();
    }
    return hasUnread()
        ? Math.min(
            lastUnreadAt + Limits.OUTAGE_WAIT_MILLIS, firstUnreadAt + Limits.LONGEST_WAIT_MILLIS)
        : expiresAt + (deferred == null ? 0 : Limits.LATE_BACKLOG_MILLIS);
  }

  /// The track filter's part of the [#outset].
  @Nullable FilterState filter() {
    if (outset == null || previous == null) {
      return null;
    }
    var in = new ByteReader(outset);
    in.varint();
    return new FilterState(
        previous.timeMillis, Stream.generate(in::signed).limit(TrackFilter.LONGS).toList());
  }

  /// Starts the wait for the rest of its backlog again, if we have held that up since the last of
  /// it came. One that is due at once is whole, or is only read again.
  public void waitAgainFrom(long refusedAt) {
    if (hasUnread()
        && refusedAt > lastUnreadAt
        && deadline() > lastUnreadAt + Limits.SMALL_GAP_WAIT_MILLIS) {
      firstUnreadAt = refusedAt;
      lastUnreadAt = refusedAt;
    }
  }

  void writeTo(StateWriter out) {
    after.writeTo(out.bytes);
    out.bytes.varint(serial);
    out.optional(previous, fix -> fix.writeTo(out.bytes));
    out.bytes.signed(viewTimeMillis);
    next.writeAfter(previous == null ? new Fix() : previous, out.bytes);
    out.bytes.signed(expiresAt).varint(Limits.NEVER - firstUnreadAt).signed(lastUnreadAt);
    out.bytes.u8(
        (seemedWhole ? SEEMED_WHOLE : 0)
            | (openEnds.isEmpty() ? 0 : HAS_OPEN_ENDS)
            | (hasWaitedOut ? WAITED_OUT : 0));
    if (!openEnds.isEmpty()) {
      out.each(openEnds, end -> end.writeTo(out.bytes));
    }
    out.optional(deferred, mark -> mark.writeTo(out.bytes));
    out.each(following, fix -> fix.writeAfter(next, out.bytes));
    out.optional(outset, out.bytes::blob);
    late.writeTo(out);
    out.optional(from, run -> run.writeTo(out));
    out.optional(to, run -> run.writeTo(out));
    out.optional(reading, part -> part.writeTo(out));
    out.optional(inquiry, part -> part.writeTo(out));
  }

  static Outage readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Mark after = Mark.readFrom(bytes);
    int serial = bytes.count();
    Fix previous = in.optional(() -> Fix.readFrom(bytes));
    long viewTimeMillis = bytes.signed();
    Fix next = Fix.readAfter(previous == null ? new Fix() : previous, bytes);
    Outage outage = new Outage(after, serial, previous, viewTimeMillis, next, bytes.signed());
    outage.firstUnreadAt = Limits.NEVER - bytes.varint();
    outage.lastUnreadAt = bytes.signed();
    int flags = bytes.u8();
    outage.seemedWhole = (flags & SEEMED_WHOLE) != 0;
    outage.hasWaitedOut = (flags & WAITED_OUT) != 0;
    if ((flags & HAS_OPEN_ENDS) != 0) {
      in.each(() -> outage.openEnds.add(OpenEnd.readFrom(bytes)));
    }
    outage.deferred = in.optional(() -> Mark.readFrom(bytes));
    in.each(() -> outage.following.add(Fix.readAfter(next, bytes)));
    outage.outset = in.optional(bytes::blob);
    outage.late.readFrom(in);
    outage.from = in.optional(() -> Run.readFrom(in));
    outage.to = in.optional(() -> Run.readFrom(in));
    outage.reading = in.optional(() -> Reading.readFrom(in));
    outage.inquiry = in.optional(() -> ExitInquiry.readFrom(in));
    return outage;
  }
}
