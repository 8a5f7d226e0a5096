package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Run;
import java.util.List;

/// Positions that surely follow each other, or a judged run. A [Way] is made of these.
///
/// @param parts a run for each position, or the judged run alone
/// @param beginsLive whether its first position came as it was taken
/// @param endsLive the same for its last
record Leg(List<Run> parts, boolean beginsLive, boolean endsLive) {
  Run first() {
    return parts.getFirst();
  }

  Run last() {
    return parts.getLast();
  }

  int size() {
    return parts.size();
  }

  boolean isJudged() {
    return first().rows == null;
  }

  boolean isOnePosition() {
    return size() == 1 && first().size == 1;
  }
}
