package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/// Who a replica is, and what it knows of the group's leader.
///
/// @param led it leads, or has just heard from its leader
/// @param abstains see [Shunned#awaited]. Release 0.4.0 does not say
record ReplicaStanding(
    long incarnation, long term, @Nullable NodeId leader, boolean led, boolean abstains) {

  ByteWriter writeTo(ByteWriter out) {
    return out.i64(incarnation)
        .varint(term)
        .text(leader == null ? "" : leader.text())
        .bool(led)
        .bool(abstains);
  }

  static ReplicaStanding readFrom(ByteReader in) {
    long incarnation = in.i64();
    long term = in.varint();
    String leader = in.text();
    boolean led = in.bool();
    return new ReplicaStanding(
        incarnation,
        term,
        leader.isEmpty() ? null : new NodeId(leader),
        led,
        in.hasMore() && in.bool());
  }
}
