package dev.waypost.cluster.owner;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import org.jspecify.annotations.Nullable;

/// Whose rows a batch holds, and whether they are live or backlog. It decides who waits, and what
/// counts as our delay. Times are the cluster's: by one fast clock, all live rows would be backlog.
///
/// @param operator [Tick#EVERYONE] if the batch mixes operators
public record FlowKey(String operator, boolean backlog) {
  /// For valid rows that have just reached us.
  public static FlowKey of(byte[] rows, int offset, int length, long nowMillis) {
    return new FlowKey(operatorOf(rows, offset, length), wereOld(rows, offset, length, nowMillis));
  }

  /// For a sender's next batch. Positions that have aged only because we kept them waiting are
  /// still live, unless they waited behind that sender's own backlog.
  ///
  /// @param wasBacklog whether the sender's last batch was
  public static FlowKey after(boolean wasBacklog, byte[] rows, long ageMillis, long nowMillis) {
    return new FlowKey(
        operatorOf(rows, 0, rows.length),
        (wasBacklog && ageMillis > Holdup.PROMPT.toMillis())
            || wereOld(rows, 0, rows.length, nowMillis - ageMillis));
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
    PositionCursor row = new PositionCursor();
    row.wrap(rows, offset, length);
    while (row.next()) {
      if (!DeviceKey.sameOperator(rows, offset, row.offset())) {
        return Tick.EVERYONE;
      }
    }
    return length == 0 ? Tick.EVERYONE : DeviceKey.operator(rows, offset);
  }
}
