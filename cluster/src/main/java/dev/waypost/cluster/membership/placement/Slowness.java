package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/// How much of its processors each node needs for the same work, against the median node's 1, if
/// that has left it short of time. Other nodes count as 1, since a hand-over delays alerts too.
///
/// A sender's request is done when all its shards are, so the busiest owner sets everyone's pace,
/// and the more machines there are, the slower is the slowest. [OwnerBalance] gives it fewer
/// shards. The figures are recorded, and only while some node is short of time, so a calm cluster
/// moves nothing and a new control leader starts from what the last one knew.
public final class Slowness {
  public static final Table<Double> TABLE = new Table<>("slowness", Double.class);

  /// Long enough for a [CpuLoad] to show the last hand-overs.
  public static final Duration INTERVAL = Duration.ofSeconds(12);

  /// With fewer logged in an interval, about 5,000 positions a second, loads are of something else.
  public static final long TELLING_BYTES_A_NODE = 2 << 20;

  private static final Duration STARTING = Duration.ofSeconds(30);
  private static final double SHORT_OF_TIME = 0.85;
  private static final double UNEVEN = 0.1;

  /// Loads are noisy, so a figure moves only this share of the way, and not at all for a trifle.
  private static final double TRUST = 0.6;

  private static final double TRIFLE = 1.12;
  private static final double MOST = 4;

  private Slowness() {}

  static double of(ControlView view, NodeId node) {
    return view.get(TABLE, node.text()).orElse(1.0);
  }

  /// The work of a node that owns so many shards, in shards. Following, relaying and the rest come
  /// to about as much as the usual node's owning.
  static double work(ControlView view, long owned) {
    return owned + (double) view.shardMap().all().size() / view.members().size();
  }

  /// Adds the figures that the reports call for to `change`.
  public static void revise(ControlView view, Map<NodeId, NodeReport> all, Change change) {
    Map<NodeId, NodeReport> reports = new HashMap<>(all);
    reports.values().removeIf(report -> report.uptimeMillis() < STARTING.toMillis());
    DoubleSummaryStatistics loads =
        reports.values().stream().mapToDouble(NodeReport::cpuLoad).summaryStatistics();
    if (loads.getMax() < Math.max(SHORT_OF_TIME, loads.getAverage() + UNEVEN)) {
      return;
    }
    Map<NodeId, Double> costs = new HashMap<>();
    reports.forEach(
        (node, report) -> costs.put(node, report.cpuLoad() / work(view, report.shardsOwned())));
    double median = costs.values().stream().sorted().toList().get(costs.size() / 2);
    if (median > 0) {
      costs.forEach(
          (node, cost) -> {
            double known = of(view, node);
            double error = Math.clamp(cost / median, 1, MOST) / known;
            boolean shortOfTime =
                Objects.requireNonNull(reports.get(node)).cpuLoad() >= SHORT_OF_TIME;
            if (shortOfTime ? error > TRIFLE : error < 1 / TRIFLE) {
              change.put(TABLE, node.text(), known * Math.pow(error, TRUST));
            }
          });
    }
  }
}
