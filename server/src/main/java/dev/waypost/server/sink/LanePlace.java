package dev.waypost.server.sink;

import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.feed.FeedCursor.Run;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import java.util.List;

/// The part of a feed cursor that lies in one shard.
record LanePlace(List<Run> runs) {
  static LanePlace of(String cursor, SlotRange slots) {
    return new LanePlace(List.copyOf(FeedCursor.parse(cursor).runs(slots)));
  }

  boolean isPast(long stamp) {
    return runs.stream().allMatch(run -> run.place().stamp() > stamp);
  }

  long oldestStamp() {
    return runs.stream().mapToLong(run -> run.place().stamp()).reduce(Long.MAX_VALUE, Math::min);
  }

  /// This place, moved on wherever it is not past a stamp.
  LanePlace past(long stamp) {
    return new LanePlace(
        runs.stream()
            .map(
                run ->
                    run.place().stamp() > stamp
                        ? run
                        : new Run(run.slots(), AlertPlace.after(stamp)))
            .toList());
  }

  LanePlace with(SlotRange slots, AlertPlace next) {
    return new LanePlace(
        runs.stream().map(run -> run.slots().equals(slots) ? new Run(slots, next) : run).toList());
  }

  /// A cursor that is here in this shard, and where another is elsewhere.
  String within(String other) {
    FeedCursor cursor = FeedCursor.parse(other);
    for (Run run : runs) {
      cursor = cursor.with(run.slots(), run.place());
    }
    return cursor.toString();
  }
}
