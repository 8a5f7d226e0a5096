package dev.waypost.cluster.recompute;

import dev.waypost.cluster.peer.Method;
import dev.waypost.record.Omissions;
import dev.waypost.record.Rejudging;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How far a shard's owner has got with a [Job].
///
/// @param judging from 0 to 1, as is `publishing`
/// @param obstacle why its last try failed, if it is to try again
/// @param omissions what it left unjudged, once it is published. Rules before version 6 tell none
record ShardReport(
    boolean judged,
    boolean published,
    double judging,
    double publishing,
    Rejudging.Counts counts,
    @Nullable String error,
    @Nullable String obstacle,
    @Nullable Omissions omissions) {
  static final Method<String, ShardReport> METHOD =
      new Method<>("recomputation/1", String.class, ShardReport.class);

  static final ShardReport NOT_BEGUN = new ShardReport(false, false, 0, 0, Rejudging.Counts.NONE);

  ShardReport(
      boolean judged,
      boolean published,
      double judging,
      double publishing,
      Rejudging.Counts counts) {
    this(judged, published, judging, publishing, counts, null, null, null);
  }

  ShardReport waitingFor(@Nullable String cause) {
    return new ShardReport(judged, published, judging, publishing, counts, error, cause, omissions);
  }

  static ShardReport publishedWith(@Nullable Omissions omissions) {
    return new ShardReport(true, true, 1, 1, Rejudging.Counts.NONE, null, null, omissions);
  }

  static ShardReport failed(String error) {
    return new ShardReport(false, false, 0, 0, Rejudging.Counts.NONE, error, null, null);
  }

  static Rejudging.Counts sum(List<ShardReport> reports) {
    return reports.stream()
        .map(ShardReport::counts)
        .reduce(Rejudging.Counts.NONE, Rejudging.Counts::plus);
  }
}
