package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import java.util.HashMap;
import java.util.Map;

/// Sets the [Slowness] of busy nodes whose hosts steal their cores. That is no work of a node's
/// own, so it counts in a cold start, a split or an overload too. For one thread.
///
/// Stealing comes and goes, and the others carry a starved node's shards meanwhile. So its figure
/// goes back soon after it has ended. A new control leader leaves that to [Slowness#forgive].
public final class Starvation {
  static final int CALM_LOOKS = 4;

  /// @param before the figure that it had
  private record Starved(double before, int calmLooks) {}

  private final Map<NodeId, Starved> starved = new HashMap<>();

  /// To be called every [Slowness#INTERVAL] under load. Adds the figures that change to `change`.
  public void look(ControlView view, Map<NodeId, NodeReport> reports, Change change) {
    starved.keySet().retainAll(reports.keySet());
    double usual =
        reports.isEmpty() ? 0 : Slowness.median(reports.values(), NodeReport::stolenShare);
    reports.forEach(
        (node, report) -> {
          double known = Slowness.of(view, node);
          double shown = Math.min(Slowness.MOST, (1 - usual) / (1 - report.stolenShare()));
          Starved was = starved.get(node);
          if (report.cpuLoad() >= Slowness.SHORT_OF_TIME
              && report.uptimeMillis() >= Slowness.STARTING.toMillis()
              && shown >= Slowness.LEAST_STEP * known) {
            starved.put(node, new Starved(was == null ? known : was.before, 0));
            change.put(Slowness.TABLE, node.text(), shown);
          } else if (was != null) {
            int calmLooks = shown < Slowness.TRIFLE ? was.calmLooks + 1 : 0;
            starved.put(node, new Starved(was.before, calmLooks));
            if (calmLooks == CALM_LOOKS) {
              starved.remove(node);
              change.put(Slowness.TABLE, node.text(), Math.min(known, was.before));
            }
          }
        });
  }
}
