package dev.waypost.cluster.raft;

import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.impl.HandOverEnd;
import org.apache.ratis.server.impl.StrangerVote;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Changes who votes in a group, and who leads it.
final class VoterChanges {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CAUGHT_UP = Duration.ofMillis(250);
  private static final int CATCH_UP_TRIES = 8;

  private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);

  private final Replica replica;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private final Object offering = new Object();
  private @Nullable RaftConfiguration considered;

  VoterChanges(Replica replica) {
    this.replica = replica;
  }

  static LogEntryProto entry(TermIndex at, List<Voter> voters) {
    RaftConfigurationProto.Builder configuration = RaftConfigurationProto.newBuilder();
    voters.forEach(voter -> configuration.addPeers(voter.peer().getRaftPeerProto()));
    return LogEntryProto.newBuilder()
        .setTerm(at.getTerm())
        .setIndex(at.getIndex())
        .setConfigurationEntry(configuration)
        .build();
  }

  CompletableFuture<Void> setVoters(List<NodeId> nodes) {
    return change(currentPeers(), nodes);
  }

  /// Swaps in the replicas that have started blank where voters used to be.
  void refresh() {
    if (refreshing.compareAndSet(false, true)) {
      List<RaftPeer> current = currentPeers();
      var _ =
          change(current, Voter.allOf(current).stream().map(Voter::node).toList())
              .whenComplete(
                  (_, failure) -> {
                    LOG.debug("Refreshed the voters of {}", replica.name(), failure);
                    refreshing.set(false);
                  });
    }
  }

  CompletableFuture<Void> transferLeadership(NodeId node) {
    return inBackground(
        () -> {
          Voter voter =
              voterOn(node, currentPeers())
                  .orElseThrow(() -> new IOException(node + " does not vote in " + replica.name()));
          awaitCaughtUp(voter);
          transferTo(voter);
        });
  }

  /// Brings a follower's log up to date and has it stand for election, whatever it has to apply.
  CompletableFuture<Void> handOver(Voter voter) {
    return inBackground(() -> transferTo(voter));
  }

  private void transferTo(Voter voter) throws IOException {
    RaftClientReply reply = offerLead(voter);
    // An election that has begun may outlast the offer.
    long deadline = System.nanoTime() + RatisSettings.CALL_TIMEOUT.toNanos();
    while (replica.standing().leader() == null && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(RatisSettings.PULSE.toNanos());
    }
    if (!voter.node().equals(replica.standing().leader())) {
      replica.check(reply);
    }
  }

  /// Entries are refused meanwhile, for an election's time at most.
  private RaftClientReply offerLead(Voter voter) throws IOException {
    synchronized (offering) {
      try {
        return replica
            .server()
            .transferLeadership(
                new TransferLeadershipRequest(
                    ClientId.randomId(),
                    replica.self().peerId(),
                    replica.groupId(),
                    0,
                    voter.peerId(),
                    replica.timeouts().most().toMillis()));
      } finally {
        HandOverEnd.now(replica.division());
      }
    }
  }

  /// Has a follower apply all that it has yet to, and then what came meanwhile, until that is
  /// little. The group would stand still for as long as it had any left.
  private void awaitCaughtUp(Voter voter) throws IOException {
    for (int tries = 0; tries < CATCH_UP_TRIES; tries++) {
      long startNanos = System.nanoTime();
      Wire.await(replica.wire().call(Wire.Kind.CATCH_UP, voter, CATCH_UP_TIMEOUT));
      if (System.nanoTime() - startNanos < CAUGHT_UP.toNanos()) {
        return;
      }
    }
    throw new IOException(voter + " cannot catch up with " + replica.name());
  }

  /// Appends a configuration of this replica alone, as if a leader of a later term had sent it.
  void forceAlone() throws IOException {
    TermIndex last = replica.lastEntry();
    TermIndex at = TermIndex.valueOf(replica.term() + 1, last == null ? 0 : last.getIndex() + 1);
    AppendEntriesRequestProto.Builder request =
        asIfFromLeader(new Voter(new NodeId("override"), 0), at.getTerm())
            .addEntries(entry(at, List.of(replica.self())));
    if (last != null) {
      request.setPreviousLog(last.toProto());
    }
    AppendEntriesReplyProto reply = replica.server().appendEntries(request.build());
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      throw new IOException(replica.name() + " changed meanwhile; try again");
    }
    standOnlyIfVoter();
  }

  RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    allowVoteFor(Voter.of(request.getServerRequest().getRequestorId()));
    Optional<RequestVoteReplyProto> granted = StrangerVote.grant(replica.division(), request);
    return granted.isPresent() ? granted.get() : replica.server().requestVote(request);
  }

  /// On the leader: the index before which entries may go to that follower.
  ///
  /// Ratis does not let a leaving replica stand, and it would vote for none with a shorter log. So
  /// from the change on, it gets only what some follower that stays already has.
  long endOfLogFor(FollowerInfo follower, LeaderState leader, RaftConfiguration known) {
    long end = replica.division().getRaftLog().getNextIndex();
    if (votesIn(known, follower.getId())
        || leader.isFollowerBootstrapping(follower)
        || known.getCurrentPeers().stream()
            .allMatch(p -> p.getId().equals(replica.self().peerId()))) {
      return end;
    }
    return replica.appenders().stream()
        .filter(appender -> votesIn(known, appender.getFollowerId()))
        .mapToLong(appender -> Math.min(appender.getFollower().getMatchIndex() + 1, end))
        .max()
        .orElse(0);
  }

  /// Ratis lets a replica that is joining or leaving vote only once a leader has spoken to it. If
  /// the leader dies during the change, the next one may need that very vote.
  private void allowVoteFor(Voter candidate) throws IOException {
    if (replica.division().getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
      replica.server().appendEntries(asIfFromLeader(candidate, replica.term()).build());
      standOnlyIfVoter();
    }
  }

  /// Ratis closes a replica that stands for election without being among the voters that it knows.
  /// Called after whatever may have changed them.
  synchronized void standOnlyIfVoter() throws IOException {
    RaftConfiguration known = replica.division().getRaftConf();
    if (known.equals(considered)
        || replica.division().getInfo().getLifeCycleState() != LifeCycle.State.RUNNING) {
      return;
    }
    RaftPeerId self = replica.self().peerId();
    ClientId client = ClientId.randomId();
    replica
        .server()
        .leaderElectionManagement(
            votesIn(known, self)
                ? LeaderElectionManagementRequest.newResume(client, self, replica.groupId(), 0)
                : LeaderElectionManagementRequest.newPause(client, self, replica.groupId(), 0));
    considered = known;
  }

  private AppendEntriesRequestProto.Builder asIfFromLeader(Voter leader, long term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(leader.peerId().toByteString())
                .setReplyId(replica.self().peerId().toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(replica.groupId())))
        .setLeaderTerm(term)
        .setLeaderCommit(-1);
  }

  /// Goes one node at a time, newcomers first, so that any old majority meets any new one. Ratis's
  /// joint consensus does not ensure that: a new leader drops the old voters before it has
  /// committed anything.
  private CompletableFuture<Void> change(List<RaftPeer> current, List<NodeId> nodes) {
    return inBackground(
        () -> {
          List<RaftPeer> wanted = new ArrayList<>();
          for (NodeId node : nodes) {
            wanted.add(resolve(node, current).peer());
          }
          List<RaftPeer> voters =
              step(
                  current,
                  Voter.allOf(current).stream()
                      .map(voter -> voterOn(voter.node(), wanted).orElse(voter).peer()));
          for (RaftPeer joining : wanted) {
            voters = step(voters, Stream.concat(voters.stream(), Stream.of(joining)).distinct());
          }
          for (RaftPeer leaving : List.copyOf(voters)) {
            if (!wanted.contains(leaving)) {
              voters = step(voters, voters.stream().filter(peer -> !peer.equals(leaving)));
            }
          }
        });
  }

  /// Returns the new voters once they are committed. With no difference, it only checks that this
  /// replica leads and that no other change is under way.
  private List<RaftPeer> step(List<RaftPeer> current, Stream<RaftPeer> voters) throws IOException {
    List<RaftPeer> next = voters.toList();
    if (!next.equals(current)) {
      LOG.info("Changing the voters of {} to {}", replica.name(), Voter.allOf(next));
    }
    SetConfigurationRequest.Arguments change =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(current)
            .setListenersInCurrentConf(List.of())
            .setServersInNewConf(next)
            .build();
    var request =
        new SetConfigurationRequest(
            ClientId.randomId(), replica.self().peerId(), replica.groupId(), 0, change);
    boolean feedsNewcomer =
        replica.appenders().stream()
            .map(appender -> appender.voter().peer())
            .anyMatch(peer -> next.contains(peer) && !current.contains(peer));
    try {
      replica.check(replica.server().setConfiguration(request));
    } catch (IllegalStateException e) {
      // A leader that was elected amid a removal goes on feeding that replica. Ratis 3.3.0 then
      // fails half-way through adding it again, and takes no other change in that term.
      if (feedsNewcomer) {
        replica.fail(e);
      }
      throw e;
    }
    return next;
  }

  /// The replica that the node runs now or, if it does not say, the voter it has been.
  private Voter resolve(NodeId node, List<RaftPeer> current) throws IOException {
    try {
      ReplicaStanding standing = Wire.await(replica.wire().standingOf(Wire.anyOn(node)));
      return new Voter(node, standing.incarnation());
    } catch (IOException e) {
      return voterOn(node, current).orElseThrow(() -> e);
    }
  }

  private List<RaftPeer> currentPeers() {
    return List.copyOf(replica.division().getRaftConf().getCurrentPeers());
  }

  private static boolean votesIn(RaftConfiguration configuration, RaftPeerId id) {
    return configuration.getCurrentPeers().stream().anyMatch(peer -> peer.getId().equals(id));
  }

  private static Optional<Voter> voterOn(NodeId node, Collection<RaftPeer> peers) {
    return Voter.allOf(peers).stream().filter(voter -> voter.node().equals(node)).findAny();
  }

  private interface Change {
    void run() throws IOException;
  }

  private static CompletableFuture<Void> inBackground(Change change) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            change.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        RaftHost.BACKGROUND);
  }
}
