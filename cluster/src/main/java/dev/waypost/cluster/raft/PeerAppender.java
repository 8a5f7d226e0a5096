package dev.waypost.cluster.raft;

import static dev.waypost.cluster.raft.RatisSettings.CALL_TIMEOUT;
import static dev.waypost.cluster.raft.RatisSettings.HEARTBEAT;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The leader's thread for one follower: sends it entries and, when the log no longer reaches back
/// far enough, the checkpoint.
///
/// One message with entries is in flight at a time, and carries all that waits. [Heartbeats] go on
/// meanwhile, so neither a slow disk nor a full connection costs an election.
final class PeerAppender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAppender.class);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration INSTALL_TIMEOUT = Duration.ofHours(1);

  /// An idle follower still gets an append now and then, whose reply says what may be trimmed.
  private static final Duration IDLE_APPEND = Duration.ofSeconds(5);

  /// A follower learns of a commit with the next entry, or else this long after the last. A busy
  /// shard's entries come sooner.
  private static final Duration LULL = Duration.ofMillis(250);

  /// They also stand in for its heartbeats, so the first after an entry waits this much longer.
  private static final Duration NEXT_ENTRY = Duration.ofMillis(75);

  /// An erasure and a full disk wait for the next checkpoint, so it is put off for no longer.
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);

  private static final int REFUSALS = 3;

  private final Replica replica;
  private final Wire wire;
  private final Voter voter;
  private final long term;
  private final CheckpointSender checkpoints;

  /// Ratis's own signal is lost if it comes just before the wait.
  private final Semaphore wakeUp = new Semaphore(0);

  private volatile boolean heartbeatWanted;
  private volatile long heardNanos = System.nanoTime();
  private volatile long quietSinceNanos = heardNanos;
  private volatile long holdsUntilNanos = heardNanos;
  private volatile int quickFailures;
  private volatile boolean hasRoom = true;
  private boolean answering;
  private long sentNanos;
  private long commitSent = -1;

  PeerAppender(
      Replica replica, RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    super(division, leader, follower);
    this.replica = replica;
    wire = replica.wire();
    voter = Voter.of(follower.getId());
    term = division.getInfo().getCurrentTerm();
    checkpoints = new CheckpointSender(replica, voter, term);
  }

  /// Never throws, since Ratis would restart it as one for a follower that is not yet a member.
  @Override
  public void run() throws InterruptedException {
    getFollower().setAttemptedToInstallSnapshot();
    // Ratis takes a newcomer for empty, but it may have come far in an earlier attempt.
    askHowFarItIs();
    replica.appenders().add(this);
    try {
      while (isRunning()) {
        try {
          step();
        } catch (IOException | RuntimeException e) {
          onFailure(e);
          Thread.sleep(RETRY);
        }
      }
    } finally {
      replica.appenders().remove(this);
    }
  }

  /// Has the next append be of the last entry, so that the reply says where the follower's log
  /// ends.
  private void askHowFarItIs() {
    getFollower()
        .setNextIndex(Math.max(getFollower().getNextIndex(), getRaftLog().getNextIndex() - 1));
  }

  /// Ratis also calls this at each commit, of which most followers can hear later.
  @Override
  public void notifyLogAppender() {
    if (replica.machine().announcesCommits()
        || getFollower().getNextIndex() != getRaftLog().getNextIndex()) {
      wakeUp.release();
    }
  }

  @Override
  public void triggerHeartbeat() {
    heartbeatWanted = true;
    wakeUp.release();
  }

  @Override
  public long getCallId() {
    return 0;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }

  void offerCheckpoint(long index) {
    checkpoints.offer(index);
  }

  /// Whether the follower needs the present checkpoint to stay for now.
  boolean holdsCheckpoint() {
    return System.nanoTime() - holdsUntilNanos < 0;
  }

  Voter voter() {
    return voter;
  }

  /// Whether calls to the follower fail at once, rather than go unanswered.
  private boolean isRefused() {
    return quickFailures >= REFUSALS;
  }

  boolean needsHeartbeatAfter(Duration silence) {
    return System.nanoTime() - quietSinceNanos > silence.toNanos()
        && !isRefused()
        && !replica.diskWatch().isSilent();
  }

  byte[] heartbeat() {
    ByteWriter request = wire.request(Wire.Kind.HEARTBEAT, voter);
    return request.varint(term).signed(getRaftLog().getLastCommittedIndex()).toByteArray();
  }

  /// Runs on a network thread. Whatever is amiss, an append finds out.
  void onHeartbeatReply(ByteReader in, long askedNanos) {
    if (in.u8() == Wire.Status.OK.ordinal()) {
      long appliedIndex = in.signed();
      byte[] report = in.blob();
      hasRoom = in.bool();
      if (in.bool()) {
        heard(appliedIndex, report, askedNanos, Duration.ZERO);
        return;
      }
    }
    triggerHeartbeat();
  }

  private void step() throws IOException, InterruptedException {
    wakeUp.drainPermits();
    if (replica.diskWatch().isSilent()) {
      Thread.sleep(RETRY);
      return;
    }
    if (answering && isSpared()) {
      onReply(await(send(null, List.of(), CALL_TIMEOUT)));
      Thread.sleep(HEARTBEAT);
      return;
    }
    if (!answering) {
      // Nothing large goes to a follower until it answers, and has thereby learned the term.
      answering =
          onReply(await(send(null, List.of(), CALL_TIMEOUT))).getResult()
              != AppendResult.NOT_LEADER;
      if (!answering) {
        Thread.sleep(RETRY);
      }
      return;
    }
    long next = getFollower().getNextIndex();
    TermIndex previous = getPrevious(next);
    if (next < getRaftLog().getStartIndex() || (previous == null && next > 0)) {
      sendCheckpoint();
      return;
    }
    List<LogEntryProto> entries = entriesFrom(next);
    boolean commitIsNews = commitSent < Math.min(next - 1, getRaftLog().getLastCommittedIndex());
    boolean settled =
        commitSent >= next - 1 && getFollower().getMatchIndex() == getRaftLog().getNextIndex() - 1;
    long untilHeartbeat = sentNanos + (settled ? IDLE_APPEND : LULL).toNanos() - System.nanoTime();
    boolean announce = commitIsNews && replica.machine().announcesCommits();
    if (!entries.isEmpty() || untilHeartbeat <= 0 || announce || heartbeatWanted) {
      heartbeatWanted = false;
      append(next, previous, entries);
    } else {
      wakeUp.tryAcquire(untilHeartbeat, NANOSECONDS);
    }
  }

  /// Whether the follower's disk is full, and the others can do without it. If they cannot, it must
  /// take the entries that make room.
  private boolean isSpared() {
    if (hasRoom) {
      return false;
    }
    RaftConfiguration known = getServer().getRaftConf();
    List<Voter> voters = Voter.allOf(known.getCurrentPeers());
    long others =
        replica.appenders().stream()
            .filter(other -> other.hasRoom && voters.contains(other.voter))
            .filter(
                other -> System.nanoTime() - other.heardNanos < replica.timeouts().most().toNanos())
            .count();
    return replica.machine().hasRoom()
        && known.getPreviousPeers().isEmpty()
        && others + (voters.contains(replica.self()) ? 1 : 0) > voters.size() / 2;
  }

  private List<LogEntryProto> entriesFrom(long first) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    RaftConfiguration known = getServer().getRaftConf();
    long end = replica.membership().endOfLogFor(getFollower(), getLeaderState(), known);
    int bytes = 0;
    for (long index = first; index < end; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        throw new IOException("entry " + index + " was trimmed meanwhile");
      }
      if (entry.hasConfigurationEntry() && index > known.getLogEntryIndex()) {
        // Ratis logs a change before it adopts it, so `end` took no account of this one.
        break;
      }
      bytes += entry.getSerializedSize();
      if (bytes > RatisSettings.APPEND_BYTES) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private void append(long next, @Nullable TermIndex previous, List<LogEntryProto> entries)
      throws IOException, InterruptedException {
    FollowerInfo follower = getFollower();
    AppendEntriesReplyProto reply = onReply(await(send(previous, entries, APPEND_TIMEOUT)));
    switch (reply.getResult()) {
      case SUCCESS -> follower.setNextIndex(next + entries.size());
      case INCONSISTENCY -> {
        if (reply.getNextIndex() <= follower.getMatchIndex() && reply.getNextIndex() < next) {
          replica.setAside(voter, "it has forgotten entries that it acknowledged");
          throw new IOException(voter + " has forgotten entries");
        }
        follower.setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
        if (follower.getNextIndex() == next) {
          throw new IOException(voter + " refuses entry " + next);
        }
      }
      default -> answering = false;
    }
  }

  private void matched(long index) {
    getFollower().updateMatchIndex(index);
    getFollower().setNextIndex(index + 1);
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  private CompletableFuture<ByteReader> send(
      @Nullable TermIndex previous, List<LogEntryProto> entries, Duration timeout) {
    long committed = getRaftLog().getLastCommittedIndex();
    // Ratis takes a missing previous entry for entry 0, and would commit one entry unchecked.
    long checked = (previous == null ? -1 : previous.getIndex()) + entries.size();
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(getFollower(), entries, previous, 0)
            .toBuilder()
            .setLeaderCommit(Math.min(committed, checked))
            .setInitializing(false)
            .build();
    commitSent = Math.max(commitSent, request.getLeaderCommit());
    sentNanos = System.nanoTime();
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    ByteWriter head = wire.request(Wire.Kind.APPEND, voter).signed(committed);
    return wire.call(voter, head, request, timeout);
  }

  private AppendEntriesReplyProto onReply(ByteReader in) throws IOException {
    long appliedIndex = in.signed();
    byte[] report = in.blob();
    hasRoom = in.bool();
    long confirmed = in.signed();
    AppendEntriesReplyProto reply = Wire.parse(AppendEntriesReplyProto.parser(), in);
    if (reply.getResult() == AppendResult.NOT_LEADER) {
      if (!onFollowerTerm(reply.getTerm()) && reply.getTerm() > term) {
        stepDownTo(reply.getTerm());
      }
      return reply;
    }
    getFollower().updateCommitIndex(reply.getFollowerCommit());
    quickFailures = 0;
    boolean advanced = confirmed > getFollower().getMatchIndex();
    if (advanced) {
      getFollower().updateMatchIndex(confirmed);
    }
    heard(appliedIndex, report, sentNanos, advanced ? NEXT_ENTRY : Duration.ZERO);
    if (advanced) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
    return reply;
  }

  /// Ratis passes over the later term of a replica that is joining, which then could never join.
  /// Stepping down stops this very thread, so another does it.
  private void stepDownTo(long laterTerm) {
    RaftHost.BACKGROUND.execute(
        () -> {
          try {
            ElectionTimer.skipTo(getServer(), laterTerm);
          } catch (IOException | RuntimeException e) {
            replica.fail(e);
          }
        });
  }

  private void heard(long appliedIndex, byte[] report, long askedNanos, Duration respite) {
    getFollower().updateLastRpcResponseTime();
    heardNanos = System.nanoTime();
    quietSinceNanos = heardNanos + respite.toNanos();
    replica.heard(
        new Follower(
            voter, getFollower().getMatchIndex(), appliedIndex, report, askedNanos, heardNanos));
  }

  /// Waits for a reply, unless the follower stops answering heartbeats too.
  private ByteReader await(CompletableFuture<ByteReader> call)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return call.get(HEARTBEAT.toNanos(), NANOSECONDS);
      } catch (ExecutionException e) {
        throw new IOException(e.getMessage(), e.getCause());
      } catch (TimeoutException e) {
        if (answering && System.nanoTime() - heardNanos > APPEND_TIMEOUT.toNanos()) {
          throw new IOException("it has fallen silent", e);
        }
      }
    }
  }

  /// A newer checkpoint deletes files that this one lists, and so may end its transfer. Going on
  /// with the newer is then quickest, but the next must wait, or a slow follower would never get
  /// any.
  private void sendCheckpoint() throws IOException, InterruptedException {
    CheckpointFile.Header first = replica.loop().saved();
    LOG.info("Sending the checkpoint of {} to {}", replica.name(), voter);
    try {
      matched(checkpoints.send(INSTALL_TIMEOUT, this::awaitChunk));
    } catch (IOException e) {
      if (!isRunning()) {
        throw e;
      }
      if (Objects.equals(first, replica.loop().saved())) {
        askHowFarItIs(); // It may have got an earlier leader's checkpoint meanwhile.
        throw e;
      }
      LOG.info("The checkpoint of {} was replaced, so {} gets the newer", replica.name(), voter);
      sendHeldCheckpoint();
    }
  }

  private void sendHeldCheckpoint() throws IOException, InterruptedException {
    holdsUntilNanos = System.nanoTime() + LONGEST_HOLD.toNanos();
    try {
      while (replica.loop().isWriting() && holdsCheckpoint()) {
        Thread.sleep(RETRY);
      }
      matched(checkpoints.send(INSTALL_TIMEOUT, this::awaitChunk));
    } finally {
      holdsUntilNanos = System.nanoTime();
    }
  }

  private ByteReader awaitChunk(CompletableFuture<ByteReader> call)
      throws IOException, InterruptedException {
    ByteReader reply = await(call);
    if (!isRunning()) {
      throw new IOException(replica.name() + " is no longer led from here");
    }
    getFollower().updateLastRpcResponseTime();
    return reply;
  }

  private void onFailure(Exception e) {
    if (answering) {
      LOG.info("{} of {} does not answer: {}", voter, replica.name(), e.getMessage());
    }
    answering = false;
    quickFailures =
        System.nanoTime() - sentNanos < HEARTBEAT.toNanos()
            ? Math.min(quickFailures, REFUSALS) + 1
            : 0;
    if (getLeaderState().isFollowerBootstrapping(getFollower())) {
      // This has Ratis look at the change of voters. Under load it never would, so a newcomer that
      // died would block every later change.
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
    if (e.getCause() instanceof Wire.OtherIncarnationException) {
      replica.membership().refresh();
    } else if (e instanceof RaftLogIOException && isRunning()) {
      replica.fail(e);
    }
  }
}
