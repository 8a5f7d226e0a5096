package dev.waypost.cluster.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/// Carries Ratis's messages over the node's peer connections. Ratis loads it by name.
public final class PeerTransport implements RpcType {
  static final String REPLICA_KEY = "replica";

  @Override
  public String name() {
    return PeerTransport.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Calls(this, parameters.getNonNull(REPLICA_KEY, Replica.class));
  }

  private record Calls(RpcType type, Replica replica) implements ServerFactory, RaftServerRpc {
    @Override
    public RpcType getRpcType() {
      return type;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return this;
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      return new PeerAppender(replica, division, leader, follower);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      if (request.getPreVote() && replica.isUnfitToLead()) {
        throw new IOException("this replica lets one that has applied more go first");
      }
      if (!request.getPreVote()) {
        replica.syncVote();
      }
      RequestVoteReplyProto reply =
          call(Wire.Kind.VOTE, request.getServerRequest(), request, RequestVoteReplyProto.parser());
      // Ratis ignores the vote of an empty log, lest it was wiped. A wiped replica is another Voter
      // here, so this is a founder that has had no entry yet, and its vote may be the deciding one.
      return reply.toBuilder().clearLastEntry().build();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      return call(
          Wire.Kind.START_ELECTION,
          request.getServerRequest(),
          request,
          StartLeaderElectionReplyProto.parser());
    }

    private <R> R call(
        Wire.Kind kind, RaftRpcRequestProto route, MessageLite request, Parser<R> parser)
        throws IOException {
      Wire wire = replica.wire();
      Voter to = Voter.of(route.getReplyId());
      var reply = wire.call(to, wire.request(kind, to), request, RatisSettings.CALL_TIMEOUT);
      return Wire.parse(parser, Wire.await(reply));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
      throw new UnsupportedOperationException("PeerAppender sends entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
      throw new UnsupportedOperationException("PeerAppender sends checkpoints");
    }

    /// Peers are found by node id, so Ratis only prints this.
    @Override
    public InetSocketAddress getInetSocketAddress() {
      return new InetSocketAddress(0);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
  }
}
