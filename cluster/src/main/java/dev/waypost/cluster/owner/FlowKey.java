package dev.waypost.cluster.owner;

import dev.waypost.engine.tick.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Whose rows a batch holds, and whether they are live or backlog. It decides who waits, and what
/// counts as our delay. Times are the cluster's: by one fast clock, all live rows would be backlog.
///
/// @param operator [Tick#EVERYONE] if the batch mixes operators
public record FlowKey(String operator, boolean backlog) {
  /// No stall that waits stand for is longer.
  public static final Duration LONGEST_GATHERING = Duration.ofMinutes(15);

  /// For valid rows that have just reached us.
  public static FlowKey of(byte[] rows, int offset, int length, long nowMillis) {
    return new FlowKey(operatorOf(rows, offset, length), wereOld(rows, offset, length, nowMillis));
  }

  /// For a sender's batch that was closed at `closedMillis`. Positions that have aged only because
  /// we kept them waiting are still live.
  ///
  /// A batch may have gathered for minutes while we stalled. So its rows count as backlog only if
  /// none was live at its closing, or most came after a row that is much newer.
  public static FlowKey ofBatch(byte[] rows, long closedMillis) {
    Ages ages = new Ages(closedMillis);
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      ages.add(row);
    }
    return ages.keyOf(rows);
  }

  /// [#ofBatch] a row at a time, for a caller that walks the rows anyway.
  public static final class Ages {
    private final long closedMillis;
    private long newestMillis;
    private boolean anyLive;
    private int oldLessLive;

    public Ages(long closedMillis) {
      this.closedMillis = closedMillis;
      newestMillis = closedMillis - LONGEST_GATHERING.toMillis();
    }

    public void add(PositionCursor row) {
      anyLive |= !isOld(row, closedMillis);
      oldLessLive += isOld(row, newestMillis) ? 1 : -1;
      if (row.timeMillis() != Position.ABSENT
          && row.timeMillis() < closedMillis + Tick.BACKLOG_AGE_MILLIS) {
        newestMillis = Math.max(newestMillis, Math.min(row.timeMillis(), closedMillis));
      }
    }

    /// For the batch whose rows have all been added.
    public FlowKey keyOf(byte[] rows) {
      return new FlowKey(operatorOf(rows, 0, rows.length), !anyLive || oldLessLive > 0);
    }
  }

  /// For a batch that the node which read it has looked at.
  static FlowKey of(byte[] rows, Origin origin) {
    return new FlowKey(operatorOf(rows, 0, rows.length), origin.backlog());
  }

  /// Whether a sender of this batch, and of one `before` it, mixes operators.
  public boolean mixes(@Nullable FlowKey before) {
    return operator.equals(Tick.EVERYONE) || (before != null && !before.operator.equals(operator));
  }

  /// Whether most of the rows were backlog already at that time.
  public static boolean wereOld(byte[] rows, int offset, int length, long thenMillis) {
    PositionCursor row = new PositionCursor();
    row.wrap(rows, offset, length);
    int oldLessLive = 0;
    while (row.next()) {
      oldLessLive += isOld(row, thenMillis) ? 1 : -1;
    }
    return oldLessLive > 0;
  }

  /// Whether any of the rows that a cursor has yet to reach is no backlog.
  public static boolean anyIsLive(PositionCursor row, long nowMillis) {
    while (row.next()) {
      if (!isOld(row, nowMillis)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOld(PositionCursor row, long nowMillis) {
    return row.timeMillis() != Position.ABSENT
        && row.timeMillis() < nowMillis - Tick.BACKLOG_AGE_MILLIS;
  }

  private static String operatorOf(byte[] rows, int offset, int length) {
    int end = offset + length;
    for (int at = offset; at < end; at = PositionCursor.endOfRow(rows, at, end)) {
      if (!DeviceKey.sameOperator(rows, offset, at)) {
        return Tick.EVERYONE;
      }
    }
    return length == 0 ? Tick.EVERYONE : DeviceKey.operator(rows, offset);
  }
}
