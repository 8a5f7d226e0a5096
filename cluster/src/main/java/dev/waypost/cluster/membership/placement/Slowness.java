package dev.waypost.cluster.membership.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/// How much of its processors each node needs for the same work, against the median node's 1, if
/// that has left it short of time. Other nodes count as 1, since a hand-over delays alerts too.
///
/// A sender's request is done when all its shards are, so the busiest owner sets everyone's pace,
/// and the more machines there are, the slower is the slowest. [OwnerBalance] gives it fewer
/// shards. A node is short of time if its shards are late while most others' are not, or if its
/// cores are nearly full before anyone is late. The figures are recorded, and rise only while some
/// node is short of time, so a calm cluster moves nothing and a new control leader starts from what
/// the last one knew.
public final class Slowness {
  public static final Table<Double> TABLE = new Table<>("slowness", Double.class);

  /// Long enough for a [CpuLoad] to show the last hand-overs.
  public static final Duration INTERVAL = Duration.ofSeconds(12);

  public static final Duration GRUDGE = Duration.ofMinutes(10);

  /// With fewer logged in an interval, about 5,000 positions a second, loads are of something else.
  public static final long TELLING_BYTES_A_NODE = 2 << 20;

  static final Duration STARTING = Duration.ofSeconds(30);

  /// After a restart of all nodes one is the last to catch up, whatever their speeds.
  private static final Duration CATCHING_UP = Duration.ofSeconds(90);

  static final double SHORT_OF_TIME = 0.85;
  private static final double UNEVEN = 0.1;

  // Shares of the time for which a node's shards were late.
  private static final double LATE = 0.5;
  private static final double PROMPT = 0.2;

  /// Full cores do not show by how much they are too few, and a node may be late with idle ones.
  static final double LEAST_STEP = 1.25;

  /// Loads are noisy, so a figure moves only this share of the way, and not at all for a trifle.
  private static final double TRUST = 0.6;

  static final double TRIFLE = 1.12;
  static final double MOST = 4;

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
  ///
  /// @param overloaded whether some node has lately been. Loads then say little by themselves
  public static void revise(
      ControlView view, Map<NodeId, NodeReport> all, boolean overloaded, Change change) {
    Map<NodeId, NodeReport> reports = new HashMap<>(all);
    reports.values().removeIf(report -> report.uptimeMillis() < STARTING.toMillis());
    Set<NodeId> late = lateAmong(view, reports);
    DoubleSummaryStatistics loads =
        reports.values().stream().mapToDouble(NodeReport::cpuLoad).summaryStatistics();
    if (late.isEmpty()
        && (overloaded || loads.getMax() < Math.max(SHORT_OF_TIME, loads.getAverage() + UNEVEN))) {
      return;
    }
    double median = median(reports.values(), report -> cost(view, report));
    if (median == 0) {
      return;
    }
    reports.forEach(
        (node, report) -> {
          double known = of(view, node);
          double error = Math.clamp(cost(view, report) / median, 1, MOST) / known;
          double step = Math.pow(error, TRUST);
          if (late.contains(node)) {
            if (known < MOST) {
              change.put(TABLE, node.text(), Math.min(MOST, known * Math.max(step, LEAST_STEP)));
            }
          } else if (report.cpuLoad() >= SHORT_OF_TIME
              ? (error > TRIFLE && !overloaded)
              : (error < 1 / TRIFLE && report.lateShare() < PROMPT)) {
            change.put(TABLE, node.text(), known * step);
          }
        });
  }

  /// Lowers the figures of the nodes that have time to spare and are no longer that slow. It is for
  /// every [#GRUDGE], since a node that was late for no visible cause may be so again.
  public static void forgive(ControlView view, Map<NodeId, NodeReport> reports, Change change) {
    double median = reports.isEmpty() ? 0 : median(reports.values(), each -> cost(view, each));
    reports.forEach(
        (node, report) -> {
          double shown = median == 0 ? 1 : Math.max(1, cost(view, report) / median);
          if (report.cpuLoad() < SHORT_OF_TIME
              && report.lateShare() < PROMPT
              && shown * TRIFLE < of(view, node)) {
            change.put(TABLE, node.text(), shown);
          }
        });
  }

  /// One that owns more than it should, as after a failover, may be late for that alone.
  private static Set<NodeId> lateAmong(ControlView view, Map<NodeId, NodeReport> reports) {
    if (reports.isEmpty() || median(reports.values(), NodeReport::lateShare) >= PROMPT) {
      return Set.of();
    }
    Map<NodeId, Long> placed =
        view.shardMap().all().stream()
            .collect(groupingBy(shard -> shard.replicas().getFirst(), counting()));
    Map<NodeId, NodeReport> late = new HashMap<>(reports);
    late.entrySet()
        .removeIf(
            each ->
                each.getValue().lateShare() < LATE
                    || each.getValue().uptimeMillis() < CATCHING_UP.toMillis()
                    || each.getValue().shardsOwned() > placed.getOrDefault(each.getKey(), 0L));
    return late.keySet();
  }

  private static double cost(ControlView view, NodeReport report) {
    return report.cpuLoad() / work(view, report.shardsOwned());
  }

  static double median(Collection<NodeReport> reports, ToDoubleFunction<NodeReport> of) {
    return reports.stream().mapToDouble(of).sorted().toArray()[reports.size() / 2];
  }
}
