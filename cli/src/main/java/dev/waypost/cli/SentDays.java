package dev.waypost.cli;

import static java.util.concurrent.TimeUnit.DAYS;

import dev.waypost.engine.sequence.Times;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/// Counts the rows of a file by device and by the day of their own time, or else of their sending.
final class SentDays {
  private static final long DAY_MILLIS = DAYS.toMillis(1);

  /// By the hash of a device's key plus the day.
  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap();

  void add(PositionWriter rows) {
    long nowMillis = System.currentTimeMillis();
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      long millis = row.timeMillis() == Position.ABSENT ? nowMillis : row.timeMillis();
      counts.addTo(row.keyHash() + Math.floorDiv(millis, DAY_MILLIS), 1);
    }
  }

  /// A device's rows from the day of one time to that of another, but for those whose dates are
  /// plainly wrong.
  long count(String operator, String device, long fromMillis, long toMillis) {
    long hash = DeviceKey.hash(DeviceKey.of(operator, device), 0);
    long count = 0;
    long first = Math.max(fromMillis, System.currentTimeMillis() - Times.LONGEST_SILENCE_MILLIS);
    for (long day = Math.floorDiv(first, DAY_MILLIS);
        day <= Math.floorDiv(toMillis, DAY_MILLIS);
        day++) {
      count += counts.get(hash + day);
    }
    return count;
  }
}
