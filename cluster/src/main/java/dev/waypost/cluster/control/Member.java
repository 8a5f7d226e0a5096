package dev.waypost.cluster.control;

import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;

/// A node of the cluster, whether or not it is running.
///
/// @param rack what fails together with it, or empty if nothing is known to
public record Member(NodeId id, Address address, String rack, State state) {
  public static final Table<Member> TABLE = new Table<>("members", Member.class);

  /// What the administrator wants of a node.
  public enum State {
    ACTIVE,
    /// Gives up its replicas, and stays a member.
    DRAINING,
    /// Gives up its replicas, and is then forgotten.
    LEAVING
  }

  /// Whether the two are different nodes that are known to fail together.
  public boolean sharesRackWith(Member other) {
    return !rack.isEmpty() && rack.equals(other.rack) && !id.equals(other.id);
  }

  public Member withState(State next) {
    return new Member(id, address, rack, next);
  }
}
