package dev.waypost.cluster.recompute;

import static java.util.Objects.requireNonNull;

import dev.waypost.cluster.control.Table;
import dev.waypost.record.Omissions;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Rejudging;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A recomputation's row in the control tables. Shards keep nothing of it until it is applied.
///
/// @param counts are filled in when it is done
/// @param error why it has failed
public record Job(
    String id, Recomputation order, State state, Rejudging.Counts counts, @Nullable String error) {
  static final Table<Job> TABLE = new Table<>("recomputations", Job.class);

  private static final String PARTLY_APPLIED = "it may be partly applied, since ";

  public enum State {
    RUNNING,
    DONE,
    APPLYING,
    APPLIED,
    FAILED
  }

  /// Whether the shards are to work on it.
  public boolean isUnderWay() {
    return state == State.RUNNING || state == State.APPLYING;
  }

  boolean isOver() {
    return state == State.APPLIED || state == State.FAILED;
  }

  /// Whether applying it would begin something. One that failed half-way can be finished.
  boolean awaitsApplying() {
    return state == State.DONE || (error != null && error.startsWith(PARTLY_APPLIED));
  }

  Job in(State next) {
    return new Job(id, order, next, counts, null);
  }

  /// What becomes of it, given a report from every shard.
  Job after(List<ShardReport> reports) {
    for (ShardReport report : reports) {
      if (report.error() != null) {
        String partly = state == State.APPLYING ? PARTLY_APPLIED : "";
        return new Job(id, order, State.FAILED, counts, partly + report.error());
      }
    }
    if (state == State.RUNNING && reports.stream().allMatch(ShardReport::judged)) {
      return new Job(id, order, State.DONE, ShardReport.sum(reports), null);
    }
    return state == State.APPLYING && reports.stream().allMatch(ShardReport::published)
        ? new Job(id, order, State.APPLIED, countsOnceApplied(reports), null)
        : this;
  }

  /// Applying has judged the period anew, so it says what is left unjudged. The halves of a shard
  /// that has split since both tell the same.
  private Rejudging.Counts countsOnceApplied(List<ShardReport> reports) {
    return reports.stream().anyMatch(report -> report.omissions() == null)
        ? counts
        : counts.with(
            reports.stream()
                .map(report -> requireNonNull(report.omissions()))
                .distinct()
                .reduce(Omissions.NONE, Omissions::plus));
  }
}
