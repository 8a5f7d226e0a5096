package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's replica of one replicated log. It is safe for any thread.
///
/// It looks after itself. After a failure it restarts from its files. If those are damaged, it sets
/// them aside and starts blank as a new [Voter], and the leader swaps that for the old one.
public final class RaftGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration LONGEST_BACK_OFF = Duration.ofSeconds(8);

  private final String name;
  private final NodeId node;
  private final ReplicaFolder folder;
  private final Machine machine;
  private final Wire wire;
  private final Strain strain;
  private final Inbox inbox;
  private final CacheSweep cache;
  private volatile @Nullable Chore supervisor;
  private long backOffMillis = CHECK_INTERVAL.toMillis();
  private long restartNanos = System.nanoTime();
  private long startedNanos = System.nanoTime();
  private final LongAdder submittedBytes = new LongAdder();
  private volatile @Nullable Replica running;
  private volatile boolean closed;
  private volatile @Nullable UnreadableException unreadable;
  private final AtomicInteger rebuilds = new AtomicInteger();

  RaftGroup(String name, ReplicaFolder folder, Machine machine, Wire wire, Strain strain) {
    this.name = name;
    this.folder = folder;
    this.machine = machine;
    this.wire = wire;
    this.strain = strain;
    node = wire.self();
    inbox = new Inbox(this);
    cache = new CacheSweep(folder);
  }

  public String name() {
    return name;
  }

  /// Whether this replica leads and has applied all that earlier leaders committed. It may have
  /// been deposed without knowing; [#barrier] makes sure.
  public boolean isLeader() {
    return read(Replica::isLeader, false);
  }

  /// Whether this replica has won the last election, even if it has entries to apply before it
  /// leads.
  public boolean isElected() {
    return node.equals(leader());
  }

  /// The leader, as far as this replica knows.
  public @Nullable NodeId leader() {
    Replica replica = running;
    return replica == null ? null : replica.standing().leader();
  }

  public long term() {
    return read(Replica::term, 0L);
  }

  /// The last entry applied, or -1.
  public long appliedIndex() {
    return read(Replica::appliedIndex, -1L);
  }

  /// How many committed entries this replica has yet to finish applying.
  public long entriesToApply() {
    return read(Replica::entriesToApply, 0L);
  }

  /// The last entry on this replica's disk, or -1.
  public long syncedIndex() {
    return read(replica -> replica.synced().index(), -1L);
  }

  /// Null while the replica is not running.
  public @Nullable LogEnd logEnd() {
    Replica replica = running;
    return replica == null ? null : replica.logEnd();
  }

  /// The nodes of [#members].
  public List<NodeId> voters() {
    return members().stream().map(Voter::node).distinct().toList();
  }

  /// On the leader: the [#voters], and newcomers that may become voters at any moment.
  public List<NodeId> countedOn() {
    List<NodeId> fed =
        read(r -> r.appenders().stream().map(a -> a.voter().node()).toList(), List.of());
    if (!isLeader()) {
      throw new NotLeaderException(node + " does not lead " + name);
    }
    return Stream.concat(voters().stream(), fed.stream()).distinct().toList();
  }

  /// The voters in the last committed configuration: during a change, both old and new.
  public List<Voter> members() {
    return read(replica -> replica.applier().members(), List.of());
  }

  /// Whether this replica votes, hears a leader, and has applied nearly all that is committed.
  public boolean isCaughtUp() {
    return read(replica -> members().contains(replica.self()) && replica.keepsUp(), false);
  }

  /// On the leader, the other replicas that have answered it in this term.
  public List<Follower> followers() {
    return read(Replica::followers, List.of());
  }

  /// How often this replica has been set aside since the process started.
  public int rebuilds() {
    return rebuilds.get();
  }

  /// Logs an entry, which the caller must not change afterwards, and gives the machine's reply. It
  /// fails with [NotLeaderException]. The future completes on the apply thread, so what is chained
  /// to it must not block. The call itself may wait briefly for the disk.
  public CompletableFuture<byte[]> submit(byte[] entry) {
    return submit(entry, replica -> replica.submit(entry));
  }

  /// The same, but it is logged in that term or never. So it cannot land behind another leader's
  /// entries, however long its thread has stalled.
  public CompletableFuture<byte[]> submitIn(long term, byte[] entry) {
    return submit(entry, replica -> replica.submitIn(term, entry));
  }

  private CompletableFuture<byte[]> submit(
      byte[] entry, Function<Replica, CompletableFuture<byte[]>> logging) {
    if (entry.length > RaftHost.MAX_ENTRY_BYTES) {
      return failedFuture(
          new IllegalArgumentException(
              "an entry of %d bytes is over the limit of %d"
                  .formatted(entry.length, RaftHost.MAX_ENTRY_BYTES)));
    }
    submittedBytes.add(entry.length);
    return call(logging);
  }

  /// The size of all entries submitted here.
  public long submittedBytes() {
    return submittedBytes.sum();
  }

  /// Completes once this replica, leader or not, has applied every entry that was acknowledged
  /// before the call. It fails with [NotLeaderException] if that cannot be confirmed.
  public CompletableFuture<Void> barrier() {
    return call(ReadBarrier::pass);
  }

  /// Whether this is the leader, and a majority has followed it too recently to have elected
  /// another. Unlike [#barrier] it asks nobody, and trusts that clocks run at about the same rate.
  public boolean isUnopposed() {
    return read(ReadBarrier::isUnopposed, false);
  }

  /// On the leader: makes the replicas now open on these nodes the voters. New ones catch up first.
  public CompletableFuture<Void> setVoters(List<NodeId> nodes) {
    return call(replica -> replica.membership().setVoters(nodes));
  }

  /// On the leader: hands over. Entries are refused meanwhile, for under a second.
  public CompletableFuture<Void> transferLeadership(NodeId to) {
    return call(replica -> replica.membership().transferLeadership(to));
  }

  /// On the leader: sends nothing for a while, so that the others elect one of themselves. Returns
  /// false if they could not, or if it is silent already.
  public boolean fallSilent() {
    return read(replica -> replica.diskWatch().fallSilent(), false);
  }

  /// Makes this replica the only voter, without a quorum. Entries that it lacks are lost, and the
  /// other replicas must never run again from their present files.
  public void forceAlone() throws IOException {
    Replica replica = running;
    if (replica == null) {
      throw new IOException(name + " is not running on " + node);
    }
    LOG.warn("Making this replica the only voter of {}, by override", name);
    replica.membership().forceAlone();
  }

  /// For a group that has just been founded: has this replica stand as soon as it could be elected,
  /// before any time-out.
  public void standFirst() {
    Replica replica = running;
    if (replica != null) {
      RaftHost.BACKGROUND.execute(new FirstCandidacy(replica));
    }
  }

  /// Reads this replica's checkpoint and log, with or without a leader, and changes neither.
  public void replay(LogViewer replay) throws IOException, InterruptedException {
    Replica replica = running;
    if (replica != null) {
      replica.loop().replay(replay);
    } else {
      replayBetweenRuns(replay);
    }
  }

  /// One that no longer votes is mostly between two runs, and the next may just be starting.
  private synchronized void replayBetweenRuns(LogViewer replay)
      throws IOException, InterruptedException {
    Replica started = running;
    if (started != null) {
      started.loop().replay(replay);
      return;
    }
    if (closed || folder.isSuspect()) {
      throw new IOException(name + " cannot be read on " + node + " just now");
    }
    folder.emptyIfOverruled();
    folder.replay(replay);
  }

  /// Completes once a checkpoint of at least the present state is on disk.
  public CompletableFuture<Void> checkpoint() {
    return call(replica -> replica.loop().checkpoint());
  }

  /// On the leader: sends a follower the checkpoint in the background, if it has a use for it.
  public void offerCheckpoint(Voter follower) {
    Replica replica = running;
    CheckpointFile.Header saved = replica == null ? null : replica.loop().saved();
    if (replica != null && saved != null) {
      replica.appenders().stream()
          .filter(appender -> appender.voter().equals(follower))
          .forEach(appender -> appender.offerCheckpoint(saved.last().getIndex()));
    }
  }

  /// Whether the entries up to `index` have left this replica's disk. If not, it sees to it that
  /// two more checkpoints will take them.
  public boolean shedThrough(long index) throws IOException {
    Replica replica = running;
    if (replica != null && LogInspector.beginsBy(folder.log(), index, true)) {
      LogRoll.atNextEntry(replica.division().getRaftLog());
    }
    if (Files.exists(folder.incomingCheckpoint())) {
      inbox.dropIfAbandoned(folder.incomingCheckpoint());
      return false;
    }
    boolean isShed = !LogInspector.beginsBy(folder.log(), index, false);
    DurableFiles.sync(folder.log());
    return isShed;
  }

  /// Has the replica start over from its files.
  public void restart(Throwable cause) {
    Replica replica = running;
    if (replica != null) {
      replica.fail(cause);
    }
  }

  /// On the leader: asks for fresh [#followers] now.
  public void sendHeartbeats() {
    Replica replica = running;
    if (replica != null) {
      replica.appenders().forEach(PeerAppender::triggerHeartbeat);
    }
  }

  /// Stops trusting this replica's files. It is rebuilt from the others.
  public void setAside(String reason) {
    restart(new DamageException(reason));
  }

  /// Whether its last start failed because the disk could not read one of its files.
  public boolean isUnreadable() {
    return unreadable != null;
  }

  /// Gives up on those files, if it is still so. They may be sound, so the group must be able to do
  /// without them.
  public synchronized void setAsideIfUnreadable() throws IOException {
    tryStart();
    UnreadableException failure = unreadable;
    if (failure != null && !closed) {
      distrust(failure);
      tryStart();
    }
  }

  /// Whether this replica has been blank since release 0.4.0 set its sound files aside.
  public boolean wasSetAsideInError() throws IOException {
    return folder.wasSetAsideInError();
  }

  /// Goes on from those files, as the voter that they were. No override may have come between.
  public synchronized void undoSetAsideInError() throws IOException {
    LOG.info("Bringing back this replica of {}, which was set aside although it is sound", name);
    stop();
    folder.undoSetAsideInError();
    tryStart();
  }

  /// Tells any replica to set itself aside. It may not get the message.
  public void setAside(Voter other, String reason) {
    Replica replica = running;
    if (replica != null) {
      replica.setAside(other, reason);
    }
  }

  @Nullable Replica running() {
    return running;
  }

  Inbox inbox() {
    return inbox;
  }

  synchronized void open() {
    tryStart();
    supervisor = new Chore("supervise " + name, CHECK_INTERVAL, this::supervise);
  }

  void close() throws IOException {
    closed = true;
    Chore chore = supervisor;
    if (chore != null) {
      chore.close();
    }
    synchronized (this) {
      inbox.close();
      stop();
    }
  }

  /// Starts over from the checkpoint that has arrived, unless the log already holds its last entry.
  /// Whatever is in the log is then either covered by the checkpoint or can never be committed.
  synchronized void install(Replica receiver, CheckpointFile.Header header) throws IOException {
    TermIndex last = header.last();
    if (!receiver.equals(running)) {
      throw new IOException(name + " restarted meanwhile");
    }
    if (receiver.holds(last)) {
      receiver.loop().receive(header);
      Files.deleteIfExists(folder.incomingCheckpoint());
      return;
    }
    LOG.info("Installing a checkpoint of {} at entry {}", name, last.getIndex());
    // A new leader may have sent that entry since, and been told that it is synced.
    receiver.synced().close();
    boolean held = receiver.holds(last);
    stop();
    if (!receiver.loop().isPreparedForIncoming()) {
      start();
      throw new IOException(name + " has deleted files of the checkpoint meanwhile");
    }
    if (!held) {
      // A crash between these steps must not leave entries that contradict the checkpoint.
      FlushMark.open(folder.flushMark()).lowerTo(last.getIndex() - 1);
      LogInspector.discardFrom(folder.log(), last.getIndex());
    }
    DurableFiles.deleteTree(folder.save());
    DurableFiles.move(folder.incomingCheckpoint(), folder.checkpoint());
    start();
  }

  private void supervise() {
    Replica replica = running;
    if (replica != null) {
      Throwable failure = replica.failure();
      if (failure == null) {
        cache.sweepIfDue();
        return;
      }
      if (System.nanoTime() - startedNanos > LONGEST_BACK_OFF.toNanos()
          && !(failure instanceof Replica.Dismissed)) {
        backOffMillis = 0;
      }
      restartNanos = System.nanoTime() + MILLISECONDS.toNanos(backOffMillis);
      stopAfter(replica, failure);
    }
    if (System.nanoTime() - restartNanos >= 0) {
      backOffMillis =
          Math.clamp(2 * backOffMillis, CHECK_INTERVAL.toMillis(), LONGEST_BACK_OFF.toMillis());
      startedNanos = System.nanoTime();
      restartNanos = startedNanos + MILLISECONDS.toNanos(backOffMillis);
      tryStart();
    }
  }

  private void wakeSupervisor() {
    Chore chore = supervisor;
    if (chore != null) {
      chore.wake();
    }
  }

  private synchronized void stopAfter(Replica replica, Throwable failure) {
    if (!replica.equals(running)) {
      return;
    }
    try {
      if (failure instanceof DamageException) {
        distrust(failure);
      } else if (failure instanceof Replica.Dismissed) {
        LOG.info("This replica of {} no longer votes", name);
      } else {
        LOG.warn("Restarting this replica of {}", name, failure);
      }
      stop();
    } catch (IOException | RuntimeException e) {
      LOG.error("Could not stop {} cleanly", name, e);
    }
  }

  private synchronized void tryStart() {
    if (closed || running != null) {
      return;
    }
    try {
      try {
        start();
      } catch (DamageException e) {
        distrust(e);
        start();
      }
      unreadable = null;
    } catch (IOException | RuntimeException e) {
      unreadable = e instanceof UnreadableException cause ? cause : null;
      LOG.error("Could not start {}; trying again shortly", name, e);
    }
  }

  private void distrust(Throwable damage) throws IOException {
    LOG.error("Setting this replica of {} aside, to be rebuilt: {}", name, damage.getMessage());
    folder.markSuspect(String.valueOf(damage.getMessage()));
    rebuilds.incrementAndGet();
  }

  private void start() throws IOException {
    folder.setAsideIfSuspect();
    folder.emptyIfOverruled();
    Replica replica = null;
    try {
      replica =
          new Replica(
              name, node, folder, machine, wire, new Timeouts(strain), this::wakeSupervisor);
      replica.start();
      if (supervisor == null) {
        Overruled.outrankDoubters(replica, Instant.now());
      }
      running = replica;
    } catch (IOException | RuntimeException e) {
      if (replica != null) {
        replica.stop();
      }
      machine.release();
      throw e;
    }
  }

  private void stop() throws IOException {
    Replica replica = running;
    if (replica != null) {
      running = null;
      inbox.awaitTurn();
      replica.stop();
      machine.release();
    }
  }

  private <T> T read(Function<Replica, T> property, T whenStopped) {
    Replica replica = running;
    return replica == null ? whenStopped : property.apply(replica);
  }

  private <T> CompletableFuture<T> call(Function<Replica, CompletableFuture<T>> action) {
    Replica replica = running;
    return replica == null
        ? failedFuture(new NotLeaderException(name + " is not running on " + node))
        : action.apply(replica);
  }
}
