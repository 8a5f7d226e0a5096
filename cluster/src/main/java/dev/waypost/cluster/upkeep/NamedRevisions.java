package dev.waypost.cluster.upkeep;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.store.AlertLog;
import dev.waypost.store.LateAlerts;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Finds how far a compaction may go, if a shard's visits are to keep their zones' hours, tags and
/// properties. Only a visit that was logged late can name a revision that had ended by then. Each
/// segment is read once. Safe for any thread.
final class NamedRevisions {
  private static final int MOST_SEGMENTS = 200_000;

  /// Both count from the end of the revision that a visit names to the visit's logging.
  ///
  /// @param backlogMillis every horizon leaves room for so much
  /// @param mostMillis a visit that came even later holds nothing back. Otherwise one tracker whose
  ///   clock is years behind would stop all compactions
  record Lateness(long backlogMillis, long mostMillis) {}

  private record Read(SegmentId segment, long backlogMillis) {}

  private final Cache<Read, Long> known =
      Caffeine.newBuilder().maximumSize(MOST_SEGMENTS).executor(Runnable::run).build();

  /// The latest time for a horizon. If `hasTime` fails first, that is 0, and the next call goes on.
  long latestHorizonMillis(
      AlertLog log, Revisions revisions, Lateness lateness, BooleanSupplier hasTime)
      throws IOException {
    var late = new LateAlerts(log, lateness.backlogMillis);
    List<SegmentId> segments = late.segments();
    var latest = new LongAccumulator(Math::min, Long.MAX_VALUE);
    for (int i = 0; i < segments.size(); i++) {
      var read = new Read(segments.get(i), lateness.backlogMillis);
      Long millis = known.getIfPresent(read);
      if (millis == null) {
        if (!hasTime.getAsBoolean()) {
          return 0;
        }
        var own = new LongAccumulator(Math::min, Long.MAX_VALUE);
        late.readSegment(i, holding(own, revisions, lateness));
        millis = own.get();
        known.put(read, millis);
        LockSupport.parkNanos(1); // Virtual threads are not preempted.
      }
      latest.accumulate(millis);
    }
    late.readHead(holding(latest, revisions, lateness));
    return latest.get();
  }

  private static Consumer<LateAlerts.Mention> holding(
      LongAccumulator latest, Revisions revisions, Lateness lateness) {
    return mention -> {
      int shape = shapeOf(mention, revisions);
      long endMillis =
          shape == Revisions.NONE ? Long.MAX_VALUE : Survivors.droppedFromMillis(revisions, shape);
      if (endMillis >= mention.loggedMillis() - lateness.mostMillis) {
        latest.accumulate(endMillis - 1);
      }
    };
  }

  /// A deletion is described by the shape that it ended.
  private static int shapeOf(LateAlerts.Mention mention, Revisions revisions) {
    int shape = revisions.find(mention.operator(), mention.zone(), mention.revision());
    if (shape != Revisions.NONE && revisions.deleted(shape)) {
      while (revisions.previous(shape) != Revisions.NONE
          && (revisions.deleted(shape)
              || revisions.effectiveMillis(shape) > mention.lastInsideMillis())) {
        shape = revisions.previous(shape);
      }
    }
    return shape;
  }
}
