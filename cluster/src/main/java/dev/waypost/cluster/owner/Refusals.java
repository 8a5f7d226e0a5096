package dev.waypost.cluster.owner;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import java.util.HashSet;
import java.util.Set;

/// The operators whose devices may have tried in vain to reach a shard since its last entry,
/// because of an outage, a limit or sinks that are too far behind. Each such device gets another
/// turn before it counts as silent. Thread-safe.
final class Refusals {
  private final Set<String> unlogged = new HashSet<>();

  /// A batch was refused whole, with the rows of devices that are not its cause.
  ///
  /// One that a node has merged from many requests says nothing, since the node sends the others
  /// again at once. Under rules that let it, that node reports whom the refusal holds up.
  void onRefused(Origin origin, byte[] rows, ShardEngine engine, Rules rules) {
    if (!Origin.isNamed(origin.sender()) && rules.has(Provision.OUR_DELAYS_CHANGE_NO_ALERT)) {
      return;
    }
    Set<String> operators = new HashSet<>();
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      if (engine.knows(rows, row.offset())) {
        operators.add(row.operator());
      }
    }
    synchronized (this) {
      unlogged.addAll(operators);
    }
  }

  /// Notes whose positions may not get here now. Returns whether that is over for some, which an
  /// entry should say at once, since devices get their time to report from then.
  synchronized boolean look(Set<String> barred) {
    unlogged.addAll(barred);
    return unlogged.size() > barred.size();
  }

  /// For the next entry.
  synchronized Set<String> take() {
    Set<String> taken =
        unlogged.size() > Holdup.MOST_NAMED ? Set.of(Tick.EVERYONE) : Set.copyOf(unlogged);
    unlogged.clear();
    return taken;
  }
}
