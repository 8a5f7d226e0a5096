package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.ByteReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftConfiguration;

/// Finds an index that no acknowledged write lies beyond, with no trust in clocks.
///
/// Ratis's own read index skips the round trip if the commit index has not moved since the last
/// read, so a leader that is cut off would go on answering until it noticed.
final class ReadBarrier {
  private ReadBarrier() {}

  /// Completes once this replica has applied every entry committed before the call.
  static CompletableFuture<Void> pass(Replica replica) {
    NodeId leader = replica.standing().leader();
    if (leader == null) {
      return failedFuture(new NotLeaderException(replica.name() + " has no leader"));
    }
    CompletableFuture<Long> index =
        leader.equals(replica.self().node())
            ? confirmedIndex(replica)
            : replica
                .wire()
                .call(Wire.Kind.READ_INDEX, Wire.anyOn(leader), replica.timeouts().most())
                .thenApply(ByteReader::signed);
    return index
        .thenCompose(replica::awaitApplied)
        .orTimeout(
            replica.timeouts().stretch(RatisSettings.CALL_TIMEOUT).toMillis(),
            TimeUnit.MILLISECONDS)
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw new NotLeaderException(
                    "this replica of " + replica.name() + " cannot confirm that it is current");
              }
              return null;
            },
            RaftHost.BACKGROUND);
  }

  /// The leader's commit index, once a majority has said that it knows of no later term.
  static CompletableFuture<Long> confirmedIndex(Replica replica) {
    long term = replica.term();
    boolean leading = replica.isLeader();
    long index = replica.division().getRaftLog().getLastCommittedIndex();
    if (!leading || replica.term() != term) {
      return failedFuture(replica.notLeader());
    }
    RaftConfiguration configuration = replica.division().getRaftConf();
    List<Voter> current = Voter.allOf(configuration.getCurrentPeers());
    List<Voter> previous = Voter.allOf(configuration.getPreviousPeers());
    Set<Voter> agreed = ConcurrentHashMap.newKeySet();
    CompletableFuture<Long> confirmed = new CompletableFuture<>();
    CompletableFuture<?>[] answers =
        Stream.concat(current.stream(), previous.stream())
            .distinct()
            .map(
                voter ->
                    replica
                        .wire()
                        .standingOf(voter)
                        .thenAccept(
                            standing -> {
                              if (standing.term() <= term
                                  && agreed.add(voter)
                                  && isMajority(agreed, current)
                                  && isMajority(agreed, previous)) {
                                confirmed.complete(index);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(answers)
            .whenComplete((_, _) -> confirmed.completeExceptionally(replica.notLeader()));
    return confirmed;
  }

  /// See [RaftGroup#isUnopposed].
  static boolean isUnopposed(Replica replica) {
    long sinceNanos = System.nanoTime() - RatisSettings.ELECTION_MIN.toNanos();
    Set<Voter> agreed = new HashSet<>(Set.of(replica.self()));
    for (Follower follower : replica.followers()) {
      if (follower.askedNanos() - sinceNanos > 0) {
        agreed.add(follower.voter());
      }
    }
    RaftConfiguration configuration = replica.division().getRaftConf();
    return replica.isLeader()
        && isMajority(agreed, Voter.allOf(configuration.getCurrentPeers()))
        && isMajority(agreed, Voter.allOf(configuration.getPreviousPeers()));
  }

  private static boolean isMajority(Set<Voter> agreed, List<Voter> voters) {
    return voters.isEmpty() || voters.stream().filter(agreed::contains).count() > voters.size() / 2;
  }
}
