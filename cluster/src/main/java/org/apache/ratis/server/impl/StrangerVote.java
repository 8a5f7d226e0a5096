package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/// Raft's vote for a candidate that is missing from the voter's own configuration.
///
/// Ratis refuses all such candidates. So a replica that was away while another joined cannot help
/// to elect it, nor be elected by it, and a living majority has no leader. This class lies in
/// Ratis's package because no public method records a vote.
public final class StrangerVote {
  private StrangerVote() {}

  /// Grants and saves the vote if the candidate is a stranger with a longer log, and Raft allows
  /// it. Otherwise nothing changes, and the request is for Ratis to answer.
  public static Optional<RequestVoteReplyProto> grant(
      RaftServer.Division division, RequestVoteRequestProto request) throws IOException {
    RaftServerImpl server = (RaftServerImpl) division;
    ServerState state = server.getState();
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    TermIndex candidateLast = TermIndex.valueOf(request.getCandidateLastEntry());
    long term = request.getCandidateTerm();
    synchronized (server) {
      if (!server.isRunning()
          || state.getRaftConf().containsInConf(candidate)
          || ServerState.compareLog(state.getLastEntry(), candidateLast) >= 0
          || (request.getPreVote() ? hasLeader(server) : !hasVoteLeft(state, term))) {
        return Optional.empty();
      }
      if (!request.getPreVote()) {
        var _ = server.changeToFollowerAndPersistMetadata(term, false, "candidate:" + candidate);
        state.grantVote(candidate);
        state.persistMetadata();
        server.updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE);
      }
      return Optional.of(
          ServerProtoUtils.toRequestVoteReplyProto(
              candidate,
              server.getMemberId(),
              /* success= */ true,
              state.getCurrentTerm(),
              /* shouldShutdown= */ false,
              state.getLastEntry(),
              request.getServerRequest().getCallId()));
    }
  }

  private static boolean hasVoteLeft(ServerState state, long term) {
    return term > state.getCurrentTerm()
        || (term == state.getCurrentTerm() && state.getVotedFor() == null);
  }

  private static boolean hasLeader(RaftServerImpl server) {
    return server.getInfo().isLeader()
        || (server.getState().getLeaderId() != null
            && server
                .getRole()
                .getFollowerState()
                .filter(FollowerState::isCurrentLeaderValid)
                .isPresent());
  }
}
