package dev.waypost.cluster.recompute;

import dev.waypost.cluster.peer.Method;
import dev.waypost.record.Rejudging;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How far a shard's owner has got with a [Job].
///
/// @param judging from 0 to 1, as is `publishing`
/// @param obstacle why its last try failed, if it is to try again
record ShardReport(
    boolean judged,
    boolean published,
    double judging,
    double publishing,
    Rejudging.Counts counts,
    @Nullable String error,
    @Nullable String obstacle) {
  static final Method<String, ShardReport> METHOD =
      new Method<>("recomputation/1", String.class, ShardReport.class);

  static final ShardReport NOT_BEGUN = new ShardReport(false, false, 0, 0, Rejudging.Counts.NONE);

  ShardReport(
      boolean judged,
      boolean published,
      double judging,
      double publishing,
      Rejudging.Counts counts) {
    this(judged, published, judging, publishing, counts, null, null);
  }

  ShardReport waitingFor(@Nullable String cause) {
    return new ShardReport(judged, published, judging, publishing, counts, error, cause);
  }

  static ShardReport failed(String error) {
    return new ShardReport(false, false, 0, 0, Rejudging.Counts.NONE, error, null);
  }

  static Rejudging.Counts sum(List<ShardReport> reports) {
    return reports.stream()
        .map(ShardReport::counts)
        .reduce(Rejudging.Counts.NONE, Rejudging.Counts::plus);
  }
}
