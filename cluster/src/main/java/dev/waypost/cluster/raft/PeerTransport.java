package dev.waypost.cluster.raft;

import dev.waypost.model.ByteReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/// Carries Ratis's messages over the node's peer connections. Ratis loads it by name.
public final class PeerTransport implements RpcType {
  static final String REPLICA_KEY = "replica";
  private static final Duration FIRST_LOOK = Duration.ofMillis(10);
  private static final Duration LONGEST_LOOK = Duration.ofMillis(80);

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
      requireElected(division);
      return new PeerAppender(replica, division, leader, follower);
    }

    /// Ratis decides that it has won and takes office in two steps, and a later election can come
    /// between them. It makes its appenders before it logs or sends anything as the leader.
    private void requireElected(RaftServer.Division division) {
      long term = division.getInfo().getCurrentTerm();
      RaftConfiguration known = division.getRaftConf();
      List<Voter> previous = Voter.allOf(known.getPreviousPeers());
      // A lone voter that is adding a second needs no vote.
      List<Voter> voters =
          previous.equals(List.of(replica.self()))
              ? previous
              : Voter.allOf(known.getCurrentPeers());
      if (!division.getInfo().isLeaderReady()
          && !replica.ballot().hasWon(term, replica.self(), voters)) {
        var failure = new IllegalStateException("it did not win the election of term " + term);
        replica.fail(failure);
        throw failure;
      }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      Voter elector = Voter.of(request.getServerRequest().getReplyId());
      replica.requireElector(elector);
      if (!replica.isAllSynced()) {
        throw new IOException("this replica has entries that it has yet to sync");
      }
      if (!request.getPreVote()
          && !replica.ballot().cast(request.getCandidateTerm(), replica.self())) {
        throw new IOException("this replica has voted for another in that term");
      }
      ElectionTimer.endHaste(replica.division());
      if (!request.getPreVote()) {
        replica.timeouts().onCandidacy(request.getCandidateTerm());
      }
      long askedNanos = System.nanoTime();
      var call = send(Wire.Kind.VOTE, request.getServerRequest(), request);
      var _ =
          call.thenRun(
              () ->
                  replica.timeouts().onVoteAfter(Duration.ofNanos(System.nanoTime() - askedNanos)));
      awaitWhileCandidate(call);
      RequestVoteReplyProto reply = Wire.parse(RequestVoteReplyProto.parser(), Wire.await(call));
      if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
        replica.ballot().onGranted(request.getCandidateTerm(), elector);
      }
      // Ratis ignores the vote of an empty log, lest it was wiped. A wiped replica is another Voter
      // here, so this is a founder that has had no entry yet, and its vote may be the deciding one.
      return reply.toBuilder().clearLastEntry().build();
    }

    /// A candidate that votes for another answers only once its own calls have ended, and one to a
    /// frozen node would last until the other's election had timed out.
    private void awaitWhileCandidate(CompletableFuture<?> call) throws IOException {
      CountDownLatch ended = new CountDownLatch(1);
      var _ = call.whenComplete((_, _) -> ended.countDown());
      try {
        for (long nanos = FIRST_LOOK.toNanos();
            !ended.await(nanos, TimeUnit.NANOSECONDS);
            nanos = Math.min(2 * nanos, replica.timeouts().stretch(LONGEST_LOOK).toNanos())) {
          if (!replica.division().getInfo().isCandidate()) {
            throw new IOException("this round of the election is over");
          }
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("this round of the election is over");
      }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      var call = send(Wire.Kind.START_ELECTION, request.getServerRequest(), request);
      return Wire.parse(StartLeaderElectionReplyProto.parser(), Wire.await(call));
    }

    private CompletableFuture<ByteReader> send(
        Wire.Kind kind, RaftRpcRequestProto route, MessageLite request) {
      Wire wire = replica.wire();
      Voter to = Voter.of(route.getReplyId());
      return wire.call(
          to,
          wire.request(kind, to),
          request,
          replica.timeouts().stretch(RatisSettings.CALL_TIMEOUT));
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
