package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.CheckpointFile.Header;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ElectionTimer;
import org.apache.ratis.server.impl.UpdaterStop;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/// One run of a replica, from its files being checked and loaded until it stops or fails: a Ratis
/// server with a single group. [RaftGroup] starts the next run.
final class Replica {
  private final String name;
  private final ReplicaFolder folder;
  private final Machine machine;
  private final Wire wire;
  private final Timeouts timeouts;
  private final Runnable onFailure;
  private final Voter self;
  private final RaftGroupId groupId;
  private final FlushMark mark;
  private final Ballot ballot;
  private final SyncedLog synced;
  private final Applier applier;
  private final VoterChanges membership;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final OwedReplies replies = new OwedReplies();
  private final Set<PeerAppender> appenders = ConcurrentHashMap.newKeySet();
  private final Map<Voter, Follower> followers = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final DiskWatch diskWatch = new DiskWatch(this);
  private final LeaderWatch leaderWatch = new LeaderWatch(this);
  private final StallWatch stallWatch = new StallWatch(this);
  private volatile boolean leading;
  private volatile long acknowledgedTerm = -1;
  private volatile long leaderCommit = Long.MAX_VALUE;
  private volatile long leaderHeardNanos =
      System.nanoTime() - RatisSettings.LONGEST_ELECTION.toNanos();
  private volatile Owed owed = new Owed(-1, System.nanoTime());

  /// An entry that the leader had committed at that time.
  private record Owed(long index, long sinceNanos) {}

  /// Ratis closed the replica, as it does to one that is no longer a voter.
  static final class Dismissed extends Exception {}

  /// Checks the files and restores the machine. Throws [DamageException] if they cannot be trusted.
  Replica(
      String name,
      NodeId node,
      ReplicaFolder folder,
      Machine machine,
      Wire wire,
      Timeouts timeouts,
      Runnable onFailure)
      throws IOException {
    this.name = name;
    this.folder = folder;
    this.machine = machine;
    this.wire = wire;
    this.timeouts = timeouts;
    this.onFailure = onFailure;
    ReplicaFolder.Identity identity = folder.identity();
    self = new Voter(node, identity.incarnation());
    groupId = RaftGroupId.valueOf(folder.groupId());
    mark = FlushMark.open(folder.flushMark());
    Header checkpoint =
        Files.exists(folder.checkpoint()) ? CheckpointFile.verify(folder.checkpoint()) : null;
    long firstTerm = Math.max(mark.term(), checkpoint == null ? 0 : checkpoint.last().getTerm());
    ballot = new Ballot(mark, firstTerm, this::fail);
    synced = new SyncedLog(folder.log(), mark, ballot, load(checkpoint), this::fail);
    applier =
        new Applier(
            this,
            checkpoint,
            checkpoint != null
                ? checkpoint.membership()
                : VoterChanges.entry(TermIndex.valueOf(0, 0), identity.founders()));
    membership = new VoterChanges(this);
    Parameters parameters = new Parameters();
    parameters.put(PeerTransport.REPLICA_KEY, this, Replica.class);
    server =
        RaftServer.newBuilder()
            .setServerId(self.peerId())
            .setGroup(
                org.apache.ratis.protocol.RaftGroup.valueOf(
                    groupId, identity.founders().stream().map(Voter::peer).toList()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(applier)
            .setProperties(RatisSettings.forFolder(folder.root()))
            .setParameters(parameters)
            .setThreadGroup(new QuietEnd(name))
            .build();
    division = server.getDivision(groupId);
    ElectionTimer.goBy(division, timeouts);
  }

  /// Returns the last index on disk.
  private long load(@Nullable Header checkpoint) throws IOException {
    folder.syncNames();
    long last =
        LogInspector.inspect(
            folder.log(), checkpoint == null ? -1 : checkpoint.last().getIndex(), mark);
    // What a killed process logged and never confirmed may be confirmed from now on.
    mark.raise(last);
    mark.sync();
    Files.deleteIfExists(folder.incomingCheckpoint());
    // Ratis's record of the voters has no checksum. The checkpoint and the log say the same.
    Path voters = folder.log().resolve("raft-meta.conf");
    Files.deleteIfExists(voters);
    if (checkpoint == null) {
      machine.restore(null);
      return last;
    }
    Files.write(voters, checkpoint.membership().toByteArray());
    try (InputStream state = CheckpointFile.openState(folder.checkpoint())) {
      machine.restore(state);
    }
    return last;
  }

  void start() throws IOException {
    RatisThreads.replyFromTheWriter(division);
    server.start();
    RatisThreads.stopPollingForCommits(division);
    RatisThreads.stopPauseMonitor(server);
  }

  void stop() throws IOException {
    failure.compareAndSet(null, new IOException("stopped"));
    synced.close();
    loop().stop();
    UpdaterStop.now(division);
    division.close();
    // If Ratis had begun to close by itself, that call did not wait, and the folder is still
    // locked.
    while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
      LockSupport.parkNanos(1_000_000);
    }
    server.close();
    try {
      synced.awaitWriter();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /// Ends this run soon. Only the first failure counts, but damage overrides any other.
  void fail(Throwable cause) {
    if (failure.compareAndSet(null, cause) || cause instanceof DamageException) {
      failure.set(cause);
      onFailure.run();
    }
  }

  /// False once Ratis has begun to close it, which it also does by itself. It would then log each
  /// call as an error.
  boolean isOpen() {
    return division.getInfo().isAlive();
  }

  /// Why this run should end, if it should.
  @Nullable Throwable failure() {
    Throwable cause = failure.get();
    return cause == null && !isOpen() ? new Dismissed() : cause;
  }

  /// Checks the checkpoint again, after a follower found its copy damaged.
  void verifyFiles() throws IOException {
    try {
      CheckpointFile.verify(folder.checkpoint());
    } catch (DamageException e) {
      fail(e);
    }
  }

  /// Ratis appends on the caller's thread, and needs the division's monitor to stop leading.
  CompletableFuture<byte[]> submitIn(long term, byte[] entry) {
    synchronized (division) {
      return term() == term ? submit(entry) : failedFuture(notLeader());
    }
  }

  CompletableFuture<byte[]> submit(byte[] entry) {
    return replies.expect(() -> ask(entry));
  }

  /// Ratis never answers an entry that is applied just as its leader steps down.
  void abandonReplies() {
    replies.failAll(notLeader());
  }

  private CompletableFuture<byte[]> ask(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setCallId(calls.incrementAndGet())
            .setServerId(division.getId())
            .setGroupId(groupId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .build();
    try {
      // Going through the server instead would cost a hop to another thread and back.
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .handle(
              (reply, error) -> {
                if (error != null
                    || !reply.isSuccess()
                    || Applier.isNotApplied(reply.getMessage())) {
                  throw notLeader();
                }
                return reply.getMessage().getContent().toByteArray();
              });
    } catch (IOException | IllegalStateException e) {
      return failedFuture(notLeader());
    }
  }

  void check(RaftClientReply reply) throws IOException {
    if (!reply.isSuccess()) {
      throw new IOException(String.valueOf(reply.getException()), reply.getException());
    }
  }

  /// Throws unless votes may pass between this replica and that one.
  void requireElector(Voter other) throws IOException {
    wire.requireElector(other);
    if (abstains()) {
      throw new IOException("only a voter that is away can vouch for this node's disk");
    }
  }

  private boolean abstains() {
    return Voter.allOf(division.getRaftConf().getAllPeers()).stream().anyMatch(wire::isAwaited);
  }

  NotLeaderException notLeader() {
    return new NotLeaderException(self.node() + " does not lead " + name);
  }

  /// Tells another replica that it must be rebuilt.
  void setAside(Voter voter, String reason) {
    byte[] request = wire.request(Wire.Kind.SET_ASIDE, voter).text(reason).toByteArray();
    var _ = wire.call(voter, request, RatisSettings.CALL_TIMEOUT);
  }

  boolean isLeader() {
    return leading && division.getInfo().isLeader() && failure.get() == null;
  }

  long term() {
    return division.getInfo().getCurrentTerm();
  }

  ReplicaStanding standing() {
    // The term first, so that an election in between does not lend its term to the old leader.
    long term = term();
    RaftPeerId leader = division.getInfo().getLeaderId();
    boolean led =
        division.getInfo().isLeader()
            || heardLeaderSince(System.nanoTime() - timeouts.most().toNanos());
    return new ReplicaStanding(
        self.incarnation(),
        term,
        leader == null ? null : Voter.of(leader).node(),
        led,
        !led && abstains());
  }

  boolean keepsUp() {
    if (machine.isHeldUp()) {
      return false;
    }
    return isLeader()
        || (System.nanoTime() - leaderHeardNanos < timeouts.most().toNanos()
            && appliedIndex() >= leaderCommit - RatisSettings.CAUGHT_UP_ENTRIES
            && !isStuck());
  }

  /// In a quiet group, a replica that stores nothing stays few entries behind for ever.
  private boolean isStuck() {
    Owed oldest = owed;
    return synced.index() < oldest.index()
        && System.nanoTime() - oldest.sinceNanos()
            > timeouts.stretch(RatisSettings.CAUGHT_UP_WITHIN).toNanos();
  }

  @Nullable TermIndex lastEntry() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo checkpoint = applier.getLatestSnapshot();
    return last == null && checkpoint != null ? checkpoint.getTermIndex() : last;
  }

  /// Null if the replica has stopped.
  @Nullable LogEnd logEnd() {
    TermIndex last;
    try {
      last = lastEntry();
    } catch (IllegalStateException _) {
      return null;
    }
    RaftConfiguration known = division.getRaftConf();
    return new LogEnd(
        last == null ? 0 : last.getTerm(),
        last == null ? -1 : last.getIndex(),
        self,
        Voter.allOf(known.getCurrentPeers()),
        Voter.allOf(known.getPreviousPeers()));
  }

  /// Whether that entry, which must be a committed one, is on this replica's disk.
  boolean holds(TermIndex entry) {
    return (division.getRaftLog().getLastCommittedIndex() >= entry.getIndex()
            || division.getRaftLog().contains(entry))
        && synced.index() >= entry.getIndex();
  }

  /// Whether all of the log is on disk, with no truncation left to do. Only then may the replica
  /// stand for election: as the leader, Ratis counts its flush index towards a majority.
  boolean isAllSynced() {
    TermIndex last = lastEntry();
    return last == null || synced.index() >= last.getIndex();
  }

  List<Follower> followers() {
    List<Follower> heard = new ArrayList<>(appenders.size());
    for (PeerAppender appender : appenders) {
      Follower follower = followers.get(appender.voter());
      if (follower != null) {
        heard.add(follower);
      }
    }
    return heard;
  }

  void heard(Follower follower) {
    followers.put(follower.voter(), follower);
  }

  /// Ratis tells of gaining and losing on different threads, so the first may come last.
  synchronized void onLeadership(OptionalLong gained) {
    boolean now =
        gained.isPresent() && division.getInfo().isLeaderReady() && gained.getAsLong() == term();
    if (!now) {
      followers.clear();
    }
    if (leading != now) {
      leading = now;
      machine.onLeadership(now ? gained : OptionalLong.empty());
    }
  }

  /// Keeps entries for a replica that is behind, but only back to the previous checkpoint.
  void trimLog(long previousCheckpoint, long checkpoint) {
    long needed =
        division.getCommitInfos().stream()
            .mapToLong(CommitInfoProto::getCommitIndex)
            .min()
            .orElse(checkpoint);
    // One entry more, since a leader names the entry before those that it sends.
    var _ = division.getRaftLog().purge(Math.clamp(needed - 1, previousCheckpoint, checkpoint));
  }

  /// Whether these entries come from the leader already followed, right after the last ones.
  boolean followsOn(AppendEntriesRequestProto request) {
    return request.getLeaderTerm() == acknowledgedTerm
        && acknowledgedTerm == term()
        && mark.hasSynced(acknowledgedTerm)
        && division.getInfo().getLeaderId() != null
        && request.getEntriesList().stream().noneMatch(LogEntryProto::hasConfigurationEntry)
        && request.getPreviousLog().getIndex() == synced.index();
  }

  /// The leader of `term` has been heard, and has committed up to that index.
  void heardLeader(long term, long committed) {
    leaderCommit = committed;
    acknowledgedTerm = term;
    leaderHeardNanos = System.nanoTime();
    timeouts.onLed();
    if (synced.index() >= owed.index()) {
      owed = new Owed(committed, leaderHeardNanos);
    }
  }

  boolean heardLeaderSince(long nanos) {
    return leaderHeardNanos - nanos > 0;
  }

  Timeouts timeouts() {
    return timeouts;
  }

  Ballot ballot() {
    return ballot;
  }

  SyncedLog synced() {
    return synced;
  }

  /// Called often, by one thread for all groups. Never blocks.
  void pulse() {
    if (leading) {
      timeouts.onLed();
    }
    leaderWatch.check();
    stallWatch.check();
    diskWatch.check();
    loop().reconsiderLeading();
  }

  DiskWatch diskWatch() {
    return diskWatch;
  }

  long appliedIndex() {
    return loop().appliedIndex();
  }

  long entriesToApply() {
    return loop().entriesToApply();
  }

  CompletableFuture<Void> awaitApplied(long index) {
    return loop().awaitApplied(index);
  }

  String name() {
    return name;
  }

  Voter self() {
    return self;
  }

  RaftGroupId groupId() {
    return groupId;
  }

  ReplicaFolder folder() {
    return folder;
  }

  Machine machine() {
    return machine;
  }

  Wire wire() {
    return wire;
  }

  ApplyLoop loop() {
    return applier.loop();
  }

  Applier applier() {
    return applier;
  }

  VoterChanges membership() {
    return membership;
  }

  RaftServer server() {
    return server;
  }

  RaftServer.Division division() {
    return division;
  }

  Set<PeerAppender> appenders() {
    return appenders;
  }
}
