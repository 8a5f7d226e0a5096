package dev.waypost.cluster.membership.status;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/// Which racks a group cannot do without.
final class Racks {
  private Racks() {}

  /// The named racks without which the voters that are up would be no majority.
  static List<String> critical(ControlView view, Collection<NodeId> voters, Set<NodeId> up) {
    List<String> racks =
        voters.stream()
            .filter(up::contains)
            .map(node -> view.member(node).map(Member::rack).orElse(""))
            .toList();
    if (2 * racks.size() <= voters.size()) {
      return List.of();
    }
    return racks.stream()
        .distinct()
        .filter(rack -> !rack.isEmpty())
        .filter(rack -> 2 * racks.stream().filter(r -> !r.equals(rack)).count() <= voters.size())
        .toList();
  }
}
