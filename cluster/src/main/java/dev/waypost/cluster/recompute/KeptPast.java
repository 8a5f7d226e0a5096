package dev.waypost.cluster.recompute;

import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.DroppedPeriods;
import dev.waypost.store.SegmentId;
import org.jspecify.annotations.Nullable;

/// How much of an operator's past can be judged again.
///
/// @param historyFromMillis from when on retention has dropped no position or visit
/// @param zonesFromMillis from when on the catalog knows which of the operator's revisions applied
/// @param throughMillis all that has been acknowledged was logged by then
public record KeptPast(long historyFromMillis, long zonesFromMillis, long throughMillis) {
  static final Method<String, KeptPast> METHOD =
      new Method<>("kept-past/1", String.class, KeptPast.class);

  /// A time that is further ahead than this is from a wrong clock.
  static final long MOST_AHEAD_MILLIS = 60_000;

  static KeptPast of(Shard shard, String operator) {
    var dropped = new DroppedPeriods(shard.history(), shard.notes());
    return new KeptPast(
        Math.max(
            dropped.completeFromMillis(SegmentId.Kind.POSITIONS, operator),
            dropped.completeFromMillis(SegmentId.Kind.ALERTS, operator)),
        shard.zones().wholeFromMillis(operator),
        shard.withEngine(_ -> throughMillis(shard)));
  }

  private static long throughMillis(Shard shard) {
    long nowMillis = shard.history().lastMicros() / 1000;
    long editMillis = shard.zones().editTimeMillis(shard.catalogVersion());
    return editMillis - nowMillis > MOST_AHEAD_MILLIS ? nowMillis : Math.max(nowMillis, editMillis);
  }

  KeptPast and(KeptPast other) {
    return new KeptPast(
        Math.max(historyFromMillis, other.historyFromMillis),
        Math.max(zonesFromMillis, other.zonesFromMillis),
        Math.max(throughMillis, other.throughMillis));
  }

  public long fromMillis() {
    return Math.max(historyFromMillis, zonesFromMillis);
  }

  /// Why a period that begins then cannot be judged, or null if it can.
  public @Nullable String objectionTo(long periodFromMillis) {
    if (periodFromMillis < historyFromMillis) {
      return "retention has dropped some of this period";
    }
    return periodFromMillis < zonesFromMillis
        ? "the zones of this period are no longer all kept"
        : null;
  }
}
