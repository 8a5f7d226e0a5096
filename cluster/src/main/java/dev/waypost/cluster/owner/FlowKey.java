package dev.waypost.cluster.owner;

import dev.waypost.engine.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;

/// Whose rows a batch holds, and whether they are live or backlog. It decides only who waits.
///
/// @param operator [Tick#EVERYONE] if the batch mixes operators
public record FlowKey(String operator, boolean backlog) {
  private static final int SAMPLED_ROWS = 8;

  /// Looks at valid rows that their sender has had since `sinceMillis`, by the wall clock. Those
  /// that have aged only because we kept them waiting are still live.
  public static FlowKey of(byte[] rows, int offset, int length, long sinceMillis) {
    PositionCursor row = new PositionCursor();
    row.wrap(rows, offset, length);
    boolean mixed = length == 0;
    int oldLessLive = 0;
    for (int i = 0; (i < SAMPLED_ROWS || !mixed) && row.next(); i++) {
      mixed |= !DeviceKey.sameOperator(rows, offset, row.offset());
      if (i < SAMPLED_ROWS) {
        long time = row.timeMillis();
        boolean old = time != Position.ABSENT && time < sinceMillis - Tick.BACKLOG_AGE_MILLIS;
        oldLessLive += old ? 1 : -1;
      }
    }
    return new FlowKey(mixed ? Tick.EVERYONE : DeviceKey.operator(rows, offset), oldLessLive > 0);
  }

  /// For a batch that has just arrived.
  public static FlowKey of(byte[] rows, Origin origin) {
    return of(rows, 0, rows.length, System.currentTimeMillis() - origin.ageMillis());
  }
}
