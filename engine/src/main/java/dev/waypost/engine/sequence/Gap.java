package dev.waypost.engine.sequence;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/// The wait for what is missing before a held [Run]. What is left of a gap that is partly filled
/// keeps its wait, so the last few positions of an outage get an outage's, unless they are lost.
///
/// @param behindBacklog whether the position that showed it was backlog
/// @param sides which of the positions on either side of it have come in a backlog
/// @param narrowedAt when the later of those came, or 0 if neither has
public record Gap(Kind kind, long openedAt, boolean behindBacklog, int sides, long narrowedAt) {
  public static final Gap UNOPENED = new Gap(Kind.SMALL, 0, false);

  public static final int BELOW = 1;
  public static final int ABOVE = 2;

  /// Both, as neighbouring rows of one upload.
  public static final int TOGETHER = BELOW | ABOVE | 4;

  /// Our clock saw time pass for all the numbers in it, which matters where there are no times.
  public static final int WATCHED = 8;

  private static final int SIDES_SHIFT = 3;

  public enum Kind {
    SMALL,
    /// It may have a backlog, of which nothing has come.
    SILENT,
    /// Its backlog has begun to come.
    FILLING
  }

  public Gap(Kind kind, long openedAt, boolean behindBacklog) {
    this(kind, openedAt, behindBacklog, 0, 0);
  }

  public Gap atLeast(Kind least) {
    return kind.compareTo(least) >= 0
        ? this
        : new Gap(least, openedAt, behindBacklog, sides, narrowedAt);
  }

  /// One that is awaited for as long as either of two.
  public static @Nullable Gap longerOf(@Nullable Gap one, @Nullable Gap other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    long openedAt = Math.max(one.openedAt, other.openedAt);
    return new Gap(one.kind, openedAt, one.behindBacklog || other.behindBacklog)
        .atLeast(other.kind);
  }

  public Gap reopenedAt(long clock) {
    return new Gap(kind, clock, behindBacklog);
  }

  /// What is left of it once a backlog has brought the position on one side, or both [#TOGETHER].
  public Gap narrowed(int side, long arrivedAt) {
    return new Gap(
        kind, openedAt, behindBacklog, (sides & (BELOW | ABOVE | WATCHED)) | side, arrivedAt);
  }

  public Gap withoutSides() {
    return new Gap(kind, openedAt, behindBacklog, sides & WATCHED, narrowedAt);
  }

  public Gap watched() {
    return new Gap(kind, openedAt, behindBacklog, sides | WATCHED, narrowedAt);
  }

  public boolean has(int side) {
    return (sides & side) == side;
  }

  /// Whether only a few positions are missing, and a backlog has brought those on either side.
  public boolean isLoss(Link link) {
    return has(BELOW | ABOVE) && link.lacksFew();
  }

  void writeTo(ByteWriter out) {
    out.u8(sides << SIDES_SHIFT | kind.ordinal() << 1 | (behindBacklog ? 1 : 0)).signed(openedAt);
    if (sides != 0) {
      out.signed(narrowedAt - openedAt);
    }
  }

  static Gap readFrom(ByteReader in) {
    int flags = in.u8();
    int sides = flags >> SIDES_SHIFT;
    Kind kind = Kind.values()[flags % (1 << SIDES_SHIFT) >> 1];
    long openedAt = in.signed();
    return new Gap(
        kind, openedAt, (flags & 1) != 0, sides, sides == 0 ? 0 : openedAt + in.signed());
  }
}
