package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.raft.Wire.Kind;
import dev.waypost.cluster.raft.Wire.Status;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.impl.LoggedVoters;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/// Answers the messages of [Wire] for one group. Those that may wait for the disk are handled on
/// threads of the group's own: one for entries and votes, and one for checkpoints.
final class Inbox implements AutoCloseable {
  private static final int QUEUE_LENGTH = 32;

  @FunctionalInterface
  private interface Step {
    CompletableFuture<byte[]> run() throws IOException;
  }

  private final RaftGroup group;
  private final ExecutorService thread;
  private final ExecutorService checkpointThread;

  /// Ratis checks a leader's term under one lock and logs its entries under another. A vote or the
  /// next leader's entries must not come between.
  private final ReentrantLock turn = new ReentrantLock();

  private final CheckpointReceiver receiver;

  Inbox(RaftGroup group) {
    this.group = group;
    receiver = new CheckpointReceiver(group);
    thread = serial(group.name() + "-inbox");
    checkpointThread = serial(group.name() + "-receiver");
  }

  private static ExecutorService serial(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(QUEUE_LENGTH),
        Thread.ofPlatform().daemon().name(name).factory());
  }

  static CompletableFuture<byte[]> status(Status status) {
    return completedFuture(Wire.reply(status).toByteArray());
  }

  /// Runs on a network thread.
  CompletableFuture<byte[]> handle(Kind kind, long incarnation, ByteReader in) {
    Replica replica = group.running();
    if (replica == null || !replica.isOpen()) {
      return status(Status.ABSENT);
    }
    if (incarnation != Wire.ANY_INCARNATION && incarnation != replica.self().incarnation()) {
      return status(Status.OTHER_INCARNATION);
    }
    return switch (kind) {
      case STANDING ->
          completedFuture(replica.standing().writeTo(Wire.reply(Status.OK)).toByteArray());
      case READ_INDEX ->
          ReadBarrier.confirmedIndex(replica)
              .thenApply(
                  index -> {
                    replica.appenders().forEach(PeerAppender::triggerHeartbeat);
                    return Wire.reply(Status.OK).signed(index).toByteArray();
                  });
      case SET_ASIDE -> {
        replica.fail(new DamageException(in.text()));
        yield status(Status.OK);
      }
      case OFFER -> completedFuture(CheckpointReceiver.considerOffer(replica, in));
      case CATCH_UP -> catchUp(replica);
      case APPEND -> append(replica, in);
      case HEARTBEAT -> completedFuture(heartbeat(replica, in));
      case VOTE -> inOrder(replica, () -> vote(replica, in));
      case START_ELECTION -> inOrder(replica, () -> startElection(replica, in));
      case CHECKPOINT, CHECKPOINT_HEAD ->
          on(checkpointThread, () -> receiver.receive(replica, kind, in));
    };
  }

  CheckpointReceiver receiver() {
    return receiver;
  }

  @Override
  public void close() {
    thread.shutdown();
    var _ = completedFuture(null).thenRunAsync(receiver::forget, checkpointThread);
    checkpointThread.shutdown();
  }

  /// Lets a call into Ratis end that began while the replica was running, since closing it under
  /// that call would log an error. One that hangs is not waited for.
  void awaitTurn() {
    try {
      if (turn.tryLock(1, TimeUnit.SECONDS)) {
        turn.unlock();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isServing(Replica replica) {
    return replica.equals(group.running()) && replica.isOpen();
  }

  private CompletableFuture<byte[]> inOrder(Replica replica, Step step) {
    return on(
        thread,
        () -> {
          turn.lock();
          try {
            return isServing(replica) ? step.run() : status(Status.ABSENT);
          } finally {
            turn.unlock();
          }
        });
  }

  private static CompletableFuture<byte[]> on(Executor executor, Step step) {
    return completedFuture(null)
        .thenComposeAsync(
            _ -> {
              try {
                return step.run();
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            },
            executor);
  }

  /// Answers once all that it knows to be committed is applied, whether deferred or only queued.
  private CompletableFuture<byte[]> catchUp(Replica replica) {
    return replica
        .awaitApplied(replica.division().getRaftLog().getLastCommittedIndex())
        .thenCompose(_ -> status(Status.OK));
  }

  /// Entries that only extend the log are just queued for its writer, so they need no other thread.
  private CompletableFuture<byte[]> append(Replica replica, ByteReader in) {
    long leaderCommit = in.signed();
    try {
      AppendEntriesRequestProto request = Wire.parse(AppendEntriesRequestProto.parser(), in);
      replica.wire().requireUnbarred(Voter.of(request.getServerRequest().getRequestorId()));
      if (turn.tryLock()) {
        try {
          if (isServing(replica) && replica.followsOn(request)) {
            return append(replica, request, leaderCommit);
          }
        } finally {
          turn.unlock();
        }
      }
      return inOrder(
          replica,
          () -> {
            Overruled.beforeAppend(replica, request);
            return append(replica, request, leaderCommit);
          });
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static CompletableFuture<byte[]> append(
      Replica replica, AppendEntriesRequestProto request, long leaderCommit) throws IOException {
    RaftConfiguration voters = replica.division().getRaftConf();
    CompletableFuture<AppendEntriesReplyProto> appended =
        replica.server().appendEntriesAsync(request);
    LoggedVoters.restore(replica.division(), voters, request.getEntriesList());
    replica.ballot().syncTerm(request.getLeaderTerm());
    replica.membership().standOnlyIfVoter();
    return appended.thenCompose(
        reply -> {
          if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            replica.heardLeader(request.getLeaderTerm(), leaderCommit);
            return confirmed(replica, request).thenApply(index -> reply(replica, index, reply));
          }
          if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER
              && reply.getTerm() == request.getLeaderTerm()) {
            replica.fail(new IOException("it took a candidate for the leader, in order to vote"));
          }
          return completedFuture(reply(replica, -1, reply));
        });
  }

  /// How far this disk holds the leader's log, once it holds the entries of a request that Ratis
  /// has accepted. Ratis's own word is not enough: it accepts a repeat of entries at once, from
  /// memory.
  private static CompletableFuture<Long> confirmed(
      Replica replica, AppendEntriesRequestProto request) {
    int count = request.getEntriesCount();
    long index =
        count > 0
            ? request.getEntries(count - 1).getIndex()
            : Math.min(
                replica.synced().index(),
                request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1);
    return replica
        .synced()
        .reaches(index)
        .thenApply(
            reached -> {
              // Only the leader of a later term can have put other entries in their places.
              if (!reached || replica.term() != request.getLeaderTerm()) {
                throw new IllegalStateException("it stopped following before it had synced");
              }
              return index;
            });
  }

  private static byte[] reply(Replica replica, long confirmed, AppendEntriesReplyProto reply) {
    return Wire.join(report(replica).signed(confirmed), reply);
  }

  /// Takes no lock, and waits for neither the disk nor the machine.
  private static byte[] heartbeat(Replica replica, ByteReader in) {
    long term = in.varint();
    long leaderCommit = in.signed();
    ReplicaStanding own = replica.standing();
    boolean follows = own.term() == term && own.leader() != null;
    if (follows) {
      ElectionTimer.restart(replica.division());
      replica.heardLeader(term, leaderCommit);
    }
    return report(replica).bool(follows).toByteArray();
  }

  private static ByteWriter report(Replica replica) {
    return Wire.reply(Status.OK)
        .signed(replica.appliedIndex())
        .blob(replica.machine().report())
        .bool(replica.machine().hasRoom());
  }

  private static CompletableFuture<byte[]> vote(Replica replica, ByteReader in) throws IOException {
    RequestVoteRequestProto request = Wire.parse(RequestVoteRequestProto.parser(), in);
    Voter candidate = Voter.of(request.getServerRequest().getRequestorId());
    replica.requireElector(candidate);
    if (request.getPreVote() && goesFirst(replica, candidate, request)) {
      throw new IOException("it has just begun to stand itself");
    }
    RequestVoteReplyProto reply = replica.membership().vote(request);
    if (!request.getPreVote()
        && reply.getServerReply().getSuccess()
        && !replica.ballot().cast(request.getCandidateTerm(), candidate)) {
      throw new IOException("it has spent the vote of that term");
    }
    return ok(reply);
  }

  /// Two that stand at once with equal logs would each get the other's pre-vote, and then split the
  /// real one. It holds only for a moment, so one that cannot win blocks nobody.
  private static boolean goesFirst(Replica replica, Voter rival, RequestVoteRequestProto request) {
    DivisionInfo info = replica.division().getInfo();
    return info.isCandidate()
        && replica.self().toString().compareTo(rival.toString()) < 0
        && TermIndex.valueOf(request.getCandidateLastEntry()).equals(replica.lastEntry())
        && info.getRoleInfoProto().getRoleElapsedTimeMs() < replica.timeouts().least().toMillis();
  }

  private static CompletableFuture<byte[]> startElection(Replica replica, ByteReader in)
      throws IOException {
    var request = Wire.parse(StartLeaderElectionRequestProto.parser(), in);
    return ok(replica.server().startLeaderElection(request));
  }

  /// Deletes, in the background, what a sender has left of a checkpoint.
  void dropIfAbandoned(Path incoming) {
    var _ =
        on(
            checkpointThread,
            () -> {
              receiver.dropIfAbandoned(incoming);
              return status(Status.OK);
            });
  }

  private static CompletableFuture<byte[]> ok(MessageLite reply) {
    return completedFuture(Wire.join(Wire.reply(Status.OK), reply));
  }
}
