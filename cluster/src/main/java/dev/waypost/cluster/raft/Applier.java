package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.CheckpointFile.Header;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Ratis's view of a [Machine]. Ratis keeps an entry on the heap until it is told that the entry is
/// applied, so this says so at once, except of the leader's own, and leaves the work to an
/// [ApplyLoop].
final class Applier extends BaseStateMachine {
  /// The reply to an entry that nobody here waits for, or that was passed over in stopping.
  private static final Message NOT_APPLIED = Message.valueOf("not applied");

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  /// Replicas that disagree on who should lead must not pass the group round for ever.
  private static final Duration BETWEEN_HAND_OVERS = Duration.ofMillis(400);

  private final Replica replica;
  private final ApplyLoop loop;
  private volatile RaftConfigurationProto membership;
  private volatile List<Voter> members;
  private long handedOverNanos = System.nanoTime() - BETWEEN_HAND_OVERS.toNanos();
  private long handedOverTerm;
  private CompletableFuture<Void> handOver = completedFuture(null);

  Applier(Replica replica, @Nullable Header checkpoint, LogEntryProto membership)
      throws IOException {
    this.replica = replica;
    this.membership = membership.getConfigurationEntry();
    members = membersOf(this.membership);
    loop = new ApplyLoop(replica, checkpoint, membership);
    if (checkpoint != null) {
      setLastAppliedTermIndex(checkpoint.last());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A machine may reply with the same bytes.
  static boolean isNotApplied(Message reply) {
    return reply == NOT_APPLIED;
  }

  ApplyLoop loop() {
    return loop;
  }

  /// The last configuration committed.
  RaftConfigurationProto membership() {
    return membership;
  }

  /// Its voters: during a change, both old and new.
  List<Voter> members() {
    return members;
  }

  private static List<Voter> membersOf(RaftConfigurationProto configuration) {
    return Stream.concat(
            configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
        .map(peer -> Voter.of(peer.getId()))
        .distinct()
        .toList();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    loop.start();
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    CompletableFuture<Message> reply =
        transaction.getClientRequest() == null
            ? completedFuture(NOT_APPLIED)
            : loop.replyTo(entry.getIndex())
                .thenApply(bytes -> Message.valueOf(UnsafeByteOperations.unsafeWrap(bytes)))
                .exceptionally(_ -> NOT_APPLIED);
    onCommitted(entry);
    return reply;
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto changed) {
    if (onCommitted(
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(changed)
            .build())) {
      members = membersOf(changed);
      membership = changed;
    }
  }

  /// The only entries without a transaction are configurations, which are handled above.
  @Override
  public void notifyTermIndexUpdated(long term, long index) {}

  /// Elections compare only logs, so the winner may have far more to apply than a follower has. It
  /// then brings that follower's log up to date and hands over, and leads itself if that fails.
  @Override
  public void notifyLeaderReady() {
    TermIndex first = getLastAppliedTermIndex();
    if (!handsOver(first)) {
      loop.lead(first.getTerm());
    }
  }

  /// Returns whether it has begun to hand over. A leader that is still replaying asks again, since
  /// the follower that is furthest may have been the last to start.
  ///
  /// @param first the leader's first entry
  synchronized boolean handsOver(TermIndex first) {
    List<Follower> current =
        replica.followers().stream().filter(each -> each.matchIndex() >= first.getIndex()).toList();
    Voter successor = replica.machine().successor(current).orElse(null);
    if (successor == null
        || (first.getTerm() == handedOverTerm && !handOver.isDone())
        || System.nanoTime() - handedOverNanos < BETWEEN_HAND_OVERS.toNanos()) {
      return false;
    }
    handedOverNanos = System.nanoTime();
    handedOverTerm = first.getTerm();
    handOver =
        replica
            .membership()
            .handOver(successor)
            .exceptionally(
                failure -> {
                  LOG.info(
                      "{} did not take {} over: {}",
                      successor,
                      replica.name(),
                      Peers.messageOf(failure));
                  loop.lead(first.getTerm());
                  return null;
                });
    return true;
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    replica.abandonReplies();
    replica.onLeadership(OptionalLong.empty());
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    replica.fail(cause);
  }

  @Override
  public CompletableFuture<Void> truncate(long index) {
    return replica.synced().truncating(index);
  }

  /// Ratis calls this just before it closes the log, whoever began the closing.
  @Override
  public void close() {
    loop.halt();
    RatisThreads.stopCacheEviction(replica.division().getRaftLog());
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    Header header = loop.saved();
    return header == null ? null : new Saved(header.last());
  }

  /// Ratis's commit index can run ahead of this disk, and no reply or checkpoint may. Returns false
  /// if the replica is stopping.
  private boolean onCommitted(LogEntryProto entry) {
    if (!replica.synced().await(entry.getIndex())) {
      loop.halt();
      return false;
    }
    setLastAppliedTermIndex(TermIndex.valueOf(entry));
    loop.onCommitted(entry);
    return true;
  }

  /// Ratis needs only a checkpoint's place in the log, since [PeerAppender] sends the file.
  private record Saved(TermIndex getTermIndex) implements SnapshotInfo {
    @Override
    public List<FileInfo> getFiles() {
      return List.of();
    }
  }
}
