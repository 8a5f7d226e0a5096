package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// One member of a group: a node, and one life of its replica's folder. A folder that starts blank
/// draws a new incarnation, so it can never vote or acknowledge in the name of the one it replaces.
public record Voter(NodeId node, long incarnation) {
  /// The incarnation of the replicas that found a group from nothing.
  static final long FOUNDER = 0;

  public static Voter founder(NodeId node) {
    return new Voter(node, FOUNDER);
  }

  public static void writeAll(ByteWriter out, List<Voter> voters) {
    out.varint(voters.size());
    voters.forEach(voter -> out.text(voter.node.text()).i64(voter.incarnation));
  }

  public static List<Voter> readAll(ByteReader in) {
    List<Voter> voters = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      voters.add(new Voter(new NodeId(in.text()), in.i64()));
    }
    return List.copyOf(voters);
  }

  static Voter of(RaftPeerId id) {
    String text = id.toString();
    int dot = text.lastIndexOf('.');
    return new Voter(
        new NodeId(text.substring(0, dot)), Long.parseUnsignedLong(text.substring(dot + 1), 16));
  }

  static Voter of(ByteString id) {
    return of(RaftPeerId.valueOf(id));
  }

  static List<Voter> allOf(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> of(peer.getId())).toList();
  }

  RaftPeerId peerId() {
    return RaftPeerId.valueOf(toString());
  }

  RaftPeer peer() {
    return RaftPeer.newBuilder().setId(peerId()).build();
  }

  @Override
  public String toString() {
    return node + "." + Long.toHexString(incarnation);
  }
}
